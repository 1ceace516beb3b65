// The specification of LinkStore, without any index, and a generator of random epochs for it.
#pragma once

#include <map>
#include <random>

#include "graph/random_splice.h"
#include "shard/link_store.h"

namespace spantree {

struct ModelOptions {
  uint32_t site_count;
  uint32_t tour_length;
  uint64_t link_id_count;
  uint64_t cost_count;
};

class LinkStoreModel {
 public:
  LinkStoreModel(const ModelOptions& options, uint64_t seed) : options_(options), random_(seed) {
    // Increasing, so that links between close site ids have short spans.
    for (uint64_t site = 0; site < options.site_count; ++site) {
      positions_.emplace_back(1 + site * (options.tour_length - 1) / options.site_count);
    }
  }

  uint64_t DrawBelow(uint64_t limit) { return random_() % limit; }
  // Roughly log-uniform in [0, limit].
  uint64_t DrawSize(uint64_t limit) {
    return DrawBelow((limit >> DrawBelow(std::bit_width(limit))) + 1);
  }

  std::vector<Update> MakeUpdates(size_t update_count, uint64_t put_percent = 40) {
    std::vector<Update> updates;
    for (size_t index = 0; index < update_count; ++index) {
      const LinkId id(DrawBelow(options_.link_id_count));
      const Cost cost = Cost::FromKey(static_cast<int64_t>(DrawBelow(options_.cost_count)) - 2);
      const uint64_t site_a = DrawBelow(options_.site_count);
      const uint64_t site_b = (site_a + DrawSize(options_.site_count)) % options_.site_count;
      if (DrawBelow(100) < put_percent) {
        updates.push_back(Update::MakePut({id, SiteId(site_a), SiteId(site_b), cost}));
      } else if (DrawBelow(3) == 0) {
        updates.push_back(Update::MakeDelete(id));
      } else if (links_.contains(id) && DrawBelow(4) == 0) {
        updates.push_back(Update::MakePut(links_.at(id)));
      } else {
        updates.push_back(Update::MakeReprice(id, cost));
      }
    }
    return updates;
  }

  Fragments MakeFragments(size_t boundary_count) {
    Fragments fragments{.tour_length = options_.tour_length};
    const bool has_dominant_fragment = DrawBelow(2) == 0;
    const auto boundaries = MakeRandomBoundaries(random_, options_.tour_length, boundary_count);
    std::vector<StepFunction::Step> steps = {{0, 0}};
    for (size_t index = 1; index + 1 < boundaries.size(); ++index) {
      uint32_t fragment = 0;
      if (!has_dominant_fragment || boundaries[index + 1] - boundaries[index] < 8) {
        fragment = DrawBelow(2) == 0 ? fragments.count++ : DrawBelow(fragments.count);
      }
      steps.push_back({boundaries[index], fragment});
    }
    steps.push_back({options_.tour_length, 0});
    fragments.by_position = StepFunction(std::move(steps));
    return fragments;
  }

  // Their ids are from link_id_count on, so they belong to other slots.
  void AddDearerLinks(size_t link_count, Fragments& fragments) {
    for (size_t index = 0; index < link_count; ++index) {
      const Link link = {
          .id = LinkId(options_.link_id_count + index),
          .cost = Cost::FromKey(static_cast<int64_t>(DrawBelow(options_.cost_count)))};
      fragments.dearer_links.push_back({link, static_cast<uint32_t>(DrawBelow(fragments.count)),
                                        static_cast<uint32_t>(DrawBelow(fragments.count))});
    }
    std::ranges::sort(fragments.dearer_links, IsLighter, &CrossingLink::link);
  }

  void ApplyRandomSplice(size_t piece_count, LinkStore& store) {
    ApplySplice(AddGaps(MakeRandomSplice(random_, options_.tour_length, piece_count), positions_),
                store);
  }

  void ApplySplice(const Splice& splice, LinkStore& store) {
    for (TourPosition& position : positions_) position = splice.Translate(position);
    store.ApplySplice(splice);
  }

  void ApplyUpdates(const std::vector<Update>& updates, LinkStore& store) {
    std::vector<TourPosition> labels;
    for (const auto& [operation, link] : updates) {
      if (operation != Operation::kPut) continue;
      for (const SiteId site : {link.site_a, link.site_b}) {
        labels.push_back(IsSelfLoop(link) ? TourPosition(random_()) : positions_[site.value]);
      }
    }
    store.ApplyUpdates(updates, labels);
    ApplyToLinks(updates, links_);
  }

  // The changed links are in id order.
  SearchResult Search(const std::vector<Update>& updates, const Fragments& fragments) const {
    Links links_after = links_;
    ApplyToLinks(updates, links_after);
    SearchResult result;
    std::map<LinkKey, CrossingLink> candidates;
    for (const auto& [id, link] : links_after) {
      const Change change = ClassifyChange(FindLink(links_, id), link);
      if (change == Change::kNone || change == Change::kDearer) {
        candidates[GetKey(link)] = {link, GetFragment(fragments, link.site_a),
                                    GetFragment(fragments, link.site_b)};
      } else if (!IsSelfLoop(link)) {
        result.changed_links.push_back(link);
      }
    }
    for (const CrossingLink& dearer : fragments.dearer_links)
      candidates[GetKey(dearer.link)] = dearer;
    UnionFind groups(fragments.count);
    for (const auto& [key, link] : candidates) {
      if (groups.Unite(link.fragment_a, link.fragment_b) && key.id.value < options_.link_id_count) {
        result.certificate.push_back(link);
      }
    }
    return result;
  }

  TourPosition GetPosition(SiteId site) const { return positions_[site.value]; }

  // In id order.
  std::vector<Link> GetLinks() const {
    std::vector<Link> links;
    links.reserve(links_.size());
    for (const auto& [id, link] : links_) links.push_back(link);
    return links;
  }

 private:
  using Links = std::map<LinkId, Link>;

  static std::optional<Link> FindLink(const Links& links, LinkId id) {
    return links.contains(id) ? std::optional(links.at(id)) : std::nullopt;
  }

  static void ApplyToLinks(const std::vector<Update>& updates, Links& links) {
    for (const Update& update : updates) {
      std::optional<Link> link = FindLink(links, update.link.id);
      ApplyUpdate(update, link);
      links.erase(update.link.id);
      if (link) links.emplace(link->id, *link);
    }
  }

  uint32_t GetFragment(const Fragments& fragments, SiteId site) const {
    return fragments.by_position.GetValue(positions_[site.value].value);
  }

  ModelOptions options_;
  std::mt19937_64 random_;
  std::vector<TourPosition> positions_;  // By site id.
  Links links_;
};

}  // namespace spantree
