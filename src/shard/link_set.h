// A private copy of a store's links, without their labels. It shares the store's link tables and
// copies one bit per link. It may outlive the store, and one thread at a time may use it.
#pragma once

#include <optional>

#include "graph/update.h"
#include "shard/tier.h"

namespace spantree {

class LinkSet {
 public:
  explicit LinkSet(std::span<const Tier> tiers);

  // Like LinkStore::ApplyUpdates.
  std::vector<uint32_t> ApplyUpdates(std::span<const Update> updates);
  std::span<const Tier> tiers() const { return tiers_; }

  // Limits ReadLinks to the links with an end in `sites`. No updates may follow, and a repeated
  // call does nothing.
  void SelectSites(std::vector<SiteId> sites);
  // After SelectSites, the first call of these two scans all links.
  uint64_t CountLinks();
  // Returns the lightest `max_link_count` links above `last_key`, in LinkKey order.
  std::vector<Link> ReadLinks(LinkKey last_key, size_t max_link_count);

 private:
  const LinkBitmap& GetSelectedLinks(size_t tier_index);

  std::vector<Tier> tiers_;
  std::optional<std::vector<SiteId>> sites_;
  std::vector<LinkBitmap> selected_links_;  // By tier, once `sites_` is applied.
};

// Omits the links that are absent.
std::vector<Link> FindLiveLinks(std::span<const Tier> tiers, std::span<const LinkId> ids);

}  // namespace spantree
