#include "postgres/pgoutput.h"

#include <boost/endian/conversion.hpp>
#include <charconv>

#include "format/fields.h"
#include "graph/check.h"

namespace spantree::postgres {
namespace {

// PostgreSQL counts time from 2000-01-01.
constexpr int64_t kEpochUnixTimeUs = 946'684'800'000'000;

class MessageReader {
 public:
  explicit MessageReader(std::string_view bytes) : rest_(bytes) {}

  std::string_view ReadBytes(size_t byte_count) {
    if (byte_count > rest_.size()) throw InputError("a replication message is truncated");
    const std::string_view bytes = rest_.substr(0, byte_count);
    rest_.remove_prefix(byte_count);
    return bytes;
  }
  char ReadByte() { return ReadBytes(1)[0]; }
  template <class Integer>
  Integer ReadInteger() {
    Integer value = 0;
    ReadBytes(sizeof(value)).copy(reinterpret_cast<char*>(&value), sizeof(value));
    return boost::endian::big_to_native(value);
  }
  std::string_view ReadString() {
    const std::string_view text = ReadBytes(rest_.find('\0'));
    ReadByte();
    return text;
  }
  size_t GetRemainingByteCount() const { return rest_.size(); }

 private:
  std::string_view rest_;
};

[[noreturn]] void RejectTag(std::string_view field_name, char tag) {
  throw InputError(fmt::format("a replication message has the unexpected {} {}", field_name,
                               QuoteValue({&tag, 1})));
}

Tuple ReadTuple(MessageReader& reader) {
  Tuple tuple(reader.ReadInteger<uint16_t>());
  for (ColumnValue& value : tuple) {
    const char tag = reader.ReadByte();
    if (tag == 't') {
      value = {ColumnValue::Kind::kText, reader.ReadBytes(reader.ReadInteger<uint32_t>())};
    } else if (tag == 'u') {
      value.kind = ColumnValue::Kind::kUnchanged;
    } else if (tag != 'n') {
      RejectTag("column format", tag);
    }
  }
  return tuple;
}

RowMessage ReadRow(char type, MessageReader& reader) {
  RowMessage row{.relation = reader.ReadInteger<RelationId>(), .is_update = type == 'U'};
  char tag = reader.ReadByte();
  if (type != 'I' && (tag == 'K' || tag == 'O')) {
    row.old_tuple = ReadTuple(reader);
    if (type == 'D') return row;
    tag = reader.ReadByte();
  }
  if (type == 'D' || tag != 'N') RejectTag("tuple type", tag);
  row.new_tuple = ReadTuple(reader);
  return row;
}

RelationMessage ReadRelation(MessageReader& reader) {
  RelationMessage message{.relation = reader.ReadInteger<RelationId>()};
  reader.ReadString();  // The schema.
  reader.ReadString();  // The name.
  reader.ReadByte();    // The kind of replica identity.
  message.columns.resize(reader.ReadInteger<uint16_t>());
  for (RelationMessage::Column& column : message.columns) {
    column.is_in_replica_identity = (reader.ReadByte() & 1) != 0;
    column.name = reader.ReadString();
    column.type = reader.ReadInteger<uint64_t>();
  }
  return message;
}

TruncateMessage ReadTruncate(MessageReader& reader) {
  TruncateMessage message;
  const auto relation_count = reader.ReadInteger<uint32_t>();
  reader.ReadByte();  // CASCADE and RESTART IDENTITY.
  while (message.relations.size() < relation_count) {
    message.relations.push_back(reader.ReadInteger<RelationId>());
  }
  return message;
}

ReplicationMessage ReadPluginMessage(MessageReader& reader) {
  switch (const char type = reader.ReadByte()) {
    case 'B':
      reader.ReadBytes(8 + 8);  // The commit's LSN and time.
      return BeginMessage{reader.ReadInteger<uint32_t>()};
    case 'C': {
      reader.ReadBytes(1 + 8);  // Flags and the commit's LSN.
      const Lsn end_lsn(reader.ReadInteger<uint64_t>());
      reader.ReadBytes(8);  // The time.
      return CommitMessage{end_lsn};
    }
    case 'R':
      return ReadRelation(reader);
    case 'I':
    case 'U':
    case 'D':
      return ReadRow(type, reader);
    case 'T':
      return ReadTruncate(reader);
    case 'O':
    case 'Y':
      reader.ReadBytes(reader.GetRemainingByteCount());
      return IgnoredMessage{};
    default:
      RejectTag("pgoutput type", type);
  }
}

ReplicationMessage ReadMessage(MessageReader& reader) {
  const char type = reader.ReadByte();
  if (type == 'w') {
    reader.ReadBytes(8 + 8 + 8);  // Two LSNs and the time.
    return ReadPluginMessage(reader);
  }
  if (type != 'k') RejectTag("type", type);
  const Lsn sent_lsn(reader.ReadInteger<uint64_t>());
  reader.ReadBytes(8 + 1);  // The time, and whether a reply is due. Replies are sent regularly.
  return KeepaliveMessage{sent_lsn};
}

}  // namespace

std::string FormatLsn(Lsn lsn) {
  return fmt::format("{:X}/{:X}", lsn.value >> 32, static_cast<uint32_t>(lsn.value));
}

Lsn ParseLsn(std::string_view text) {
  const auto parse_half = [&](std::string_view digits) -> uint64_t {
    uint32_t value = 0;
    const auto [end, error] = std::from_chars(digits.begin(), digits.end(), value, 16);
    if (error == std::errc() && end == digits.end()) return value;
    throw InputError(fmt::format("{} is not an LSN", QuoteValue(text)));
  };
  const size_t index = text.find('/');
  return Lsn(parse_half(text.substr(0, index)) << 32 |
             parse_half(index == text.npos ? "" : text.substr(index + 1)));
}

ReplicationMessage DecodeReplicationMessage(std::string_view bytes) {
  MessageReader reader(bytes);
  ReplicationMessage message = ReadMessage(reader);
  if (const size_t byte_count = reader.GetRemainingByteCount()) {
    throw InputError(fmt::format("a replication message has {} trailing bytes", byte_count));
  }
  return message;
}

std::string EncodeStatusUpdate(const StatusUpdate& status, int64_t unix_time_us) {
  std::string bytes = "r";
  for (uint64_t field :
       {status.written_lsn.value, status.flushed_lsn.value, status.applied_lsn.value,
        static_cast<uint64_t>(unix_time_us - kEpochUnixTimeUs)}) {
    boost::endian::native_to_big_inplace(field);
    bytes.append(reinterpret_cast<const char*>(&field), sizeof(field));
  }
  return bytes + '\1';
}

}  // namespace spantree::postgres
