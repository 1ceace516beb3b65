// Ids for text and UUID keys. An id is a hash of its key, so an update needs no lookup. A table in
// PostgreSQL records each id with its key, which reveals collisions: the later key is hashed again.
// The tables of other sources count too; see peer_keys.h. Within one database, a lock orders the
// insertions. Between databases, each source repeats its lookup after its insertion, so at least
// one of two concurrent ones sees the other, and exits before it uses that id.
// The table's rows never change, so they need not be atomic with anything else.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <boost/unordered/unordered_flat_set.hpp>

#include "postgres/connection.h"
#include "postgres/peer_keys.h"
#include "postgres/source_table.h"
#include "postgres/sync_state.h"

namespace spantree::postgres {

// The ids that the link keys of the source `name` get in a schema of format 2. The ranges of two
// sources are equal or disjoint. In format 1, all sources have one range, so their ids can collide.
IdRange GetMappedLinkIdRange(std::string_view name);

// Whether the service has links with the ids that a sample of the table's keys has in format 1.
// They remain from a removed connector, and would get a second id in format 2.
bool HasLinksOfFormat1(Connection reader, const SyncOptions& options, const SourceTable& table);

class KeyMapping {
 public:
  enum class Subject : uint8_t { kLinks, kSites };

  KeyMapping(const Connection& sibling, const SyncOptions& options, const SyncState& state,
             Subject subject);

  // Records the new keys of the subject, and sets the ids of all. The keys have the database's
  // encoding, and an id is the hash of the UTF-8 text.
  void AssignIds(ChangeBatch& batch);
  // Makes AssignIds compare the keys that it has seen with other sources' keys again.
  void ClearCache() { cache_.clear(); }

  const IdRange& id_range() const { return id_range_; }

 private:
  void ConvertToUtf8(std::span<RowKey* const> keys);
  void RecordKeys(std::vector<std::string_view> keys);
  // Returns the keys that need another id. Throws InputError if a recorded key has a conflict.
  std::vector<std::string_view> RecordEntries(std::span<const KeyEntry> entries, bool is_rehashed);
  [[noreturn]] void RejectEntry(const KeyEntry& entry, std::string_view conflict) const;
  // Inserts the (id, key) rows of `batch_query`, unless a source of this database has given that id
  // to another key. Returns the number of new rows, or nullopt if a source was added or removed
  // during the call.
  std::optional<uint64_t> InsertKeys(std::string_view batch_query, bool is_rehashed);
  uint64_t HashKey(std::string_view key, uint64_t rehash_count) const;
  // Returns false if the key was in the cache.
  bool AddToCache(std::string_view key);

  Connection connection_;
  PeerDatabases peer_databases_;
  Subject subject_;
  std::string schema_;
  std::string table_name_;  // The same in the schemas of all sources.
  std::string table_;
  uint64_t seed_;
  IdRange id_range_;
  bool needs_conversion_ = false;
  boost::unordered_flat_map<std::string, uint64_t> rehashed_ids_;
  // The 128-bit hashes of site keys that are already recorded.
  boost::unordered_flat_set<std::pair<uint64_t, uint64_t>> cache_;
};

}  // namespace spantree::postgres
