// The unfinished jobs of the log's state.
//
// A job counts the updates that successive sessions have stored under one key, so that a client
// can resume an input exactly. It has one session at a time: starting it again ends the previous
// one, whose delayed requests are then refused. A job passes only to a session that was created
// later, so a delayed start cannot take it back.
//
// A job whose session has ended is interrupted. The session table bounds all others. Beyond
// kMaxInterruptedJobCount, the oldest is evicted and its key enters a Bloom filter, so that an
// evicted job is never taken for a new one, whose rows would apply twice.
#pragma once

#include <map>
#include <set>

#include "graph/ids.h"
#include "wire/catalog.pb.h"

namespace spantree {

// Part of the on-disk format, like the filter's size and hashes.
inline constexpr size_t kMaxInterruptedJobCount = 16'384;

class JobTable {
 public:
  JobTable() = default;
  // The caller then reports the jobs' sessions that have ended.
  explicit JobTable(const wire::CatalogSnapshot& snapshot);
  void FillSnapshot(wire::CatalogSnapshot& snapshot) const;

  // Both return the session that ends, or session 0.
  SessionId StartJob(const wire::Job& request, bool resets_count);
  SessionId FinishJob(SessionId session);
  // These two require that `session` has a job.
  void ResetCount(SessionId session);
  void SetNextChecksum(SessionId session, uint64_t checksum);
  void CountUpdates(SessionId session, Version base_version, uint64_t update_count);
  // Advances each base version over a version gap, which holds no updates.
  void SkipVersions(uint64_t version_count);
  // Idempotent.
  void HandleSessionEnd(SessionId session);

  const wire::Job* FindJob(uint64_t key) const;
  // True for every key that was ever evicted. It applies only if FindJob returns null.
  bool MayBeEvicted(uint64_t key) const;
  const std::map<SessionId, wire::Job>& jobs() const { return jobs_; }

 private:
  void AddJob(const wire::Job& job);
  wire::Job RemoveJob(SessionId session);
  void EvictOldestJob();

  std::map<SessionId, wire::Job> jobs_;
  std::map<uint64_t, SessionId> sessions_by_key_;
  std::set<std::pair<uint64_t, SessionId>> interrupted_jobs_;  // By base version.
  std::string evicted_key_filter_;                             // Empty until the first eviction.
};

}  // namespace spantree
