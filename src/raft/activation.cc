#include "raft/activation.h"

namespace spantree {
namespace {

// The disk can be ahead of the token, since the process can end between a sync and the update, and
// a member stores entries while it waits for a deposited token.
bool CoversToken(const HardState& hard_state, const RaftLog& log, const ResumeToken& token) {
  // The entries that a snapshot replaces are committed.
  const bool has_position =
      token.position.index < log.GetSnapshotIndex() || log.Contains(token.position);
  return has_position && log.durable_index() >= token.position.index &&
         hard_state.term >= token.term && hard_state.has_joined &&
         hard_state.recovery_vote_term <= token.term && hard_state.lost_position == LogPosition() &&
         log.GetTimeline(log.GetLastIndex()).id() == token.timeline_id;
}

}  // namespace

void Activation::Resume(const ResumeToken& token, const HardState& hard_state, const RaftLog& log) {
  if (!CoversToken(hard_state, log, token)) return;
  incarnation_ = token.incarnation;
  is_resumed_ = true;
  DeactivateIfRetired(log);
}

std::optional<ResumeToken> Activation::MakeToken(Term durable_term, const RaftLog& log) const {
  const LogIndex index = log.durable_index();
  // While an installed snapshot is not durable, `log` does not know what the disk holds.
  if (!incarnation_ || index < std::max(incarnation_->index, log.GetSnapshotIndex())) {
    return std::nullopt;
  }
  // A recovery election without this member, or the list that adds it again, gives the node a new
  // incarnation although this boot stays active. Any later boot gets a still later one.
  const LogPosition incarnation =
      is_resumed_ ? *incarnation_
                  : std::max(*incarnation_, log.GetIncarnations(index).GetLatestIncarnation(self_));
  return ResumeToken{incarnation, durable_term, log.GetHeader(index).GetPosition(),
                     log.GetTimeline(index).id()};
}

void Activation::DeactivateIfRetired(const RaftLog& log) {
  const std::optional<LogPosition> incarnation = GetResumedIncarnation();
  if (incarnation && log.GetIncarnations().IsRetired(self_, *incarnation)) Deactivate();
}

}  // namespace spantree
