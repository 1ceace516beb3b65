#include "postgres/service_writer.h"

namespace spantree::postgres {

std::string ServiceWriter::ReadStoredOffset() {
  const auto sources = service_.Await<std::vector<SourceState>>(
      [&](const auto& callback) { service_.client.ListSources(callback); });
  const auto source = std::ranges::find(sources, source_, &SourceState::name);
  return source == sources.end() ? "" : source->offset.value_or("");
}

void ServiceWriter::OpenSource() {
  const auto source = service_.Await<SourceState>(
      [&](const auto& callback) { service_.client.OpenSource(source_, callback); });
  offset_ = source.offset.value_or("");
}

void ServiceWriter::StartWrite(std::vector<Update> updates, const SyncOffset& offset,
                               bool ends_transaction) {
  AwaitWrite();
  offset_ = offset.ToString();
  pending_write_ = std::async(
      std::launch::async, [this, updates = std::move(updates), lsn = offset.lsn, ends_transaction] {
        service_.Await<VersionRange>([&](const auto& callback) {
          service_.client.WriteInBulk(updates, {.source_offset = offset_}, callback);
        });
        if (ends_transaction) durable_lsn_ = lsn;
      });
}

void ServiceWriter::AwaitWrite() {
  if (pending_write_.valid()) pending_write_.get();
}

}  // namespace spantree::postgres
