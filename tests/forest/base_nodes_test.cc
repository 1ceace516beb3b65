#include "forest/base_nodes.h"

#include <gtest/gtest.h>

#include <random>

namespace spantree {
namespace {

// Returns the links of a random tour. `descent_percent` controls the depth of the tree, and each
// site's token lies at a random visit of that site.
std::vector<LinkRecord> GenerateTour(uint32_t site_count, uint32_t descent_percent,
                                     std::mt19937& random) {
  std::vector<LinkRecord> links;
  std::vector<size_t> parents;
  constexpr size_t kRoot = SIZE_MAX;
  size_t current = kRoot;
  for (uint32_t position = 1; position < GetTourLength(site_count); ++position) {
    const bool descends =
        current == kRoot || (links.size() < site_count && random() % 100 < descent_percent);
    if (descends) {
      parents.push_back(std::exchange(current, links.size()));
      links.push_back({.key = {.id = LinkId(position)},
                       .child_side = position % 2,
                       .entry_token = TourPosition(position)});
    } else if (links[current].child_position.value == 0) {
      links[current].child_position = TourPosition(position);
    } else {
      links[current].exit_token = TourPosition(position);
      current = parents[current];
    }
  }
  for (size_t index = 0; index < links.size(); ++index) {
    if (parents[index] == kRoot) continue;
    links[index].parent_position = links[parents[index]].child_position.value;
  }
  return links;
}

TEST(BaseNodesTest, ReturnsPackedAndOverflowLinksUnchanged) {
  constexpr uint32_t kSiteCount = 20'000;
  std::mt19937 random(1);
  for (uint32_t descent_percent = 0; descent_percent <= 100; ++descent_percent) {
    const std::vector<LinkRecord> links = GenerateTour(kSiteCount, descent_percent, random);
    SiteTokens tokens(GetTourLength(kSiteCount));
    for (const LinkRecord& link : links) tokens.SetToken(link.child_position, true);
    BaseNodes nodes(std::move(tokens));
    for (const LinkRecord& link : links) {
      nodes.SetSites(std::array{TreeSite{SiteId(link.key.id.value), link.child_position}});
    }
    nodes.SetLinks(links);
    nodes.ShrinkToFit();
    for (const LinkRecord& expected : links) {
      const ParentLink link = nodes.GetParentLink(nodes.GetNodeAt(expected.child_position));
      ASSERT_TRUE(nodes[link.parent].position.value == expected.parent_position &&
                  link.child_side == expected.child_side &&
                  link.entry_token == expected.entry_token &&
                  link.exit_token == expected.exit_token)
          << "descent_percent=" << descent_percent << " position=" << expected.child_position.value;
    }
  }
}

}  // namespace
}  // namespace spantree
