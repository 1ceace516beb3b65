// Updates reach the service through a table in PostgreSQL, in consecutively numbered chunks. They
// commit together with the link registry, so the two agree after any crash, and nothing of a
// source transaction is sent before all of it is known to be valid.
//
// A transaction commits only after the service has stored the previous one. So a service that has
// lost nothing is at the state's `base_offset`, or at one of the last transaction's chunks.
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

  // Starts a transaction of the connection, unless one is open.
  void Begin();
  bool is_open() const { return is_open_; }
  void AddUpdate(const Update& update);
  // Commits, and sends the updates: as one request if they fit. The last request is still pending.
  void Commit(Lsn end_lsn);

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
  uint64_t inserted_chunk_count_ = 0;
  std::vector<Update> updates_;  // Not yet in a chunk.
};

}  // namespace spantree::postgres
