// Keeps the service equal to the source table, for the life of one set of connections.
//
// Batches pass through four concurrent stages: ReplicationStream, KeyMapping, LinkRegistry with
// Outbox, and ServiceWriter. A copy of the table passes through the last three as one transaction.
#pragma once

#include <future>

#include "postgres/key_mapping.h"
#include "postgres/link_registry.h"
#include "postgres/mirror_target.h"
#include "postgres/source_validation.h"

namespace spantree::postgres {

// What the process keeps when it reconnects.
struct ConnectorProgress {
  std::optional<SyncOwner> owner;          // Set once the flags have been validated.
  bool has_followed = false;               // The database and the cluster have been in one history.
  std::optional<std::string> copy_reason;  // Of a CopyRequiredError.
  int slot_invalidation_count = 0;         // Since the stream has last caught up.
  SharedMirrorTarget mirror_target;
};

class TableFollower {
 public:
  // Validates the configuration, then fences all predecessors. The first time, it adds the schema
  // to `options.table`.
  TableFollower(SyncOptions& options, ConnectorProgress& progress);

  // Clears `options.forces_copy` once that copy is in the outbox.
  [[noreturn]] void Run();

 private:
  // Whether the cluster may have links of the source that its offset does not account for.
  bool IsOffsetUnreliable(const std::optional<SyncOffset>& offset);
  // Sets `lost_link_ids_`.
  void CompareHistories();
  // Completes the last transaction. Returns why the stream cannot continue after it, if it cannot.
  std::optional<std::string> TryResume();
  // For the SET clause of an UPDATE of the state.
  std::string FormatHistoryAssignments() const;
  std::optional<std::string> FindSlotProblem(Lsn lsn);
  bool IsOnFollowedTimeline();
  void CountSlotInvalidation();
  void PrepareCopy();
  void RecordRowsWithoutSlot();
  void CopyTable();
  [[noreturn]] void FollowChanges();
  // Maps the keys, and then calls `store` in the background, after the previous batch's call.
  void SubmitBatch(ChangeBatch batch, const std::function<void(const ChangeBatch&)>& store);
  void StoreChanges(const ChangeBatch& batch);
  void AwaitStoredBatch();
  // Both throw TransientError if the table's definition has changed.
  void CheckDescription();
  void CheckFingerprint();
  MirrorTarget GetMirrorTarget() const;

  SyncOptions& options_;
  ConnectorProgress& progress_;
  std::string schema_;
  Connection connection_;
  SourceTable table_;
  SourceValidator validator_;
  SyncState state_;
  std::optional<ServiceWriter> writer_;
  // Set if links of lost transactions may exist. It contains their ids.
  std::optional<IdRange> lost_link_ids_;
  std::optional<Outbox> outbox_;
  std::optional<LinkRegistry> registry_;
  std::optional<KeyMapping> link_mapping_;
  std::optional<KeyMapping> site_mapping_;
  // While it is valid, its thread uses the members above, except for the mappings.
  std::future<void> stored_batch_;
};

}  // namespace spantree::postgres
