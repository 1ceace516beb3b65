// The sessions of the log's state, with the results that make retries exactly-once.
//
// Removing a session is always safe: its id is never reused, so its later requests are refused.
#pragma once

#include <map>
#include <vector>

#include "graph/update.h"
#include "io/runtime.h"

namespace spantree {

// The number of requests that a session may have in flight, and whose results it retains.
inline constexpr uint64_t kSessionWindow = 32;

struct AppliedWrite {
  VersionRange versions;
  uint64_t payload_hash = 0;
};

struct Session {
  // Returns null unless `sequence` is among the last kSessionWindow applied ones.
  const AppliedWrite* FindWrite(uint64_t sequence) const;
  // Its share of the table's memory.
  uint64_t GetByteCount() const;

  uint64_t last_sequence = 0;
  Duration last_use{0};                     // In log time.
  std::vector<AppliedWrite> recent_writes;  // The last one has last_sequence.
  // Of the entry that created it, which orders sessions. 0 in a snapshot before log format 3.
  uint64_t creation_index = 0;
};

class SessionTable {
 public:
  void AddSession(SessionId id, Session session);
  // No effect if `id` is absent.
  void RemoveSession(SessionId id);
  void RenewSession(SessionId id, Duration log_time) { sessions_.at(id).last_use = log_time; }
  // `sequence` follows the last one of the session `id`.
  void RecordWrite(SessionId id, uint64_t sequence, Duration log_time, const AppliedWrite& write);
  // Adds `count` to the versions of the retained results above `version`.
  void ShiftVersionsAfter(Version version, uint64_t count);

  // Returns nothing if the table fits into `max_bytes`, and otherwise the sessions whose removal
  // frees 1/64 of that, which amortizes the scan. They have the longest idle time per retained
  // result, so neither a new session nor a regular writer yields to clients that wrote once.
  std::vector<SessionId> ChooseEvictions(uint64_t max_bytes, Duration log_time) const;

  const std::map<SessionId, Session>& sessions() const { return sessions_; }

 private:
  std::map<SessionId, Session> sessions_;
  uint64_t byte_count_ = 0;
};

}  // namespace spantree
