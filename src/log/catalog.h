// The part of the log's state that outlives sessions: site names and unfinished jobs.
//
// A job counts the updates that successive sessions have stored under one key, so that a client
// can resume an input exactly. It has one session at a time: starting it again ends the previous
// one, whose delayed requests are then refused. A job with a nonzero count is never evicted.
#pragma once

#include <map>

#include "graph/site_names.h"
#include "wire/catalog.pb.h"

namespace spantree {

inline constexpr size_t kMaxJobCount = 16'384;

class Catalog {
 public:
  Catalog() = default;
  explicit Catalog(const wire::CatalogSnapshot& snapshot);
  wire::CatalogSnapshot MakeSnapshot() const;

  // Returns the session that `request` ends, or session 0.
  SessionId Apply(const wire::CatalogRequest& request);
  void CountUpdates(SessionId session, Version base_version, uint64_t update_count);
  void HandleExpiry(SessionId session);

  const wire::Job* FindJob(uint64_t key) const;
  const std::map<SessionId, wire::Job>& jobs() const { return jobs_; }
  const SiteNameTable& GetSiteNames() const;

 private:
  std::map<SessionId, wire::Job> jobs_;
  // Only a leader looks names up, so followers and compaction do not spend the time to index them.
  mutable SiteNameTable site_names_;
  mutable std::string unindexed_site_names_;
};

// Appends the lines of those `sites` that have a name. Returns false unless that is all of them.
bool AppendSiteNames(const SiteNameTable& table, const wire::SiteIds& sites, std::string& lines);

}  // namespace spantree
