// Requests for site names, jobs and link id guards, and to renew or close sessions. Each is
// idempotent, and a delayed copy undoes no later request.
#include "graph/check.h"
#include "log/messages.h"
#include "log/packed_updates.h"
#include "log/sequencer.h"

namespace spantree {
namespace {

std::optional<Error> CheckJob(const LogState& state, const wire::CatalogRequest& request) {
  const wire::Job& job = request.start_job();
  const SessionId session(job.session());
  const JobTable& table = state.catalog().job_table();
  const auto& jobs = table.jobs();
  if (jobs.contains(session) && jobs.at(session).key() != job.key()) {
    return Error{wire::INVALID_ARGUMENT, fmt::format("session {} already has the job with key {}",
                                                     session, jobs.at(session).key())};
  }
  const wire::Job* current = table.FindJob(job.key());
  if (current != nullptr &&
      current->session_index() > state.sessions().at(session).creation_index) {
    return Error{wire::CONFLICT,
                 fmt::format("the job with key {} has passed to session {}, which is newer than "
                             "session {}; create another session to take it over",
                             job.key(), current->session(), session)};
  }
  // It may be a delayed copy of the request that preceded those updates.
  if (request.restarts_job() && jobs.contains(session) && current->update_count() > 0 &&
      state.sessions().at(session).last_sequence > 0) {
    return Error{wire::CONFLICT,
                 fmt::format("session {} has stored updates, so it cannot restart its own job with "
                             "key {}; create another session for restart=true",
                             session, job.key())};
  }
  if (!request.restarts_job() && current == nullptr && table.MayBeEvicted(job.key())) {
    return Error{
        wire::HISTORY_TRUNCATED,
        fmt::format(
            "the update count of the job with key {} is unknown, because only the last {} "
            "interrupted jobs are retained; pass --restart, or restart=true, to count from 0",
            job.key(), kMaxInterruptedJobCount)};
  }
  return std::nullopt;
}

std::optional<Error> CheckRestoreIsComplete(const LogState& state) {
  if (state.last_header().version >= state.GetRestoredVersion()) return std::nullopt;
  return MakeRestoreError(state.last_header().version, state.GetRestoredVersion());
}

wire::Message FindSiteNames(const wire::SiteIds& sites, const LogState& committed) {
  if (const auto error = CheckRestoreIsComplete(committed)) return MakeErrorMessage(*error);
  const SiteNameTable& names = committed.catalog().GetSiteNames();
  wire::Message message;
  wire::CatalogReply& reply = *message.mutable_log()->mutable_catalog_reply();
  if (sites.ids().empty()) FillSiteNamePage(names.lines(), sites, reply);
  AppendSiteNames(names, sites, *reply.mutable_site_names());
  return message;
}

}  // namespace

std::optional<Error> Sequencer::AddSiteNames(std::string_view lines,
                                             const wire::LookAlikeKeys& keys, bool is_dry_run) {
  if (lines.empty()) return std::nullopt;
  const SiteNameTable& table = UpdateTailState().catalog().GetSiteNames();
  wire::LogCommand command;
  try {
    command.mutable_catalog()->set_add_site_names(table.FindNewLines(lines));
  } catch (const InputError& error) {
    return Error{wire::INVALID_ARGUMENT, error.what()};
  }
  if (is_dry_run || command.catalog().add_site_names().empty()) return std::nullopt;
  if (auto error = look_alike_guard_.AdmitNames(table, lines, keys)) return error;
  AppendCommand(command);
  return std::nullopt;
}

void Sequencer::HandleCatalogRequest(const Caller& caller, const wire::CatalogRequest& request) {
  if (request.has_find_site_names()) {
    // Only a leader that has not been replaced knows that a name is absent.
    const wire::SiteIds& sites = request.find_site_names();
    return replies_.ReplyAfterConfirmation(caller, raft_.StartConfirmationRound(),
                                           sites.ids_size() * sizeof(SiteId),
                                           std::bind_front(FindSiteNames, sites));
  }

  UpdateTailState();
  std::optional<Error> error = CheckStorage();
  if (!error && request.has_add_site_names() && !request.is_from_backup()) {
    error = CheckRestoreIsComplete(tail_);
  }
  if (error) return rpc_.ReplyWithError(caller, *error);
  const Result<wire::CatalogReply> result = ChangeCatalog(request);
  if (!result) return RefuseFinally(caller, result.error());
  wire::Message message;
  *message.mutable_log()->mutable_catalog_reply() = *result;
  if (request.has_add_site_names() && !request.is_dry_run()) {
    return replies_.ReplyAfterCommitRecord(caller, std::move(message));
  }
  replies_.ReplyAfterCommit(caller, std::move(message));
}

void Sequencer::RecordCommits() {
  if (!replies_.NeedsCommitRecord()) return;
  wire::LogCommand command;
  command.mutable_commit_record()->set_commit_index(raft_.commit_index());
  AppendCommand(command);
  replies_.HandleCommitRecord();
}

Result<wire::CatalogReply> Sequencer::ChangeCatalog(const wire::CatalogRequest& request) {
  if (request.has_start_job()) return StartJob(request);
  if (request.has_guard_link_ids()) return GuardLinkIds(request);
  wire::CatalogReply reply;
  if (request.has_add_site_names()) {
    if (const auto error =
            AddSiteNames(request.add_site_names(), request.look_alike_keys(), request.is_dry_run()))
      return *error;
    return reply;
  }
  if (request.has_renew_session()) {
    if (const auto error = CheckSession(SessionId(request.renew_session()))) return *error;
    reply.set_session_timeout_us(options_.session_timeout.count());
  }
  wire::CatalogRequest change = request;
  // A delayed start would otherwise give the session a job after it has finished.
  if (request.has_finish_job_of_session() &&
      !tail_.catalog().job_table().jobs().contains(SessionId(request.finish_job_of_session()))) {
    change.set_close_session(request.finish_job_of_session());
  }
  AppendCatalogCommand(change);
  return reply;
}

Result<wire::CatalogReply> Sequencer::StartJob(const wire::CatalogRequest& request) {
  const SessionId session(request.start_job().session());
  if (const auto error = CheckSession(session)) return *error;
  if (const auto error = CheckJob(tail_, request)) return *error;
  const JobTable& table = tail_.catalog().job_table();
  wire::LogCommand command;
  if (request.restarts_job() && table.jobs().contains(session)) {
    command.set_reset_job_of_session(session.value);
  } else {
    *command.mutable_catalog() = request;
    command.mutable_catalog()->mutable_start_job()->set_session_index(
        tail_.sessions().at(session).creation_index);
  }
  AppendCommand(command);

  const wire::Job& job = table.jobs().at(session);
  wire::CatalogReply reply;
  reply.set_update_count(job.update_count());
  if (job.update_count() > 0) {
    reply.set_other_update_count(tail_.last_header().version.value - job.base_version() -
                                 job.update_count());
  }
  if (job.has_checksum()) reply.set_job_checksum(job.checksum());
  return reply;
}

Result<wire::CatalogReply> Sequencer::GuardLinkIds(const wire::CatalogRequest& request) {
  const SessionId session(request.guard_link_ids().session());
  if (const auto error = CheckSession(session)) return *error;
  const auto& guards = tail_.catalog().link_id_guards().guards();
  if (guards.contains(session)) {
    if (guards.at(session).first_link_id() != request.guard_link_ids().first_link_id()) {
      return Error{wire::INVALID_ARGUMENT,
                   fmt::format("session {} already has a guard with first_link_id={}", session,
                               guards.at(session).first_link_id())};
    }
  } else if (guards.size() >= kMaxLinkIdGuardCount) {
    const auto get_last_use = [this](const auto& entry) {
      return tail_.sessions().at(entry.first).last_use;
    };
    wire::LogCommand command;
    command.mutable_evict_sessions()->add_ids(
        std::ranges::min_element(guards, {}, get_last_use)->first.value);
    AppendCommand(command);
  }
  AppendCatalogCommand(request);
  wire::CatalogReply reply;
  reply.set_version(tail_.last_header().version.value);
  return reply;
}

void Sequencer::AppendCatalogCommand(const wire::CatalogRequest& request) {
  wire::LogCommand command;
  *command.mutable_catalog() = request;
  AppendCommand(command);
}

std::optional<Error> Sequencer::CheckWriteAgainstCatalog(const wire::WriteProposal& write) const {
  const SessionId session(write.session());
  const Catalog& catalog = tail_.catalog();
  if (write.has_job_checksum() && !catalog.job_table().jobs().contains(session)) {
    return Error{wire::INVALID_ARGUMENT, "job_checksum needs a session that has a job"};
  }
  if (const auto id = catalog.link_id_guards().FindReachedConflict(session, write.update_count())) {
    return Error{wire::CONFLICT,
                 fmt::format("a numbered row would replace the link {}, which another client has "
                             "stored meanwhile; use other link ids for the remaining rows",
                             *id)};
  }
  return std::nullopt;
}

// A log that has the write also has these entries. Without the write, they make a guard refuse an
// unused id, and the next start of the job clears the checksum.
void Sequencer::RecordWriteInCatalog(const wire::WriteProposal& write) {
  const SessionId session(write.session());
  wire::LogCommand command;
  if (const LinkIdGuards& guards = tail_.catalog().link_id_guards();
      guards.HasGuardOfOtherSession(session)) {
    for (wire::LinkIdGuard& conflict :
         guards.FindNewConflicts(session, DecodePayload(write.encoded_updates()))) {
      *command.mutable_link_id_conflicts()->add_guards() = std::move(conflict);
    }
    if (command.has_link_id_conflicts()) AppendCommand(command);
  }
  if (write.has_job_checksum()) {
    command.mutable_next_job_checksum()->set_session(session.value);
    command.mutable_next_job_checksum()->set_next_checksum(write.job_checksum());
    AppendCommand(command);
  }
}

}  // namespace spantree
