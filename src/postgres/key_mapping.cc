#include "postgres/key_mapping.h"

#include <xxhash.h>

#include <algorithm>

namespace spantree::postgres {
namespace {

// The top three bits. Ids are positive bigints, and differ from small ids and those of site names.
// This tag, the hash function and its seeds are part of the stored format.
constexpr uint64_t kMappedIdTag = uint64_t{0b011} << 61;
// 136 MiB.
constexpr size_t kMaxCachedKeyCount = 6'500'000;

}  // namespace

// Several sources share their sites, but not their links.
KeyMapping::KeyMapping(const SyncOptions& options, Subject subject)
    : connection_(options.database),
      subject_(subject),
      table_(options.GetObjectName() + (subject == Subject::kLinks ? ".link_keys" : ".site_keys")),
      seed_(subject == Subject::kLinks ? XXH3_64bits(options.source.data(), options.source.size())
                                       : 0) {
  // The outbox commits later, which flushes the log before any id reaches the service.
  connection_.Execute("SET synchronous_commit = off");
  const SqlRows rows =
      connection_.Execute(fmt::format("SELECT key, id FROM {} WHERE is_rehashed", table_));
  for (int row = 0; row < rows.GetRowCount(); ++row) {
    rehashed_ids_.emplace(rows.GetText(row, 0), rows.GetInteger(row, 1));
  }
}

void KeyMapping::AssignIds(ChangeBatch& batch) {
  std::vector<RowKey*> keys;
  std::vector<std::string_view> new_keys;
  const auto add_key = [&](RowKey& key, bool may_be_new) {
    keys.push_back(&key);
    if (may_be_new) new_keys.push_back(key.text);
  };
  for (RowChange& change : batch.changes) {
    if (subject_ == Subject::kLinks) {
      if (change.old_key) add_key(*change.old_key, false);
      if (change.new_key) add_key(*change.new_key, !change.keeps_key);
      continue;
    }
    for (RowChange::Site& site : change.sites) {
      if (site.key) add_key(*site.key, AddToCache(site.key->text));
    }
  }
  RecordKeys(std::move(new_keys));
  for (RowKey* const key : keys) {
    const auto entry = rehashed_ids_.find(key->text);
    key->id = entry == rehashed_ids_.end() ? HashKey(key->text, 0) : entry->second;
  }
}

void KeyMapping::RecordKeys(std::vector<std::string_view> keys) {
  for (uint64_t rehash_count = 0; !keys.empty(); ++rehash_count) {
    std::vector<std::pair<uint64_t, std::string_view>> entries;
    for (const std::string_view key : std::exchange(keys, {})) {
      entries.emplace_back(HashKey(key, rehash_count), key);
      if (rehash_count > 0) rehashed_ids_[std::string(key)] = entries.back().first;
    }
    std::ranges::sort(entries);  // In the order of the index.
    SqlArray id_array;
    SqlArray key_array;
    for (const auto& [id, key] : entries) {
      id_array.AddId(id);
      key_array.AddText(key);
    }
    const std::initializer_list<std::string> parameters = {id_array.Finish(), key_array.Finish()};
    const SqlRows insertion = connection_.Execute(
        fmt::format("INSERT INTO {} SELECT unnest($1::bigint[]), unnest($2::text[]), {} "
                    "ON CONFLICT DO NOTHING",
                    table_, rehash_count > 0),
        parameters);
    if (insertion.GetAffectedRowCount() == entries.size()) return;
    const SqlRows collisions = connection_.Execute(fmt::format(R"(
        SELECT number - 1
        FROM unnest($1::bigint[], $2::text[]) WITH ORDINALITY AS batch(id, key, number)
        JOIN {} stored USING (id) WHERE stored.key <> batch.key)",
                                                               table_),
                                                   parameters);
    for (int row = 0; row < collisions.GetRowCount(); ++row) {
      keys.push_back(entries.at(collisions.GetInteger(row, 0)).second);
    }
  }
}

uint64_t KeyMapping::HashKey(std::string_view key, uint64_t rehash_count) const {
  return kMappedIdTag | XXH3_64bits_withSeed(key.data(), key.size(), seed_ + rehash_count) >> 3;
}

bool KeyMapping::AddToCache(std::string_view key) {
  if (cache_.size() == kMaxCachedKeyCount) cache_.clear();
  const XXH128_hash_t hash = XXH3_128bits(key.data(), key.size());
  return cache_.emplace(hash.low64, hash.high64).second;
}

}  // namespace spantree::postgres
