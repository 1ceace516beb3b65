#include "cluster/query/read_server.h"

#include <ranges>
#include <set>

#include "cluster/codec/analysis_codec.h"
#include "cluster/codec/query_codec.h"
#include "forest/tree_diff.h"
#include "graph/array_codec.h"
#include "io/struct_codec.h"

namespace spantree {
namespace {

using std::chrono_literals::operator""ms;
using std::chrono_literals::operator""s;

constexpr uint64_t kMaxChangesReplyBytes = 1 << 20;
// The lane finishes these within a gateway's timeout. The bytes are two full batches.
constexpr uint64_t kMaxPendingQueryBytes = 4 << 20;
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

wire::ClusterMessage EncodeChanges(const EpochRange& range) {
  wire::ClusterMessage answer;
  wire::ChangesReply& reply = *answer.mutable_changes_reply();
  for (const auto& epoch : range.epochs) {
    if (epoch->change.version() == epoch->change.from_version()) continue;  // A tour reset.
    *reply.add_changes() = epoch->change;
  }
  return answer;
}

// Without `components`, it reads links.
wire::ClusterMessage ReadExportPage(const ForestView& view, SiteComponents* components,
                                    uint64_t offset, size_t max_row_count) {
  std::vector<Link> links;
  std::vector<SiteComponent> rows;
  const std::optional<uint64_t> next_offset =
      components != nullptr ? components->ReadRows(offset, max_row_count, rows)
                            : view.ReadLinks(offset, max_row_count, links);
  wire::ClusterMessage answer;
  wire::ExportReply& page = *answer.mutable_export_reply();
  page.set_version(view.GetVersion().value);
  page.set_links(EncodeArray(links));
  page.set_components(EncodeArray(rows));
  const TreeSummary summary = view.GetSummary();
  page.set_link_count(components != nullptr ? summary.site_count : summary.link_count);
  if (next_offset) page.mutable_next()->set_offset(*next_offset);
  return answer;
}

wire::ClusterMessage ReadDiffPage(const ForestView& old_view, const ForestView& new_view,
                                  uint64_t offset, size_t link_count) {
  TreeDiffPart part;
  const std::optional<uint64_t> next_offset =
      ReadTreeDiff(old_view, new_view, offset, link_count, part);
  wire::ClusterMessage answer;
  wire::ExportReply& page = *answer.mutable_export_reply();
  page.set_version(new_view.GetVersion().value);
  wire::ExportReply::Diff& diff = *page.mutable_diff();
  const TreeDiffHeader header{old_view.GetVersion(), new_view.GetVersion(), old_view.GetSummary(),
                              new_view.GetSummary()};
  diff.set_header(std::string(GetStructBytes(header)));
  diff.set_entered(EncodeArray(part.entered));
  diff.set_left(EncodeArray(part.left));
  diff.set_repriced(EncodeArray(part.repriced));
  diff.set_repriced_at_old_costs(EncodeArray(part.repriced_at_old_costs));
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
    StartExport(caller, replica->view, request.export_cursor());
  } else if (request.has_link_selection()) {
    analysis_server_.SelectLinks(caller, request);
  } else if (TreeAnalysisServer::CanAnswer(request.analysis())) {
    views_.WaitForIndex(replica->view, [this, caller, view = replica->view,
                                        query = DecodeAnalysisQuery(request.analysis())]() mutable {
      tree_analysis_server_.AnswerQuery(caller, view, std::move(query));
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
    return context_.SendAnswer(caller, context_.MakeOverloadError(fmt::format(
                                           "{} bytes of pending queries", pending_query_bytes_)));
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

void ForestReadServer::StartExport(const Caller& caller, const SharedView& view,
                                   const wire::ForestRequest::ExportCursor& cursor) {
  if (context_.is_stopping && caller.address.service == ServiceKind::kGateway) {
    return context_.SendAnswer(
        caller, Error{wire::UNAVAILABLE,
                      fmt::format("node {} is shutting down", context_.runtime.GetAddress().node)});
  }
  if (cursor.has_diff_from_version()) {
    const Result<SharedView> old_view = GetSnapshot(Version(cursor.diff_from_version()));
    if (!old_view) return context_.SendAnswer(caller, old_view.error());
    return SendExportPage(caller, {.view = view, .old_view = *old_view}, cursor);
  }
  if (!cursor.has_component_max_cost()) return SendExportPage(caller, {view}, cursor);
  const auto memory =
      std::make_shared<MemoryReservation>(context_.runtime.GetMemoryAccount(), MemoryUse::kQuery);
  if (auto error = memory->TryResize(SiteComponents::EstimateBytes(*view))) {
    if (!exports_.empty()) EvictLongestIdleExport();
    return context_.SendAnswer(caller, *std::move(error));
  }
  const Cost max_cost = Cost::FromKey(cursor.component_max_cost());
  SendExportPage(caller, {view, std::make_shared<SiteComponents>(view, max_cost), memory}, cursor);
}

void ForestReadServer::SendExportPage(const Caller& caller, const ExportSource& source,
                                      const wire::ForestRequest::ExportCursor& cursor) {
  const size_t max_row_count = context_.node.options.links_per_export_page;
  context_.ComputeOnLane(
      Lane::kExport,
      [source, offset = cursor.offset(), max_row_count] {
        if (source.old_view)
          return ReadDiffPage(*source.old_view, *source.view, offset, max_row_count);
        return ReadExportPage(*source.view, source.components.get(), offset, max_row_count);
      },
      [this, caller, source, known_id = cursor.export_id(),
       keeps_view = cursor.keeps_view()](wire::ClusterMessage answer) {
        if (source.memory) source.memory->MarkAllocated();
        if (answer.export_reply().has_next()) {
          const Result<uint64_t> export_id =
              known_id != 0 ? known_id : PinExport(caller.address, source);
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
  SendExportPage(caller, entry->second.source, cursor);
}

bool ForestReadServer::HasAwaitedExport() const {
  return std::ranges::any_of(exports_ | std::views::values, [this](const PinnedExport& pinned) {
    return pinned.gateway && handover_.IsAwaited(*pinned.gateway);
  });
}

Result<uint64_t> ForestReadServer::PinExport(Address reader, const ExportSource& source) {
  if (exports_.size() >= kMaxExportCount) EvictLongestIdleExport();
  // A replica copies one tree snapshot at a time, whose view is in memory anyway.
  const bool is_copy = reader.service == ServiceKind::kQuery;
  if (exports_.size() >= kMaxExportCount && !is_copy) {
    return Error{wire::OVERLOADED,
                 fmt::format("node {} is already serving {} exports",
                             context_.runtime.GetAddress().node, kMaxExportCount)};
  }
  const uint64_t export_id = context_.runtime.GetRandom() | 1;
  exports_[export_id] = {source, context_.runtime.GetTime(),
                         is_copy ? std::nullopt : std::optional(reader.node)};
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
    EndOutdatedExports();
    const auto placement = context_.node.map.GetPlacement();
    for (const PinnedExport& pinned : exports_ | std::views::values) {
      if (pinned.gateway) handover_.RequestSpoolingIfLeaving(*pinned.gateway, placement->forest());
    }
    ScheduleExportExpiry();
  });
}

void ForestReadServer::EndOutdatedExports() {
  const SharedView view = views_.published_view().GetReplica().view;
  std::set<const void*> counted_parts;
  uint64_t current_bytes = 0;
  for (const MemoryPart& part : view ? view->ListMemoryParts() : std::vector<MemoryPart>()) {
    counted_parts.insert(part.address);
    current_bytes += part.byte_count;
  }
  context_.retained_forest_bytes = 0;
  const auto can_keep = [&](const SharedView& old_view) {
    if (!old_view) return true;
    // Otherwise a slow or abandoned export would make the cluster refuse puts.
    if ((!view || !old_view->SharesBaseWith(*view)) && context_.IsMemoryFull()) return false;
    // A tree snapshot has reserved the memory of its parts.
    if (!view || old_view->lookup_tree().base->reservation_count > 0) return true;
    const std::vector<MemoryPart> parts = old_view->ListMemoryParts();
    uint64_t retained_bytes = context_.retained_forest_bytes;
    for (const MemoryPart& part : parts) {
      if (!counted_parts.contains(part.address)) retained_bytes += part.byte_count;
    }
    // Even a full node keeps the small layers that each epoch replaces.
    if (retained_bytes > std::max(context_.retained_forest_bytes, current_bytes / 8) &&
        !context_.CanRetainArrays(retained_bytes + context_.retained_slot_bytes)) {
      return false;
    }
    context_.retained_forest_bytes = retained_bytes;
    for (const MemoryPart& part : parts) counted_parts.insert(part.address);
    return true;
  };
  std::erase_if(exports_, [&](const auto& entry) {
    return !can_keep(entry.second.source.view) || !can_keep(entry.second.source.old_view);
  });
}

}  // namespace spantree
