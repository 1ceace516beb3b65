#include "cluster/query/link_export_server.h"

#include "io/logging.h"

namespace spantree {
namespace {

using std::chrono_literals::operator""s;

constexpr Duration kEmptyPageInterval = 1s;
// The HTTP server cancels the export of a stalled client sooner.
constexpr Duration kIdleTimeout = 90s;

}  // namespace

void LinkExportServer::OpenExport(const Caller& caller, const wire::PinnedSnapshots& snapshots) {
  const uint64_t export_id = context_.runtime.GetRandom() | 1;
  auto links = std::make_unique<LinkExport>(context_, client_, snapshots, [this, export_id] {
    SendPage(export_id, /*may_be_empty=*/false);
  });
  uint64_t byte_count = links->GetMaxBytes();
  for (const auto& [id, opened] : exports_) byte_count += opened.links->GetMaxBytes();
  MemoryReservation reservation = context_.MakeReservation();
  const bool has_memory = byte_count <= context_.budgets.export_page_bytes &&
                          !reservation.TryResize(links->GetMaxBytes());
  if (!exports_.empty() && !has_memory) {
    return context_.SendAnswer(
        caller,
        Error{wire::OVERLOADED, fmt::format("node {} is already serving {} link exports",
                                            context_.runtime.GetAddress().node, exports_.size())});
  }
  exports_.emplace(export_id, OpenedExport{std::move(links), std::move(reservation), caller});
  ScheduleExpiry(export_id);
  SendPage(export_id, /*may_be_empty=*/false);
}

void LinkExportServer::ContinueExport(const Caller& caller,
                                      const wire::ForestRequest::ExportCursor& cursor) {
  if (cursor.cancels()) {
    exports_.erase(cursor.export_id());
    return context_.SendAnswer(caller, wire::ClusterMessage());
  }
  OpenedExport& opened = exports_.at(cursor.export_id());
  opened.waiting_caller = caller;
  opened.cursor = cursor;
  SendPage(cursor.export_id(), /*may_be_empty=*/false);
}

void LinkExportServer::SendPage(uint64_t export_id, bool may_be_empty) {
  OpenedExport& opened = exports_.at(export_id);
  if (!opened.waiting_caller) return;
  Result<std::string> links = opened.links->TakePage(opened.cursor.offset());
  const uint64_t next_offset = opened.cursor.offset() + (links ? links->size() / sizeof(Link) : 0);
  const bool is_last_page = opened.links->link_count() == next_offset;
  if (links && links->empty() && !is_last_page && !may_be_empty) return;
  const Caller caller = *std::exchange(opened.waiting_caller, std::nullopt);
  if (!links) {
    // The client sees only a truncated stream.
    LogWarning(context_.runtime, "a link export has failed: {}", links.error().message);
    exports_.erase(export_id);
    return context_.SendAnswer(caller, links.error());
  }
  opened.use_time = context_.runtime.GetTime();
  wire::ClusterMessage answer;
  wire::ExportReply& page = *answer.mutable_export_reply();
  page.set_version(opened.links->version().value);
  page.set_links(std::move(*links));
  page.set_link_count(opened.links->link_count().value_or(0));
  if (!is_last_page) {
    page.mutable_next()->set_export_id(export_id);
    page.mutable_next()->set_offset(next_offset);
  } else if (!opened.cursor.keeps_view()) {
    exports_.erase(export_id);
  }
  context_.SendAnswer(caller, std::move(answer));
}

void LinkExportServer::ScheduleExpiry(uint64_t export_id) {
  context_.runtime.Schedule(kEmptyPageInterval, [this, export_id] {
    const auto entry = exports_.find(export_id);
    if (entry == exports_.end()) return;
    if (!entry->second.waiting_caller &&
        context_.runtime.GetTime() - entry->second.use_time > kIdleTimeout) {
      exports_.erase(entry);
      return;
    }
    ScheduleExpiry(export_id);
    SendPage(export_id, /*may_be_empty=*/true);
  });
}

}  // namespace spantree
