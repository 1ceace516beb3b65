#include "log/catalog.h"

namespace spantree {

Catalog::Catalog(const wire::CatalogSnapshot& snapshot)
    : unindexed_site_names_(snapshot.site_names()) {
  for (const wire::Job& job : snapshot.jobs()) jobs_.emplace(job.session(), job);
}

wire::CatalogSnapshot Catalog::MakeSnapshot() const {
  wire::CatalogSnapshot snapshot;
  for (const auto& [session, job] : jobs_) *snapshot.add_jobs() = job;
  snapshot.set_site_names(site_names_.lines() + unindexed_site_names_);
  return snapshot;
}

SessionId Catalog::Apply(const wire::CatalogRequest& request) {
  if (request.has_finish_job_of_session()) {
    const SessionId session(request.finish_job_of_session());
    return jobs_.erase(session) > 0 ? session : SessionId();
  }
  if (!request.has_start_job()) {
    unindexed_site_names_ += request.add_site_names();
    return {};
  }
  wire::Job job = request.start_job();
  const SessionId session(job.session());
  SessionId previous_session;
  if (const wire::Job* previous = FindJob(job.key())) {
    job = *previous;
    job.set_session(session.value);
    previous_session = SessionId(previous->session());
    jobs_.erase(previous_session);
  }
  jobs_[session] = job;
  return previous_session == session ? SessionId() : previous_session;
}

void Catalog::CountUpdates(SessionId session, Version base_version, uint64_t update_count) {
  if (const auto job = jobs_.find(session); job != jobs_.end()) {
    if (job->second.update_count() == 0) job->second.set_base_version(base_version.value);
    job->second.set_update_count(job->second.update_count() + update_count);
  }
}

void Catalog::HandleExpiry(SessionId session) {
  const auto job = jobs_.find(session);
  if (job != jobs_.end() && job->second.update_count() == 0) jobs_.erase(job);
}

const wire::Job* Catalog::FindJob(uint64_t key) const {
  for (const auto& [session, job] : jobs_) {
    if (job.key() == key) return &job;
  }
  return nullptr;
}

const SiteNameTable& Catalog::GetSiteNames() const {
  site_names_.AddLines(std::exchange(unindexed_site_names_, {}));
  return site_names_;
}

bool AppendSiteNames(const SiteNameTable& table, const wire::SiteIds& sites, std::string& lines) {
  bool is_complete = !sites.ids().empty();
  for (const uint64_t id : sites.ids()) {
    const std::string_view name = table.FindName(SiteId(id));
    is_complete &= !name.empty();
    if (!name.empty()) lines.append(name) += '\n';
  }
  return is_complete;
}

}  // namespace spantree
