// A link store is a stack of tiers, oldest first, like the levels of a log-structured merge tree.
//
// Each tier has its own coordinates: the tour positions of some past epoch. Its splice leads from
// the coordinates of the tier below to its own, and the top tier's coordinates are the current
// ones. A link id is live in at most one tier. Copies of a tier share everything but
// `is_live` and never modify what they share, so a copy costs one bit per link and can be read on
// another thread.
#pragma once

#include <functional>
#include <memory>

#include "graph/fragments.h"
#include "graph/splice.h"
#include "shard/inverse_splice.h"
#include "shard/label_mapper.h"
#include "shard/link_bitmap.h"
#include "shard/segment.h"

namespace spantree {

class KeyPrefix;

class Tier {
 public:
  Tier(std::shared_ptr<const Splice> splice, Segment segment);

  // Takes O(1) time. The copy has an empty `is_live`, so only its labels and splice may be read.
  Tier CopyWithoutLiveLinks() const;

  const Splice& splice() const { return *splice_; }
  const std::shared_ptr<const Splice>& shared_splice() const { return splice_; }
  // Null until ComputeInverse is called.
  const InverseSplice* inverse() const { return inverse_.get(); }
  // Null until SetKeyPrefix is called.
  const KeyPrefix* key_prefix() const { return key_prefix_.get(); }
  const Segment& segment() const { return segment_; }
  // Live and dead links.
  size_t GetStoredCount() const { return segment_.links().size(); }
  const LinkBitmap& is_live() const { return is_live_; }
  size_t live_count() const { return live_count_; }

  // The stored links that are no heavier than `key`.
  size_t CountLinksThrough(LinkKey key) const;

  // Builds the inverse and the range index, unless the tier has them or is too small to need them.
  void BuildSearchIndexes();
  // Does nothing if the tier has an inverse, or if its splice is the identity.
  void ComputeInverse();
  // `key_prefix` is null, or in this tier's coordinates.
  void SetKeyPrefix(std::shared_ptr<const KeyPrefix> key_prefix) {
    key_prefix_ = std::move(key_prefix);
  }
  // The tier must have no links yet.
  void SetSegment(Segment segment);
  // Does nothing if the tier has a range index, or no live link.
  void BuildRangeIndex();
  // False for a small tier, which a search scans.
  bool LacksRangeIndex() const {
    return live_count_ >= kMinIndexedLinkCount && !segment_.range_index;
  }
  // `index` is null, or has the tier's live links in its coordinates.
  void SetRangeIndex(std::shared_ptr<const RangeIndex> index) {
    segment_.range_index = std::move(index);
  }
  // `segment` has the same links in other coordinates, which all lower tiers must move to as well:
  // the tier's splice becomes the identity.
  void SetRelabelledSegment(Segment segment);
  // The link must be live.
  void RemoveLink(uint32_t link_index);
  // Removes the live links of the indexes [begin, end), and drops the segment if none remains.
  void RemoveLinks(size_t begin, size_t end);

  // For each ids[i] that is live in this tier, calls `visit(i, link_index)`. hashes[i] is its
  // IdIndex::HashId.
  template <class Visit>
  void FindLinks(std::span<const LinkId> ids, std::span<const uint64_t> hashes, Visit visit) const;

 private:
  static constexpr size_t kMinIndexedLinkCount = 1 << 14;

  std::shared_ptr<const Splice> splice_;
  std::shared_ptr<const InverseSplice> inverse_;
  std::shared_ptr<const KeyPrefix> key_prefix_;
  Segment segment_;
  LinkBitmap is_live_;
  size_t live_count_ = 0;
};

size_t CountStoredLinks(std::span<const Tier> tiers);
size_t CountLiveLinks(std::span<const Tier> tiers);

struct TierLocation {
  static constexpr uint32_t kAbsent = UINT32_MAX;

  uint32_t tier_index = kAbsent;
  uint32_t link_index = kAbsent;
};

// Returns where each of `ids` is live.
std::vector<TierLocation> LocateLinks(std::span<const Tier> tiers, std::span<const LinkId> ids);

// Both return one label per element, in the coordinates of the last of `tiers`.
std::vector<Label> GetCurrentLabels(std::span<const Tier> tiers,
                                    std::span<const TierLocation> locations);
// The ids of `links` must be live.
std::vector<Label> FindCurrentLabels(std::span<const Tier> tiers,
                                     std::span<const CrossingLink> links);

// By tier: a mapper from its coordinates to those of the last of `tiers`, in which `fragments` is.
// That of an empty tier other than the first is arbitrary.
using TierMappers = std::vector<std::shared_ptr<const LabelMapper>>;
TierMappers CreateMappers(std::span<const Tier> tiers,
                          const StepFunction& fragments = GetIdentitySplice()->offsets());

// By tier: the array for its labels in the coordinates of the last tier, which may be the tier's
// own array, or null if they are in those coordinates already.
using LabelOutputs = std::span<Label* const>;

// Moves the labels of `tiers` to the coordinates of the last, in O(links), and drops the range
// indexes of those that move.
void RelabelTiers(std::span<Tier> tiers);
// The same, but `write_labels` translates the labels, from the still unchanged `tiers`.
void RelabelTiers(std::span<Tier> tiers, const std::function<void(LabelOutputs)>& write_labels);

template <class Visit>
void Tier::FindLinks(std::span<const LinkId> ids, std::span<const uint64_t> hashes,
                     Visit visit) const {
  if (live_count_ == 0) return;
  // Three passes over each batch, so that its cache misses overlap.
  constexpr size_t kBatchSize = 64;
  const IdIndex& id_index = segment_.table->id_index;
  const Link* links = segment_.links().data();
  for (size_t begin = 0; begin < ids.size(); begin += kBatchSize) {
    const size_t end = std::min(ids.size(), begin + kBatchSize);
    for (size_t index = begin; index < end; ++index) id_index.PrefetchBucket(hashes[index]);
    std::array<std::pair<size_t, uint32_t>, kBatchSize> matches;
    size_t match_count = 0;
    for (size_t index = begin; index < end; ++index) {
      if (const auto link_index =
              id_index.FindIndex(hashes[index], [](uint32_t) { return true; })) {
        __builtin_prefetch(&links[*link_index]);
        matches[match_count++] = {index, *link_index};
      }
    }
    for (const auto& [index, first_match] : std::span(matches).first(match_count)) {
      const auto has_id = [&, id = ids[index]](uint32_t candidate) {
        return links[candidate].id == id;
      };
      const auto link_index =
          has_id(first_match) ? first_match : id_index.FindIndex(hashes[index], has_id);
      if (link_index && is_live_.IsSet(*link_index)) visit(index, *link_index);
    }
  }
}

}  // namespace spantree
