#include "cluster/gateway/export_spooler.h"

#include <ranges>

#include "io/checksum.h"
#include "io/disk_task.h"
#include "io/logging.h"

namespace spantree {
namespace {

// The HTTP server cancels the export of a stalled client sooner.
constexpr Duration kIdleTimeout = std::chrono::seconds(300);

// The disk lane is serial, so all files can have one name. A crash leaves at most an empty file.
std::shared_ptr<File> CreateUnlinkedFile(FileSystem& files) {
  const std::string name = "export-spool";
  std::shared_ptr<File> file = files.CreateFile(name);
  files.RemoveFile(name);
  return file;
}

std::optional<uint64_t> GetNextOffset(const wire::ExportReply& page) {
  return page.has_next() ? std::optional(page.next().offset()) : std::nullopt;
}

}  // namespace

wire::ForestRequest EncodeExportCursor(ExportCursor cursor) {
  wire::ForestRequest request;
  request.mutable_export_cursor()->set_export_id(cursor.export_id);
  request.mutable_export_cursor()->set_offset(cursor.offset);
  request.mutable_export_cursor()->set_keeps_view(cursor.keeps_view);
  request.mutable_export_cursor()->set_cancels(cursor.cancels);
  return request;
}

void ExportSpooler::AddExport(const ForestReply& first_page, bool reads_slots) {
  EndIdleExports();
  const wire::ExportReply& page = first_page.message.export_reply();
  if (!page.has_next()) return;
  exports_[page.next().export_id()] = {first_page.node, reads_slots, page.next().offset(),
                                       service_.runtime().GetTime()};
}

void ExportSpooler::ReadPage(ExportCursor cursor, Callback<ForestReply> callback) {
  if (cursor.cancels) EndExport(cursor.export_id);
  const auto entry = exports_.find(cursor.export_id);
  if (entry == exports_.end()) return FetchPage(cursor, std::move(callback));
  Export& state = entry->second;
  if (state.request) return callback(Error{wire::OVERLOADED, "the export is reading another page"});
  state.request = {cursor, std::move(callback)};
  state.use_time = service_.runtime().GetTime();
  AdvanceExport(cursor.export_id);
}

bool ExportSpooler::SpoolExports(NodeId holder) {
  EndIdleExports();
  std::vector<uint64_t> export_ids;
  for (auto& [export_id, state] : exports_) {
    if (!state.unspooled_offset || (!state.reads_slots && state.node != holder)) continue;
    state.is_spooling = true;
    export_ids.push_back(export_id);
  }
  for (const uint64_t export_id : export_ids) AdvanceExport(export_id);
  return !export_ids.empty();
}

void ExportSpooler::AdvanceExport(uint64_t export_id) {
  const auto entry = exports_.find(export_id);
  if (entry == exports_.end() || entry->second.is_busy) return;
  Export& state = entry->second;
  state.is_spooling = state.is_spooling && state.unspooled_offset && HasDiskSpace();
  if (state.request && state.extents.contains(state.request->cursor.offset)) {
    ReadSpooledPage(export_id);
  } else if (state.is_spooling) {
    SpoolNextPage(export_id);
  } else if (state.request) {
    FetchRequestedPage(export_id);
  }
}

template <class Value>
Callback<Value> ExportSpooler::StartStep(uint64_t export_id,
                                         std::function<void(Export&, Result<Value>)> step) {
  exports_.at(export_id).is_busy = true;
  return [this, export_id, step = std::move(step)](Result<Value> result) {
    const auto entry = exports_.find(export_id);
    if (entry == exports_.end()) return;
    entry->second.is_busy = false;
    step(entry->second, std::move(result));
    AdvanceExport(export_id);
  };
}

void ExportSpooler::FetchPage(ExportCursor cursor, Callback<ForestReply> callback) {
  router_.ReadAt(cursor.node, EncodeExportCursor(cursor),
                 service_.timeouts().GetExportPageTimeout(), std::move(callback));
}

void ExportSpooler::FetchRequestedPage(uint64_t export_id) {
  const ExportCursor cursor = exports_.at(export_id).request->cursor;
  const auto forward_page = [this, cursor](Export& state, Result<ForestReply> page) {
    if (page && !cursor.keeps_view)
      state.unspooled_offset = GetNextOffset(page->message.export_reply());
    CompleteRequest(cursor.export_id, std::move(page));
  };
  FetchPage(cursor, StartStep<ForestReply>(export_id, forward_page));
}

void ExportSpooler::SpoolNextPage(uint64_t export_id) {
  const auto store_page = [this, export_id](Export& state, Result<ForestReply> page) {
    if (!page) {
      state.is_spooling = false;
    } else if (GetNextOffset(page->message.export_reply()) != state.unspooled_offset) {
      WritePage(export_id, page->message.export_reply());
    } else if (state.request && state.request->cursor.offset == state.unspooled_offset) {
      CompleteRequest(export_id, std::move(page));  // It is empty, since the holder is not ready.
    }
  };
  const Export& state = exports_.at(export_id);
  FetchPage({state.node, export_id, *state.unspooled_offset, /*keeps_view=*/true},
            StartStep<ForestReply>(export_id, store_page));
}

void ExportSpooler::WritePage(uint64_t export_id, const wire::ExportReply& page) {
  using WrittenPage = std::pair<std::shared_ptr<File>, Extent>;
  const Export& current = exports_.at(export_id);
  auto write_page = [&files = service_.runtime().GetFileSystem(), file = current.file,
                     file_offset = current.file_bytes, bytes = page.SerializeAsString()] {
    const std::shared_ptr<File> output = file ? file : CreateUnlinkedFile(files);
    output->Write(file_offset, bytes);
    return WrittenPage(output, {file_offset, bytes.size(), ComputeChecksum(bytes)});
  };
  const auto record_extent = [this, export_id, next_offset = GetNextOffset(page)](
                                 Export& state, const Result<WrittenPage>& written) {
    if (!written) {
      LogWarning(service_.runtime(), "cannot spool an export: {}", written.error().message);
      state.is_spooling = false;
      return;
    }
    state.file = written->first;
    state.file_bytes += written->second.byte_count;
    state.extents[*std::exchange(state.unspooled_offset, next_offset)] = written->second;
    if (!next_offset) CancelAtHolder(export_id);
  };
  RunDiskTask<WrittenPage>(service_.runtime(), wire::UNAVAILABLE, std::move(write_page),
                           StartStep<WrittenPage>(export_id, record_extent));
}

void ExportSpooler::ReadSpooledPage(uint64_t export_id) {
  const Export& state = exports_.at(export_id);
  // Otherwise a slow export would make the log refuse writes.
  if (GetSpareDiskBytes() == 0) {
    return CompleteRequest(
        export_id,
        Error{wire::UNAVAILABLE, fmt::format("node {} has ended this export to free its disk space",
                                             service_.node())});
  }
  const auto read_page = [file = state.file, node = state.node,
                          extent = state.extents.at(state.request->cursor.offset)] {
    const std::string bytes = file->Read(extent.file_offset, extent.byte_count);
    ForestReply page{node};
    if (ComputeChecksum(bytes) != extent.checksum ||
        !page.message.mutable_export_reply()->ParseFromString(bytes)) {
      throw IoError(
          fmt::format("the spooled page at file_offset={} is corrupt", extent.file_offset));
    }
    return page;
  };
  const auto forward_page = [this, export_id](Export& /*state*/, Result<ForestReply> page) {
    CompleteRequest(export_id, std::move(page));
  };
  RunDiskTask<ForestReply>(service_.runtime(), wire::UNAVAILABLE, read_page,
                           StartStep<ForestReply>(export_id, forward_page));
}

void ExportSpooler::CompleteRequest(uint64_t export_id, Result<ForestReply> page) {
  const PageRequest request = *std::exchange(exports_.at(export_id).request, std::nullopt);
  if (!page || (!page->message.export_reply().has_next() && !request.cursor.keeps_view))
    EndExport(export_id);
  request.callback(std::move(page));
}

void ExportSpooler::CancelAtHolder(uint64_t export_id) {
  FetchPage({.node = exports_.at(export_id).node, .export_id = export_id, .cancels = true},
            [](const Result<ForestReply>&) {});
}

void ExportSpooler::EndExport(uint64_t export_id) {
  auto entry = exports_.extract(export_id);
  if (entry.empty()) return;
  Export& state = entry.mapped();
  // Closing a large unlinked file blocks while its blocks are freed.
  if (state.file) {
    service_.runtime().RunInBackground(
        Lane::kBulkDisk, [file = std::move(state.file)]() mutable { file.reset(); }, [] {});
  }
  if (state.request) state.request->callback(Error{wire::UNAVAILABLE, "the export has ended"});
}

void ExportSpooler::EndIdleExports() {
  std::vector<uint64_t> export_ids;
  for (const auto& [export_id, state] : exports_) {
    if (!state.request && service_.runtime().GetTime() - state.use_time > kIdleTimeout)
      export_ids.push_back(export_id);
  }
  for (const uint64_t export_id : export_ids) EndExport(export_id);
}

uint64_t ExportSpooler::GetSpareDiskBytes() const {
  const uint64_t free_bytes = service_.runtime().GetFileSystem().GetFreeBytes();
  const uint64_t reserved_bytes = service_.options().log.min_free_disk_bytes +
                                  service_.node_context().status.GetCheckpointReserve();
  return free_bytes - std::min(free_bytes, reserved_bytes);
}

bool ExportSpooler::HasDiskSpace() const {
  uint64_t spooled_bytes = 0;
  for (const Export& state : exports_ | std::views::values) spooled_bytes += state.file_bytes;
  return spooled_bytes < GetSpareDiskBytes();
}

}  // namespace spantree
