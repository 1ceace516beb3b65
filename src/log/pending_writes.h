// The committed or appended writes that no epoch covers yet, by session and by job. A reply that
// reveals the outcome of such a write waits for its epoch, so that every later read includes it.
//
// A record outlives its session or job, because the retry of a request that has ended them must
// wait too. A snapshot omits the records: an epoch covers every update that it replaces.
#pragma once

#include <map>
#include <string>

#include "graph/ids.h"
#include "wire/catalog.pb.h"

namespace spantree {

class PendingWrites {
 public:
  // `job` is that of `session`, or null.
  void RecordWrite(SessionId session, const wire::Job* job, Version last_version) {
    session_versions_[session] = last_version;
    if (job != nullptr) job_versions_[{job->source_name(), job->key()}] = last_version;
  }
  void RecordEpoch(Version epoch_version) {
    const auto is_covered = [=](const auto& entry) { return entry.second <= epoch_version; };
    std::erase_if(session_versions_, is_covered);
    std::erase_if(job_versions_, is_covered);
  }

  // These return the last version of the last pending write, or 0 if there is none.
  Version GetSessionVersion(SessionId session) const {
    const auto entry = session_versions_.find(session);
    return entry != session_versions_.end() ? entry->second : Version();
  }
  // Looks up the key or source_name of `job`.
  Version GetJobVersion(const wire::Job& job) const {
    const auto entry = job_versions_.find({job.source_name(), job.key()});
    return entry != job_versions_.end() ? entry->second : Version();
  }

 private:
  std::map<SessionId, Version> session_versions_;
  std::map<std::pair<std::string, uint64_t>, Version> job_versions_;
};

}  // namespace spantree
