#include "shard/link_store.h"

#include "graph/array_codec.h"
#include "graph/check.h"
#include "graph/parallel_algorithms.h"
#include "shard/cut_search.h"
#include "shard/full_scan.h"
#include "shard/link_set.h"
#include "shard/merge_policy.h"
#include "shard/splice_queue.h"
#include "shard/tier_merge.h"

namespace spantree {
namespace {

// Larger splices are inverted by a background merge only. Most come from imports, which have no
// cuts and so never use an inverse.
constexpr size_t kMaxForegroundInversePieceCount = 1 << 15;

class TierSnapshot : public LinkSnapshot {
 public:
  explicit TierSnapshot(std::span<const Tier> tiers) {
    for (const Tier& tier : tiers) tiers_.emplace_back(tier.segment().table, tier.is_live());
  }

  void WriteBlocks(size_t links_per_block, const BlockSink& sink) const override {
    SPANTREE_CHECK(links_per_block > 0, "links_per_block={}", links_per_block);
    std::vector<Link> block;
    for (const auto& [table, is_live] : tiers_) {
      is_live.VisitSetBits([&, links = table->links.data()](size_t index) {
        block.push_back(links[index]);
        if (block.size() < links_per_block) return;
        sink(AsBytes(block));
        block.clear();
      });
    }
    if (!block.empty()) sink(AsBytes(block));
  }

 private:
  std::vector<std::pair<std::shared_ptr<const LinkTable>, LinkBitmap>> tiers_;
};

// The positions used by all tiers below `index`, or null if no single bitmap has them.
std::shared_ptr<const Occupancy> GetOccupancyBelow(std::span<const Tier> tiers, size_t index) {
  if (index != 1 || !tiers[0].segment().position_index) return nullptr;
  const auto& position_index = tiers[0].segment().position_index;
  return {position_index, &position_index->occupancy};
}

// A put always takes its new label, because the stored one may be arbitrary.
bool NeedsRewrite(const NetChange& change) {
  return change.change != Change::kNone || change.last_put_index != NetChange::kAbsent;
}

Label GetCurrentLabel(std::span<const Tier> tiers, const NetChange& change,
                      std::span<const TourPosition> put_labels) {
  if (IsSelfLoop(*change.after)) return {};
  if (change.last_put_index != NetChange::kAbsent) {
    const size_t offset = size_t{2} * change.last_put_index;
    return {put_labels[offset], put_labels[offset + 1]};
  }
  Label label = (*tiers[change.tier_index].segment().labels)[change.link_index];
  for (const Tier& tier : tiers.subspan(change.tier_index + 1)) {
    label = TranslateLabel(tier.splice(), label);
  }
  return label;
}

// Indexes the links that exist after `changes`, in current coordinates.
Segment BuildChangedSegment(std::span<const Tier> tiers, std::span<const NetChange> changes,
                            std::span<const TourPosition> put_labels) {
  std::vector<const NetChange*> stored_changes;
  stored_changes.reserve(changes.size());
  for (const NetChange& change : changes) {
    if (change.after && NeedsRewrite(change)) stored_changes.push_back(&change);
  }
  std::vector<SegmentEntry> entries(stored_changes.size());
  RunRangesInParallel(stored_changes.size(), kChangesPerTask, [&](size_t begin, size_t end) {
    for (size_t index = begin; index < end; ++index) {
      const NetChange& change = *stored_changes[index];
      entries[index] = {&*change.after, GetCurrentLabel(tiers, change, put_labels)};
    }
  });
  return SortIntoSegment(entries);
}

std::vector<LabelledLink> LabelLinks(std::span<const Tier> tiers,
                                     std::span<const CrossingLink> certificate) {
  std::vector<LabelledLink> links;
  std::vector<LinkId> ids;
  std::vector<uint64_t> hashes;
  for (const auto& [link, fragment_a, fragment_b] : certificate) {
    links.push_back({GetKey(link), {}, HashSites(link.site_a, link.site_b)});
    hashes.push_back(IdIndex::HashId(ids.emplace_back(link.id)));
  }
  for (const Tier& tier : tiers) {
    if (tier.splice().piece_count() > 1) {
      tier.splice().TranslateAll(
          2 * links.size(), [&](size_t end) -> auto& { return links[end / 2].positions[end % 2]; });
    }
    tier.FindLinks(ids, hashes, [&](size_t index, uint32_t link_index) {
      const Label label = (*tier.segment().labels)[link_index];
      links[index].positions = {label.position_a, label.position_b};
    });
  }
  return links;
}

// Moves each splice of `queue` into an empty tier on top of `tiers`. Returns whether there was one.
bool AppendSplices(SpliceQueue& queue, std::vector<Tier>& tiers) {
  const auto splices = queue.TakeSplices();
  for (const auto& splice : splices) tiers.emplace_back(splice, Segment());
  return !splices.empty();
}

}  // namespace

struct LinkStore::Compaction {
  CompactionPlan plan;
  std::vector<Tier> inputs;
  std::vector<Tier> outputs;
};

LinkStore::LinkStore() : splices_since_pinning_(std::make_shared<SpliceQueue>()) {}
LinkStore::LinkStore(Segment segment) : LinkStore() {
  if (!segment.links().empty()) tiers_.emplace_back(GetIdentitySplice(), std::move(segment));
}
LinkStore::~LinkStore() = default;

void LinkStore::ApplySplice(std::shared_ptr<const Splice> splice) {
  if (tiers_.empty()) return;
  policy_.RecordSplice(splice->piece_count(), GetLinkCount());
  if (splice->piece_count() == 1) return;
  MergeInForeground();
  tiers_.emplace_back(std::move(splice), Segment());
  if (IsRelabellingOverdue(tiers_)) RelabelInForeground([&] { RelabelTiers(tiers_); });
}

void LinkStore::RelabelInForeground(const std::function<void()>& relabel_tiers) {
  if (pinned_tier_count_ > 0) {
    // Even without a later splice, the job's result must lose its own, as the pinned tiers do.
    splices_since_pinning_->PushSplice(GetIdentitySplice());
    for (const Tier& tier : std::span(tiers_).subspan(pinned_tier_count_)) {
      if (tier.splice().piece_count() > 1) splices_since_pinning_->PushSplice(tier.shared_splice());
    }
  }
  relabel_tiers();
  RemoveEmptyTiers();
}

void LinkStore::RemoveEmptyTiers() {
  const auto is_empty = [](const Tier& tier) {
    return tier.GetStoredCount() == 0 && tier.splice().piece_count() == 1;
  };
  const auto first_removable = tiers_.begin() + std::max<size_t>(pinned_tier_count_, 1);
  tiers_.erase(std::remove_if(first_removable, tiers_.end(), is_empty), tiers_.end());
}

bool LinkStore::MaintainsPositionIndex() const {
  return !policy_.IsEager() || tiers_.front().segment().position_index;
}

std::vector<uint32_t> LinkStore::ApplyUpdates(std::span<const Update> updates,
                                              std::span<const TourPosition> labels) {
  const NetChanges net_changes(tiers_, updates);
  SPANTREE_CHECK(labels.size() == 2 * net_changes.put_count(), "label_count={} put_count={}",
                 labels.size(), net_changes.put_count());
  Segment segment = BuildChangedSegment(tiers_, net_changes.changes(), labels);
  for (const NetChange& change : net_changes.changes()) {
    if (change.tier_index != NetChange::kAbsent && NeedsRewrite(change)) {
      tiers_[change.tier_index].RemoveLink(change.link_index);
    }
  }
  if (segment.links().empty()) return net_changes.no_op_indexes();
  if (tiers_.size() > pinned_tier_count_ && tiers_.back().GetStoredCount() == 0) {
    tiers_.back().SetSegment(std::move(segment));
  } else {
    tiers_.emplace_back(GetIdentitySplice(), std::move(segment));
  }
  // After the search, a merge has no splice to compose.
  if (!policy_.IsRelabelledBySearch() || tiers_.back().splice().piece_count() == 1)
    MergeInForeground();
  if (MaintainsPositionIndex()) tiers_.back().IndexPositions();
  return net_changes.no_op_indexes();
}

SearchResult LinkStore::Search(std::span<const Update> updates, const Fragments& fragments,
                               SearchMode mode, const ChangedLinksSink& sink) {
  const NetChanges attempt(tiers_, updates);
  std::vector<Link> changed_links;
  for (const NetChange& change : attempt.changes()) {
    if ((change.change == Change::kCheaper || change.change == Change::kNewSites) &&
        !IsSelfLoop(*change.after)) {
      changed_links.push_back(*change.after);
    }
  }
  if (sink) sink(std::exchange(changed_links, {}));
  CutSearchResult cuts = FindCertificate(attempt, fragments, mode);
  search_overhead_ns_ += cuts.overhead_ns;
  return {std::move(cuts.certificate), std::move(changed_links), cuts.examined_count};
}

CutSearchResult LinkStore::FindCertificate(const NetChanges& attempt, const Fragments& fragments,
                                           SearchMode mode) {
  if (auto result = TrySearchWithoutFullScan(tiers_, attempt, fragments, mode, policy_)) {
    return std::move(*result);
  }
  policy_.RecordFullScan();
  if (!policy_.IsEager() || CountPendingPieces(tiers_) == 0)
    return ScanAllLinks(tiers_, attempt, fragments);
  CutSearchResult result;
  RelabelInForeground([&] {
    RelabelTiers(tiers_, [&](LabelOutputs outputs) {
      result = ScanAllLinks(tiers_, attempt, fragments, outputs);
    });
  });
  return result;
}

std::vector<LabelledLink> LinkStore::LabelCertificate(
    std::span<const CrossingLink> certificate) const {
  return ConcatenateRanges(certificate.size(), kScanGrainSize, [&](size_t begin, size_t end) {
    return LabelLinks(tiers_, certificate.subspan(begin, end - begin));
  });
}

void LinkStore::MergeInForeground() {
  const auto first_index = SelectForegroundMerge(tiers_, pinned_tier_count_);
  if (!first_index) return;
  Tier merged = MergeTiers(std::span(tiers_).subspan(*first_index), *first_index == 0);
  if (MaintainsPositionIndex()) {
    merged.IndexPositions();
    if (merged.splice().piece_count() <= kMaxForegroundInversePieceCount) {
      merged.ComputeInverse(GetOccupancyBelow(tiers_, *first_index).get());
    }
  }
  ReplaceTiers(*first_index, tiers_.size(), {&merged, 1});
}

void LinkStore::ReplaceTiers(size_t begin, size_t end, std::span<Tier> replacements) {
  tiers_.insert(tiers_.erase(tiers_.begin() + begin, tiers_.begin() + end),
                std::move_iterator(replacements.begin()), std::move_iterator(replacements.end()));
}

std::optional<BackgroundJob> LinkStore::StartCompaction() {
  if (pinned_tier_count_ > 0) return std::nullopt;
  const auto plan =
      SelectCompaction(tiers_, {.search_overhead_ns = search_overhead_ns_,
                                .pieces_per_epoch = policy_.mean_piece_count(),
                                .is_eager = policy_.IsEager(),
                                .is_relabelled_by_search = policy_.IsRelabelledBySearch(),
                                .has_snapshot = !last_snapshot_.expired()});
  if (!plan) return std::nullopt;
  const size_t first_index = plan->first_index;
  pinned_tier_count_ = tiers_.size();
  is_rebuilding_ = plan->kind == CompactionPlan::Kind::kMerge && first_index == 0;
  const auto compaction = std::make_shared<Compaction>(
      Compaction{*plan, {tiers_.begin() + first_index, tiers_.end()}, {}});
  // The job after a rebuild indexes its result, once the replaced links have been freed.
  const bool is_indexed =
      first_index == 0 ? !policy_.IsEager() && !is_rebuilding_ : MaintainsPositionIndex();
  const auto run = [compaction, occupancy = GetOccupancyBelow(tiers_, first_index), is_indexed,
                    later_splices = splices_since_pinning_] {
    auto& [plan, inputs, outputs] = *compaction;
    if (plan.kind == CompactionPlan::Kind::kMerge) {
      outputs.push_back(MergeTiers(inputs, plan.first_index == 0));
      if (is_indexed) outputs.front().ComputeInverse(occupancy.get());
      if (AppendSplices(*later_splices, outputs)) RelabelTiers(outputs);
    } else {
      RelabelTiers(outputs = inputs);
    }
    if (is_indexed) std::ranges::for_each(outputs, &Tier::IndexPositions);
  };
  return BackgroundJob{run, [this, compaction] { FinishCompaction(std::move(*compaction)); }};
}

void LinkStore::FinishCompaction(Compaction compaction) {
  auto& [plan, inputs, outputs] = compaction;
  SPANTREE_CHECK(!outputs.empty(), "finish was called before run, first_index={}",
                 plan.first_index);
  const bool has_later_splices = AppendSplices(*splices_since_pinning_, outputs);
  if (plan.kind == CompactionPlan::Kind::kMerge) {
    for (size_t index = 0; index < inputs.size(); ++index) {
      ReplayRemovals(inputs[index], tiers_[plan.first_index + index], outputs.front());
    }
    // A bottom tier leaves the later splices pending. Any other must reach the tiers below it.
    if (plan.first_index > 0 && has_later_splices) RelabelTiers(outputs);
    ReplaceTiers(plan.first_index, pinned_tier_count_, outputs);
  } else if (!has_later_splices) {  // Otherwise the pinned tiers are ahead of the job's.
    for (size_t index = 0; index < outputs.size(); ++index) {
      tiers_[index].SetRelabelledSegment(outputs[index].segment());
    }
  }
  if (plan.first_index == 0) search_overhead_ns_ = 0;
  pinned_tier_count_ = 0;
  is_rebuilding_ = false;
  RemoveEmptyTiers();
}

std::shared_ptr<const LinkSnapshot> LinkStore::TakeSnapshot() {
  auto snapshot = std::make_shared<TierSnapshot>(tiers_);
  last_snapshot_ = snapshot;
  return snapshot;
}

std::unique_ptr<LinkStore> LinkStore::Fork() const {
  auto store = std::make_unique<LinkStore>();
  store->tiers_ = tiers_;
  return store;
}

std::span<const Tier> LinkStore::tiers() const { return tiers_; }

std::vector<Link> LinkStore::FindLinks(std::span<const LinkId> ids) const {
  return FindLiveLinks(tiers_, ids);
}

uint64_t LinkStore::GetLinkCount() const {
  uint64_t link_count = 0;
  for (const Tier& tier : tiers_) link_count += tier.live_count();
  return link_count;
}

size_t LinkStore::GetTierCount() const { return tiers_.size(); }

}  // namespace spantree
