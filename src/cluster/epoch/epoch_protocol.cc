#include "cluster/epoch/epoch_protocol.h"

namespace spantree {

void EpochProtocol::HandleProgress() {
  cell_.HandleProgress();
  AdvanceState();
}

void EpochProtocol::HandleMessage(const Caller& caller, wire::ClusterMessage message) {
  DispatchMessage(caller, message);
  AdvanceState();
}

void EpochProtocol::DispatchMessage(const Caller& caller, wire::ClusterMessage& message) {
  const NodeId sender = caller.address.node;
  switch (message.body_case()) {
    case wire::ClusterMessage::kEpochRequest:
      cell_.HandleRequest(sender, message.epoch_request());
      relay_.HandleRequest(sender, message.epoch_request());
      return coordinator_.HandleRequest(sender, message.epoch_request());
    case wire::ClusterMessage::kWorkRequest:
      return cell_.HandleWorkRequest(caller, std::move(*message.mutable_work_request()));
    case wire::ClusterMessage::kSlotResult:
      return cell_.HandleSlotResult(sender, std::move(*message.mutable_slot_result()));
    case wire::ClusterMessage::kCellResult:
      return coordinator_.HandleCellResult(sender, std::move(*message.mutable_cell_result()));
    default:
      return;
  }
}

void EpochProtocol::HandleCompletion(const Task& finish) {
  finish();
  AdvanceState();
}

void EpochProtocol::HandleCommitError(const std::shared_ptr<const DeltaRecord>& delta,
                                      const Error& error) {
  relay_.HandleCommitError(delta, error);
}

void EpochProtocol::HandleNodeFailure(NodeId node) {
  cell_.HandleNodeFailure(node);
  relay_.HandleNodeFailure(node);
  AdvanceState();
}

std::vector<NodeId> EpochProtocol::ListWatchedNodes() const {
  std::vector<NodeId> nodes = coordinator_.ListWatchedNodes();
  std::ranges::copy(relay_.ListWatchedNodes(), std::back_inserter(nodes));
  std::ranges::copy(cell_.ListWatchedNodes(), std::back_inserter(nodes));
  return nodes;
}

// The messages between this node's coordinator and its cell are handled within the event.
void EpochProtocol::AdvanceState() {
  const Address self{context_.node, ServiceKind::kForest};
  while (true) {
    relay_.AdvanceState();
    coordinator_.AdvanceState();
    cell_.AdvanceState();
    const auto local = std::ranges::find_if(context_.actions, [self](const EpochAction& action) {
      const auto* send = std::get_if<SendAction>(&action);
      return send != nullptr && send->destination == self;
    });
    if (local == context_.actions.end()) return;
    wire::Message message = std::move(std::get<SendAction>(*local).message);
    context_.actions.erase(local);
    DispatchMessage({self}, *message.mutable_cluster());
  }
}

TimePoint EpochProtocol::GetDeadline() const {
  return std::min({cell_.GetDeadline(), relay_.GetDeadline(), coordinator_.GetDeadline()});
}

void EpochProtocol::FillReport(wire::ServiceReport& report) const {
  cell_.FillReport(report);
  coordinator_.FillReport(report);
}

}  // namespace spantree
