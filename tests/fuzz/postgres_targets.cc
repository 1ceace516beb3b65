// A decoded row of PostgreSQL's replication stream must encode to the same bytes.
#include "fuzz/fuzz_target.h"
#include "graph/check.h"
#include "postgres/message_encoding.h"

namespace spantree::fuzz {
namespace {

using postgres::ColumnValue;
using postgres::EncodeInteger;
using postgres::EncodeLogData;
using postgres::RowMessage;

constexpr size_t kHeaderBytes = 25;

postgres::Tuple GenerateTuple(Random& random) {
  postgres::Tuple tuple(random() % 6);
  for (ColumnValue& value : tuple) {
    value = {static_cast<ColumnValue::Kind>(random() % 3),
             std::string_view("-1234.5678").substr(random() % 11)};
  }
  return tuple;
}

std::string GenerateMessage(Random& random) {
  const std::string word = EncodeInteger(random(), 8);
  const std::string name("name", 5);
  switch (random() % 8) {
    case 0:
      return 'k' + word + word + '\1';
    case 1:
      return EncodeLogData('B', word + word + word.substr(4));
    case 2:
      return EncodeLogData('C', '\0' + word + word + word);
    case 3:
      return EncodeLogData('T', EncodeInteger(2, 4) + '\0' + word);
    case 4:
      return EncodeLogData(
          'R', word.substr(4) + name + name + 'd' + EncodeInteger(1, 2) + '\1' + name + word);
    default:
      RowMessage row{.relation = static_cast<uint32_t>(random()), .is_update = random() % 2 == 0};
      if (random() % 2 == 0) row.old_tuple = GenerateTuple(random);
      if (row.is_update || !row.old_tuple) row.new_tuple = GenerateTuple(random);
      return EncodeRow(row);
  }
}

bool CheckMessage(std::string_view input) {
  const auto message =
      TryParse<InputError>([&] { return postgres::DecodeReplicationMessage(input); });
  if (!message) return false;
  if (const auto* row = std::get_if<RowMessage>(&*message)) {
    const char tuple_tag = input[kHeaderBytes + 5];
    FUZZ_EXPECT(EncodeRow(*row, tuple_tag).substr(kHeaderBytes) == input.substr(kHeaderBytes));
  }
  return true;
}

}  // namespace

std::vector<Target> GetPostgresTargets() { return {{"pgoutput", GenerateMessage, CheckMessage}}; }

}  // namespace spantree::fuzz
