// The connector's schema in the user's database, and which process may write to it.
#pragma once

#include "postgres/connection.h"
#include "postgres/pgoutput.h"

namespace spantree::postgres {

// An idle connector checks the schema and stores its offset at this interval. That advances the
// slot, and reveals a service that has lost writes.
inline constexpr std::chrono::milliseconds kIdleInterval = std::chrono::seconds(1);

// Ids as the bigints with the same 64 bits. Both ends are inclusive.
struct IdRange {
  int64_t min = INT64_MAX;
  int64_t max = INT64_MIN;

  void AddId(int64_t id) { *this = {std::min(min, id), std::max(max, id)}; }
  void AddRange(const IdRange& other) {
    *this = {std::min(min, other.min), std::max(max, other.max)};
  }
  bool Contains(int64_t id) const { return min <= id && id <= max; }
  bool Overlaps(const IdRange& other) const {
    return std::max(min, other.min) <= std::min(max, other.max);
  }

  friend bool operator==(const IdRange&, const IdRange&) = default;
};

inline constexpr IdRange kAllIds = {INT64_MIN, INT64_MAX};

// The source offset that the service stores with each request.
struct SyncOffset {
  std::string schema_id;
  uint64_t chunk_number = 0;  // The last chunk of the outbox that the service has stored.
  Lsn lsn;  // Where the stream continues, once all chunks of that chunk's transaction are stored.

  // An offset of release 0.2.0 lacks the following fields, which then have these defaults.
  ServerIdentity server;  // `lsn` belongs to it.
  uint64_t cluster_id = 0;
  uint64_t update_count = 0;    // At most the number that the source has stored in that cluster.
  IdRange link_ids = kAllIds;   // Contains every link that the source has put.
  uint64_t write_number = 0;    // Makes the offset of a running connector change each second.
  uint64_t address_hash = 0;    // Connection::HashConfiguredAddresses, or 0 if it is unknown.
  uint64_t generation_id = 0;   // Of that cluster.
  uint64_t incarnation_id = 0;  // ReadIncarnationId.
  uint64_t database_oid = 0;

  std::string ToString() const;
  // Returns nullopt for the offset of another kind of source.
  static std::optional<SyncOffset> Parse(const std::string& text);
};

struct SyncOwner {
  std::string id;              // Random.
  uint64_t start_time_us = 0;  // Exceeds that of the process that it has replaced.
};

// The only row of the table `state`.
struct SyncState {
  uint64_t format_version = 2;
  std::string schema_id;      // Random. A dump or a copy of the database keeps it.
  SyncOwner owner;            // The process that has started last.
  std::string database_id;    // ReadDatabaseId at the last copy.
  std::string configuration;  // The table and the columns of the last copy.
  // ReadSchemaFingerprint at the last copy. Empty while a copy is due.
  std::string fingerprint;
  uint64_t copy_number = 0;    // Of the last committed copy, or 0.
  uint64_t timeline = 0;       // Of the last copy. 0 in a state that only release 0.2.0 has used.
  uint64_t cluster_id = 0;     // Of the last copy or resumption. 0 as for `timeline`.
  uint64_t generation_id = 0;  // Of that cluster.
  // The last transaction of the outbox has the chunks after `base_chunk_number`, up to
  // `last_chunk_number`. It applies to a service at `base_offset`, and ends at `end_lsn`.
  std::string base_offset;
  uint64_t base_chunk_number = 0;
  uint64_t last_chunk_number = 0;
  Lsn end_lsn;

  // See GetMappedLinkIdRange.
  bool HasOwnLinkIdRange() const { return format_version >= 2; }
  bool IsReadableByPreviousRelease() const { return format_version == 1; }
};

enum class SyncLock : uint8_t { kLinks, kTreeTable, kCopyReader, kSlotCreation };

// Distinguishes a database from its dumps and from all other databases, but not from its standbys.
std::string ReadDatabaseId(Connection& connection);
// Changes with each event by which the schema can lose committed transactions: a promotion, the
// restore of a dump, or a restart, which may be from an earlier image of the server's files.
uint64_t ReadIncarnationId(Connection& connection, const std::string& schema);
// Throws InputError if another role owns the schema or one of its tables or functions.
void ValidateSchemaOwner(Connection& connection, const std::string& schema);
std::optional<SyncState> FindState(Connection& connection, const std::string& schema);
// Throws std::runtime_error if the schema has been dropped.
SyncState ReadState(Connection& connection, const std::string& schema);

// Deletes all rows, and frees their space. TRUNCATE would wait for the end of a running pg_dump.
void ClearTable(Connection& connection, const std::string& table);

// Release 0.2.0 assumes that a copy is one transaction. It would delete the links of an incomplete
// copy's keys, which may belong to another writer, and count that copy's chunks as its own. The
// trigger removes both in the statement by which that release takes ownership.
void CreateRollbackTrigger(Connection& connection, const std::string& schema);

// Creates the schema if necessary, takes SyncLock::kLinks, replaces SyncState::owner, and ends the
// predecessor's session that writes the tree table.
SyncOwner TakeOwnership(Connection& connection, const std::string& schema);
// Takes SyncLock::kLinks as AcquireLock does, repeats a TakeOwnership that a failover has lost, and
// ends the sessions of an earlier copy.
void RenewOwnership(Connection& connection, const std::string& schema, const SyncOwner& owner);
// Takes the lock for the life of the connection, and ends the session that holds it. Throws
// std::runtime_error if another process has called TakeOwnership since `owner` was returned.
void AcquireLock(Connection& connection, const std::string& schema, SyncLock lock,
                 const SyncOwner& owner);
// Whether a connector follows the table in this database. The schema must exist.
bool HasConnectedOwner(Connection& connection, const std::string& schema);

}  // namespace spantree::postgres
