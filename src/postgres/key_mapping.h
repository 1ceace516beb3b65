// Ids for text and UUID keys. An id is a hash of its key, so an update needs no lookup. A table in
// PostgreSQL records each id with its key, which reveals collisions: the later key is hashed again.
// The table's rows never change, so they need not be atomic with anything else.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <boost/unordered/unordered_flat_set.hpp>

#include "postgres/connection.h"
#include "postgres/row_change.h"

namespace spantree::postgres {

class KeyMapping {
 public:
  enum class Subject : uint8_t { kLinks, kSites };

  KeyMapping(const SyncOptions& options, Subject subject);

  // Records the new keys of the subject, and sets the ids of all.
  void AssignIds(ChangeBatch& batch);

 private:
  void RecordKeys(std::vector<std::string_view> keys);
  uint64_t HashKey(std::string_view key, uint64_t rehash_count) const;
  // Returns false if the key was in the cache.
  bool AddToCache(std::string_view key);

  Connection connection_;
  Subject subject_;
  std::string table_;
  uint64_t seed_;
  boost::unordered_flat_map<std::string, uint64_t> rehashed_ids_;
  // The 128-bit hashes of site keys that are already recorded.
  boost::unordered_flat_set<std::pair<uint64_t, uint64_t>> cache_;
};

}  // namespace spantree::postgres
