#include "cluster/query/catch_up.h"

#include <algorithm>

#include "graph/array_codec.h"

namespace spantree {
namespace {

// `range` ends with the epoch of `view`. The conditions are those of EpochHistory::CanTranslate.
bool CanTranslateLabels(const wire::SnapshotState& state, const EpochRange& range,
                        const ForestView& view) {
  if (Epoch(state.epoch()) == view.GetEpoch()) return state.tour_hash() == view.GetTourHash();
  if (Epoch(state.epoch()) > view.GetEpoch()) return false;
  const uint64_t splice_count = view.GetEpoch() - Epoch(state.epoch());
  if (splice_count > range.epochs.size()) return false;
  const auto epochs = std::span(range.epochs).last(splice_count);
  return epochs.back()->epoch == view.GetEpoch() &&
         epochs.front()->base_tour_hash == state.tour_hash() &&
         epochs.front()->GetVersion() >= Version(state.version()) &&
         std::ranges::all_of(epochs, [](const auto& epoch) { return epoch->splice != nullptr; });
}

bool CanSupplyUpdates(Version version, const EpochRange& range, const ForestView& view) {
  return version == view.GetVersion() ||
         (version < view.GetVersion() && version >= range.first_version && !range.epochs.empty() &&
          range.epochs.back()->GetVersion() == view.GetVersion());
}

void AddUpdates(const SnapshotContext& context, const EpochRange& range,
                wire::SlotRequest& request) {
  struct CatchUp {
    wire::SlotRequest::Target* target;
    std::vector<SiteId> put_sites;
  };
  std::vector<std::vector<CatchUp>> by_slot_index(context.slots.size());
  for (auto& target : *request.mutable_targets()) {
    by_slot_index[Slot(target.slot()).index()].push_back({&target});
  }
  range.VisitUpdates([&](Version version, const Update& update) {
    for (auto& [target, put_sites] : by_slot_index[context.GetSlot(update.link.id).index()]) {
      if (version.value <= target->snapshot().version()) continue;
      AppendEncodedUpdate(update, *target->mutable_updates());
      if (!request.needs_labels() || update.operation != Operation::kPut) continue;
      put_sites.insert(put_sites.end(), {update.link.site_a, update.link.site_b});
    }
  });
  for (const std::vector<CatchUp>& catch_ups : by_slot_index) {
    for (const auto& [target, put_sites] : catch_ups) {
      target->set_labels(EncodeArray(context.view->GetPositions(put_sites)));
    }
  }
}

}  // namespace

wire::SlotRequest::Target MakeTarget(const wire::SlotReply::Replica& replica, std::string input) {
  wire::SlotRequest::Target target;
  target.set_slot(replica.slot());
  target.set_node(replica.node());
  target.set_relay(replica.relay());
  *target.mutable_snapshot() = replica.snapshot();
  target.set_input(std::move(input));
  return target;
}

wire::SlotRequest BuildTaskRequest(const SnapshotContext& context, const SlotTask& task,
                                   std::span<const wire::SlotReply::Replica> replicas,
                                   bool has_labels) {
  const ForestView& view = *context.view;
  Version oldest_version = view.GetVersion();
  for (const wire::SlotReply::Replica& replica : replicas) {
    oldest_version = std::min(oldest_version, Version(replica.snapshot().version()));
  }
  const EpochRange range = context.epochs->GetRange(oldest_version, view.GetVersion());

  wire::SlotRequest request;
  request.set_action(wire::SlotRequest::RUN);
  request.set_function(GetSlotFunctionIndex(*task.function));
  request.set_shared_input(task.shared_input);
  request.set_needs_labels(has_labels);
  request.set_version(view.GetVersion().value);
  request.set_epoch(view.GetEpoch().value);
  request.set_tour_hash(view.GetTourHash());
  uint64_t splice_count = 0;
  for (const wire::SlotReply::Replica& replica : replicas) {
    const wire::SnapshotState& state = replica.snapshot();
    const auto input = task.inputs.find(Slot(replica.slot()));
    if (input == task.inputs.end() || !CanSupplyUpdates(Version(state.version()), range, view) ||
        (has_labels && !CanTranslateLabels(state, range, view))) {
      continue;
    }
    *request.add_targets() = MakeTarget(replica, input->second);
    if (has_labels) splice_count = std::max(splice_count, request.epoch() - state.epoch());
  }
  for (const auto& epoch : std::span(range.epochs).last(splice_count)) {
    request.add_splices(*epoch->splice);
  }
  if (!range.epochs.empty()) AddUpdates(context, range, request);
  return request;
}

}  // namespace spantree
