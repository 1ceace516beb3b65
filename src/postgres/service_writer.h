// Writes updates with their source offset, one request at a time, in the background.
#pragma once

#include <atomic>
#include <future>

#include "postgres/service_client.h"
#include "postgres/sync_options.h"
#include "postgres/sync_state.h"

namespace spantree::postgres {

class ServiceWriter {
 public:
  explicit ServiceWriter(const SyncOptions& options)
      : source_(options.source), service_(options.client) {}

  // Empty if the source has none.
  std::string ReadStoredOffset();
  // Fences the previous writer, and sets offset().
  void OpenSource();
  // Waits for the previous write first. `updates` may be empty.
  void StartWrite(std::vector<Update> updates, const SyncOffset& offset, bool ends_transaction);
  void AwaitWrite();

  // The service's offset once the pending write has succeeded.
  const std::string& offset() const { return offset_; }
  // The service has acknowledged all transactions before it.
  std::atomic<Lsn>& durable_lsn() { return durable_lsn_; }

 private:
  std::string source_;
  ServiceClient service_;
  std::string offset_;
  std::atomic<Lsn> durable_lsn_;
  std::future<void> pending_write_;
};

}  // namespace spantree::postgres
