// Receives and decodes the changes of a replication slot on a thread of its own. It passes on a
// transaction only once SQL sessions see it, so the catalogs include that transaction's changes.
#pragma once

#include <atomic>
#include <thread>
#include <unordered_map>

#include "postgres/change_queue.h"
#include "postgres/source_table.h"
#include "postgres/transaction_snapshot.h"

namespace spantree::postgres {

class ReplicationStream {
 public:
  // Starts at `durable_lsn`, and confirms its later values to the server. The synchronous standbys
  // must have the log up to each value.
  ReplicationStream(const Connection& sibling, const SyncOptions& options, SourceTable table,
                    const std::atomic<Lsn>& durable_lsn);

  // See ChangeQueue::Pop.
  ChangeBatch ReadBatch(Duration timeout) { return queue_.Pop(timeout); }

 private:
  struct RelationLayout {
    std::array<size_t, kLinkFieldCount> column_indices{};
    std::vector<size_t> identity_indices;
    uint64_t identity_layout = 0;  // See RowChange.
    bool is_key_in_replica_identity = false;
  };

  struct RowError {
    RelationId relation = 0;
    std::string message;
  };

  void ReceiveMessages(const std::stop_token& stop_token);
  void HandleMessage(const KeepaliveMessage& message);
  void HandleMessage(const BeginMessage& message);
  void HandleMessage(const CommitMessage& message);
  void HandleMessage(const RelationMessage& message);
  void HandleMessage(const RowMessage& message);
  void HandleMessage(const TruncateMessage& message);
  void HandleMessage(const IgnoredMessage& /*message*/) {}
  void CheckRelation(RelationId relation) const;
  void PushBatch();
  void SendStatusIfDue();

  Connection connection_;
  // A fast shutdown ends all SQL sessions, and then waits until the stream is confirmed or closed.
  // Nothing can be confirmed while the service is unavailable, so an error here closes the stream.
  Connection sql_connection_;
  SourceTable table_;
  ColumnNames encoded_columns_;  // In the database's encoding, like all text of the stream.
  const std::atomic<Lsn>& durable_lsn_;
  ChangeQueue queue_;

  // Of the thread.
  std::stop_token stop_token_;
  std::unordered_map<RelationId, RelationLayout> layouts_;
  TransactionSnapshot snapshot_;
  bool is_in_transaction_ = false;
  // The errors of rows that the open transaction may still correct, by RowChange::new_identity.
  std::unordered_multimap<uint64_t, RowError> row_errors_;
  ChangeBatch batch_;
  bool has_synchronous_standbys_ = true;
  std::optional<std::chrono::steady_clock::time_point> standby_reply_time_;
  Lsn confirmed_lsn_;
  std::chrono::steady_clock::time_point next_status_time_;
  std::jthread thread_;
};

}  // namespace spantree::postgres
