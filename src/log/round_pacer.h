// Decides when a leader starts the next round of replication. Small entries and leadership
// confirmations wait until the previous round commits, and then share one message and one fsync per
// follower with that commit's notification. It affects timing only; see journal/leader-packets.md.
#pragma once

#include "log/entry.h"

namespace spantree {

class RoundPacer {
 public:
  // While an epoch is in progress, new updates have to wait for it anyway. Fewer rounds then
  // save the leader packets, and delay only acknowledgements.
  static constexpr Duration kMinRoundInterval = std::chrono::milliseconds(10);
  static constexpr size_t kMaxUnreleasedBytes = 64 << 10;

  void RecordEntry(const Entry& entry) {
    unreleased_bytes_ += entry.GetByteCount();
    // A delta is on the critical path of every update.
    is_urgent_ |=
        entry.header.kind == EntryKind::kDelta || unreleased_bytes_ >= kMaxUnreleasedBytes;
    last_index_ = entry.header.index;
  }

  // Returns the earliest start of the next round, or nullopt if that depends on a commit.
  // `committed` is the header at the commit index.
  std::optional<TimePoint> GetNextRoundTime(const EntryHeader& committed,
                                            bool needs_heartbeat) const {
    if (is_urgent_ || needs_heartbeat) return TimePoint::min();
    if (committed.index < released_index_) return std::nullopt;
    return committed.epoch_version < committed.version ? interval_end_time_ : TimePoint::min();
  }

  // Releases the recorded entries.
  void StartRound(TimePoint now) {
    if (unreleased_bytes_ > 0) interval_end_time_ = now + kMinRoundInterval;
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
  TimePoint interval_end_time_ = TimePoint::min();
};

}  // namespace spantree
