#include "cluster/reads/read_server.h"

#include "cluster/codec/query_codec.h"
#include "graph/array_codec.h"
#include "log/messages.h"

namespace spantree {
namespace {

using std::chrono_literals::operator""ms;
using std::chrono_literals::operator""s;

constexpr uint64_t kMaxWaitingBytes = 64 << 20;
// At 24 bytes per query: a batch of 256 queries or more would delay epochs, so it runs on a lane.
constexpr uint64_t kMinBulkQueryBytes = 6 << 10;
// Two full batches, which the lane finishes well within a gateway's timeout.
constexpr uint64_t kMaxPendingQueryBytes = 4 << 20;
// A pinned view can keep a whole superseded index in memory.
constexpr size_t kMaxExportCount = 4;
constexpr Duration kExportTimeout = 300s;
constexpr Duration kContendedExportTimeout = 5s;

uint64_t GetByteCount(const wire::ForestRequest& request) { return 256 + request.ByteSizeLong(); }

wire::ClusterMessage AnswerQueries(const ForestView& view, std::string_view encoded_queries) {
  wire::ClusterMessage answer;
  *answer.mutable_query_reply() =
      EncodeQueryResults(view.AnswerQueries(DecodeQueries(encoded_queries)));
  return answer;
}

}  // namespace

void ForestReadServer::HandleRequest(const Caller& caller, wire::ForestRequest request) {
  const Version min_version(request.min_version());
  if (min_version <= replica_.view()->GetVersion() || !replica_.IsCurrent() ||
      waiting_bytes_ > kMaxWaitingBytes) {
    return AnswerRequest(caller, request);
  }
  waiting_bytes_ += GetByteCount(request);
  waiting_reads_.emplace(min_version, WaitingRead{caller, std::move(request),
                                                  member_.runtime().GetTime() + kMaxReadWait});
  ScheduleExpiry();
}

void ForestReadServer::HandleProgress() {
  const auto end = waiting_reads_.upper_bound(replica_.view()->GetVersion());
  for (auto entry = waiting_reads_.begin(); entry != end; entry = waiting_reads_.erase(entry)) {
    waiting_bytes_ -= GetByteCount(entry->second.request);
    AnswerRequest(entry->second.caller, entry->second.request);
  }
  ExpireExports();
  analysis_server_.HandleProgress();
}

void ForestReadServer::ScheduleExpiry() {
  if (waiting_reads_.empty() || std::exchange(is_expiry_scheduled_, true)) return;
  member_.runtime().Schedule(50ms, lifetime_.Guard([this] {
    is_expiry_scheduled_ = false;
    std::erase_if(waiting_reads_, [this, now = member_.runtime().GetTime()](const auto& entry) {
      if (entry.second.deadline > now) return false;
      waiting_bytes_ -= GetByteCount(entry.second.request);
      AnswerRequest(entry.second.caller, entry.second.request);
      return true;
    });
    ScheduleExpiry();
  }));
}

void ForestReadServer::AnswerRequest(const Caller& caller, const wire::ForestRequest& request) {
  if (request.export_cursor().export_id() != 0) {
    return SendAnswer(caller, GetExportPage(request.export_cursor()));
  }
  if (const std::optional<Error> error = CheckReplica(request)) {
    SendAnswer(caller, *error);
  } else if (request.has_export_cursor()) {
    SendAnswer(caller, GetExportPage(request.export_cursor()));
  } else if (request.has_analysis()) {
    analysis_server_.HandleRequest(caller, request.analysis());
  } else if (request.has_changes_from_version()) {
    SendAnswer(caller, GetChanges(Version(request.changes_from_version())));
  } else if (request.queries().size() < kMinBulkQueryBytes) {
    SendAnswer(caller, AnswerQueries(*replica_.view(), request.queries()));
  } else {
    AnswerQueriesInBackground(caller, request.queries());
  }
}

void ForestReadServer::AnswerQueriesInBackground(const Caller& caller, const std::string& queries) {
  if (pending_query_bytes_ >= kMaxPendingQueryBytes) {
    return SendAnswer(
        caller, Error{wire::OVERLOADED,
                      fmt::format("the forest replica on node {} has {} bytes of pending queries",
                                  member_.node(), pending_query_bytes_)});
  }
  pending_query_bytes_ += queries.size();
  const auto answer = std::make_shared<wire::ClusterMessage>();
  member_.runtime().RunInBackground(
      Lane::kQuery,
      [answer, queries, view = replica_.view()] { *answer = AnswerQueries(*view, queries); },
      lifetime_.Guard([this, caller, answer, byte_count = queries.size()] {
        pending_query_bytes_ -= byte_count;
        SendAnswer(caller, std::move(*answer));
      }));
}

void ForestReadServer::SendAnswer(const Caller& caller, Result<wire::ClusterMessage> answer) {
  if (!answer) return member_.rpc().ReplyWithError(caller, answer.error());
  wire::Message reply;
  *reply.mutable_cluster() = std::move(*answer);
  member_.rpc().Reply(caller, std::move(reply));
}

std::optional<Error> ForestReadServer::CheckReplica(const wire::ForestRequest& request) const {
  const Version client_version(request.has_changes_from_version() ? request.changes_from_version()
                                                                  : request.min_version());
  if (auto error = replica_.start_bounds().lost_versions.CheckVersion(client_version)) return error;
  if (replica_.view()->GetVersion() < replica_.restored_version()) {
    return MakeRestoreError(replica_.view()->GetVersion(), replica_.restored_version());
  }
  if (!published_view_.GetView(member_.runtime().GetTime())) {
    return Error{wire::UNAVAILABLE,
                 fmt::format("the forest replica on node {} is catching up", member_.node())};
  }
  const ForestView& view = *replica_.view();
  // A watch that has nothing to report yet gets an empty list from a replica that follows the log.
  const bool is_idle_watch = request.has_changes_from_version() && replica_.IsCurrent();
  if (view.GetVersion() < Version(request.min_version()) && !is_idle_watch) {
    return Error{wire::UNAVAILABLE,
                 fmt::format("the read needs version {}, and the forest replica on node {} is at "
                             "version {}",
                             request.min_version(), member_.node(), view.GetVersion())};
  }
  return std::nullopt;
}

Result<wire::ClusterMessage> ForestReadServer::GetExportPage(
    const wire::ForestRequest::ExportCursor& cursor) {
  uint64_t export_id = cursor.export_id();
  if (cursor.cancels()) {
    exports_.erase(export_id);
    return wire::ClusterMessage();
  }
  std::shared_ptr<const ForestView> view = replica_.view();
  if (export_id == 0) {
    if (exports_.size() >= kMaxExportCount) EvictLongestIdleExport();
    if (exports_.size() >= kMaxExportCount) {
      return Error{wire::OVERLOADED, fmt::format("node {} is already serving {} exports",
                                                 member_.node(), kMaxExportCount)};
    }
    export_id = member_.runtime().GetRandom() | 1;
  } else if (const auto entry = exports_.find(export_id); entry != exports_.end()) {
    view = entry->second.view;
  } else {
    return Error{wire::UNAVAILABLE,
                 fmt::format("node {} has expired this export; start it again", member_.node())};
  }

  std::vector<Link> links;
  const std::optional<uint64_t> next =
      view->ReadLinks(cursor.offset(), member_.options().links_per_export_page, links);
  wire::ClusterMessage answer;
  wire::ExportReply& page = *answer.mutable_export_reply();
  page.set_version(view->GetVersion().value);
  page.set_links(EncodeArray(links));
  page.set_tree_link_count(view->GetSummary().link_count);
  if (next) {
    page.mutable_next()->set_export_id(export_id);
    page.mutable_next()->set_offset(*next);
  }
  if (next || cursor.keeps_view()) {
    exports_[export_id] = {std::move(view), member_.runtime().GetTime()};
  } else {
    exports_.erase(export_id);
  }
  return answer;
}

void ForestReadServer::ExpireSupersededExports() {
  std::erase_if(exports_, [&](const auto& entry) {
    return !entry.second.view->SharesBaseWith(*replica_.view());
  });
}

void ForestReadServer::ExpireExports() {
  std::erase_if(exports_, [&](const auto& entry) {
    return member_.runtime().GetTime() - entry.second.use_time > kExportTimeout;
  });
}

void ForestReadServer::EvictLongestIdleExport() {
  const auto entry = std::ranges::min_element(
      exports_, {}, [](const auto& candidate) { return candidate.second.use_time; });
  if (member_.runtime().GetTime() - entry->second.use_time > kContendedExportTimeout)
    exports_.erase(entry);
}

Result<wire::ClusterMessage> ForestReadServer::GetChanges(Version from_version) const {
  const EpochHistory& history = replica_.history();
  if (from_version < history.first_version()) {
    return Error{wire::HISTORY_TRUNCATED,
                 fmt::format("from_version {} is older than the retained changes, which start at "
                             "version {}; export the tree and watch from its version",
                             from_version, history.first_version())};
  }
  wire::ClusterMessage answer;
  history.FillChanges(from_version, *answer.mutable_changes_reply());
  return answer;
}

}  // namespace spantree
