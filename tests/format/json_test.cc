#include <gmock/gmock.h>

#include "format/json_requests.h"
#include "format/json_responses.h"
#include "format/random_updates.h"
#include "graph/check.h"

namespace spantree {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::ThrowsMessage;

TEST(JsonTest, UpdatesRoundTrip) {
  const UpdatesRequest expected{SessionId(UINT64_MAX), 7, GenerateUpdates(5'000, 2)};
  const UpdatesRequest actual = ParseUpdatesRequest(FormatUpdatesRequest(expected));
  EXPECT_EQ(actual.session, expected.session);
  EXPECT_EQ(actual.sequence, expected.sequence);
  EXPECT_TRUE(actual.updates == expected.updates);
}

TEST(JsonTest, NumbersAreReadFromTheirDigits) {
  const UpdatesRequest request = ParseUpdatesRequest(R"({"updates": [
      {"cost": 0.10000000000000001, "op": "put", "link_id": 18446744073709551615,
       "site_a": 9007199254740993, "site_b": 0},
      {"\u006fp": "repric\u0065", "link_id": "\u00312", "site_a": null, "cost": -1.5E-7}]} )");
  EXPECT_THAT(
      request.updates,
      ElementsAre(Update::MakePut(MakeLink(UINT64_MAX, 9007199254740993, 0, "0.10000000000000001")),
                  Update::MakeReprice(LinkId(12), Cost::Parse("-0.00000015"))));
}

TEST(JsonTest, ErrorsNameTheRowFieldAndValue) {
  const std::string prefix = R"({"updates":[{"op":"delete","link_id":1},)";
  const std::vector<std::pair<std::string, std::string>> cases = {
      {prefix + R"({"op":"delete","link_id":1.5}]})", R"(updates[1] (row 2): link_id "1.5")"},
      {prefix + R"({"op":"delete"}]})", "link_id is missing"},
      {prefix + R"({"op":"delete","link_id":true}]})",
       "link_id must be a string or a number, not true"},
      {prefix + R"({"op":"delete","link_id":[1]}]})", "link_id must be a string or a number"},
      {prefix + R"({"link_id":1,"link_id":2}]})", "link_id appears twice"},
      {prefix + R"({"op":"reprice","link_id":1,"cost":1e400}]})", R"(cost "1e400" is out of)"},
      {prefix + "3]}", R"(the row must be a JSON object, not "3")"},
      {prefix, "invalid JSON"},
      {R"({"updates":[]}{})", "invalid JSON"},
      {R"({"sesion":"1","updates":[]})", R"(field "sesion" is unknown)"},
      {R"({"updates":{}})", "updates must be an array"},
      {"[]", "the body must be a JSON object"},
      {"{}", "updates is missing"}};
  for (const auto& test_case : cases) {
    EXPECT_THAT([&] { ParseUpdatesRequest(test_case.first); },
                ThrowsMessage<InputError>(HasSubstr(test_case.second)));
  }
}

TEST(JsonTest, CorruptedRequestsAreParsedOrRejectedWithValidJson) {
  const std::string original = FormatUpdatesRequest({SessionId(1), 1, GenerateUpdates(3, 3)});
  std::mt19937_64 random(4);
  int rejected_count = 0;
  for (int round = 0; round < 5'000; ++round) {
    std::string text = original;
    const auto byte = static_cast<char>(random());
    text[random() % text.size()] = byte;
    try {
      ParseUpdatesRequest(text);
    } catch (const InputError& error) {
      ++rejected_count;
      ASSERT_EQ(ParseError(FormatError({wire::INVALID_ARGUMENT, error.what()})).message,
                error.what());
    }
  }
  EXPECT_GT(rejected_count, 4'000);
}

TEST(JsonTest, QueriesRoundTrip) {
  const std::string text = R"({"queries":[{"type":"total"},{"type":"in_tree","link_id":"1"},)"
                           R"({"type":"path_max","site_a":"2","site_b":"3"}]})";
  EXPECT_EQ(FormatQueriesRequest(ParseQueriesRequest(text).queries), text);
}

TEST(JsonTest, ResponsesRoundTrip) {
  const Link link = MakeLink(UINT64_MAX, 2, 3, "-1e-20");
  const TotalCost total = TotalCost::Parse("-123456789012345678901234.5");
  const QueryResults batch{Version(9),
                           {TreeSummary{total, 1, 2, 3}, InTreeResult{true},
                            PathMaxResult{true, link}, PathMaxResult{}}};
  EXPECT_EQ(ParseQueryResults(FormatBatchResults(batch)).results, batch.results);

  const std::string line = FormatTreeChange({Version(1), Version(2), {}, {link, link}, total});
  EXPECT_EQ(FormatTreeChange(*ParseWatchLine(line)), line);
  EXPECT_EQ(ParseWatchLine(FormatError({wire::HISTORY_TRUNCATED, "\""})).error().code,
            wire::HISTORY_TRUNCATED);
}

TEST(TreeChangeFormatterTest, PartsOfAnySizeFormTheSameLine) {
  const TreeChange change{
      Version(1), Version(2), {{LinkId(3)}, {LinkId(1)}}, {{LinkId(4)}, {LinkId(2)}, {LinkId(1)}}};
  for (const std::optional<size_t> max_link_count : {std::optional<size_t>(), {3}, {0}}) {
    TreeChange expected = change;
    const auto is_omitted = [&](const Link& link) {
      return link.id.value >= max_link_count.value_or(5);
    };
    std::erase_if(expected.removed, is_omitted);
    std::erase_if(expected.added, is_omitted);
    std::string expected_line;
    TreeChangeFormatter(change, max_link_count).AppendPart(SIZE_MAX, expected_line);
    for (size_t max_bytes = 1; max_bytes < 600; ++max_bytes) {
      TreeChangeFormatter formatter(change, max_link_count);
      std::string line;
      for (bool is_complete = false; !is_complete;) {
        std::string part;
        is_complete = formatter.AppendPart(max_bytes, part);
        ASSERT_LT(part.size(), max_bytes + 150);
        line += part;
      }
      ASSERT_TRUE(*ParseWatchLine(line) == expected) << line;
      ASSERT_EQ(line, expected_line);
    }
  }
}

TEST(TreeChangeFormatterTest, ListsTheIdsOfSwapsAndRepricesSeparately) {
  const TreeChange change{
      .removed = {MakeLink(9, 1, 2, "1"), MakeLink(2, 2, 3, "1"), MakeLink(1, 3, 4, "1")},
      .added = {MakeLink(2, 2, 5, "1"), MakeLink(1, 3, 4, "2")}};
  EXPECT_THAT(
      FormatTreeChange(change),
      testing::HasSubstr(R"("entered_ids":["2"],"left_ids":["9","2"],"repriced_ids":["1"])"));
  std::string line;
  TreeChangeFormatter(change, 2).AppendPart(SIZE_MAX, line);
  EXPECT_THAT(line, testing::HasSubstr(R"("entered_count":1,"left_count":2,"repriced_count":1)"));
  EXPECT_THAT(line, testing::HasSubstr(R"("entered_ids":[],"left_ids":[],"repriced_ids":["1"])"));
}

}  // namespace
}  // namespace spantree
