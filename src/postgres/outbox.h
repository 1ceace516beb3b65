// Updates reach the service through a table in PostgreSQL, in consecutively numbered chunks. They
// commit together with the link registry, so the two agree after any crash, and nothing of a
// source transaction is sent before all of it is known to be valid.
//
// A transaction commits only after the service has stored the previous one. So a service that has
// lost nothing is at the state's `base_offset`, or at one of the last transaction's chunks.
//
// Nothing is sent before the synchronous standbys have its commit, and with it the source
// transaction. So a failover to one of them loses nothing that the service has stored.
#pragma once

#include "postgres/service_writer.h"
#include "postgres/sync_state.h"

namespace spantree::postgres {

class Outbox {
 public:
  Outbox(Connection& connection, const SyncOptions& options, SyncState state,
         ServiceWriter& writer);

  // Sends the chunks that the service lacks. Returns false if it lacks more than the table has.
  bool Resume();

  // Returns when the synchronous standbys have all log so far. No transaction may be open.
  void AwaitSynchronousStandbys();

  // The chunks up to the next Commit go to an unlogged table, and need no open transaction. A crash
  // of the server loses them. The state must say that a copy is due.
  void BeginCopy();
  // Starts a transaction of the connection, unless one is open.
  void Begin();
  bool is_open() const { return is_open_; }
  void AddUpdate(const Update& update);
  // SendLastTransaction must follow.
  void Commit(Lsn end_lsn);
  // Sends the updates as one request if they fit. The last request is still pending.
  void SendLastTransaction();

 private:
  void RemoveOverwrittenUpdates();
  void InsertChunks();
  bool SendChunksAfter(uint64_t chunk_number);

  Connection& connection_;
  ServiceWriter& writer_;
  std::string schema_;
  size_t max_request_update_count_;
  SyncState state_;  // As committed.

  // Of the open transaction.
  bool is_open_ = false;
  bool is_copy_ = false;
  uint64_t inserted_chunk_count_ = 0;
  std::vector<Update> updates_;  // Not yet in a chunk.
};

}  // namespace spantree::postgres
