// Makes coordinators compete. Ordinary faults discard a delta in less than one seed of a hundred.
#pragma once

#include "sim_runtime/network.h"

namespace spantree::sim {

// Partitions the forest service of `victim` from the others, but not from the shards. The log gets
// only the other coordinators' deltas if `drops_own_deltas`, and otherwise only those of `victim`.
inline MessageFilter MakeCompetingDeltasFilter(NodeId victim, bool drops_own_deltas) {
  return [=](const Envelope& envelope) {
    const wire::Message& message = envelope.message;
    const bool crosses_partition =
        (envelope.sender.node == victim) != (envelope.destination.node == victim);
    const bool is_between_forests = envelope.sender.service == ServiceKind::kForest &&
                                    envelope.destination.service == ServiceKind::kForest;
    const wire::Proposal& proposal = message.log().proposal();
    const bool is_lost = proposal.has_delta()
                             ? (proposal.delta().coordinator() == victim) == drops_own_deltas
                             : crosses_partition && (is_between_forests || message.has_probe());
    return is_lost ? Verdict::kDrop : Verdict::kDeliver;
  };
}

}  // namespace spantree::sim
