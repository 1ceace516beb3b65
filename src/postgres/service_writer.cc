#include "postgres/service_writer.h"

namespace spantree::postgres {

ServiceWriter::ServiceWriter(const SyncOptions& options, Connection& connection,
                             std::string schema_id)
    : service_(options.client) {
  const auto source = service_.Await<SourceState>(
      [&](const auto& callback) { service_.client.OpenSource(options.source, callback); });
  session_renewer_.emplace(options.client, source.session.value());
  offset_ = source.offset.value_or("");
  next_offset_ = SyncOffset::Parse(offset_).value_or(SyncOffset{.link_ids = {}});
  next_offset_.schema_id = std::move(schema_id);
  next_offset_.server = connection.server();
  next_offset_.address_hash = connection.HashConfiguredAddresses();
  next_offset_.incarnation_id = ReadIncarnationId(connection, options.GetObjectName());
  next_offset_.database_oid =
      connection.Execute("SELECT oid FROM pg_database WHERE datname = current_database()")
          .GetInteger(0, 0);
  // The version of a restored cluster does not count the updates of its backup.
  if (next_offset_.cluster_id != service_.GetClusterId()) next_offset_.update_count = 0;
  next_offset_.cluster_id = service_.GetClusterId();
  next_offset_.generation_id = service_.client.GetGenerationId();
}

void ServiceWriter::StartWrite(std::vector<Update> updates, uint64_t chunk_number, Lsn lsn,
                               bool ends_transaction) {
  next_offset_.chunk_number = chunk_number;
  next_offset_.lsn = lsn;
  next_offset_.update_count += updates.size();
  ++next_offset_.write_number;
  for (const Update& update : updates) {
    if (update.operation == Operation::kPut) next_offset_.link_ids.AddId(update.link.id.value);
  }
  AwaitWrite();
  offset_ = next_offset_.ToString();
  pending_write_ =
      std::async(std::launch::async, [this, updates = std::move(updates), lsn, ends_transaction] {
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
