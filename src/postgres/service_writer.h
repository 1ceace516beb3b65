// Writes updates with their source offset, one request at a time, in the background.
#pragma once

#include <atomic>
#include <future>

#include "client/session_renewer.h"
#include "postgres/service_client.h"
#include "postgres/sync_options.h"
#include "postgres/sync_state.h"

namespace spantree::postgres {

class ServiceWriter {
 public:
  // Fences the previous writer of the source. The new session lasts as long as this object, also
  // during a copy. The server of `connection` and `schema_id` become a part of each offset.
  ServiceWriter(const SyncOptions& options, Connection& connection, std::string schema_id);

  // Replaces SyncOffset::link_ids, with a range that is known to contain all links of the source.
  void SetLinkIdRange(const IdRange& link_ids) { next_offset_.link_ids = link_ids; }
  // Waits for the previous write first. `updates` may be empty.
  void StartWrite(std::vector<Update> updates, uint64_t chunk_number, Lsn lsn,
                  bool ends_transaction);
  void AwaitWrite();

  uint64_t GetClusterId() const { return next_offset_.cluster_id; }
  uint64_t GetGenerationId() const { return next_offset_.generation_id; }
  bool IsInGeneration(uint64_t cluster_id, uint64_t generation_id) const {
    return cluster_id == GetClusterId() && generation_id == GetGenerationId();
  }
  uint64_t GetIncarnationId() const { return next_offset_.incarnation_id; }
  // The service's offset once the pending write has succeeded. Empty if the source has none.
  const std::string& offset() const { return offset_; }
  // The service has acknowledged all transactions before it.
  std::atomic<Lsn>& durable_lsn() { return durable_lsn_; }

 private:
  ServiceClient service_;
  std::optional<SessionRenewer> session_renewer_;
  SyncOffset next_offset_;
  std::string offset_;
  std::atomic<Lsn> durable_lsn_;
  std::future<void> pending_write_;
};

}  // namespace spantree::postgres
