// Every input gives the same rows, or the same error with the same line, for any thread count.
#include <gmock/gmock.h>

#include <random>
#include <sstream>

#include "format/csv_reader.h"
#include "format/csv_writer.h"
#include "format/site_name_collector.h"
#include "graph/check.h"
#include "graph/parallel_for.h"

namespace spantree {
namespace {

// None is a plain row. Some are valid, some change how later rows are read, and some are errors.
constexpr auto kSpecialRows = std::to_array<std::string_view>({
    "\n",
    "1, 2,3,-4\r",
    "1,2,3,\"\n4\n\"\n",
    "\"1\",2,3,1e3\n",
    "1,2,3,4.5\n",
    "1,2,3,1.250\n",
    "1,2,3,\"4,5\"\n",
    "1,2,3,4,5\n",
    "1,2,3\n",
    "1,2,3,x\n",
    "1,\"Aue\",\"Hof\",4\n",
    "1,007,3,4\n",
    "1e+06,2,3,4\n",
    "# comment\n",
    "(3 rows)\n",
    "\xef\xbb\xbf"
    "1,2,3,4\n",
    "1,2,3,\"\n5,6,7,8\n9,10,11,12\n\"\n",
    "18446744073709551616,2,3,4\n",
    "1,2,3,4",
});

struct Input {
  std::string text;
  size_t batch_size = 0;
  bool is_pipe = false;
};

struct Outcome {
  std::vector<Update> rows;
  std::vector<LinkId> link_ids;
  std::vector<uint64_t> line_numbers;  // After each call.
  std::string error;

  bool operator==(const Outcome&) const = default;
};

Input GenerateInput(uint64_t seed) {
  std::mt19937_64 random(seed);
  const bool has_op = random() % 2 == 0;
  const std::string_view line_end = random() % 4 == 0 ? "\r\n" : "\n";
  const std::string_view fraction = random() % 2 == 0 ? ".5" : "";
  // Some inputs exceed the tokenizer's buffer.
  const uint64_t row_count = 20'000 + random() % (seed % 8 == 0 ? 200'000 : 30'000);
  Input input{std::string(has_op ? kUpdatesCsvHeader : kGraphCsvHeader), 3'000 + random() % 60'000,
              random() % 2 == 0};
  for (uint64_t row = 0; row < row_count; ++row) {
    // The row length changes, so that the estimate of a batch's bytes errs in both directions.
    const uint64_t id = random() >> (row / 9'000 % 2 * 50);
    if (random() % (row_count / 2) == 0) {
      input.text.append(has_op ? "put," : "").append(kSpecialRows[random() % kSpecialRows.size()]);
    } else if (has_op && (row < 100 || id % 4 == 0)) {
      input.text += fmt::format("delete,{},,,{}", id, line_end);
    } else {
      input.text += fmt::format("{0}{1},{1},{2},{2}{3}{4}", has_op ? "put," : "", id, row, fraction,
                                line_end);
    }
  }
  if (random() % 4 == 0) input.text.resize(input.text.size() - random() % 30);
  return input;
}

// With `skips_rows` it makes the calls of ValidateCsvFile.
Outcome ReadInput(const Input& input, size_t thread_count, bool skips_rows) {
  SetComputeThreadCount(thread_count);
  SiteNameCollector names;
  std::istringstream stream(input.text);
  Outcome outcome;
  try {
    CsvReader reader(stream,
                     {.site_names = &names, .detects_site_names = true, .is_pipe = input.is_pipe});
    for (RowSummary summary; !reader.IsAtEnd();) {
      if (skips_rows) {
        reader.SkipPlainRows(thread_count, summary);
        std::ranges::copy(summary.link_ids, std::back_inserter(outcome.link_ids));
        reader.SkipRows(input.batch_size, summary);
        std::ranges::copy(summary.link_ids, std::back_inserter(outcome.link_ids));
      } else {
        std::ranges::copy(reader.ReadUpdates(input.batch_size), std::back_inserter(outcome.rows));
      }
      outcome.line_numbers.push_back(reader.line_number());
    }
  } catch (const InputError& error) {
    outcome.error = error.what();
  }
  SetComputeThreadCount(1);
  return outcome;
}

TEST(ParallelParsingTest, RandomInputsGiveTheSameOutcomeForAnyThreadCount) {
  constexpr uint64_t kSeedCount = 64;
  uint64_t error_count = 0;
  for (uint64_t seed = 0; seed < kSeedCount; ++seed) {
    const Input input = GenerateInput(seed);
    const size_t thread_count = 2 + seed % CsvReader::kMaxThreadCount;
    for (const bool skips_rows : {false, true}) {
      const Outcome expected = ReadInput(input, 1, skips_rows);
      const Outcome actual = ReadInput(input, thread_count, skips_rows);
      EXPECT_EQ(actual.error, expected.error) << "seed=" << seed;
      EXPECT_TRUE(actual == expected) << "seed=" << seed << " skips_rows=" << skips_rows;
      error_count += !skips_rows && expected.error.starts_with("line ");
    }
  }
  EXPECT_GT(error_count, kSeedCount / 8);
  EXPECT_LT(error_count, kSeedCount - kSeedCount / 8);
}

}  // namespace
}  // namespace spantree
