// Builds a ChunkedTree from the tour positions of all its sites and links.
#pragma once

#include "forest/chunked_tree.h"
#include "forest/site_tokens.h"

namespace spantree {

// Sites and links get their records in tour order.
class TreeBuilder {
 public:
  // SetSites and SetLinks must follow for all sites and links, in any order and on any threads.
  explicit TreeBuilder(SiteTokens tokens);
  // Only SetLinks must follow.
  static TreeBuilder CreateWithSites(LargeVector<TreeSite> sites);

  void SetSites(std::span<const TreeSite> sites);
  void SetLinks(std::span<const LinkRecord> links);
  // Allocates the other half of the tree's memory, so the caller should free its input first.
  ChunkedTree Finish() &&;

 private:
  SiteTokens tokens_;
  std::shared_ptr<TourStore> store_;  // Until Finish, each chunk id is the token's position.
};

}  // namespace spantree
