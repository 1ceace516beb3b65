// The unfinished jobs and the sources of the log's state.
//
// A job counts the updates that successive sessions have stored under one key, so that a client
// can resume an input exactly. It has one session at a time: starting it again ends the previous
// one, whose delayed requests are then refused. A job passes only to a session that was created
// later, so a delayed start cannot take it back.
//
// A job whose session has ended is interrupted. The session table bounds all others. Beyond
// kMaxInterruptedJobCount, the oldest is evicted and its key enters a Bloom filter, so that an
// evicted job is never taken for a new one, whose rows would apply twice.
//
// A source is a job with a name instead of a key. It has an offset, and counts the updates after
// that. It is never finished or evicted, only deleted; the leader limits the number of sources.
#pragma once

#include <map>
#include <set>
#include <vector>

#include "graph/source.h"
#include "wire/catalog.pb.h"

namespace spantree {

// Part of the on-disk format, like the filter's size and hashes.
inline constexpr size_t kMaxInterruptedJobCount = 16'384;

inline bool IsSource(const wire::Job& job) { return !job.source_name().empty(); }
std::vector<SourceState> DecodeSources(const wire::CatalogReply& reply);
// Omits the session.
wire::Job EncodeSource(const SourceState& state);

class JobTable {
 public:
  JobTable() = default;
  // The caller then reports the jobs' sessions that have ended.
  explicit JobTable(const wire::CatalogSnapshot& snapshot);
  void FillSnapshot(wire::CatalogSnapshot& snapshot) const;

  // These three return the session that ends, or session 0.
  SessionId StartJob(const wire::Job& request, bool resets_count);
  SessionId FinishJob(SessionId session);
  SessionId DeleteSource(const wire::Job& request);
  // Replaces the source with that name. Returns the session that ends, or session 0.
  SessionId RestoreSource(const wire::Job& source);
  // These two require that `session` has a job.
  void ResetCount(SessionId session);
  void SetNextChecksum(SessionId session, uint64_t checksum);
  void RecordWrite(SessionId session, Version base_version, uint64_t update_count,
                   const wire::WriteEffects& effects);
  // Advances each base version over a version gap, which holds no updates.
  void SkipVersions(uint64_t version_count);
  // Idempotent.
  void HandleSessionEnd(SessionId session);

  // Looks up the key or source_name of `request`.
  const wire::Job* FindJob(const wire::Job& request) const;
  const wire::Job* FindJobOfSession(SessionId session) const;
  // True for every key that was ever evicted. It applies only if FindJob returns null.
  bool MayBeEvicted(uint64_t key) const;
  // In the order of their names.
  std::vector<const wire::Job*> ListSources() const;

 private:
  using JobId = std::pair<std::string, uint64_t>;  // source_name and key.

  wire::Job& GetJob(SessionId session) { return jobs_.at(ids_by_session_.at(session)); }
  void AddJob(const wire::Job& job);
  wire::Job RemoveJob(const wire::Job& request);
  void EvictOldestJob();

  std::map<JobId, wire::Job> jobs_;
  std::map<SessionId, JobId> ids_by_session_;                  // A restored source has no session.
  std::set<std::pair<uint64_t, SessionId>> interrupted_jobs_;  // By base version.
  std::string evicted_key_filter_;                             // Empty until the first eviction.
};

}  // namespace spantree
