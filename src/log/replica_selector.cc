#include "log/replica_selector.h"

#include <span>

#include "graph/ids.h"

namespace spantree {
namespace {

using std::chrono::milliseconds;

// How long other replicas are preferred to one that was silent, or that refused or was behind.
constexpr Duration kSilentReplicaPenalty = milliseconds(10'000);
constexpr Duration kStaleReplicaPenalty = milliseconds(500);
constexpr Duration kProbeTimeout = milliseconds(1000);
constexpr Duration kRotationInterval = milliseconds(200);

// Returns an index into `voters`. A node reads from its own replica if it has one; the others
// spread evenly.
size_t ChoosePreferredReplica(std::span<const NodeId> voters, NodeId self,
                              std::optional<NodeId> leader, bool prefer_leader) {
  const auto position = std::ranges::find(voters, prefer_leader && leader ? *leader : self);
  if (position != voters.end()) return position - voters.begin();
  const size_t index = self % voters.size();
  if (voters[index] != leader || voters.size() == 1) return index;
  // The leader is the busiest node, so its readers spread over the followers.
  return (index + 1 + self / voters.size() % (voters.size() - 1)) % voters.size();
}

}  // namespace

// Among the replicas without an open probe, returns the first from the preferred one on that is not
// avoided, or else the one whose penalty ends first.
NodeId ReplicaSelector::ChooseReplica(bool prefer_leader, bool rotates_followers) const {
  const wire::LogMembers& members = leader_caller_.members();
  const std::span<const NodeId> voters(members.voters().data(), members.voters_size());
  const TimePoint now = rpc_.runtime().GetTime();
  NodeId reader = rpc_.runtime().GetAddress().node;
  if (rotates_followers && !IsVoter(members, reader)) {
    reader = MixBits(MixBits(reader) + now.time_since_epoch() / kRotationInterval);
  }
  const auto get_penalty = [&](NodeId replica) {
    const auto entry = avoided_until_.find(replica);
    return std::pair(probed_replicas_.contains(replica),
                     entry == avoided_until_.end() ? now : std::max(now, entry->second));
  };
  const size_t preferred =
      ChoosePreferredReplica(voters, reader, leader_caller_.leader(), prefer_leader);
  NodeId best = voters[preferred];
  for (size_t step = 1; step < voters.size(); ++step) {
    best = std::ranges::min(best, voters[(preferred + step) % voters.size()], {}, get_penalty);
  }
  return best;
}

void ReplicaSelector::RecordOutcome(NodeId replica, ReadOutcome outcome) {
  const bool is_silent = outcome == ReadOutcome::kTimeout;
  const TimePoint now = rpc_.runtime().GetTime();
  std::erase_if(avoided_until_,
                [&](const auto& entry) { return entry.first == replica || entry.second <= now; });
  if (outcome != ReadOutcome::kCurrent) {
    avoided_until_[replica] = now + (is_silent ? kSilentReplicaPenalty : kStaleReplicaPenalty);
  }
  // Probes after every stale reply would always be open at the next choice.
  const bool has_become_stale = std::exchange(last_outcome_, outcome) == ReadOutcome::kCurrent &&
                                outcome == ReadOutcome::kStale;
  // The preferred replica depends on the leader.
  const std::optional<NodeId> former_leader = std::exchange(last_leader_, leader_caller_.leader());
  const bool has_leader_changed = former_leader && former_leader != last_leader_;
  if (!is_silent && !has_become_stale && !has_leader_changed) return;
  for (const NodeId voter : leader_caller_.members().voters()) {
    if ((is_silent || voter != replica) && probed_replicas_.insert(voter).second) {
      ProbeUntilAnswered(voter);
    }
  }
}

void ReplicaSelector::ProbeUntilAnswered(NodeId replica) {
  wire::Message probe;
  probe.mutable_log()->mutable_leader_query();
  rpc_.Call({replica, ServiceKind::kLog}, std::move(probe), kProbeTimeout,
            lifetime_.Guard([this, replica](const Result<wire::Message>& reply) {
              if (reply || !IsVoter(leader_caller_.members(), replica)) {
                probed_replicas_.erase(replica);
              } else {
                ProbeUntilAnswered(replica);
              }
            }));
}

}  // namespace spantree
