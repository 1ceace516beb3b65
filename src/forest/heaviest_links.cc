#include "forest/heaviest_links.h"

namespace spantree {
namespace {

struct Candidate {
  LinkKey key;
  LinkLocation location;
};

// The `limit` heaviest of the links that have been offered, from some key on.
class CandidateSet {
 public:
  CandidateSet(const LayeredTree& tree, size_t limit, LinkKey min_key)
      : tree_(tree), limit_(limit), min_key_(min_key) {}

  LinkKey min_key() const { return min_key_; }

  // Ignores a link that a higher layer overrides.
  void OfferLink(LinkKey key, LinkLocation location) {
    if (PackKey(key) < PackKey(min_key_) || key.cost == kVirtualCost) return;
    for (const auto& layer : std::span(tree_.layers).subspan(location.level)) {
      if (layer->change().links.Contains(GetTreeLinkId(key))) return;
    }
    candidates_.push_back({key, location});
    if (candidates_.size() == 2 * limit_) KeepHeaviest();
  }

  // By descending key.
  std::vector<Candidate> TakeCandidates() {
    KeepHeaviest();
    std::ranges::sort(candidates_, std::greater(), GetPackedKey);
    return std::move(candidates_);
  }

 private:
  static PackedKey GetPackedKey(const Candidate& candidate) { return PackKey(candidate.key); }

  void KeepHeaviest() {
    if (candidates_.size() <= limit_) return;
    std::ranges::nth_element(candidates_, candidates_.begin() + std::ptrdiff_t(limit_ - 1),
                             std::greater(), GetPackedKey);
    candidates_.resize(limit_);
    min_key_ = candidates_.back().key;
  }

  const LayeredTree& tree_;
  size_t limit_;
  LinkKey min_key_;
  std::vector<Candidate> candidates_;
};

std::vector<Candidate> FindCandidates(const LayeredTree& tree, size_t limit, LinkKey min_key) {
  CandidateSet candidates(tree, limit, min_key);
  for (uint32_t level = 1; level <= tree.layers.size(); ++level) {
    const auto entries = tree.layers[level - 1]->change().links.entries();
    for (uint32_t index = 0; index < entries.size(); ++index) {
      if (!entries[index].IsPresent()) continue;
      candidates.OfferLink(GetKey(entries[index].link), {level, index});
    }
  }
  const std::span<const LinkKey> keys = tree.base->nodes().keys()->link_keys;
  const std::span<const LinkKey> maxima = tree.base->cost_blocks().maxima();
  for (size_t block = 0; block < maxima.size(); ++block) {
    if (maxima[block] < candidates.min_key()) continue;
    const size_t end = std::min((block + 1) * CostBlocks::kBlockSize, keys.size());
    for (uint32_t node = std::max<size_t>(block * CostBlocks::kBlockSize, 1); node < end; ++node) {
      candidates.OfferLink(keys[node], {0, node});
    }
  }
  return candidates.TakeCandidates();
}

// Returns a key that at least `link_count` links of the base reach, or else kEmptyPathKey.
LinkKey FindLowerBound(std::span<const LinkKey> maxima, size_t link_count) {
  if (link_count >= maxima.size()) return kEmptyPathKey;
  std::vector<PackedKey> keys(maxima.size());
  std::ranges::transform(maxima, keys.begin(), PackKey);
  std::ranges::nth_element(keys, keys.begin() + std::ptrdiff_t(link_count), std::greater());
  return UnpackKey(keys[link_count]);
}

}  // namespace

std::vector<Link> FindHeaviestLinks(const ForestView& forest, size_t limit) {
  if (limit == 0) return {};
  const LayeredTree& tree = forest.lookup_tree();
  std::vector<Candidate> candidates;
  // The bound is too high if the layers have removed many of the heaviest links.
  for (size_t rank = limit + limit / 4 + CostBlocks::kBlockSize;; rank *= 8) {
    const LinkKey min_key = FindLowerBound(tree.base->cost_blocks().maxima(), rank);
    candidates = FindCandidates(tree, limit, min_key);
    if (candidates.size() == limit || min_key == kEmptyPathKey) break;
  }
  std::vector<LinkLocation> locations(candidates.size());
  std::ranges::transform(candidates, locations.begin(), &Candidate::location);
  std::vector<Link> links(locations.size());
  std::ranges::transform(tree.GetTreeLinks(locations), links.begin(), &TreeLink::link);
  return links;
}

}  // namespace spantree
