// --force-log-recovery acts once, until the member has started without it. HardState records the
// use, but a rollback of the disk removes that record. The cluster map has it too, so a flag also
// has no effect while it is in a map that the member has not seen in a start without it.
// Within one boot, the flag acts in another election only if the earlier ones are known to have
// failed.
#include "log/raft.h"

namespace spantree {
namespace {

// Members that are started together with the forcing one get this long to take part. The notices of
// the other nodes bring their cluster map within that time too.
constexpr uint64_t kForcedRecoveryDelayTicks = 40;

bool ContainsNode(const wire::UsedForceFlags& flags, NodeId node) {
  return std::ranges::find(flags.nodes(), node) != flags.nodes().end();
}

}  // namespace

wire::UsedForceFlags Raft::GetKnownForceFlags() const {
  const auto placement = config_.get_known_placement ? config_.get_known_placement() : nullptr;
  return placement ? ListUsedForceFlags(*placement) : wire::UsedForceFlags();
}

// A vote in a recovery election is a use, and is durable before it counts: the election can succeed
// even if this member stops before it hears from the winner.
void Raft::RecordForceFlagUse() {
  hard_state_.has_used_force_flag = config_.force_flag != ForceFlag::kOff;
}

void Raft::MarkForcingVoters(wire::Placement& placement) const {
  for (wire::NodeInfo& node : *placement.mutable_nodes()) {
    const auto vote = votes_.find(node.id());
    if (vote != votes_.end() && vote->second.response.forces_recovery()) {
      node.set_has_force_flag(true);
    }
  }
}

// With a leader, the map drops the flag instead.
void Raft::RecordForceFlagReset() {
  if (config_.force_flag != ForceFlag::kOff || leader_) return;
  const auto record_reset = [&](const wire::UsedForceFlags& flags) {
    if (!ContainsNode(flags, config_.self)) return;
    hard_state_.force_flag_reset_revision =
        std::max(hard_state_.force_flag_reset_revision, flags.placement_revision());
  };
  record_reset(GetKnownForceFlags());
  for (const auto& [voter, vote] : votes_) record_reset(vote.response.used_force_flags());
}

bool Raft::IsForcingRecovery() const {
  return can_force_recovery_ && is_rejoining_ && uptime_ticks_ >= kForcedRecoveryDelayTicks;
}

void Raft::FillForceFlags(wire::VoteResponse& response) const {
  *response.mutable_used_force_flags() = GetKnownForceFlags();
  // This log may end with an uncommitted map that the candidate lacks. IsForceFlagStale uses that
  // map, so a candidate that runs without its flag must learn of it.
  if (!response.is_granted() && !leader_) {
    const wire::UsedForceFlags& flags = log_.GetLastForceFlags();
    if (flags.placement_revision() > response.used_force_flags().placement_revision())
      *response.mutable_used_force_flags() = flags;
  }
  response.set_forced_leader_term(forced_leader_term_);
  if (!IsForcingRecovery()) return;
  response.set_forces_recovery(true);
  for (const auto& [candidate_nonce, vote_term] : forcing_vote_terms_) {
    wire::ForcingVote& forcing_vote = *response.add_forcing_votes();
    forcing_vote.set_candidate_nonce(candidate_nonce);
    forcing_vote.set_term(vote_term);
  }
  // A log that has a map is from a disk that has recorded every use through that map.
  response.set_force_flag_reset_revision(std::max(hard_state_.force_flag_reset_revision,
                                                  log_.GetLastForceFlags().placement_revision()));
}

// Only the candidate's boot knows the result. After a vote in a later term it can no longer win.
bool Raft::MayHaveSucceeded(const wire::ForcingVote& forcing_vote) const {
  for (const auto& [voter, vote] : votes_) {
    if (vote.boot_nonce == forcing_vote.candidate_nonce())
      return vote.response.forced_leader_term() >= forcing_vote.term();
  }
  return true;
}

bool Raft::IsForceFlagStale(NodeId voter, const wire::VoteResponse& response) const {
  if (!response.is_granted() || !response.forces_recovery()) return false;
  for (const wire::ForcingVote& forcing_vote : response.forcing_votes()) {
    if (MayHaveSucceeded(forcing_vote)) return true;
  }
  wire::UsedForceFlags newest = log_.GetLastForceFlags();
  for (const auto& [other_voter, vote] : votes_) {
    const wire::UsedForceFlags& flags = vote.response.used_force_flags();
    if (flags.placement_revision() > newest.placement_revision()) newest = flags;
  }
  return ContainsNode(newest, voter) &&
         newest.placement_revision() > response.force_flag_reset_revision();
}

}  // namespace spantree
