#include "cluster/query/read_server.h"

#include "cluster/codec/analysis_codec.h"
#include "cluster/codec/query_codec.h"
#include "forest/tree_path.h"
#include "graph/array_codec.h"

namespace spantree {
namespace {

using std::chrono_literals::operator""ms;
using std::chrono_literals::operator""s;

constexpr uint64_t kMaxChangesReplyBytes = 1 << 20;
// The lane finishes either within a gateway's timeout. The bytes are two full batches.
constexpr uint64_t kMaxPendingQueryBytes = 4 << 20;
constexpr size_t kMaxLongPathCount = 8;
constexpr size_t kMaxShortPathCount = 512;
// A pinned view can keep a whole superseded index in memory.
constexpr size_t kMaxExportCount = 4;
constexpr Duration kExportTimeout = 300s;
constexpr Duration kContendedExportTimeout = 5s;
constexpr Duration kExportExpiryInterval = 250ms;

wire::ClusterMessage EncodeAnswers(const ForestView& view, std::span<const Query> queries) {
  wire::ClusterMessage answer;
  *answer.mutable_query_reply() = EncodeQueryResults(view.AnswerQueries(queries));
  return answer;
}

Result<wire::ClusterMessage> FindPath(const ForestView& view, const PathQuery& query,
                                      size_t max_link_count) {
  std::optional<TreePath> path = FindTreePath(view, query, max_link_count);
  if (!path) {
    return Error{wire::TOO_LARGE,
                 fmt::format("the tree path has more than {} links at version {}; export the tree, "
                             "or divide the path at the link that path-max returns",
                             max_link_count, view.GetVersion())};
  }
  wire::ClusterMessage answer;
  *answer.mutable_analysis_reply() = EncodeAnalysisResult({view.GetVersion(), std::move(*path)});
  return answer;
}

wire::ClusterMessage EncodeChanges(const EpochRange& range) {
  wire::ClusterMessage answer;
  wire::ChangesReply& reply = *answer.mutable_changes_reply();
  for (const auto& epoch : range.epochs) {
    if (epoch->change.version() == epoch->change.from_version()) continue;  // A tour reset.
    *reply.add_changes() = epoch->change;
  }
  return answer;
}

wire::ClusterMessage ReadExportPage(const ForestView& view, uint64_t offset,
                                    size_t max_link_count) {
  std::vector<Link> links;
  const std::optional<uint64_t> next_offset = view.ReadLinks(offset, max_link_count, links);
  wire::ClusterMessage answer;
  wire::ExportReply& page = *answer.mutable_export_reply();
  page.set_version(view.GetVersion().value);
  page.set_links(EncodeArray(links));
  page.set_link_count(view.GetSummary().link_count);
  if (next_offset) page.mutable_next()->set_offset(*next_offset);
  return answer;
}

}  // namespace

void ForestReadServer::HandleRequest(const Caller& caller, wire::ForestRequest request) {
  if (request.export_cursor().export_id() != 0)
    return ContinueExport(caller, request.export_cursor());
  if (request.is_at_snapshot() || waiting_bytes_ > context_.budgets.waiting_request_bytes) {
    return AnswerRequest(caller, std::move(request));
  }
  const uint64_t byte_count = 256 + request.ByteSizeLong();
  const Version min_version(request.min_version());
  waiting_bytes_ += byte_count;
  views_.WaitForVersion(min_version, kMaxReadWait,
                        [this, caller, byte_count, request = std::move(request)]() mutable {
                          waiting_bytes_ -= byte_count;
                          AnswerRequest(caller, std::move(request));
                        });
}

void ForestReadServer::AnswerRequest(const Caller& caller, wire::ForestRequest request) {
  const Result<PublishedReplica> replica = CheckReplica(request);
  if (!replica) {
    context_.SendAnswer(caller, replica.error());
  } else if (request.has_export_cursor()) {
    SendExportPage(caller, replica->view, request.export_cursor());
  } else if (request.has_link_selection()) {
    analysis_server_.SelectLinks(caller, request);
  } else if (request.analysis().has_path()) {
    const auto query = std::get<PathQuery>(DecodeAnalysisQuery(request.analysis()));
    views_.WaitForIndex(replica->view, [this, caller, view = replica->view, query] {
      AnswerPath(caller, view, query);
    });
  } else if (request.has_analysis()) {
    analysis_server_.HandleRequest(caller, request);
  } else if (request.has_changes_from_version()) {
    SendChanges(caller, *replica, Version(request.changes_from_version()));
  } else {
    AnswerQueries(caller, replica->view, std::move(request));
  }
}

Result<PublishedReplica> ForestReadServer::CheckReplica(const wire::ForestRequest& request) const {
  if (request.is_at_snapshot()) {
    const Result<SharedView> view = GetSnapshot(Version(request.min_version()));
    if (!view) return view.error();
    return PublishedReplica{.view = *view};
  }
  const bool is_watch = request.has_changes_from_version();
  const PublishedReplica replica = views_.published_view().GetReplica();
  if (replica.view) {
    const Version client_version(is_watch ? request.changes_from_version() : request.min_version());
    if (auto error = replica.start_bounds->lost_versions.CheckVersion(client_version))
      return *error;
  }
  // A watch that has nothing to report yet gets an empty list from a replica that follows the log.
  const bool is_idle_watch = is_watch && replica.IsCurrent(context_.runtime.GetTime());
  return views_.GetReplica(Version(is_idle_watch ? 0 : request.min_version()));
}

Result<ForestReadServer::SharedView> ForestReadServer::GetSnapshot(Version version) const {
  return views_.published_view().GetSnapshot(version, context_.runtime.GetTime());
}

void ForestReadServer::AnswerQueries(const Caller& caller, const SharedView& view,
                                     wire::ForestRequest request) {
  const size_t byte_count = request.queries().size();
  if (byte_count < kMinBulkQueryBytes) {
    std::vector<Query> queries = DecodeQueries(request.queries());
    if (request.is_at_snapshot()) return context_.SendAnswer(caller, EncodeAnswers(*view, queries));
    if (const SharedView ready_view = views_.published_view().FindReadyView(
            queries, Version(request.min_version()), context_.runtime.GetTime())) {
      return context_.SendAnswer(caller, EncodeAnswers(*ready_view, queries));
    }
    return views_.WaitForIndex(view, [this, caller, view, queries = std::move(queries)] {
      context_.SendAnswer(caller, EncodeAnswers(*view, queries));
    });
  }
  if (pending_query_bytes_ >= kMaxPendingQueryBytes) {
    return context_.SendAnswer(caller, MakeOverloadError(fmt::format("{} bytes of pending queries",
                                                                     pending_query_bytes_)));
  }
  pending_query_bytes_ += byte_count;
  const auto queries = std::make_shared<const std::string>(std::move(*request.mutable_queries()));
  views_.WaitForIndex(view, [this, caller, view, queries] {
    context_.ComputeOnLane(
        Lane::kSecondCompute,
        [view, queries] { return EncodeAnswers(*view, DecodeQueries(*queries)); },
        [this, caller, queries](wire::ClusterMessage answer) {
          pending_query_bytes_ -= queries->size();
          context_.SendAnswer(caller, std::move(answer));
        });
  });
}

void ForestReadServer::AnswerPath(const Caller& caller, const SharedView& view,
                                  const PathQuery& query) {
  auto foreground_answer =
      FindPath(*view, query, std::min<size_t>(query.max_link_count, kMaxForegroundPathLinkCount));
  if (foreground_answer || query.max_link_count <= kMaxForegroundPathLinkCount) {
    return context_.SendAnswer(caller, std::move(foreground_answer));
  }
  const bool is_short = query.max_link_count <= kMaxShortPathLinkCount;
  size_t& path_count = is_short ? short_path_count_ : long_path_count_;
  if (path_count >= (is_short ? kMaxShortPathCount : kMaxLongPathCount)) {
    return context_.SendAnswer(caller,
                               MakeOverloadError(fmt::format("{} pending paths", path_count)));
  }
  ++path_count;
  context_.ComputeOnLane(
      is_short ? Lane::kQuery : Lane::kLongPath,
      [view, query] { return FindPath(*view, query, query.max_link_count); },
      [this, caller, &path_count](Result<wire::ClusterMessage> answer) {
        --path_count;
        context_.SendAnswer(caller, std::move(answer));
      });
}

void ForestReadServer::SendChanges(const Caller& caller, const PublishedReplica& replica,
                                   Version from_version) {
  EpochRange range =
      replica.epochs->GetRange(from_version, replica.view->GetVersion(), kMaxChangesReplyBytes);
  if (from_version < range.first_version) {
    return context_.SendAnswer(
        caller, Error{wire::HISTORY_TRUNCATED,
                      fmt::format("from_version {} is older than the retained changes, which start "
                                  "at version {}; export the tree and watch from its version",
                                  from_version, range.first_version)});
  }
  if (range.change_bytes < kMaxChangesReplyBytes)
    return context_.SendAnswer(caller, EncodeChanges(range));
  context_.ComputeOnLane(
      Lane::kQuery, [range = std::move(range)] { return EncodeChanges(range); },
      std::bind_front(&QueryContext::SendAnswer, &context_, caller));
}

void ForestReadServer::SendExportPage(const Caller& caller, const SharedView& view,
                                      const wire::ForestRequest::ExportCursor& cursor) {
  const size_t max_link_count = context_.node.options.links_per_export_page;
  context_.ComputeOnLane(
      Lane::kExport,
      [view, offset = cursor.offset(), max_link_count] {
        return ReadExportPage(*view, offset, max_link_count);
      },
      [this, caller, view, known_id = cursor.export_id(),
       keeps_view = cursor.keeps_view()](wire::ClusterMessage answer) {
        if (answer.export_reply().has_next()) {
          const Result<uint64_t> export_id = known_id != 0 ? known_id : PinExport(view);
          if (!export_id) return context_.SendAnswer(caller, export_id.error());
          answer.mutable_export_reply()->mutable_next()->set_export_id(*export_id);
        } else if (!keeps_view) {
          exports_.erase(known_id);
        }
        context_.SendAnswer(caller, std::move(answer));
      });
}

void ForestReadServer::ContinueExport(const Caller& caller,
                                      const wire::ForestRequest::ExportCursor& cursor) {
  if (cursor.cancels()) {
    exports_.erase(cursor.export_id());
    return context_.SendAnswer(caller, wire::ClusterMessage());
  }
  const auto entry = exports_.find(cursor.export_id());
  if (entry == exports_.end()) {
    return context_.SendAnswer(
        caller,
        Error{wire::UNAVAILABLE, fmt::format("node {} has expired this export; start it again",
                                             context_.runtime.GetAddress().node)});
  }
  entry->second.use_time = context_.runtime.GetTime();
  SendExportPage(caller, entry->second.view, cursor);
}

Result<uint64_t> ForestReadServer::PinExport(const SharedView& view) {
  if (exports_.size() >= kMaxExportCount) EvictLongestIdleExport();
  if (exports_.size() >= kMaxExportCount) {
    return Error{wire::OVERLOADED,
                 fmt::format("node {} is already serving {} exports",
                             context_.runtime.GetAddress().node, kMaxExportCount)};
  }
  const uint64_t export_id = context_.runtime.GetRandom() | 1;
  exports_[export_id] = {view, context_.runtime.GetTime()};
  ScheduleExportExpiry();
  return export_id;
}

void ForestReadServer::EvictLongestIdleExport() {
  const auto entry = std::ranges::min_element(
      exports_, {}, [](const auto& candidate) { return candidate.second.use_time; });
  if (context_.runtime.GetTime() - entry->second.use_time > kContendedExportTimeout)
    exports_.erase(entry);
}

void ForestReadServer::ScheduleExportExpiry() {
  if (exports_.empty() || std::exchange(is_expiry_scheduled_, true)) return;
  context_.runtime.Schedule(kExportExpiryInterval, [this] {
    is_expiry_scheduled_ = false;
    std::erase_if(exports_, [&](const auto& entry) {
      return context_.runtime.GetTime() - entry.second.use_time > kExportTimeout;
    });
    // Otherwise a slow or abandoned export would make the cluster refuse puts.
    const SharedView view = views_.published_view().GetReplica().view;
    std::erase_if(exports_, [&](const auto& entry) {
      return (!view || !entry.second.view->SharesBaseWith(*view)) && context_.IsMemoryFull();
    });
    ScheduleExportExpiry();
  });
}

Error ForestReadServer::MakeOverloadError(std::string_view load) const {
  return {wire::OVERLOADED, fmt::format("the forest replica on node {} has {}",
                                        context_.runtime.GetAddress().node, load)};
}

}  // namespace spantree
