// The replies that a leader owes in one term, each held until what it states is final.
#pragma once

#include <deque>
#include <map>

#include "io/rpc.h"
#include "log/log_options.h"
#include "log/log_state.h"
#include "log/raft.h"

namespace spantree {

class ReplyQueue {
 public:
  // No earlier leader has acknowledged a version above `inherited_version`. One that ran release
  // 0.1.0 may have acknowledged writes that no epoch covers.
  ReplyQueue(Rpc& rpc, const Raft& raft, const LogOptions& options, Version inherited_version)
      : rpc_(rpc), raft_(raft), options_(options), inherited_version_(inherited_version) {}

  bool IsFull() const;
  // Sends `reply` once the last entry of the log is committed.
  void ReplyAfterCommit(const Caller& caller, wire::Message reply);
  // Acknowledges a write once an epoch that covers it is committed.
  void AcknowledgeWrite(const Caller& caller, VersionRange versions);
  // Tells a write of a bulk run its versions once it is committed. That is no acknowledgement.
  void ConfirmBulkWrite(const Caller& caller, VersionRange versions);
  // Sends the committed bounds once the confirmation round `round` is complete.
  void ReplyWithBounds(const Caller& caller, uint64_t round);

  void SendFinalReplies(const LogState& committed);
  // Forgets the writes whose clients have stopped waiting.
  void DropExpiredWrites();
  // For the end of the term.
  void RedirectAll(const wire::LeaderHint& hint);

 private:
  struct PendingReply {
    Caller caller;
    LogIndex index = 0;
    wire::Message reply;
  };
  struct PendingWrite {
    Caller caller;
    Version first_version;
    TimePoint deadline;
  };
  struct PendingBounds {
    Caller caller;
    uint64_t round = 0;
  };

  Rpc& rpc_;
  const Raft& raft_;
  const LogOptions& options_;
  const Version inherited_version_;
  std::deque<PendingReply> replies_;
  std::multimap<Version, PendingWrite> writes_;  // By last version.
  std::deque<PendingBounds> bounds_;
};

}  // namespace spantree
