#include "forest/base_tree.h"

#include "forest/parallel_tasks.h"

namespace spantree {

BaseTree::BaseTree(BaseNodes nodes)
    : nodes_(std::move(nodes)), path_index_(nodes_), site_directory_(0), link_directory_(0) {
  nodes_.ShrinkToFit();
  const uint32_t end = nodes_.size();
  RunConcurrently(
      end, [&] { path_index_.BuildClusters(); },
      [&] {
        site_directory_ = {1, end, [&](uint32_t node) { return nodes_.ScanNode(node).site; }};
      },
      [&] {
        link_directory_ = {
            1, end, [&](uint32_t node) { return GetTreeLinkId(nodes_.ScanNode(node).link_key); }};
      });
}

}  // namespace spantree
