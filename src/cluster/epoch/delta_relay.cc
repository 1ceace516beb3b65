#include "cluster/epoch/delta_relay.h"

namespace spantree {
namespace {

constexpr size_t kFanOut = 4;
// A large delta goes only to the nodes that the next epoch waits for, and each sends few copies.
// The other replicas read it from the log's followers, which are less busy.
constexpr size_t kMinLargeDeltaBytes = 16 << 10;
constexpr size_t kLargeDeltaFanOut = 2;
// A socket takes this much at once. The rest is written by this thread, which therefore must not
// start a long computation before the transfer has had time to finish.
constexpr size_t kSocketBufferBytes = 128 << 10;
constexpr size_t kTransferBytesPerMicrosecond = 128;

}  // namespace

// Small values of max_epoch_updates make every delta large, as they do every attempt.
bool DeltaRelay::IsLarge(const wire::DeltaProposal& proposal) const {
  return proposal.payload().size() >=
         std::min(kMinLargeDeltaBytes, member_.options().max_epoch_updates);
}

void DeltaRelay::ProposeDelta(const DeltaRecord& delta) {
  wire::DeltaProposal proposal;
  proposal.mutable_attempt()->set_base_epoch(replica_.view()->GetEpoch().value);
  proposal.mutable_attempt()->set_tour_hash(replica_.view()->GetTourHash());
  proposal.mutable_attempt()->set_version(delta.version.value);
  proposal.set_payload(delta.payload);
  for (const NodeId node : member_.placement().forest().nodes()) {
    if (node != member_.node() && (!IsLarge(proposal) || member_.layout().HasEpochJob(node))) {
      proposal.add_relay_nodes(node);
    }
  }
  HandleProposal(std::move(proposal));
}

void DeltaRelay::HandleProposal(wire::DeltaProposal proposal) {
  const std::vector<NodeId> nodes(proposal.relay_nodes().begin(), proposal.relay_nodes().end());
  const size_t child_count =
      std::min(IsLarge(proposal) ? kLargeDeltaFanOut : kFanOut, nodes.size());
  for (size_t child = 0; child < child_count; ++child) {
    proposal.clear_relay_nodes();
    for (size_t index = child + child_count; index < nodes.size(); index += child_count) {
      proposal.add_relay_nodes(nodes[index]);
    }
    wire::Message message;
    *message.mutable_cluster()->mutable_delta_proposal() = proposal;
    member_.runtime().Send({nodes[child], ServiceKind::kForest}, std::move(message));
  }

  replica_.ExpectDelta(proposal);
  const size_t queued_bytes = proposal.payload().size() / kSocketBufferBytes * kSocketBufferBytes;
  const Duration delay(queued_bytes * child_count / kTransferBytesPerMicrosecond);
  member_.runtime().Schedule(delay, lifetime_.Guard([this, proposal = std::move(proposal)] {
    replica_.PrepareDelta(proposal);
  }));
}

}  // namespace spantree
