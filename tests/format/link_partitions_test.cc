#include "format/link_partitions.h"

#include <gtest/gtest.h>

namespace spantree {
namespace {

Link MakeLink(uint64_t id, uint64_t site_b, int64_t cost) {
  return {LinkId(id), SiteId(1), SiteId(site_b), Cost::FromDecimal(cost)};
}

// By id modulo 5, a link stays, leaves, enters, is repriced or is moved.
TEST(LinkPartitionsTest, FindsEachKindOfChangeInSpilledBlocks) {
  LinkPartitions old_links("old", /*links_per_block=*/7);
  LinkPartitions new_links("new", /*links_per_block=*/3);
  TreeDiffPart expected;
  for (uint64_t id = 0; id < 40'000; ++id) {
    const uint64_t kind = id % 5;
    const Link old_link = MakeLink(id, 2, 10);
    const Link new_link = MakeLink(id, kind == 4 ? 3 : 2, kind == 3 ? 11 : 10);
    if (kind != 2) old_links.AddLinks({&old_link, 1});
    if (kind != 1) new_links.AddLinks({&new_link, 1});
    if (kind == 1 || kind == 4) expected.left.push_back(old_link);
    if (kind == 2 || kind == 4) expected.entered.push_back(new_link);
    if (kind == 3) expected.repriced.push_back(new_link);
    if (kind == 3) expected.repriced_at_old_costs.push_back(old_link);
  }
  constexpr std::array kLists = {&TreeDiffPart::entered, &TreeDiffPart::left,
                                 &TreeDiffPart::repriced, &TreeDiffPart::repriced_at_old_costs};
  TreeDiffPart actual;
  size_t part_count = 0;
  old_links.FindDiff(new_links, [&](const TreeDiffPart& part) {
    ++part_count;
    for (const auto list : kLists) std::ranges::copy(part.*list, std::back_inserter(actual.*list));
  });
  actual.SortById();
  for (const auto list : kLists) EXPECT_TRUE(actual.*list == expected.*list);
  EXPECT_GT(part_count, 1);
  EXPECT_EQ(new_links.total_cost().ToString(), "328000");
}

}  // namespace
}  // namespace spantree
