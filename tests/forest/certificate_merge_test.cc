#include <gtest/gtest.h>

#include <random>

#include "forest/epoch.h"

namespace spantree {
namespace {

// Position f is in fragment f.
UninitializedVector<LabelledLink> LabelByFragment(std::span<const CrossingLink> links) {
  UninitializedVector<LabelledLink> labelled_links;
  for (const auto& [link, fragment_a, fragment_b] : links) {
    labelled_links.push_back({GetKey(link), {TourPosition(fragment_a), TourPosition(fragment_b)}});
  }
  return labelled_links;
}

Fragments MakeFragments(uint32_t fragment_count) {
  std::vector<StepFunction::Step> steps(fragment_count);
  for (uint32_t fragment = 0; fragment < fragment_count; ++fragment)
    steps[fragment] = {fragment, fragment};
  return {StepFunction(std::move(steps)), fragment_count, fragment_count};
}

// Few distinct costs give ties, and drawing from one pool of links gives duplicates.
TEST(CertificateMergeTest, EqualsKruskalOnTheUnion) {
  std::mt19937_64 random(1);
  for (int round = 0; round < 500; ++round) {
    const uint32_t fragment_count = 1 + random() % 60;
    const uint64_t cost_count = 1 + random() % 100;
    std::vector<CrossingLink> pool(1 + random() % 200);
    for (CrossingLink& crossing : pool) {
      const auto cost = static_cast<int64_t>(random() % cost_count) - 10;
      crossing = {{.id = LinkId(random()), .cost = Cost::FromDecimal(cost)},
                  static_cast<uint32_t>(random() % fragment_count),
                  static_cast<uint32_t>(random() % fragment_count)};
    }
    const Fragments fragments = MakeFragments(fragment_count);
    UninitializedVector<LabelledLink> merged;
    std::vector<CrossingLink> expected;
    for (size_t certificate_count = random() % 14; certificate_count > 0; --certificate_count) {
      const size_t first = expected.size();
      std::ranges::sample(pool, std::back_inserter(expected), random() % 30, random);
      UninitializedVector<LabelledLink> certificate =
          LabelByFragment(std::span(expected).subspan(first));
      KeepSpanningForest(certificate, fragments);
      merged.insert(merged.end(), certificate.begin(), certificate.end());
    }
    UnionFind groups(fragment_count);
    KeepSpanningForest(expected, groups);
    KeepSpanningForest(merged, fragments);
    EXPECT_EQ(merged, LabelByFragment(expected)) << "round=" << round;
  }
}

}  // namespace
}  // namespace spantree
