#include "forest/base_nodes.h"

#include <algorithm>

#include "forest/parallel_tasks.h"
#include "graph/check.h"

namespace spantree {

BaseNodes::BaseNodes(SiteTokens tokens) {
  const uint32_t node_count = tokens.ComputeRanks();
  SPANTREE_CHECK(GetTourLength(node_count - 1) == tokens.tour_length(),
                 "node_count={} tour_length={}", node_count, tokens.tour_length());
  keys_ = std::make_shared<NodeKeys>(std::move(tokens), AllocateResident<LinkKey>(node_count));
  records_ = AllocateResident<NodeRecord>(node_count);
  keys_->link_keys[0] = {};
  records_[0] = {};
  overflow_links_.reserve(node_count / 10);  // The usual count is 8%.
}

void BaseNodes::SetSites(std::span<const TreeSite> sites) {
  const std::vector<uint32_t> nodes =
      ListNodesAt(sites.size(), [&](size_t index) { return sites[index].position; });
  for (size_t index = 0; index < sites.size(); ++index) {
    __builtin_prefetch(&records_[nodes[std::min(index + kPrefetchDistance, sites.size() - 1)]], 1);
    records_[nodes[index]].site = sites[index].id;
    records_[nodes[index]].position = sites[index].position;
  }
}

void BaseNodes::SetLinks(std::span<const LinkRecord> links) {
  const std::vector<uint32_t> nodes =
      ListNodesAt(links.size(), [&](size_t index) { return links[index].child_position; });
  const SiteTokens& site_tokens = tokens();
  LinkKey* const link_keys = keys_->link_keys.data();
  UninitializedVector<uint32_t> overflow_indexes(links.size() + 1);
  size_t overflow_count = 0;
  for (size_t index = 0; index < links.size(); ++index) {
    PrefetchNode(nodes[std::min(index + kPrefetchDistance, links.size() - 1)]);
    const LinkRecord& link = links[index];
    const uint32_t node = nodes[index];
    const uint32_t parent = site_tokens.GetRank(TourPosition(link.parent_position));
    const uint32_t before_count = (link.child_position.value - link.entry_token.value) / 3;
    const uint32_t after_count = (link.exit_token.value - link.child_position.value) / 3;
    const uint32_t child_side = link.child_side;
    link_keys[node] = link.key;
    records_[node].packed_link = child_side << 1 | before_count << kEntryShift |
                                 after_count << kExitShift | (parent - node) << kParentShift;
    overflow_indexes[overflow_count] = index;
    overflow_count += static_cast<size_t>((before_count | after_count) > kMaxDescendantCount) |
                      static_cast<size_t>(parent - node + kParentRange / 2 >= kParentRange);
  }
  const std::scoped_lock lock(overflow_mutex_);
  for (const uint32_t index : std::span(overflow_indexes).first(overflow_count)) {
    const LinkRecord& link = links[index];
    records_[nodes[index]].packed_link = 2 * overflow_links_.size() + 1;
    overflow_links_.push_back({site_tokens.GetRank(TourPosition(link.parent_position)),
                               link.child_side, link.entry_token, link.exit_token});
  }
}

}  // namespace spantree
