#include "shard/link_store.h"

#include "graph/array_codec.h"
#include "graph/check.h"
#include "graph/parallel_algorithms.h"
#include "graph/thread_priority.h"
#include "shard/compaction.h"
#include "shard/cut_search.h"
#include "shard/full_scan.h"
#include "shard/link_set.h"
#include "shard/tier_merge.h"

namespace spantree {
namespace {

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

// A put always takes its new label, because the stored one may be arbitrary.
bool NeedsRewrite(const NetChange& change) {
  return change.change != Change::kNone || change.last_put_index != NetChange::kAbsent;
}

// Writes the link of each of `changes`, with its label in current coordinates, to `entries`.
void LabelChanges(std::span<const Tier> tiers, std::span<const NetChange* const> changes,
                  std::span<const TourPosition> put_labels, SegmentEntry* entries) {
  std::vector<TierLocation> locations;
  for (const NetChange* change : changes) {
    if (change->last_put_index != NetChange::kAbsent) continue;
    locations.push_back({change->tier_index, change->link_index});
  }
  const std::vector<Label> stored_labels = GetCurrentLabels(tiers, locations);
  auto stored_label = stored_labels.begin();
  for (const NetChange* change : changes) {
    const size_t offset = size_t{2} * change->last_put_index;
    const Label label = change->last_put_index == NetChange::kAbsent
                            ? *stored_label++
                            : Label{put_labels[offset], put_labels[offset + 1]};
    *entries++ = {&*change->after, IsSelfLoop(*change->after) ? Label() : label};
  }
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
    LabelChanges(tiers, std::span(stored_changes).subspan(begin, end - begin), put_labels,
                 &entries[begin]);
  });
  return SortIntoSegment(entries);
}

std::vector<LabelledLink> LabelLinks(std::span<const Tier> tiers,
                                     std::span<const CrossingLink> certificate) {
  const std::vector<Label> labels = FindCurrentLabels(tiers, certificate);
  std::vector<LabelledLink> links(certificate.size());
  for (size_t index = 0; index < links.size(); ++index) {
    const Link& link = certificate[index].link;
    links[index] = {GetKey(link),
                    {labels[index].position_a, labels[index].position_b},
                    HashSites(link.site_a, link.site_b)};
  }
  return links;
}

}  // namespace

LinkStore::LinkStore() = default;
LinkStore::LinkStore(std::vector<Segment> parts) {
  for (Segment& part : parts) {
    if (!part.links().empty()) tiers_.emplace_back(GetIdentitySplice(), std::move(part));
  }
  base_.end_index = std::max<size_t>(tiers_.size(), 1);
}
LinkStore::~LinkStore() = default;

void LinkStore::ApplySplice(std::shared_ptr<const Splice> splice) {
  if (tiers_.empty()) return;
  MergeNewestTier();
  policy_.RecordSplice(splice->piece_count(), GetLinkCount());
  if (splice->piece_count() == 1) return;
  AddJobBacklog(GetRelativeBacklog(splice->piece_count(), /*update_count=*/0, GetLinkCount()));
  MergeInForeground();
  tiers_.emplace_back(std::move(splice), Segment());
  const SpliceBacklog backlog = ClassifySpliceBacklog(tiers_);
  if (first_compaction_ && (backlog != SpliceBacklog::kNormal || !policy_.NeedsIndexes())) {
    first_compaction_->CancelIndexing();
  }
  if (backlog == SpliceBacklog::kNormal) return;
  if (!first_compaction_ || backlog == SpliceBacklog::kCritical) {
    RelabelInForeground([&] { RelabelTiers(tiers_); });
  }
}

void LinkStore::RelabelInForeground(const std::function<void()>& relabel_tiers) {
  for (const auto& compaction : {first_compaction_, second_compaction_}) {
    if (compaction) compaction->RecordRelabelling(tiers_);
  }
  relabel_tiers();
  RemoveEmptyTiers();
}

void LinkStore::AddJobBacklog(double backlog) {
  // Without an index every search scans, and an eager store is behind already.
  const bool is_urgent = policy_.IsEager() || (policy_.NeedsIndexes() && !tiers_.empty() &&
                                               tiers_.front().LacksRangeIndex());
  for (const auto& compaction : {first_compaction_, second_compaction_}) {
    if (compaction) compaction->AddBacklog(backlog, is_urgent);
  }
}

void LinkStore::RemoveEmptyTiers() {
  const auto is_empty = [](const Tier& tier) {
    return tier.GetStoredCount() == 0 && tier.splice().piece_count() == 1;
  };
  const auto first_removable = tiers_.begin() + CountFixedTiers();
  tiers_.erase(std::remove_if(first_removable, tiers_.end(), is_empty), tiers_.end());
}

bool LinkStore::MaintainsIndexes() const {
  return policy_.NeedsIndexes() || tiers_[base_.end_index - 1].segment().range_index;
}

std::vector<uint32_t> LinkStore::ApplyUpdates(std::span<const Update> updates,
                                              std::span<const TourPosition> labels) {
  MergeNewestTier();
  const NetChanges net_changes(tiers_, updates);
  SPANTREE_CHECK(labels.size() == 2 * net_changes.put_count(), "label_count={} put_count={}",
                 labels.size(), net_changes.put_count());
  AddJobBacklog(GetRelativeBacklog(/*piece_count=*/0, updates.size(), GetLinkCount()));
  Segment segment = BuildChangedSegment(tiers_, net_changes.changes(), labels);
  for (const NetChange& change : net_changes.changes()) {
    if (change.tier_index != NetChange::kAbsent && NeedsRewrite(change)) {
      tiers_[change.tier_index].RemoveLink(change.link_index);
    }
  }
  if (segment.links().empty()) return net_changes.no_op_indexes();
  if (tiers_.size() > CountFixedTiers() && tiers_.back().GetStoredCount() == 0) {
    tiers_.back().SetSegment(std::move(segment));
  } else {
    tiers_.emplace_back(GetIdentitySplice(), std::move(segment));
  }
  if (MaintainsIndexes() && tiers_.back().LacksRangeIndex()) tiers_.back().BuildRangeIndex();
  has_unmerged_tier_ = true;
  return net_changes.no_op_indexes();
}

void LinkStore::MergeNewestTier() {
  if (!std::exchange(has_unmerged_tier_, false)) return;
  // After the search, a merge has no splice to compose.
  if (!policy_.IsRelabelledBySearch() || tiers_.back().splice().piece_count() == 1)
    MergeInForeground();
}

SearchResult LinkStore::Search(std::span<const Update> updates, const Fragments& fragments,
                               SearchMode mode, const ChangedLinksSink& sink) {
  const ForegroundSection section;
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
  SearchResult result = {std::move(cuts.certificate), std::move(changed_links), cuts.examined_count,
                         cuts.overhead_ns, cuts.is_prefix_effective};
  RecordSearch(result);
  return result;
}

void LinkStore::RecordSearch(const SearchResult& result) {
  search_overhead_ns_ += result.overhead_ns;
  AddJobBacklog(GetRelativeOverhead(result.overhead_ns, GetLinkCount()));
  policy_.RecordSearch(result.is_prefix_effective);
  if (policy_.NeedsKeyPrefixes()) return;
  for (Tier& tier : tiers_) tier.SetKeyPrefix(nullptr);
}

CutSearchResult LinkStore::FindCertificate(const NetChanges& attempt, const Fragments& fragments,
                                           SearchMode mode) {
  if (mode == SearchMode::kIndex && fragments.count > 1) {
    std::ranges::for_each(tiers_, &Tier::BuildRangeIndex);
    std::ranges::for_each(tiers_, &Tier::ComputeInverse);
  }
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
  return ConcatenateRanges(certificate.size(), kLookupGrainSize, [&](size_t begin, size_t end) {
    return LabelLinks(tiers_, certificate.subspan(begin, end - begin));
  });
}

void LinkStore::MergeInForeground() {
  const auto plan = SelectForegroundMerge(tiers_, CountFixedTiers());
  if (!plan) return;
  const auto first = tiers_.begin() + plan->first_index;
  const auto end = tiers_.begin() + plan->end_index;
  const ComputeThreadLimit limit(IsSmallMerge({first, end}) ? 1 : GetComputeThreadCount());
  *first = MergeTiers({first, end});
  if (MaintainsIndexes()) first->BuildSearchIndexes();
  tiers_.erase(first + 1, end);
}

size_t LinkStore::CountFixedTiers() const {
  const auto& highest = second_compaction_ ? second_compaction_ : first_compaction_;
  return highest ? highest->end_index() : base_.end_index;
}

CompactionConditions LinkStore::GetCompactionConditions() const {
  return {.base = base_,
          .search_overhead_ns = search_overhead_ns_,
          .eager_piece_count = policy_.IsEager() ? policy_.mean_piece_count() : 0,
          .needs_indexes = policy_.NeedsIndexes(),
          .is_relabelled_by_search = policy_.IsRelabelledBySearch(),
          .has_snapshot = !last_snapshot_.expired()};
}

std::optional<BackgroundJob> LinkStore::StartCompaction() {
  MergeNewestTier();
  // Only a further rebuild step leaves the second job's tiers alone.
  if (first_compaction_ || (second_compaction_ && !IsRebuilding())) return std::nullopt;
  auto plan = SelectBaseCompaction(tiers_, GetCompactionConditions());
  if (!plan) plan = SelectBackgroundMerge(tiers_, CountFixedTiers(), GetCompactionConditions());
  if (!plan) return std::nullopt;
  if (plan->kind == CompactionPlan::Kind::kRebuild && !IsRebuilding()) {
    base_ = base_.StartRebuild(tiers_.size());
    policy_.RecordRebuild();
  }
  return StartJob(*plan, first_compaction_);
}

std::optional<BackgroundJob> LinkStore::StartSecondCompaction() {
  if (!first_compaction_ || second_compaction_) return std::nullopt;
  const auto plan = SelectBackgroundMerge(tiers_, CountFixedTiers(), GetCompactionConditions());
  if (!plan) return std::nullopt;
  return StartJob(*plan, second_compaction_);
}

BackgroundJob LinkStore::StartJob(const CompactionPlan& plan,
                                  std::shared_ptr<Compaction>& compaction) {
  const bool is_indexed = plan.first_index == 0 ? policy_.NeedsIndexes() : MaintainsIndexes();
  compaction = std::make_shared<Compaction>(plan, tiers_, is_indexed, policy_.NeedsKeyPrefixes());
  AddJobBacklog(0);
  return {[compaction] { compaction->BuildResult(); },
          [this, &compaction] { FinishJob(*std::exchange(compaction, nullptr)); }};
}

void LinkStore::FinishJob(Compaction& compaction) {
  const CompactionPlan& plan = compaction.plan();
  const auto previous_tier_count = std::ssize(tiers_);
  compaction.InstallResult(tiers_);
  compaction.ReleaseTiers();
  if (plan.IsLastRebuildStep()) {
    tiers_.erase(tiers_.begin(), tiers_.begin() + std::exchange(base_.source_count, 0));
  }
  const ptrdiff_t added_count = std::ssize(tiers_) - previous_tier_count;
  if (plan.kind == CompactionPlan::Kind::kRebuild) base_.end_index += added_count;
  if (second_compaction_) second_compaction_->ShiftPinnedTiers(added_count);
  if (plan.first_index == 0 && plan.kind != CompactionPlan::Kind::kReindex) search_overhead_ns_ = 0;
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
  store->base_ = base_;
  return store;
}

std::span<const Tier> LinkStore::tiers() const { return tiers_; }

std::vector<Link> LinkStore::FindLinks(std::span<const LinkId> ids) const {
  return FindLiveLinks(tiers_, ids);
}

uint64_t LinkStore::GetLinkCount() const { return CountLiveLinks(tiers_); }

uint64_t LinkStore::CountDeadLinks() const { return CountStoredLinks(tiers_) - GetLinkCount(); }

size_t LinkStore::GetTierCount() const { return tiers_.size(); }

}  // namespace spantree
