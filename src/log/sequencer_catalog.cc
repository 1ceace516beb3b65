// Requests for site names and jobs, and to close sessions. Each is idempotent.
#include "graph/check.h"
#include "log/sequencer.h"

namespace spantree {
namespace {

std::optional<Error> CheckJob(const LogState& state, const wire::CatalogRequest& request) {
  const wire::Job& job = request.start_job();
  const SessionId session(job.session());
  const JobTable& table = state.catalog().job_table();
  const auto& jobs = table.jobs();
  if (!state.sessions().contains(session)) {
    return Error{wire::SESSION_EXPIRED, fmt::format("session {} is expired or unknown", session)};
  }
  if (jobs.contains(session) && jobs.at(session).key() != job.key()) {
    return Error{wire::INVALID_ARGUMENT, fmt::format("session {} already has the job with key {}",
                                                     session, jobs.at(session).key())};
  }
  if (!request.restarts_job() && table.FindJob(job.key()) == nullptr &&
      table.MayBeEvicted(job.key())) {
    return Error{
        wire::HISTORY_TRUNCATED,
        fmt::format(
            "the update count of the job with key {} is unknown, because only the last {} "
            "interrupted jobs are retained; pass --restart, or restart=true, to count from 0",
            job.key(), kMaxInterruptedJobCount)};
  }
  return std::nullopt;
}

}  // namespace

std::optional<Error> Sequencer::AddSiteNames(std::string_view lines, bool is_dry_run) {
  if (lines.empty()) return std::nullopt;
  wire::LogCommand command;
  try {
    command.mutable_catalog()->set_add_site_names(
        UpdateTailState().catalog().GetSiteNames().FindNewLines(lines));
  } catch (const InputError& error) {
    return Error{wire::INVALID_ARGUMENT, error.what()};
  }
  if (!is_dry_run && !command.catalog().add_site_names().empty()) AppendCommand(command);
  return std::nullopt;
}

void Sequencer::HandleCatalogRequest(const Caller& caller, const wire::CatalogRequest& request) {
  const Catalog& catalog = UpdateTailState().catalog();
  wire::Message message;
  wire::CatalogReply& reply = *message.mutable_log()->mutable_catalog_reply();
  if (request.has_find_site_names()) {
    const wire::SiteIds& sites = request.find_site_names();
    if (sites.ids().empty()) reply.set_site_names(catalog.GetSiteNames().lines());
    // A name never changes, but only a leader that can still commit knows that one is absent.
    if (!AppendSiteNames(catalog.GetSiteNames(), sites, *reply.mutable_site_names())) {
      AppendCommand({});
    }
    return replies_.ReplyAfterCommit(caller, std::move(message));
  }

  if (const std::optional<Error> error = CheckStorage()) return rpc_.ReplyWithError(caller, *error);
  if (request.has_start_job()) {
    if (const auto error = CheckJob(tail_, request)) {
      return RefuseFinally(caller, *error);
    }
  } else if (request.has_add_site_names()) {
    const auto error = AddSiteNames(request.add_site_names(), request.is_dry_run());
    return error ? RefuseFinally(caller, *error)
                 : replies_.ReplyAfterCommit(caller, std::move(message));
  }
  wire::LogCommand command;
  *command.mutable_catalog() = request;
  AppendCommand(command);
  if (request.has_start_job()) {
    const wire::Job& job = *catalog.job_table().FindJob(request.start_job().key());
    reply.set_update_count(job.update_count());
    if (job.update_count() > 0) {
      reply.set_other_update_count(tail_.last_header().version.value - job.base_version() -
                                   job.update_count());
    }
  }
  replies_.ReplyAfterCommit(caller, std::move(message));
}

}  // namespace spantree
