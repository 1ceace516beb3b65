#include "log/catalog.h"

#include "io/checksum.h"
namespace spantree {

Catalog::Catalog(const wire::CatalogSnapshot& snapshot)
    : job_table_(snapshot),
      link_id_guards_(snapshot),
      next_bulk_run_time_(snapshot.next_bulk_run_time_us()),
      unindexed_site_names_(snapshot.site_names()) {}

wire::CatalogSnapshot Catalog::MakeSnapshot() const {
  wire::CatalogSnapshot snapshot;
  job_table_.FillSnapshot(snapshot);
  link_id_guards_.FillSnapshot(snapshot);
  snapshot.set_next_bulk_run_time_us(next_bulk_run_time_.count());
  snapshot.set_site_names(site_names_.lines() + unindexed_site_names_);
  return snapshot;
}

SessionId Catalog::Apply(const wire::CatalogRequest& request) {
  if (request.has_close_session()) return SessionId(request.close_session());
  if (request.has_finish_job_of_session()) {
    return job_table_.FinishJob(SessionId(request.finish_job_of_session()));
  }
  if (request.has_start_job()) {
    return job_table_.StartJob(request.start_job(), request.restarts_job());
  }
  if (request.has_delete_source()) return job_table_.DeleteSource(request.delete_source());
  if (request.has_guard_link_ids()) link_id_guards_.AddGuard(request.guard_link_ids());
  if (request.has_next_bulk_run_time_us()) {
    next_bulk_run_time_ = Duration(request.next_bulk_run_time_us());
  }
  unindexed_site_names_ += request.add_site_names();
  return {};
}

void Catalog::RecordWrite(SessionId session, Version base_version, uint64_t update_count,
                          const wire::WriteEffects& effects) {
  unindexed_site_names_ += effects.new_site_names();
  for (const wire::LinkIdGuard& conflict : effects.link_id_conflicts()) {
    link_id_guards_.RecordConflict(conflict);
  }
  link_id_guards_.CountUpdates(session, update_count);
  job_table_.RecordWrite(session, base_version, update_count, effects);
}

const SiteNameTable& Catalog::GetSiteNames() const {
  site_names_.AddLines(std::exchange(unindexed_site_names_, {}));
  return site_names_;
}

void FillSiteNamePage(std::string_view lines, const wire::SiteIds& request,
                      wire::CatalogReply& reply) {
  // A larger reply would delay the replies to writes, and the heartbeats.
  constexpr size_t kPageBytes = 256 << 10;
  const std::string_view prefix = lines.substr(0, request.known_byte_count());
  const size_t offset = ComputeChecksum(prefix) == request.known_checksum() ? prefix.size() : 0;
  const size_t end = std::min(lines.find('\n', offset + kPageBytes), lines.size()) + 1;
  reply.set_site_names(std::string(lines.substr(offset, end - offset)));
  reply.set_site_name_offset(offset);
  reply.set_has_more_site_names(end < lines.size());
}

bool AppendSiteNames(const SiteNameTable& table, const wire::SiteIds& sites, std::string& lines,
                     size_t byte_count) {
  bool is_complete = !sites.ids().empty();
  for (const uint64_t id : sites.ids()) {
    const std::string_view name = table.FindName(SiteId(id));
    const bool is_found =
        !name.empty() && std::cmp_less(name.data() - table.lines().data(), byte_count);
    is_complete &= is_found;
    if (is_found) lines.append(name) += '\n';
  }
  return is_complete;
}

}  // namespace spantree
