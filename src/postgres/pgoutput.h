// The streaming replication protocol, and version 1 of the pgoutput messages that it carries.
#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <variant>
#include <vector>

#include "graph/ids.h"

namespace spantree::postgres {

// A log sequence number: a byte position in PostgreSQL's write-ahead log.
using Lsn = StrongInteger<struct LsnTag, uint64_t>;
// The object id of a table or a partition.
using RelationId = uint32_t;

// As in "16/B374D848".
std::string FormatLsn(Lsn lsn);
// Throws InputError.
Lsn ParseLsn(std::string_view text);

struct ColumnValue {
  // kUnchanged is a value that is stored out of line (TOAST), and that an update has not modified.
  enum class Kind : uint8_t { kNull, kUnchanged, kText };

  Kind kind = Kind::kNull;
  std::string_view text;

  friend bool operator==(const ColumnValue&, const ColumnValue&) = default;
};
using Tuple = std::vector<ColumnValue>;

struct KeepaliveMessage {
  Lsn sent_lsn;  // Between transactions: all commits before it have been sent.
};
struct BeginMessage {
  uint32_t transaction_id = 0;
};
struct CommitMessage {
  Lsn end_lsn;  // A stream that starts here begins with the next transaction.
};
struct RelationMessage {
  struct Column {
    std::string_view name;
    bool is_in_replica_identity = false;
    uint64_t type = 0;  // Its object id and its modifier.
  };

  RelationId relation = 0;
  std::vector<Column> columns;
};
// An insert has only `new_tuple`, and a delete only `old_tuple`. An update has `old_tuple` if the
// replica identity is FULL, has changed or is stored out of line. Its other columns are NULL.
struct RowMessage {
  RelationId relation = 0;
  bool is_update = false;
  std::optional<Tuple> old_tuple;
  std::optional<Tuple> new_tuple;
};
struct TruncateMessage {
  std::vector<RelationId> relations;
};
// Describes a data type or the origin of a transaction.
struct IgnoredMessage {};

using ReplicationMessage =
    std::variant<KeepaliveMessage, BeginMessage, CommitMessage, RelationMessage, RowMessage,
                 TruncateMessage, IgnoredMessage>;

// The result refers to `bytes`, the payload of one CopyData message. Throws InputError.
ReplicationMessage DecodeReplicationMessage(std::string_view bytes);

// The server discards the log before `flushed_lsn`. A position of 0 is not reported.
struct StatusUpdate {
  Lsn written_lsn;
  Lsn flushed_lsn;
  Lsn applied_lsn;
};

// Also requests a keepalive message.
std::string EncodeStatusUpdate(const StatusUpdate& status, int64_t unix_time_us);

}  // namespace spantree::postgres
