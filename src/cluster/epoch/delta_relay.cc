#include "cluster/epoch/delta_relay.h"

#include <ranges>

namespace spantree {
namespace {

// A node sends this fraction of min_broadcast_saving_bytes in about the time of one hop.
constexpr uint64_t kHopsPerBroadcastSaving = 8;

}  // namespace

void DeltaRelay::ProposeDelta(const wire::AttemptId& attempt, std::string payload) {
  wire::DeltaProposal proposal;
  *proposal.mutable_attempt() = attempt;
  proposal.set_coordinator(context_.node);
  proposal.set_payload(std::move(payload));
  // A second copy for the forest replicas would halve the rate of both on this node's link.
  const bool is_streamed = context_.can_stream_delta(proposal.payload().size());
  stream_receivers_ = is_streamed ? ListReceivers() : std::vector<NodeId>();
  wire::Message message;
  if (!is_streamed) *message.mutable_cluster()->mutable_delta_proposal() = proposal;
  // The commit has three more hops ahead of it than the other copies, so it leaves first.
  context_.actions.emplace_back(PrepareAction{std::move(proposal)});
  if (!is_streamed) BroadcastProposal(message);
}

std::vector<NodeId> DeltaRelay::ListReceivers() const {
  std::vector<NodeId> nodes = context_.topology.serving_nodes;
  std::erase_if(
      nodes, [this](NodeId node) { return node == context_.node || !context_.is_available(node); });
  return nodes;
}

void DeltaRelay::BroadcastProposal(const wire::Message& message) {
  const EpochTopology& topology = context_.topology;
  const auto count_stripes = [&, byte_count = message.ByteSizeLong()](size_t node_count) {
    return kHopsPerBroadcastSaving * byte_count * node_count /
           context_.options.min_broadcast_saving_bytes;
  };
  // One failed relay makes all miss the broadcast. They then read the delta from the log.
  std::vector<NodeId> nodes = ListReceivers();
  if (count_stripes(topology.cells.size()) == 0) {
    // The next epoch waits for the cells, so they get a small delta in one hop.
    std::vector<NodeId> cells = topology.cells;
    std::erase(cells, context_.node);
    context_.actions.emplace_back(BroadcastAction{cells, ServiceKind::kForest, message, 0});
    std::erase_if(nodes, std::bind_front(&EpochTopology::IsCell, &topology));
  }
  if (nodes.empty()) return;
  context_.actions.emplace_back(
      BroadcastAction{nodes, ServiceKind::kForest, message, count_stripes(nodes.size())});
}

void DeltaRelay::AdvanceState() {
  const std::optional<PendingEpoch>& pending = context_.forest.pending;
  if (!pending || pending->is_committed) return delta_.reset();
  if (std::exchange(delta_, pending->delta) != pending->delta) StartCommit();
  if (AwaitsCoordinator() && !context_.is_available(delta_->coordinator)) {
    HandleNodeFailure(delta_->coordinator);
  }
  if (AwaitsCoordinator() && failure_time_) {
    // An available predecessor may lack the delta, or may have failed unnoticed.
    const auto predecessors = context_.topology.takeover_order |
                              std::views::take(context_.topology.GetRank(context_.node));
    const auto rank = std::ranges::count_if(predecessors, [this](NodeId node) {
      return node != delta_->coordinator && context_.is_available(node);
    });
    commit_time_ = std::min(
        commit_time_, *failure_time_ + rank * context_.options.timeouts.GetCommitDelayPerRank());
  }
  if (context_.now < commit_time_) return;
  commit_time_ = TimePoint::max();
  has_sent_commit_ = true;
  context_.actions.emplace_back(
      CommitAction{delta_, std::exchange(stream_receivers_, {}), attempt_});
}

void DeltaRelay::StartCommit() {
  const bool is_own = delta_->coordinator == context_.node;
  if (!is_own) stream_receivers_.clear();
  attempt_ = MakeAttemptId(*context_.forest.view, delta_->version);
  const auto rank = static_cast<int>(context_.topology.GetRank(context_.node));
  commit_time_ = context_.now +
                 (is_own ? 0 : std::max(rank, 1)) * context_.options.timeouts.GetEpochRetryTimeout(
                                                        context_.CountUpdates(attempt_));
  has_sent_commit_ = false;
  failure_time_.reset();
}

bool DeltaRelay::AwaitsCoordinator() const {
  return delta_ && !has_sent_commit_ && delta_->coordinator != context_.node;
}

// A coordinator that has restarted has lost its delta, even if it is available again.
void DeltaRelay::HandleNodeFailure(NodeId node) {
  if (AwaitsCoordinator() && node == delta_->coordinator && !failure_time_) {
    failure_time_ = context_.now;
  }
}

std::vector<NodeId> DeltaRelay::ListWatchedNodes() const {
  return AwaitsCoordinator() ? std::vector{delta_->coordinator} : std::vector<NodeId>();
}

// A competing coordinator lacks the delta, and needs longer for its own than a commit takes.
void DeltaRelay::HandleRequest(NodeId coordinator, const wire::EpochRequest& request) {
  if (delta_ && !has_sent_commit_ && coordinator != delta_->coordinator &&
      request.attempt().base_epoch() == attempt_.base_epoch()) {
    commit_time_ = context_.now;
  }
}

void DeltaRelay::HandleCommitError(const std::shared_ptr<const DeltaRecord>& delta,
                                   const Error& error) {
  if (delta != delta_) return;
  // STALE_EPOCH is retried too: the competing delta may be uncommitted, and is then lost with its
  // leader. No new leader is elected within less than the failure timeout.
  const Timeouts& timeouts = context_.options.timeouts;
  commit_time_ =
      context_.now + (error.code == wire::STALE_EPOCH
                          ? std::min(timeouts.GetEpochRetryTimeout(context_.CountUpdates(attempt_)),
                                     timeouts.failure_timeout)
                          : timeouts.retry_delay);
}

}  // namespace spantree
