#include "graph/fragments.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>

#include "graph/slot.h"

namespace spantree {
namespace {

// With many tied costs, and with duplicates.
std::vector<CrossingLink> MakeRandomLinks(uint32_t fragment_count, size_t link_count) {
  std::mt19937_64 random(link_count);
  std::vector<CrossingLink> links;
  for (size_t index = 0; index < link_count; ++index) {
    const Link link = {.id = LinkId(random()), .cost = Cost::FromKey(random() % 5)};
    links.push_back({link, static_cast<uint32_t>(random() % fragment_count),
                     static_cast<uint32_t>(random() % fragment_count)});
    if (index % 3 == 0) links.push_back(links[random() % links.size()]);
  }
  return links;
}

std::vector<CrossingLink> GetSpanningForest(std::vector<CrossingLink> links,
                                            uint32_t fragment_count) {
  UnionFind groups(fragment_count);
  KeepSpanningForest(links, groups);
  return links;
}

// The parameters are the fragment count and the link count.
class KeepSpanningForestTest : public testing::TestWithParam<std::tuple<uint32_t, size_t>> {
 protected:
  uint32_t fragment_count = std::get<0>(GetParam());
  std::vector<CrossingLink> input_links = MakeRandomLinks(fragment_count, std::get<1>(GetParam()));
};

TEST_P(KeepSpanningForestTest, MatchesKruskalWithRelabelledComponents) {
  std::vector<CrossingLink> sorted_links = input_links;
  std::ranges::sort(sorted_links, IsLighter, &CrossingLink::link);
  std::vector<uint32_t> components(fragment_count);
  std::iota(components.begin(), components.end(), 0);
  std::vector<CrossingLink> expected;
  for (const CrossingLink& link : sorted_links) {
    const uint32_t component_a = components[link.fragment_a];
    const uint32_t component_b = components[link.fragment_b];
    if (component_a == component_b) continue;
    std::ranges::replace(components, component_a, component_b);
    expected.push_back(link);
  }
  EXPECT_EQ(GetSpanningForest(input_links, fragment_count), expected);
}

TEST_P(KeepSpanningForestTest, MergedCertificatesEqualCertificateOfAllLinks) {
  constexpr uint32_t kSlotCount = 4;
  std::array<std::vector<CrossingLink>, kSlotCount> slots;
  for (const CrossingLink& link : input_links)
    slots[GetSlotIndex(link.link.id, kSlotCount)].push_back(link);
  std::vector<CrossingLink> certificates;
  for (const auto& slot_links : slots) {
    std::ranges::copy(GetSpanningForest(slot_links, fragment_count),
                      std::back_inserter(certificates));
  }
  EXPECT_EQ(GetSpanningForest(certificates, fragment_count),
            GetSpanningForest(input_links, fragment_count));
}

INSTANTIATE_TEST_SUITE_P(Sizes, KeepSpanningForestTest,
                         testing::Combine(testing::Values(1, 2, 40, 2000),
                                          testing::Values(0, 30, 1500, 20000)));

TEST(KeepSpanningForestDuplicatesTest, KeepsOneOfManyEqualLinks) {
  const CrossingLink link = {{.id = LinkId(3)}, 0, 1};
  EXPECT_EQ(GetSpanningForest(std::vector(5000, link), 2), std::vector{link});
}

}  // namespace
}  // namespace spantree
