// Runs the EpochProtocol of one node by itself. Each event returns its actions as lines of text.
#pragma once

#include <fmt/ranges.h>

#include "cluster/epoch/epoch_protocol.h"
#include "forest/forest.h"
#include "graph/link_codec.h"

namespace spantree {

// Node 1 is first in takeover order and has no shards, nodes 2 and 3 lead cells, and node 4 serves
// reads. Shard node 10 + i has the primary of slot i of 4. Attempts are written "epoch..version".
class EpochTranscript {
 public:
  using Lines = std::vector<std::string>;
  static constexpr uint32_t kSlotCount = 4;

  explicit EpochTranscript(NodeId node, ClusterOptions cluster_options = {})
      : options(std::move(cluster_options)),
        context{node, options, state,
                [this](NodeId other) { return !unavailable_nodes.contains(other); },
                EpochTopology{1,
                              {1, 2, 3, 4},
                              {2, 3},
                              {1, 2, 3, 4},
                              ListOverlappingSlots(kWholeHashSpace, kSlotCount)}} {}

  // The write after version i deletes link i.
  Lines AddWrite(size_t update_count = 1) {
    const Version version = state.history.last_version();
    const std::vector updates(update_count, Update::MakeDelete(LinkId(version.value)));
    state.history.AddUpdates({version, version + update_count, EncodeUpdates(updates)});
    return ReportProgress();
  }

  Lines AddVersionGap(uint64_t version) {
    state.history.AddUpdates({state.history.last_version(), Version(version), ""});
    return ReportProgress();
  }

  Lines AdvanceTime(Duration duration) {
    const TimePoint end_time = context.now + duration;
    while (protocol.GetDeadline() <= end_time) {
      context.now = std::max(context.now, protocol.GetDeadline());
      protocol.HandleTimer();
    }
    context.now = end_time;
    return TakeActions();
  }

  // On the last view, which need not be committed.
  wire::AttemptId MakeId(uint64_t version) const {
    return MakeAttemptId(*forest_->GetView(), Version(version));
  }

  Lines ReceiveRequest(NodeId coordinator, const wire::AttemptId& id,
                       const std::vector<uint32_t>& hedged_indexes = {}, bool is_retry = false,
                       uint64_t map_revision = 1) {
    wire::ClusterMessage message;
    wire::EpochRequest& request = *message.mutable_epoch_request();
    *request.mutable_attempt() = id;
    request.set_map_revision(map_revision);
    for (const uint32_t index : hedged_indexes)
      request.add_hedged_slots(Slot(index, kSlotCount).value);
    if (is_retry) *request.mutable_missing_slots() = request.hedged_slots();
    return ReceiveMessage({coordinator, ServiceKind::kForest}, message);
  }

  Lines ReceiveCellResult(NodeId cell, const wire::AttemptId& id,
                          const std::vector<uint32_t>& indexes, bool is_from_secondary = false) {
    wire::ClusterMessage message;
    wire::CellResult& result = *message.mutable_cell_result();
    *result.mutable_attempt() = id;
    for (const uint32_t index : indexes) {
      wire::CellResult::Slot& slot = *result.add_slots();
      slot.set_slot(Slot(index, kSlotCount).value);
      slot.set_is_from_secondary(is_from_secondary);
    }
    result.set_crossing_links(EncodeList(std::vector<LabelledLink>()));
    result.set_light_links(result.crossing_links());
    result.set_unlabelled_light_links(EncodeList(std::vector<Link>()));
    return ReceiveMessage({cell, ServiceKind::kForest}, message);
  }

  // Of a replica at the base of `id`. A secondary is on node 20 + `index`.
  Lines ReceivePoll(uint32_t index, const wire::AttemptId& id, bool is_secondary = false) {
    return ReceiveMessage({(is_secondary ? 20 : 10) + index, ServiceKind::kShard},
                          MakePoll(index, id, is_secondary));
  }

  static wire::ClusterMessage MakePoll(uint32_t index, const wire::AttemptId& id,
                                       bool is_secondary) {
    wire::ClusterMessage message;
    wire::WorkRequest::Slot& replica = *message.mutable_work_request()->add_slots();
    replica.set_slot(Slot(index, kSlotCount).value);
    replica.set_label_epoch(id.base_epoch());
    replica.set_version(id.base_version());
    replica.set_tour_hash(id.tour_hash());
    replica.set_is_secondary(is_secondary);
    return message;
  }

  Lines ReceiveSlotResult(uint32_t index, const wire::AttemptId& id, bool is_secondary = false) {
    wire::ClusterMessage message;
    wire::SlotResult& result = *message.mutable_slot_result();
    *result.mutable_attempt() = id;
    result.set_slot(Slot(index, kSlotCount).value);
    result.set_is_from_secondary(is_secondary);
    result.set_certificate(EncodeList(std::vector<LabelledLink>()));
    result.set_changed_links(EncodeList(std::vector<Link>()));
    return ReceiveMessage({(is_secondary ? 20 : 10) + index, ServiceKind::kShard}, message);
  }

  Lines ReceiveMessage(Address sender, const wire::ClusterMessage& message) {
    protocol.HandleMessage({sender, 1}, message);
    return TakeActions();
  }

  // The steps of DeltaPipeline. The delta adds `link_count` links.
  Lines ReceiveDelta(NodeId coordinator, uint64_t version, uint64_t link_count = 0) {
    Candidates candidates;
    for (uint64_t id = 0; id < link_count; ++id) {
      candidates.unlabelled_light.push_back({LinkId(id), SiteId(id), SiteId(id + 1)});
    }
    SetPendingDelta(coordinator, version,
                    PlanDelta(*state.view, FindCuts(*state.view, {}), candidates));
    return TakeActions();
  }

  Lines ApplyDelta() {
    PendingEpoch& pending = *state.pending;
    const AppliedDelta applied =
        forest_->ApplyDelta(pending.delta->payload, pending.delta->version);
    pending.view = forest_->GetView();
    pending.encoded = EncodeEpoch(&applied.splice, applied.change);
    return ReportProgress();
  }

  Lines PublishDelta() {
    PendingEpoch pending = *std::exchange(state.pending, std::nullopt);
    state.view = pending.view;
    state.last_coordinator = pending.delta->coordinator;
    state.history.AddEpoch(*state.view, *pending.encoded, context.now);
    return ReportProgress();
  }

  Lines ReportProgress() {
    protocol.HandleProgress();
    return TakeActions();
  }

  // Also runs the computations, unless `holds_computations`.
  Lines TakeActions() {
    while (!context.actions.empty() || (!holds_computations && !computations_.empty())) {
      for (EpochAction& action : std::exchange(context.actions, {})) {
        std::visit([this](auto& alternative) { RecordAction(alternative); }, action);
      }
      if (holds_computations || computations_.empty()) continue;
      const ComputeAction action = std::move(computations_.front());
      computations_.pop_front();
      action.work();
      if (action.finish) protocol.HandleCompletion(action.finish);
    }
    return std::exchange(lines_, {});
  }

 private:
  std::unique_ptr<Forest> forest_ = std::make_unique<Forest>();

 public:
  ClusterOptions options;
  ForestState state{forest_->GetView(), options};
  std::set<NodeId> unavailable_nodes;
  bool holds_computations = false;
  uint64_t max_unit_count = 0;  // Of all computations.
  EpochContext context;
  EpochProtocol protocol{context};

 private:
  static std::string FormatId(const wire::AttemptId& id) {
    return fmt::format("{}..{}", id.base_epoch(), id.version());
  }

  static std::string FormatWork(const wire::WorkReply& reply) {
    std::string text = fmt::format("epoch {}", reply.base().epoch());
    if (!reply.base().splices().empty())
      text += fmt::format(" splices={}", reply.base().splices_size());
    if (!reply.omitted_payloads().empty())
      text += fmt::format(" omitted={}", reply.omitted_payloads_size());
    for (const wire::WorkReply::Slot& work : reply.slots()) {
      text += work.must_reload() ? " reload" : work.must_read_log() ? " read_log" : " advance";
      if (work.has_attempt_updates()) text += " search " + FormatId(reply.attempt());
      if (work.has_merge_members())
        text += fmt::format(" merge {}", fmt::join(work.merge_members().nodes(), ","));
    }
    return text;
  }

  static std::string FormatMessage(const wire::ClusterMessage& message) {
    if (message.has_work_reply()) return FormatWork(message.work_reply());
    if (message.has_delta_proposal())
      return "delta " + FormatId(message.delta_proposal().attempt());
    std::vector<uint32_t> indexes;
    std::string secondaries;
    for (const auto& slot : message.cell_result().slots()) {
      indexes.push_back(Slot(slot.slot()).index());
      if (slot.is_from_secondary()) secondaries += fmt::format(" secondary={}", indexes.back());
    }
    if (message.has_cell_result()) {
      return fmt::format("result {} {}{}", FormatId(message.cell_result().attempt()), indexes,
                         secondaries);
    }
    const wire::EpochRequest& request = message.epoch_request();
    for (const uint32_t slot : request.hedged_slots()) indexes.push_back(Slot(slot).index());
    return fmt::format("{} {} {}", request.missing_slots().empty() ? "request" : "retry",
                       FormatId(request.attempt()), indexes);
  }

  void SetPendingDelta(NodeId coordinator, uint64_t version, std::string payload) {
    state.pending = {std::make_shared<DeltaRecord>(DeltaRecord{
        state.view->GetEpoch() + 1, Version(version), coordinator, std::move(payload)})};
    protocol.HandleProgress();
  }

  void RecordAction(const SendAction& action) {
    lines_.push_back(
        fmt::format("to {}: {}", action.destination.node, FormatMessage(action.message.cluster())));
  }
  void RecordAction(const BroadcastAction& action) {
    lines_.push_back(fmt::format("to {}{}: {}", action.nodes,
                                 action.stripe_count > 0 ? " striped" : "",
                                 FormatMessage(action.message.cluster())));
  }
  void RecordAction(const ComputeAction& action) {
    max_unit_count = std::max(max_unit_count, action.unit_count);
    computations_.push_back(action);
  }
  void RecordAction(const PrepareAction& action) {
    SetPendingDelta(context.node, action.proposal.attempt().version(), action.proposal.payload());
  }
  void RecordAction(const CommitAction& action) {
    lines_.push_back(fmt::format("commit epoch {}", action.delta->epoch));
  }

  std::deque<ComputeAction> computations_;
  Lines lines_;
};

}  // namespace spantree
