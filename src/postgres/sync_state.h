// The connector's schema in the user's database, and which process may write to it.
#pragma once

#include "postgres/connection.h"
#include "postgres/pgoutput.h"

namespace spantree::postgres {

// The source offset that the service stores with each request.
struct SyncOffset {
  std::string schema_id;
  uint64_t chunk_number = 0;  // The last chunk of the outbox that the service has stored.
  Lsn lsn;  // Where the stream continues, once all chunks of that chunk's transaction are stored.

  std::string ToString() const;
  // Returns nullopt for the offset of another kind of source.
  static std::optional<SyncOffset> Parse(const std::string& text);
};

// The only row of the table `state`.
struct SyncState {
  std::string schema_id;      // Random. A dump or a copy of the database keeps it.
  std::string owner;          // Identifies the process that has started last.
  std::string database_id;    // ReadDatabaseId at the last copy.
  std::string configuration;  // The table and the columns of the last copy.
  // ReadSchemaFingerprint at the last copy. Empty while a copy is due.
  std::string fingerprint;
  uint64_t copy_number = 0;
  // The last transaction of the outbox has the chunks after `base_chunk_number`, up to
  // `last_chunk_number`. It applies to a service at `base_offset`, and ends at `end_lsn`.
  std::string base_offset;
  uint64_t base_chunk_number = 0;
  uint64_t last_chunk_number = 0;
  Lsn end_lsn;
};

enum class SyncLock : uint8_t { kLinks, kTreeTable };

// Distinguishes a database from its dumps and from all other databases, but not from its standbys.
std::string ReadDatabaseId(Connection& connection);
std::optional<SyncState> FindState(Connection& connection, const std::string& schema);
// Throws std::runtime_error if the schema has been dropped.
SyncState ReadState(Connection& connection, const std::string& schema);

// Creates the schema if necessary, takes SyncLock::kLinks, and returns a new SyncState::owner.
std::string TakeOwnership(Connection& connection, const std::string& schema);
// Takes the lock for the life of the connection, and ends the session that holds it. Throws
// std::runtime_error if another process has called TakeOwnership since `owner` was returned.
void AcquireLock(Connection& connection, const std::string& schema, SyncLock lock,
                 const std::string& owner);

}  // namespace spantree::postgres
