// Keeps the service equal to the source table, for the life of one set of connections.
//
// Batches pass through four concurrent stages: ReplicationStream, KeyMapping, LinkRegistry with
// Outbox, and ServiceWriter. A copy of the table passes through the last three as one transaction.
#pragma once

#include <future>

#include "postgres/key_mapping.h"
#include "postgres/link_registry.h"

namespace spantree::postgres {

class TableFollower {
 public:
  // Validates the configuration, then fences all predecessors. Sets `owner` if it is empty.
  TableFollower(SyncOptions& options, std::string& owner);

  // Clears `options.forces_copy` once that copy is complete.
  [[noreturn]] void Run();

 private:
  void ValidateServer();
  void ValidateSource(const SyncState& state, const std::string& offset_text);
  // Completes the last transaction. Returns why the stream cannot continue after it, if it cannot.
  std::optional<std::string> TryResume();
  std::optional<std::string> FindSlotProblem(Lsn lsn);
  void PrepareCopy();
  void CopyTable();
  [[noreturn]] void FollowChanges();
  void SubmitBatch(ChangeBatch batch);
  void StoreBatch(const ChangeBatch& batch);
  void AwaitStoredBatch();
  // Both throw TransientError if the table's definition has changed.
  void CheckDescription();
  void CheckFingerprint();
  std::string FormatConfiguration() const;

  SyncOptions& options_;
  std::string schema_;
  Connection connection_;
  SourceTable table_;
  ServiceWriter writer_;
  SyncState state_;
  std::optional<Outbox> outbox_;
  std::optional<LinkRegistry> registry_;
  std::optional<KeyMapping> link_mapping_;
  std::optional<KeyMapping> site_mapping_;
  // While it is valid, its thread uses the members above, except for the mappings.
  std::future<void> stored_batch_;
};

}  // namespace spantree::postgres
