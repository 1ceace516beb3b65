// A leader's view of one boot of one follower, and the flow control of what it sends there.
#pragma once

#include <deque>

#include "raft/entry.h"

namespace spantree {

struct Progress {
  struct InflightRequest {
    uint64_t sequence = 0;
    LogIndex first_index = 0;
    LogIndex last_index = 0;
    size_t byte_count = 0;
  };

  static constexpr size_t kMaxInflightRequests = 1024;
  static constexpr size_t kMaxInflightBytes = 8 << 20;
  static constexpr int kMaxSilentTicks = 9;

  bool IsResponsive() const { return silent_ticks < kMaxSilentTicks; }
  // Heartbeats need no disk, so a follower with a hung or full one stays responsive.
  bool CanStoreEntries() const { return IsResponsive() && !is_storage_stalled; }
  bool AwaitsCorruptRecord() const { return corrupt_load_index == next_index; }
  bool IsReadStalled() const { return read_stall_ticks > 0; }
  bool IsWindowFull() const {
    return inflight.size() >= kMaxInflightRequests || inflight_bytes >= kMaxInflightBytes;
  }
  void RecordRequest(const InflightRequest& request);
  // Continues at `index`. Rejections of the requests through `last_sequence` are then obsolete.
  void Rewind(LogIndex index, uint64_t last_sequence);
  void RecordResponse(const wire::AppendResponse& response);
  // Returns a request that a later one has overtaken, or null. No timeout is involved, so a slow
  // link or disk never causes a retransmission.
  const InflightRequest* FindLostRequest() const;

  uint64_t boot_nonce = 0;    // 0 until the follower responds.
  bool is_active = false;     // It has rejoined. If it is a voter, it counts toward a majority.
  LogIndex rejoin_index = 0;  // The entry that it must store to rejoin; 0 if there is none.
  bool is_recovery_voter = false;
  bool is_storage_degraded = false;
  bool is_storage_stalled = false;
  int read_stall_ticks = 0;  // Until the last notice of a stalled read expires.
  bool is_stopping = false;
  // Empty entries that show which voters can store an entry now, or 0. A stall is reported only
  // after DiskActivity::kStallTimeout.
  LogIndex exit_probe_index = 0;       // It follows `is_stopping`.
  LogIndex admission_probe_index = 0;  // It precedes an admission of this boot that may not commit.
  int silent_ticks = 0;

  LogIndex next_index = 1;
  LogIndex received_index = 0;
  LogIndex match_index = 0;  // Durable on the follower.
  LogIndex sent_commit_index = 0;
  uint64_t acknowledged_sequence = 0;
  uint64_t confirmation_round = 0;
  uint64_t rewind_sequence = 0;
  bool is_loading = false;          // Payloads for it are being read from disk.
  LogIndex corrupt_load_index = 0;  // The `next_index` at which the last load failed, or 0.

  std::deque<InflightRequest> inflight;  // Sent, and not yet durable on the follower.
  size_t inflight_bytes = 0;
};

}  // namespace spantree
