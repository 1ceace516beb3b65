// The links of one slot, with dense ids, and their certificates by a plain scan.
#pragma once

#include "forest/forest_view.h"
#include "graph/fragments.h"
#include "graph/update.h"

namespace spantree {

class ScannedLinks {
 public:
  // All ids are below these counts.
  ScannedLinks(uint64_t site_count, uint64_t link_count)
      : site_count_(site_count), links_(link_count) {}

  const std::vector<std::optional<Link>>& by_id() const { return links_; }

  // Applies `updates`, and returns their certificate. `view` is the forest before them.
  std::vector<CrossingLink> ApplyAndScan(std::span<const Update> updates, const ForestView& view,
                                         const Fragments& fragments) {
    const std::vector<std::optional<Link>> old_links = links_;
    for (const Update& update : updates) ApplyUpdate(update, links_[update.link.id.value]);
    std::vector<SiteId> sites(site_count_);
    for (uint64_t site = 0; site < sites.size(); ++site) sites[site] = SiteId(site);
    const std::vector<TourPosition> positions = view.GetPositions(sites);
    const auto get_fragment = [&](SiteId site) {
      return fragments.by_position.GetValue(positions[site.value].value);
    };
    std::vector<CrossingLink> candidates;
    for (const std::optional<Link>& link : links_) {
      if (!link || get_fragment(link->site_a) == get_fragment(link->site_b)) continue;
      const Change change = ClassifyChange(old_links[link->id.value], link);
      if (change != Change::kNone && change != Change::kDearer) continue;
      candidates.push_back({*link, get_fragment(link->site_a), get_fragment(link->site_b)});
    }
    std::vector<bool> is_omitted(links_.size());
    for (const CrossingLink& dearer : fragments.dearer_links) {
      is_omitted[dearer.link.id.value] = true;
      // Those of other slots also take part.
      if (!links_[dearer.link.id.value]) candidates.push_back(dearer);
    }
    std::ranges::sort(candidates, IsLighter, &CrossingLink::link);
    UnionFind groups(fragments.count);
    std::vector<CrossingLink> certificate;
    for (const CrossingLink& candidate : candidates) {
      if (groups.Unite(candidate.fragment_a, candidate.fragment_b) &&
          !is_omitted[candidate.link.id.value]) {
        certificate.push_back(candidate);
      }
    }
    return certificate;
  }

 private:
  uint64_t site_count_;
  std::vector<std::optional<Link>> links_;
};

}  // namespace spantree
