// Decides when a leader starts the next round of replication. Small entries wait until the previous
// round commits, and then share one message and one fsync per follower with that commit's
// notification. It affects timing only; see journal/leader-packets.md.
#pragma once

#include "raft/entry.h"

namespace spantree {

class RoundPacer {
 public:
  static constexpr size_t kMaxUnreleasedBytes = 64 << 10;

  void RecordEntry(const Entry& entry, bool is_urgent) {
    unreleased_bytes_ += entry.GetByteCount();
    is_urgent_ |= is_urgent || unreleased_bytes_ >= kMaxUnreleasedBytes;
    last_index_ = entry.header.index;
  }

  // Releases the recorded entries if a round is due, or if the leader `sends_heartbeat` anyway.
  void StartRoundIfDue(LogIndex commit_index, bool sends_heartbeat) {
    if (commit_index < released_index_ && !is_urgent_ && !sends_heartbeat) return;
    released_index_ = last_index_;
    unreleased_bytes_ = 0;
    is_urgent_ = false;
  }

  // Later entries wait for the next round.
  LogIndex released_index() const { return released_index_; }

 private:
  LogIndex last_index_ = 0;
  LogIndex released_index_ = 0;
  size_t unreleased_bytes_ = 0;
  bool is_urgent_ = false;
};

}  // namespace spantree
