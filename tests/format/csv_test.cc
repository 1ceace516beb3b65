#include <gmock/gmock.h>

#include <random>
#include <sstream>

#include "format/csv_reader.h"
#include "format/csv_writer.h"
#include "format/random_updates.h"
#include "graph/check.h"
#include "graph/parallel_for.h"

namespace spantree {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::ThrowsMessage;

std::vector<Update> ReadAll(std::string_view text, DecimalSeparator separator = {}) {
  return CsvReader(text, {separator}).ReadUpdates(SIZE_MAX);
}

void ExpectError(const std::string& text, const std::string& expected) {
  EXPECT_THAT([&] { ReadAll(text); }, ThrowsMessage<InputError>(HasSubstr(expected)))
      << text.substr(0, 200);
}

TEST(CsvTest, StreamRoundTripsAcrossBufferBoundaries) {
  const std::vector<Update> expected = GenerateUpdates(200'000, 1);
  std::string text(kUpdatesCsvHeader);
  AppendUpdatesCsvRows(expected, text);
  ASSERT_GT(text.size(), 8 * CsvTokenizer::kMaxRecordBytes);
  std::istringstream input(text);
  CsvReader reader(input);
  std::vector<Update> actual;
  while (reader.consumed_bytes() < text.size()) {
    std::ranges::copy(reader.ReadUpdates(777), std::back_inserter(actual));
  }
  EXPECT_TRUE(actual == expected);
  EXPECT_EQ(reader.line_number(), expected.size() + 1);
}

// A space at the start of a row changes nothing, except that the row is not plain.
TEST(CsvTest, PlainRowsAreReadLikeAnyOthers) {
  const auto try_read = [](const std::string& text) -> std::optional<std::vector<Update>> {
    try {
      return ReadAll(text, DecimalSeparator::kPoint);
    } catch (const InputError&) {
      return std::nullopt;
    }
  };
  std::mt19937_64 random(5);
  int accepted_count = 0;
  for (Update update : GenerateUpdates(20'000, 6)) {
    if (update.operation != Operation::kDelete) {
      const auto significand = static_cast<int64_t>(random() % 100'000'000'000'000'000);
      update.link.cost =
          Cost::FromDecimal(significand >> random() % 60, -static_cast<int>(random() % 19));
    }
    std::string row;
    AppendUpdatesCsvRows({&update, 1}, row);
    ASSERT_EQ(try_read(std::string(kUpdatesCsvHeader) + row), std::vector{update}) << row;
    constexpr std::string_view kCharacters = "0099,.-e/:\r\n\xfa";
    const size_t index = random() % row.size();
    const size_t replaced_count = random() % 2;
    row.replace(index, replaced_count, random() % 2, kCharacters[random() % kCharacters.size()]);
    const bool is_graph_row = row.starts_with("put,") && random() % 2 == 0;
    const std::string header(is_graph_row ? kGraphCsvHeader : kUpdatesCsvHeader);
    if (is_graph_row) row.erase(0, 4);
    const auto actual = try_read(header + row);
    ASSERT_EQ(actual, try_read(fmt::format("{} {}", header, row))) << row;
    accepted_count += actual ? 1 : 0;
  }
  EXPECT_GT(accepted_count, 5'000);
}

TEST(CsvTest, SkipRowsAcceptsAndRejectsWhatReadUpdatesDoes) {
  const std::vector<std::string> ids = {"0", "18446743999999999999", "18446744073709551615",
                                        "9999999999999999999", "12345678"};
  const std::vector<std::string> costs = {"0", "1.5", "99999999999999999", "1234567.1234567891"};
  const std::string alphabet = "0123456789,,..\r\n/:-e \"\xb1";
  const auto describe_outcome = [](const std::string& text, const auto& read_ids) {
    CsvReader reader(text);
    try {
      const std::vector<LinkId> ids = read_ids(reader);
      return fmt::format("ids={} line_number={}", testing::PrintToString(ids),
                         reader.line_number());
    } catch (const InputError& error) {
      return std::string(error.what());
    }
  };
  std::mt19937_64 random(1);
  const auto skip_rows = [&](CsvReader& reader) {
    std::vector<LinkId> link_ids;
    for (RowSummary rows; reader.SkipRows(1 + random() % 3, rows) > 0;) {
      std::ranges::copy(rows.link_ids, std::back_inserter(link_ids));
      reader.SkipPlainRows(random() % 16 == 0 ? 5 : 1, rows);
      std::ranges::copy(rows.link_ids, std::back_inserter(link_ids));
    }
    return link_ids;
  };
  const auto read_rows = [](CsvReader& reader) {
    std::vector<LinkId> link_ids;
    for (const Update& update : reader.ReadUpdates(999)) link_ids.push_back(update.link.id);
    return link_ids;
  };
  for (int round = 0; round < 50'000; ++round) {
    std::string row;
    for (int field = 0; field < 3; ++field) row += ids[random() % ids.size()] + ',';
    row += costs[random() % costs.size()] + (random() % 2 == 0 ? "\n" : "\r\n");
    for (uint64_t count = random() % 3; count > 0; --count) {
      const size_t index = random() % row.size();
      const size_t removed_count = random() % 2;
      const size_t inserted_count = random() % 8 == 0 ? random() % 70 : random() % 2;
      row.replace(index, removed_count, inserted_count, alphabet[random() % alphabet.size()]);
    }
    std::string text = "link_id,site_a,site_b,cost\n";
    text += std::array{"", "1,2,3,0.5\n", "1,2,3,\"0,5\"\n"}[random() % 3] + row;
    for (int count = 0; count < 16; ++count) text += "1,2,3,4\n";
    ASSERT_EQ(describe_outcome(text, skip_rows), describe_outcome(text, read_rows)) << text;
  }
}

TEST(CsvTest, RowsAndErrorsDoNotDependOnTheThreadCount) {
  struct Outcome {
    std::vector<std::vector<Update>> batches;
    std::string error;
  };
  const auto read_batches = [](const std::string& text, size_t batch_size, size_t thread_count) {
    SetComputeThreadCount(thread_count);
    std::istringstream input(text);
    CsvReader reader(input);
    Outcome outcome;
    try {
      while (!reader.IsAtEnd()) outcome.batches.push_back(reader.ReadUpdates(batch_size));
    } catch (const InputError& error) {
      outcome.error = error.what();
    }
    return outcome;
  };
  const std::array special_rows = {"put,1,2,3,\"\n4\n\"\n", "\n", "put, 1,2,3,-4\r", "delete,7\n"};
  for (uint64_t seed = 0; seed < 6; ++seed) {
    std::mt19937_64 random(seed);
    std::string text(kUpdatesCsvHeader);
    // The row length changes, so that the estimate of a batch's bytes errs in both directions.
    for (int row = 0; row < 120'000; ++row) {
      const uint64_t id = random() >> (row / 20'000 % 2 * 50);
      text += fmt::format("put,{0},{0},{0},{1}.5\n", id, row);
      if (random() % 15'000 == 0) text += special_rows[random() % special_rows.size()];
    }
    text.insert(text.rfind('\n', text.size() - random() % 500'000) + 1, "put,1,2,3,x\n");
    const size_t batch_size = 3000 + random() % 40'000;
    const Outcome actual = read_batches(text, batch_size, 3);
    const Outcome expected = read_batches(text, batch_size, 1);
    ASSERT_GT(expected.batches.size(), 1);
    EXPECT_TRUE(actual.batches == expected.batches) << "seed=" << seed;
    EXPECT_TRUE(expected.error.starts_with("line "));
    EXPECT_EQ(actual.error, expected.error) << "seed=" << seed;
  }
}

TEST(CsvTest, DialectsGiveTheSameRows) {
  for (const char* text : {
           "link_id,site_a,site_b,cost\n1,2,3,4.5\n6,7,8,-9",
           "\xef\xbb\xbflink_id,site_a,site_b,cost\r\n1,2,3,4.5\r\n6,7,8,-9\r\n",
           "link_id,site_a,site_b,cost\r1,2,3,4.5\r6,7,8,-9\r",
           "\"link_id\",\"site_a\",\"site_b\",\"cost\"\n\"1\",\"2\", \"3\" ,\"4,5\"\n6,7,8,-9\n",
           " Link ID , SITE_A,site-b,Cost\n 1 ,\t2,3,45e-1,,\n\n,,,\n6,7,8,-9,,\n",
           "sep=;\nlink_id;site_a;site_b;cost\n1;2;3;4,5\n6;7;8;-9\n",
           "\"Links, 2027\"\t\t\n\ncost\ttarget\tsource\tid\n4.5\t3\t2\t1\n-9\t8\t7\t6\n",
           ",link_id,id,site_a,site_b,cost\n\"a,\n\"\"b\",1,x,2.0,3,4.5\n5\" pipe,6,,7,8,-9\n",
           "OP,link_id,site_a,site_b,cost\nPUT,1,2,3,4.5\nPut,6,7,8,-9\n",
       }) {
    EXPECT_THAT(ReadAll(text), ElementsAre(Update::MakePut(MakeLink(1, 2, 3, "4.5")),
                                           Update::MakePut(MakeLink(6, 7, 8, "-9"))))
        << text;
  }
}

TEST(CsvTest, UpdatesNeedOnlyTheColumnsThatTheyUse) {
  EXPECT_THAT(
      ReadAll("op,link_id,cost\ndelete,1\nreprice,2,3\n"),
      ElementsAre(Update::MakeDelete(LinkId(1)), Update::MakeReprice(LinkId(2), Cost::Parse("3"))));
}

TEST(CsvTest, ErrorsNameTheLineFieldAndValue) {
  const std::string graph = std::string(kGraphCsvHeader) + "1,2,3,4\r\n\n";
  ExpectError(graph + "1,x,3,4", R"(line 4 (row 2): site_a "x" is not an unsigned)");
  ExpectError(graph + "-1,2,3,4", R"(link_id "-1")");
  ExpectError(graph + "18446744073709551616,2,3,4", R"(link_id "18446744073709551616")");
  ExpectError(graph + "1.23E+18,2,3,4", "may have lost digits");
  ExpectError(graph + "9007199254740992.0,2,3,4", "may have lost digits");
  ExpectError(graph + "1,2,3,", "cost is missing");
  ExpectError(graph + "1,2,3,NaN", R"(cost "NaN")");
  ExpectError(graph + "1,2,3,4,5", "has 5 fields, but the header has 4");
  ExpectError(graph + "1,2,3,\"4\"5", "is not a decimal number");
  ExpectError(graph + std::string(2 << 20, '1'), "line 4: the row is longer");
  const std::string updates(kUpdatesCsvHeader);
  ExpectError(updates + "add,1,2,3,4", R"(op "add" is not)");
  ExpectError(updates + "reprice,1,2,,4", R"(site_a "2" must be empty)");
}

TEST(CsvTest, NeverDropsOrShiftsData) {
  const std::string header = "link_id,site_a,site_b,cost,note\n";
  ExpectError(header + "1,2,3,4,\"a\n5,6,7,8,\"b\n", "line 2: the quote that opens field 5");
  ExpectError(header + "1,2,3,4,\"a\nb\"\n1,2,3,4\n", "line 4 (row 2): \"1,2,3,4\" has 4 fields");
  ExpectError("1,2,3,4\n" + header, R"(but line 1 is "1,2,3,4")");
  ExpectError("", "the input is empty");
  ExpectError("link_id,site_a,cost\n", "no column site_b");
  ExpectError("link_id,site_a,site_b,cost,Cost\n", "both name cost");
  ExpectError("\xff\xfel", "UTF-16");
}

TEST(CsvTest, AmbiguousCostsNeedAnExplicitSeparator) {
  const std::string row = "link_id;site_a;site_b;cost\n1;2;3;";
  ExpectError(row + "1,234", "ambiguous");
  ExpectError(row + "1.234", "ambiguous");
  ExpectError(row + "1,5\n1;2;3;1.234", "ambiguous");
  ExpectError(row + "1,5\n1;2;3;1.23", "decimal separator is the comma");
  const Cost expected = Cost::Parse("1.234");
  EXPECT_EQ(ReadAll(row + "1,234", DecimalSeparator::kComma)[0].link.cost, expected);
  EXPECT_EQ(ReadAll(row + "1.234", DecimalSeparator::kPoint)[0].link.cost, expected);
  EXPECT_EQ(ReadAll(row + "0,125\n1;2;3;1,234")[1].link.cost, expected);
}

}  // namespace
}  // namespace spantree
