// The committed or appended writes that no epoch covers yet, by session and by job. A reply that
// reveals the outcome of such a write waits for its epoch, so that every later read includes it.
//
// A lookup of site names does not wait, since reads depend on it. It omits the names of these
// writes, and all later ones, because callers cache a prefix of the list.
//
// The writes of a bulk run are confirmed before their epoch, so no reply waits for them while their
// run has none. Those that its first epoch omits then count as ordinary writes.
//
// A record outlives its session or job, because the retry of a request that has ended them must
// wait too. A snapshot omits the records: an epoch covers every update that it replaces.
#pragma once

#include <algorithm>
#include <deque>
#include <map>
#include <optional>
#include <string>

#include "graph/ids.h"
#include "wire/catalog.pb.h"

namespace spantree {

class PendingWrites {
 public:
  void RecordBulkRunStart(Version first_version) { run_first_version_ = first_version; }
  // `session` is 0 for a write without one. `job` is that of `session`, or null.
  void RecordWrite(SessionId session, const wire::Job* job, Version last_version, bool is_bulk) {
    const LastVersions versions{last_version, is_bulk ? Version() : last_version};
    last_versions_.Merge(versions);
    if (session != SessionId()) session_versions_[session].Merge(versions);
    if (job != nullptr) job_versions_[GetJobId(*job)].Merge(versions);
  }
  // The names from `byte_offset` of SiteNameTable::lines() on reveal the write at `version`.
  void RecordSiteNames(size_t byte_offset, Version version) {
    if (version > GetSiteNameVersion()) site_names_.push_back({byte_offset, version});
  }
  // From now on, a reply about `job` or about its new session reveals the earlier writes of both.
  void RecordJobStart(const wire::Job& job) {
    const SessionId session(job.session());
    const JobId id = GetJobId(job);
    if (!session_versions_.contains(session) && !job_versions_.contains(id)) return;
    job_versions_[id].Merge(session_versions_[session]);
    session_versions_[session] = job_versions_[id];
  }
  void RecordEpoch(Version epoch_version) {
    if (run_first_version_ && *run_first_version_ <= epoch_version) run_first_version_.reset();
    const auto is_covered = [=](const auto& entry) { return entry.second.any <= epoch_version; };
    std::erase_if(session_versions_, is_covered);
    std::erase_if(job_versions_, is_covered);
    site_names_.erase(site_names_.begin(), FindSiteNamesAfter(epoch_version));
  }

  // These return the version that an epoch must reach before a reply, or 0 if there is none.
  Version GetSessionVersion(SessionId session) const {
    return FindVersion(session_versions_, session);
  }
  // Looks up the key or source_name of `job`.
  Version GetJobVersion(const wire::Job& job) const {
    return FindVersion(job_versions_, GetJobId(job));
  }
  Version GetSiteNameVersion() const {
    return site_names_.empty() ? Version() : site_names_.back().version;
  }
  // For a reply that may reveal a write of any client. An epoch may already cover the result.
  Version GetLastVersion() const { return SelectVersion(last_versions_); }

  // The size of the prefix of SiteNameTable::lines() that reveals no write after `read_index`, or
  // SIZE_MAX if no name does.
  size_t CountVisibleNameBytes(Version read_index) const {
    const auto hidden = FindSiteNamesAfter(read_index);
    return hidden == site_names_.end() ? SIZE_MAX : hidden->byte_offset;
  }

 private:
  using JobId = std::pair<std::string, uint64_t>;
  struct LastVersions {
    void Merge(const LastVersions& other) {
      any = std::max(any, other.any);
      ordinary = std::max(ordinary, other.ordinary);
    }

    Version any;
    Version ordinary;  // Of the writes outside bulk runs.
  };
  struct SiteNames {
    size_t byte_offset = 0;
    Version version;
  };

  static JobId GetJobId(const wire::Job& job) { return {job.source_name(), job.key()}; }
  // A run starts only after the previous one has its epochs, so all pending bulk writes are in one.
  Version SelectVersion(const LastVersions& versions) const {
    return run_first_version_ ? versions.ordinary : versions.any;
  }
  template <class Key>
  Version FindVersion(const std::map<Key, LastVersions>& versions, const Key& key) const {
    const auto entry = versions.find(key);
    return entry == versions.end() ? Version() : SelectVersion(entry->second);
  }
  std::deque<SiteNames>::const_iterator FindSiteNamesAfter(Version version) const {
    return std::ranges::upper_bound(site_names_, version, {}, &SiteNames::version);
  }

  LastVersions last_versions_;
  std::deque<SiteNames> site_names_;  // Both fields ascend.
  std::map<SessionId, LastVersions> session_versions_;
  std::map<JobId, LastVersions> job_versions_;
  std::optional<Version> run_first_version_;  // Of a bulk run that has no epoch.
};

}  // namespace spantree
