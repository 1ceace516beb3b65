// A seeded graph with dense ids, and its updates.
#pragma once

#include <random>

#include "shard/scanned_links.h"

namespace spantree {

enum class GraphShape : uint8_t { kLocal, kRandom, kHubs, kTies, kPriceRegions };

class ChangingGraph {
 public:
  ChangingGraph(GraphShape shape, uint64_t seed) : shape_(shape), random_(seed) {}

  uint64_t DrawBelow(uint64_t limit) { return random_() % limit; }

  std::vector<Update> DrawInitialPuts() {
    std::vector<Update> puts(kLinkCount);
    for (uint64_t id = 0; id < kLinkCount; ++id) puts[id] = Update::MakePut(DrawLink(LinkId(id)));
    return puts;
  }

  // Half of the updates hit the tree of `view`. Some calls also disconnect a range of sites.
  std::vector<Update> DrawUpdates(const ForestView& view, size_t update_count) {
    std::vector<Link> tree;
    for (std::optional<uint64_t> cursor = 0; cursor;) {
      cursor = view.ReadLinks(*cursor, kSiteIdCount, tree);
    }
    std::vector<Update> updates(update_count);
    for (Update& update : updates) {
      const LinkId id(DrawBelow(kLinkCount));
      update = DrawChange(DrawBelow(2) == 0 ? tree[DrawBelow(tree.size())]
                                            : links_.by_id()[id.value].value_or(DrawLink(id)));
    }
    if (DrawBelow(4) == 0) AppendDisconnection(updates);
    return updates;
  }

  ScannedLinks& links() { return links_; }

 private:
  static constexpr uint64_t kSiteCount = 5'000;
  static constexpr uint64_t kSiteIdCount = 2 * kSiteCount;  // The upper half is for new sites.
  static constexpr uint64_t kLinkCount = 10 * kSiteCount;
  static constexpr uint64_t kSitesPerRegion = kSiteCount / 8;
  static constexpr uint64_t kCostRange = 100'000;

  Link DrawLink(LinkId id) {
    const uint64_t site_a = DrawBelow(kSiteCount);
    uint64_t site_b = DrawBelow(kSiteCount);
    uint64_t cost_key = DrawBelow(shape_ == GraphShape::kTies ? 3 : kCostRange);
    if (shape_ == GraphShape::kLocal) site_b = (site_a + DrawBelow(40)) % kSiteCount;
    if (shape_ == GraphShape::kHubs && DrawBelow(2) == 0) site_b = DrawBelow(3);
    if (shape_ == GraphShape::kPriceRegions) {
      const bool is_bridge = DrawBelow(2000) == 0;
      const uint64_t region = site_a / kSitesPerRegion;
      if (!is_bridge) site_b = region * kSitesPerRegion + DrawBelow(kSitesPerRegion);
      cost_key += kCostRange * (is_bridge ? 8 : region);
    }
    return {id, SiteId(site_a), SiteId(site_b), Cost::FromKey(static_cast<int64_t>(cost_key))};
  }

  Update DrawChange(Link link) {
    const Link other = DrawLink(link.id);
    switch (DrawBelow(8)) {
      case 0:
        return Update::MakeDelete(link.id);
      case 1:
        return Update::MakePut(other);
      case 2:
        return Update::MakePut(link);
      case 3:
        link.site_b = SiteId(kSiteCount + DrawBelow(kSiteIdCount - kSiteCount));
        return Update::MakePut(link);
      case 4:
        return Update::MakeReprice(link.id, Cost::FromKey(link.cost.key() + 1));
      default:
        return Update::MakeReprice(link.id,
                                   Cost::FromKey(link.cost.key() / kCostRange * kCostRange +
                                                 other.cost.key() % kCostRange));
    }
  }

  // Deletes all links that leave a range of sites. A range of one site usually leaves the tour.
  void AppendDisconnection(std::vector<Update>& updates) {
    const uint64_t first_site = DrawBelow(kSiteCount);
    const uint64_t site_count = 1 + DrawBelow(8);
    const auto is_inside = [&](SiteId site) { return site.value - first_site < site_count; };
    for (const std::optional<Link>& link : links_.by_id()) {
      if (link && is_inside(link->site_a) != is_inside(link->site_b)) {
        updates.push_back(Update::MakeDelete(link->id));
      }
    }
  }

  GraphShape shape_;
  std::mt19937_64 random_;
  ScannedLinks links_{kSiteIdCount, kLinkCount};
};

}  // namespace spantree
