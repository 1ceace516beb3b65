// The replies that a leader owes in one term, each held until what it states is final.
//
// A reply that reveals the outcome of a write also waits for the commit of that write's epoch. Its
// `revealed_version` is the write's last version, or 0. So the read index is the version of the
// last committed epoch, and no request makes the reads of other clients wait.
#pragma once

#include <deque>
#include <map>

#include "io/rpc.h"
#include "log/log_options.h"
#include "log/log_state.h"
#include "raft/raft.h"

namespace spantree {

class ReplyQueue {
 public:
  struct ReadReply {
    wire::Message message;
    Version revealed_version;
  };
  using ReplyBuilder = std::function<ReadReply(const LogState& committed)>;

  // Leaders of earlier releases may have revealed the writes through `inherited_version` before
  // their epochs, so the read index starts there.
  ReplyQueue(Rpc& rpc, const Raft& raft, const LogOptions& options, Version inherited_version)
      : rpc_(rpc), raft_(raft), options_(options), inherited_version_(inherited_version) {}

  bool IsFull() const;
  // Every linearizable read that starts from now on is at this version or later.
  Version GetReadIndex(const LogState& committed) const;
  // Sends `reply` once the last entry of the log is committed. It must be small, since only the
  // number of these is limited, and a full disk delays the commit without a bound.
  void ReplyAfterCommit(const Caller& caller, wire::Message reply, Version revealed_version = {});
  // The same, but then `reply` also waits for the commit of a CommitRecord.
  void ReplyAfterCommitRecord(const Caller& caller, wire::Message reply,
                              Version revealed_version = {});
  bool NeedsCommitRecord() const;
  // The last entry of the log is a CommitRecord with the current commit index.
  void HandleCommitRecord();
  // Acknowledges a write once an epoch that covers it is committed.
  void AcknowledgeWrite(const Caller& caller, VersionRange versions);
  // Tells a write of a bulk run its versions once it is committed. That is no acknowledgement.
  void ConfirmBulkWrite(const Caller& caller, VersionRange versions, Version revealed_version = {});
  // Builds and sends the reply to a read once the confirmation round `round` is complete, which
  // needs no disk. `request_bytes` is the memory that `build_reply` holds until then.
  void ReplyAfterConfirmation(const Caller& caller, uint64_t round, size_t request_bytes,
                              ReplyBuilder build_reply);
  // The same, for the committed bounds.
  void ReplyWithBounds(const Caller& caller, uint64_t round);
  // Sends an empty reply once `round` is complete, even if no entry of this term can commit.
  void ConfirmMajority(const Caller& caller, uint64_t round);

  void SendFinalReplies(const LogState& committed);
  // Redirects the committed writes that may miss their timeout to this leader. That tells their
  // gateways the versions, which a client then gets instead of an unknown outcome.
  void RedirectOverdueWrites(const LogState& committed);
  // Forgets the writes and reads whose clients have stopped waiting.
  void DropExpiredRequests();
  // For the end of the term.
  void RedirectAll(const wire::LeaderHint& hint, const LogState& committed);

 private:
  struct PendingReply {
    Caller caller;
    LogIndex index = 0;
    wire::Message reply;
    Version revealed_version;
  };
  // A final reply that awaits the epoch of its revealed_version.
  struct RevealingReply {
    Caller caller;
    wire::Message reply;
    bool is_outcome_unknown = false;  // If the term ends first.
    size_t read_bytes = 0;            // The size of `reply` if it answers a read.
    TimePoint deadline;
  };
  struct PendingWrite {
    Caller caller;
    Version first_version;
    TimePoint overdue_time;
    TimePoint deadline;
  };
  struct PendingRead {
    Caller caller;
    uint64_t round = 0;
    size_t request_bytes = 0;
    TimePoint deadline;
    ReplyBuilder build_reply;
  };

  Version GetAcknowledgedVersion(const LogState& committed) const;
  void RemoveFirstRead();
  // Refuses the read of `caller` and returns false unless `byte_count` more bytes fit.
  bool ReserveReadBytes(const Caller& caller, size_t byte_count);
  void AwaitEpoch(Version revealed_version, RevealingReply reply);
  void SendReadReply(const Caller& caller, ReadReply reply, Version acknowledged_version);

  Rpc& rpc_;
  const Raft& raft_;
  const LogOptions& options_;
  const Version inherited_version_;
  std::deque<PendingReply> replies_;
  std::deque<PendingReply> unrecorded_replies_;
  std::multimap<Version, PendingWrite> writes_;  // By last version.
  std::multimap<Version, RevealingReply> revealing_replies_;
  std::deque<PendingRead> reads_;
  size_t read_bytes_ = 0;                    // Of reads_ and revealing_replies_.
  std::deque<PendingRead> majority_checks_;  // Without build_reply.
};

}  // namespace spantree
