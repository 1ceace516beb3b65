// Whether one boot of a member counts toward majorities, and on which grounds.
#pragma once

#include "raft/raft_log.h"
#include "raft/resume_token.h"

namespace spantree {

class Activation {
 public:
  explicit Activation(NodeId self) : self_(self) {}

  bool IsActive() const { return incarnation_.has_value(); }
  // Nullopt unless the member is active because of a token.
  std::optional<LogPosition> GetResumedIncarnation() const {
    return is_resumed_ ? incarnation_ : std::nullopt;
  }
  // Nullopt unless the member is active, and the entry that activated it is durable.
  std::optional<ResumeToken> MakeToken(Term durable_term, const RaftLog& log) const;

  // The member becomes active if its disk, with `hard_state` and `log`, covers `token`.
  void Resume(const ResumeToken& token, const HardState& hard_state, const RaftLog& log);
  void Activate(LogPosition incarnation) {
    incarnation_ = incarnation;
    is_resumed_ = false;
  }
  void Deactivate() { incarnation_.reset(); }
  // Call it whenever `log` has gained entries or a snapshot.
  void DeactivateIfRetired(const RaftLog& log);

 private:
  NodeId self_;
  std::optional<LogPosition> incarnation_;
  bool is_resumed_ = false;
};

}  // namespace spantree
