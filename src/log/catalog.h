// The part of the log's state that clients change besides updates: site names, jobs, sources and
// link id guards. It also passes the backoff between bulk runs on to the next leader.
#pragma once

#include "graph/site_names.h"
#include "io/runtime.h"
#include "log/job_table.h"
#include "log/link_id_guards.h"

namespace spantree {

class Catalog {
 public:
  Catalog() = default;
  explicit Catalog(const wire::CatalogSnapshot& snapshot);
  wire::CatalogSnapshot MakeSnapshot() const;

  // Returns the session that `request` ends, or session 0.
  SessionId Apply(const wire::CatalogRequest& request);
  // `session` is 0 for a write without one. `base_version` precedes its updates.
  void RecordWrite(SessionId session, Version base_version, uint64_t update_count,
                   const wire::WriteEffects& effects);

  JobTable& job_table() { return job_table_; }
  const JobTable& job_table() const { return job_table_; }
  LinkIdGuards& link_id_guards() { return link_id_guards_; }
  const LinkIdGuards& link_id_guards() const { return link_id_guards_; }
  const SiteNameTable& GetSiteNames() const;
  size_t CountSiteNameBytes() const {
    return site_names_.lines().size() + unindexed_site_names_.size();
  }
  Duration next_bulk_run_time() const { return next_bulk_run_time_; }

 private:
  JobTable job_table_;
  LinkIdGuards link_id_guards_;
  Duration next_bulk_run_time_{};  // In log time.
  // Only a leader looks names up, so followers and compaction do not spend the time to index them.
  mutable SiteNameTable site_names_;
  mutable std::string unindexed_site_names_;
};

// The page of `lines` after the prefix that `request` describes, or the first if that differs.
void FillSiteNamePage(std::string_view lines, const wire::SiteIds& request,
                      wire::CatalogReply& reply);
// Appends the lines of those `sites` that have a name in the first `byte_count` bytes of
// table.lines(). Returns false unless that is all of them.
bool AppendSiteNames(const SiteNameTable& table, const wire::SiteIds& sites, std::string& lines,
                     size_t byte_count = SIZE_MAX);

}  // namespace spantree
