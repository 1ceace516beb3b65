#include "cluster/epoch/overlapped_planner.h"

#include "cluster/codec/tour_codec.h"
#include "cluster/epoch/attempt.h"
#include "graph/link_codec.h"

namespace spantree {
namespace {

// Queues the job that sets the `updates` and `resolved_updates` of the result.
std::shared_ptr<OverlappedSearch> ResolveSearch(EpochContext& context,
                                                std::shared_ptr<const ForestView> base,
                                                Version start_version, Version version) {
  auto search = std::make_shared<OverlappedSearch>(MakeAttemptId(*base, version));
  search->id.set_start_version(start_version.value);
  context.StartJob(Lane::kOverlap, Computation::kOverlap, context.CountUpdates(search->id),
                   [search, base = std::move(base),
                    updates = context.forest.history.GetUpdates(start_version, version)] {
                     search->updates = updates.DecodeRecords();
                     search->resolved_updates = ResolveNextUpdates(*base, search->updates);
                   });
  return search;
}

}  // namespace

void OverlappedPlanner::PrepareFirstSearch(EpochContext& context,
                                           std::shared_ptr<const ForestView> base, Version version,
                                           SearchCallback callback) {
  const Version start_version = base->GetVersion();
  const auto search = ResolveSearch(context, std::move(base), start_version, version);
  context.StartJob(
      Lane::kOverlap, Computation::kOverlap, /*unit_count=*/0,
      [search] {
        search->fragments = std::exchange(search->resolved_updates, {}).cuts.fragments;
        search->encoded_fragments = EncodeFragments(search->fragments);
      },
      std::bind_front(std::move(callback), search));
}

OverlappedPlanner::OverlappedPlanner(EpochContext& context,
                                     std::shared_ptr<OverlappedSearch> search)
    : context_(context),
      search_(std::move(search)),
      update_count_(context.CountUpdates(search_->id)) {
  if (search_->id.start_version() != search_->id.base_version()) return;
  plan_id_ = search_->id;
  plan_id_->clear_start_version();
  splice_ = std::make_shared<const Splice>();
}

bool OverlappedPlanner::FollowForest() {
  const wire::AttemptId& id = search_->id;
  const ForestState& forest = context_.forest;
  const bool awaits_epoch = id.start_version() > id.base_version() && HasBase(id, *forest.view);
  if (awaits_epoch && forest.pending && forest.pending->splice &&
      forest.pending->view->GetVersion() == Version(id.start_version())) {
    plan_id_ = MakeAttemptId(*forest.pending->view, Version(id.version()));
    splice_ = forest.pending->splice;
  }
  std::shared_ptr<const ForestView> base = forest.GetAttemptBase();
  if (!base || !plan_id_ || !HasBase(*plan_id_, *base)) {
    return awaits_epoch && (!base || HasBase(id, *base));
  }
  if (!base_time_) StartCuts(std::move(base));
  return true;
}

void OverlappedPlanner::StartCuts(std::shared_ptr<const ForestView> base) {
  base_time_ = context_.now;
  state_->base = std::move(base);
  context_.StartJob(
      Lane::kEpoch, Computation::kCut, update_count_,
      [state = state_, search = search_] { state->cuts = FindCuts(*state->base, search->updates); },
      lifetime_.Guard([this] {
        has_cuts_ = true;
        cut_time_ = context_.now;
        cut_count_ = state_->cuts.links.size();
      }));
}

// A merge shortens the cut rule, unless that would wait for it.
void OverlappedPlanner::AddResult(wire::CellResult result) {
  std::ranges::move(*result.mutable_changed_links(), std::back_inserter(encoded_changed_links_));
  context_.StartJob(Lane::kOverlap, Computation::kMerge, search_->fragments.count - 1,
                    [search = search_, may_merge = !base_time_,
                     encoded = std::move(*result.mutable_crossing_links())] {
                      AppendCopies(DecodeList<LabelledLink>(encoded), search->certificates);
                      if (may_merge && search->certificates.size() >= search->fragments.count) {
                        KeepSpanningForest(search->certificates, search->fragments);
                      }
                    });
}

void OverlappedPlanner::PrepareNextSearch(Version version, SearchCallback callback) {
  next_search_ = ResolveSearch(context_, state_->base, Version(search_->id.version()), version);
  next_search_callback_ = std::move(callback);
}

std::optional<std::string> OverlappedPlanner::AdvancePlan() {
  if (has_cuts_ && !std::exchange(has_started_plan_, true)) StartCutRule();
  // The next request precedes the delta, so that each cell still has its base.
  if (!payload_ || next_search_callback_) return std::nullopt;
  if (next_search_) StartCarry(*payload_);
  return std::exchange(payload_, std::nullopt);
}

void OverlappedPlanner::StartCutRule() {
  context_.StartJob(
      Lane::kOverlap, Computation::kOverlap, update_count_,
      [state = state_, search = search_, splice = splice_] {
        state->replacements =
            FindReplacements(*state->base, state->cuts, std::move(search->certificates),
                             search->carried_links, *splice);
      },
      lifetime_.Guard([this] { StartPlan(); }));
  if (next_search_) StartNextFragments();
  context_.StartJob(
      Lane::kEpoch, Computation::kClassify, update_count_,
      [state = state_, lists = std::move(encoded_changed_links_)] {
        std::vector<std::vector<Link>> parts(lists.size());
        RunInParallel(lists.size(),
                      [&](size_t index) { parts[index] = DecodeList<Link>(lists[index]); });
        AppendParts(parts, state->changed_links);
        ClassifyLinks(*state->base, state->cuts, state->changed_links, state->candidates);
      });
}

void OverlappedPlanner::StartNextFragments() {
  context_.StartJob(
      Lane::kOverlap, Computation::kOverlap, context_.CountUpdates(next_search_->id),
      [state = state_, next = next_search_] {
        next->fragments = FindNextFragments(*state->base, state->cuts, state->replacements,
                                            next->resolved_updates);
        next->resolved_updates.cuts = {};
        next->encoded_fragments = EncodeFragments(next->fragments);
      },
      lifetime_.Guard([this] { std::exchange(next_search_callback_, nullptr)(next_search_); }));
}

void OverlappedPlanner::StartPlan() {
  context_.StartComputation(
      Lane::kEpoch, Computation::kPlan, update_count_,
      [state = state_] {
        AppendCopies(state->replacements, state->candidates.crossing);
        return PlanDelta(*state->base, state->cuts, std::move(state->candidates));
      },
      lifetime_.Guard([this](std::string payload) { payload_ = std::move(payload); }));
}

// Any delta between the same two versions adds and removes the same links, so the result is valid
// also if the log commits that of another coordinator.
void OverlappedPlanner::StartCarry(const std::string& payload) {
  context_.StartJob(Lane::kOverlap, Computation::kOverlap, update_count_,
                    [state = state_, next = next_search_, payload] {
                      next->carried_links = ListCarriedLinks(
                          *state->base, state->cuts, state->replacements, state->changed_links,
                          payload, std::exchange(next->resolved_updates, {}));
                    });
}

}  // namespace spantree
