#include "postgres/row_change.h"

#include <gmock/gmock.h>

#include "graph/check.h"

namespace spantree::postgres {
namespace {

const RowFormat format = {{"id", "a", "b", "cost"},
                          {KeyType::kNumeric, KeyType::kText, KeyType::kPaddedText}};

// nullptr is NULL.
RowValues MakeRow(const std::array<const char*, kLinkFieldCount>& texts) {
  RowValues row;
  for (size_t field = 0; field < row.size(); ++field) {
    if (texts[field] != nullptr) row[field] = {ColumnValue::Kind::kText, texts[field]};
  }
  return row;
}

TEST(RowChangeTest, EqualValuesInOtherSpellingsAreOneKey) {
  const RowChange change =
      ParseRowChange(format, 1, MakeRow({"100"}), MakeRow({"100.00", "x ", "x ", "2.50"}));
  EXPECT_TRUE(change.keeps_key);
  EXPECT_EQ(change.old_key, std::nullopt);
  EXPECT_EQ(change.new_key->id, 100);
  EXPECT_EQ(change.sites[0].key->text, "x ");
  EXPECT_EQ(change.sites[1].key->text, "x");
  EXPECT_EQ(change.cost, Cost::FromDecimal(25, -1));
}

TEST(RowChangeTest, RowWithoutCostNeedsNoValidFields) {
  const RowChange change = ParseRowChange(format, 1, MakeRow({"0"}), MakeRow({"-1"}));
  EXPECT_EQ(change.old_key, RowKey{.id = 0});
  EXPECT_EQ(change.new_key, std::nullopt);
}

TEST(RowChangeTest, ErrorNamesTheKey) {
  for (const char* key : {"1.5", "-1", "NaN", "18446744073709551616"}) {
    const auto parse_row = [&] { ParseRowChange(format, 1, {}, MakeRow({key, "x", "y", "1"})); };
    EXPECT_THAT(parse_row, testing::ThrowsMessage<InputError>(
                               testing::HasSubstr(fmt::format("id = \"{}\"", key))));
  }
}

}  // namespace
}  // namespace spantree::postgres
