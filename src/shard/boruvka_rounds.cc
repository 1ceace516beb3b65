#include "shard/boruvka_rounds.h"

namespace spantree {
namespace {

using enum RoundGroups::State;

// A round searches only the groups of at most a limit of positions. Small groups are cheap to
// search, and their unions close the holes in the intervals of the large ones.
constexpr uint64_t kFirstSizeLimit = 256;
constexpr uint64_t kSizeLimitFactor = 8;
// An estimate from bench/shard.
constexpr uint64_t kNsPerGroupAndTier = 100;

class BoruvkaRounds {
 public:
  BoruvkaRounds(std::span<const CrossingLink> extra_links, std::span<const uint32_t> sizes,
                FragmentGroups& groups)
      : groups_(groups),
        round_{.roots = std::vector<uint32_t>(sizes.size()),
               .sizes = {sizes.begin(), sizes.end()},
               .states = std::vector(sizes.size(), kIdle)},
        open_roots_(sizes.size()),
        best_links_(sizes.size()),
        best_ranks_(sizes.size()) {
    std::iota(open_roots_.begin(), open_roots_.end(), 0);
    for (const CrossingLink& link : extra_links) extra_links_.push_back(&link);
    UpdateRoots();
  }

  bool IsFinished() const { return open_roots_.size() <= 1; }

  // Returns false, without a union, if `budget` is exceeded.
  bool RunRound(uint64_t size_limit, std::span<TierSearch> tiers,
                std::vector<CrossingLink>& selected, SearchBudget& budget) {
    ChooseSearchedGroups(size_limit);
    if (searched_roots_.empty()) return true;
    ++round_.round_number;
    OfferExtraLinks();
    for (TierSearch& tier : tiers) OfferTierLinks(tier, budget);
    if (budget.IsExceeded()) return false;
    for (const uint32_t root : searched_roots_) {
      const std::optional<CrossingLink>& link = best_links_[root];
      round_.states[root] = link ? kIdle : kIsolated;
      if (link && groups_.UniteSets(link->fragment_a, link->fragment_b)) selected.push_back(*link);
    }
    UpdateRoots();
    return true;
  }

  void AbsorbIsolatedGroups() {
    for (uint32_t root = 0; root < round_.states.size(); ++root) {
      if (round_.states[root] == kIsolated) groups_.UniteSets(root, open_roots_.front());
    }
  }

 private:
  void UpdateRoots() {
    for (uint32_t fragment = 0; fragment < round_.roots.size(); ++fragment) {
      round_.roots[fragment] = groups_.FindRoot(fragment);
    }
    std::erase_if(open_roots_, [&](uint32_t old_root) {
      const uint32_t root = round_.roots[old_root];
      if (root != old_root) round_.sizes[root] += round_.sizes[old_root];
      return root != old_root || round_.states[root] == kIsolated;
    });
  }

  // Every link that leaves the largest group also leaves another, so it is never searched.
  void ChooseSearchedGroups(uint64_t size_limit) {
    const uint32_t largest_root =
        std::ranges::max(open_roots_, {}, [&](uint32_t root) { return round_.sizes[root]; });
    searched_roots_.clear();
    for (const uint32_t root : open_roots_) {
      if (root == largest_root || round_.sizes[root] > size_limit) continue;
      searched_roots_.push_back(root);
      round_.states[root] = kSearched;
      best_links_[root].reset();
    }
  }

  void OfferExtraLinks() {
    std::erase_if(extra_links_, [&](const CrossingLink* link) {
      return round_.roots[link->fragment_a] == round_.roots[link->fragment_b];
    });
    for (const CrossingLink* link : extra_links_) {
      for (const uint32_t fragment : {link->fragment_a, link->fragment_b}) {
        const uint32_t root = round_.roots[fragment];
        if (round_.states[root] == kSearched && !best_links_[root]) best_links_[root] = *link;
      }
    }
  }

  void OfferTierLinks(TierSearch& tier, SearchBudget& budget) {
    budget.AddCost(kNsPerGroupAndTier * searched_roots_.size());
    struct Bound {
      uint32_t root;
      uint32_t rank;
    };
    std::vector<Bound> bounds;
    bounds.reserve(searched_roots_.size());
    for (const uint32_t root : searched_roots_) {
      const std::optional<CrossingLink>& best = best_links_[root];
      best_ranks_[root] =
          best ? tier.index().FindRankBound(GetKey(best->link)) : tier.index().link_count();
      if (tier.HasLighterLink(best_ranks_[root])) bounds.push_back({root, best_ranks_[root]});
    }
    if (bounds.empty()) return;
    tier.FindLightestLinks(round_, best_ranks_, budget);
    std::erase_if(bounds, [&](Bound bound) { return best_ranks_[bound.root] == bound.rank; });
    for (const Bound bound : bounds) tier.PrefetchLink(best_ranks_[bound.root]);
    for (const Bound bound : bounds) {
      const CrossingLink found = tier.GetCrossingLink(best_ranks_[bound.root]);
      std::optional<CrossingLink>& best = best_links_[bound.root];
      if (!best || IsLighter(found.link, best->link)) best = found;
    }
  }

  FragmentGroups& groups_;
  RoundGroups round_;
  std::vector<uint32_t> open_roots_;  // Of the groups that are not isolated.
  std::vector<uint32_t> searched_roots_;
  std::vector<const CrossingLink*> extra_links_;
  // By root, for the searched groups.
  std::vector<std::optional<CrossingLink>> best_links_;
  std::vector<uint32_t> best_ranks_;
};

}  // namespace

bool RunBoruvkaRounds(std::span<TierSearch> tiers, std::span<const CrossingLink> extra_links,
                      std::span<const uint32_t> sizes, FragmentGroups& groups,
                      std::vector<CrossingLink>& selected, SearchBudget& budget) {
  BoruvkaRounds rounds(extra_links, sizes, groups);
  for (uint64_t size_limit = kFirstSizeLimit; !rounds.IsFinished();
       size_limit = std::min<uint64_t>(kSizeLimitFactor * size_limit, UINT32_MAX)) {
    if (rounds.RunRound(size_limit, tiers, selected, budget)) continue;
    rounds.AbsorbIsolatedGroups();
    return false;
  }
  return true;
}

}  // namespace spantree
