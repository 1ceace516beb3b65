// Requests for site names, jobs and link id guards, and to renew or close sessions. Each is
// idempotent, and a delayed copy undoes no later request.
#include "graph/check.h"
#include "log/messages.h"
#include "log/packed_updates.h"
#include "log/sequencer.h"

namespace spantree {
namespace {

std::string DescribeJob(const wire::Job& job) {
  return IsSource(job) ? fmt::format("the source {:?}", job.source_name())
                       : fmt::format("the job with key {}", job.key());
}

// Checks that the session of `job`, which is open, may replace the current one.
std::optional<Error> CheckTakeover(const LogState& state, const wire::Job& job) {
  const SessionId session(job.session());
  const JobTable& table = state.catalog().job_table();
  const wire::Job* current = table.FindJob(job);
  if (const wire::Job* own = table.FindJobOfSession(session); own != nullptr && own != current) {
    return Error{wire::INVALID_ARGUMENT,
                 fmt::format("session {} already has {}", session, DescribeJob(*own))};
  }
  if (current != nullptr &&
      current->session_index() > state.sessions().at(session).creation_index) {
    return Error{wire::CONFLICT, fmt::format("{} has passed to session {}, which is newer than "
                                             "session {}; create another session to take it over",
                                             DescribeJob(job), current->session(), session)};
  }
  return std::nullopt;
}

std::optional<Error> CheckJob(const LogState& state, const wire::CatalogRequest& request) {
  const wire::Job& job = request.start_job();
  if (auto error = CheckTakeover(state, job)) return error;
  const SessionId session(job.session());
  const JobTable& table = state.catalog().job_table();
  const wire::Job* current = table.FindJob(job);
  if (IsSource(job)) {
    if (current != nullptr || table.ListSources().size() < kMaxSourceCount) return std::nullopt;
    return Error{wire::TOO_LARGE, fmt::format("{} would exceed the limit of {} sources; remove an "
                                              "unused one with `spantree sources delete`",
                                              DescribeJob(job), kMaxSourceCount)};
  }
  // It may be a delayed copy of the request that preceded those updates.
  if (request.restarts_job() && current != nullptr && current->session() == job.session() &&
      current->update_count() > 0 && state.sessions().at(session).last_sequence > 0) {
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

// These end the job's previous session, and a start also returns its count or offset.
Version GetRevealedJobVersion(const PendingWrites& writes, const wire::CatalogRequest& request) {
  if (request.has_start_job()) return writes.GetJobVersion(request.start_job());
  return request.has_delete_source() ? writes.GetJobVersion(request.delete_source()) : Version();
}

Version GetRevealedVersionOfOthers(const PendingWrites& writes, const wire::CatalogRequest& request,
                                   const Result<wire::CatalogReply>& result) {
  // A refusal depends on all stored names, and lookups find an added name only after those.
  if (request.has_add_site_names())
    return request.is_dry_run() && result ? Version() : writes.GetSiteNameVersion();
  const bool counts_all_updates =
      result && (request.has_guard_link_ids() || result->other_update_count() > 0);
  return counts_all_updates ? writes.GetLastVersion() : Version();
}

ReplyQueue::ReadReply FindSiteNames(const wire::SiteIds& sites, const LogState& committed,
                                    Version read_index) {
  if (const auto error = CheckRestoreIsComplete(committed)) return {MakeErrorMessage(*error)};
  const SiteNameTable& names = committed.catalog().GetSiteNames();
  const size_t byte_count = committed.pending_writes().CountVisibleNameBytes(read_index);
  wire::Message message;
  wire::CatalogReply& reply = *message.mutable_log()->mutable_catalog_reply();
  if (sites.ids().empty())
    FillSiteNamePage(std::string_view(names.lines()).substr(0, byte_count), sites, reply);
  AppendSiteNames(names, sites, *reply.mutable_site_names(), byte_count);
  return {std::move(message)};
}

}  // namespace

Result<std::string> Sequencer::AdmitSiteNames(std::string_view lines,
                                              const wire::LookAlikeKeys& keys, bool is_dry_run) {
  std::string new_lines;
  if (lines.empty()) return new_lines;
  const SiteNameTable& table = UpdateTailState().catalog().GetSiteNames();
  try {
    new_lines = table.FindNewLines(lines);
  } catch (const InputError& error) {
    return Error{wire::INVALID_ARGUMENT, error.what()};
  }
  if (is_dry_run || new_lines.empty()) return new_lines;
  if (const auto error = look_alike_guard_.AdmitNames(table, lines, keys)) return *error;
  return new_lines;
}

void Sequencer::HandleCatalogRequest(const Caller& caller, const wire::CatalogRequest& request) {
  if (request.has_find_sources()) return HandleSourceQuery(caller, request.find_sources());
  if (request.has_find_site_names()) {
    // Only a leader that has not been replaced knows that a name is absent.
    const wire::SiteIds& sites = request.find_site_names();
    return replies_.ReplyAfterConfirmation(
        caller, raft_.StartConfirmationRound(), sites.ids_size() * sizeof(SiteId),
        [this, sites](const LogState& committed) {
          return FindSiteNames(sites, committed, replies_.GetReadIndex(committed));
        });
  }

  UpdateTailState();
  std::optional<Error> error = CheckStorage();
  const bool changes_source = IsSource(request.start_job()) || request.has_delete_source();
  if (!error && (changes_source || (request.has_add_site_names() && !request.is_from_backup()))) {
    error = CheckRestoreIsComplete(tail_);
  }
  if (error) {
    RecordSessionUse(SessionId(request.renew_session()));
    return rpc_.ReplyWithError(caller, *error);
  }
  // A start adds its session's own writes to the job, but its reply does not reveal them.
  const Version job_version = GetRevealedJobVersion(tail_.pending_writes(), request);
  const Result<wire::CatalogReply> result = ChangeCatalog(request);
  const Version revealed_version =
      std::max({job_version, GetRevealedVersion(request),
                GetRevealedVersionOfOthers(tail_.pending_writes(), request, result)});
  if (!result) return RefuseFinally(caller, result.error(), revealed_version);
  wire::Message message;
  *message.mutable_log()->mutable_catalog_reply() = *result;
  if (request.has_add_site_names() && !request.is_dry_run()) {
    return replies_.ReplyAfterCommitRecord(caller, std::move(message), revealed_version);
  }
  replies_.ReplyAfterCommit(caller, std::move(message), revealed_version);
}

// Fields of another body than the request's are 0, which is no session.
Version Sequencer::GetRevealedVersion(const wire::CatalogRequest& request) const {
  const PendingWrites& writes = tail_.pending_writes();
  Version version;
  for (const uint64_t id : {request.close_session(), request.finish_job_of_session(),
                            request.renew_session(), request.guard_link_ids().session(),
                            request.start_job().session(), request.delete_source().session()}) {
    if (!tail_.sessions().contains(SessionId(id))) {
      version = std::max(version, writes.GetSessionVersion(SessionId(id)));
    }
  }
  return version;
}

void Sequencer::RecordCommits() {
  ResumeEarlyDelta();
  if (!replies_.NeedsCommitRecord()) return;
  wire::LogCommand command;
  command.mutable_commit_record()->set_commit_index(raft_.commit_index());
  AppendCommand(command);
  replies_.HandleCommitRecord();
}

Result<wire::CatalogReply> Sequencer::ChangeCatalog(const wire::CatalogRequest& request) {
  if (request.has_start_job()) return StartJob(request);
  if (request.has_delete_source()) return DeleteSource(request);
  if (request.has_guard_link_ids()) return GuardLinkIds(request);
  wire::CatalogReply reply;
  if (request.has_add_site_names()) {
    const Result<std::string> new_names =
        AdmitSiteNames(request.add_site_names(), request.look_alike_keys(), request.is_dry_run());
    if (!new_names) return new_names.error();
    if (request.is_dry_run() || new_names->empty()) return reply;
    wire::CatalogRequest change;
    change.set_add_site_names(*new_names);
    AppendCatalogCommand(change);
    return reply;
  }
  if (request.has_renew_session()) {
    if (const auto error = CheckSession(SessionId(request.renew_session()))) return *error;
    reply.set_session_timeout_us(options_.session_timeout.count());
  }
  wire::CatalogRequest change = request;
  // A delayed start would otherwise give the session a job after it has finished.
  if (request.has_finish_job_of_session() && tail_.catalog().job_table().FindJobOfSession(SessionId(
                                                 request.finish_job_of_session())) == nullptr) {
    change.set_close_session(request.finish_job_of_session());
  }
  AppendCatalogCommand(change);
  return reply;
}

Result<wire::CatalogReply> Sequencer::StartJob(const wire::CatalogRequest& request) {
  const SessionId session(request.start_job().session());
  if (const auto error = CheckSession(session)) return *error;
  if (const auto error = CheckJob(tail_, request)) return *error;
  if (IsSource(request.start_job())) {
    if (const auto error = CheckOffsetsAreReadable()) return *error;
  }
  const JobTable& table = tail_.catalog().job_table();
  wire::LogCommand command;
  if (request.restarts_job() && table.FindJobOfSession(session) != nullptr) {
    command.set_reset_job_of_session(session.value);
  } else {
    *command.mutable_catalog() = request;
    command.mutable_catalog()->mutable_start_job()->set_session_index(
        tail_.sessions().at(session).creation_index);
  }
  AppendCommand(command);

  const wire::Job& job = *table.FindJobOfSession(session);
  wire::CatalogReply reply;
  if (IsSource(job)) {
    *reply.add_sources() = job;
    return reply;
  }
  reply.set_update_count(job.update_count());
  if (job.update_count() > 0) {
    reply.set_other_update_count(tail_.last_header().version.value - job.base_version() -
                                 job.update_count());
  }
  if (job.has_checksum()) reply.set_job_checksum(job.checksum());
  return reply;
}

// The request's session ends even if the source is absent, so no delayed copy deletes a later one.
Result<wire::CatalogReply> Sequencer::DeleteSource(const wire::CatalogRequest& request) {
  const wire::Job& source = request.delete_source();
  const std::optional<Error> session_error = CheckSession(SessionId(source.session()));
  const bool exists = tail_.catalog().job_table().FindJob(source) != nullptr;
  if (exists) {
    if (const auto error = session_error ? session_error : CheckTakeover(tail_, source))
      return *error;
  }
  AppendCatalogCommand(request);
  // A retry finds neither the source nor its session.
  if (exists || session_error) return wire::CatalogReply();
  return Error{wire::NOT_FOUND, fmt::format("{} does not exist", DescribeJob(source))};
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
  const wire::Job* job = catalog.job_table().FindJobOfSession(session);
  if (write.has_source_offset() && (job == nullptr || !IsSource(*job))) {
    return Error{wire::INVALID_ARGUMENT,
                 "offset needs a session that has opened a source with POST /v1/sources/{name}"};
  }
  if (write.has_job_checksum() && job == nullptr) {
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

wire::WriteEffects Sequencer::MakeWriteEffects(const wire::WriteProposal& write,
                                               std::string new_site_names) const {
  const SessionId session(write.session());
  wire::WriteEffects effects;
  if (!new_site_names.empty()) effects.set_new_site_names(std::move(new_site_names));
  if (const LinkIdGuards& guards = tail_.catalog().link_id_guards();
      guards.HasGuardOfOtherSession(session)) {
    for (wire::LinkIdGuard& conflict :
         guards.FindNewConflicts(session, DecodePayload(write.encoded_updates()))) {
      *effects.add_link_id_conflicts() = std::move(conflict);
    }
  }
  if (write.has_job_checksum()) effects.set_job_checksum(write.job_checksum());
  if (write.has_source_offset()) effects.set_source_offset(write.source_offset());
  return effects;
}

}  // namespace spantree
