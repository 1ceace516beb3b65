#include "postgres/key_mapping.h"

#include <xxhash.h>

#include <algorithm>
#include <bit>
#include <boost/algorithm/hex.hpp>

#include "format/fields.h"
#include "graph/check.h"
#include "postgres/service_client.h"

namespace spantree::postgres {
namespace {

// Ids are positive bigints, and differ from small ids and those of site names. These ranges, the
// hash function and its seeds are part of the stored format.
constexpr IdRange kMappedIdRange = {int64_t{0b011} << 61, INT64_MAX};
// Of one source's link ids. 400 million keys then have about 2,300 collisions.
constexpr int kSourceIdBitCount = 45;
// 136 MiB.
constexpr size_t kMaxCachedKeyCount = 6'500'000;

uint64_t HashSourceName(std::string_view name) { return XXH3_64bits(name.data(), name.size()); }

// The size of `range` is a power of two.
uint64_t HashIntoRange(std::string_view key, uint64_t seed, const IdRange& range) {
  const uint64_t hash = XXH3_64bits_withSeed(key.data(), key.size(), seed);
  return range.min + (hash >> std::countl_zero<uint64_t>(range.max - range.min));
}

std::string FormatBatchQuery(std::span<const KeyEntry> entries,
                             const KeyConflicts& omitted_entries) {
  SqlArray ids;
  SqlArray keys;
  for (size_t index = 0; index < entries.size(); ++index) {
    if (omitted_entries.contains(index)) continue;
    ids.AddId(entries[index].first);
    keys.AddText(entries[index].second);
  }
  return fmt::format("SELECT unnest({}::bigint[]) AS id, unnest({}::text[]) AS key",
                     QuoteLiteral(ids.Finish()), QuoteLiteral(keys.Finish()));
}

}  // namespace

bool HasLinksOfFormat1(Connection reader, const SyncOptions& options, const SourceTable& table) {
  ServiceClient service(options.client);
  if (service.ReadVersion() == Version(0)) return false;
  // A key that needs a conversion to UTF-8 only fails to match.
  LinksQuery query;
  const auto add_ids = [&](const ChangeBatch& batch) {
    for (const RowChange& row : batch.changes) {
      query.link_ids.emplace_back(HashIntoRange(row.new_key.value_or(RowKey()).text,
                                                HashSourceName(options.source), kMappedIdRange));
    }
  };
  reader.Execute("BEGIN READ ONLY");
  ReadAllRows(reader, table, add_ids, kMaxLinksPerQuery);
  if (query.link_ids.empty()) return false;
  const auto answer = service.Await<boost::json::value>(
      [&](const auto& callback) { service.client.AnswerAnalysis(query, callback); });
  return std::ranges::any_of(answer.at("results").as_array(),
                             [](const auto& result) { return !result.at("link").is_null(); });
}

IdRange GetMappedLinkIdRange(std::string_view name) {
  constexpr int64_t kMask = (int64_t{1} << kSourceIdBitCount) - 1;
  const int64_t id = kMappedIdRange.min | static_cast<int64_t>(HashSourceName(name) >> 3);
  return {id & ~kMask, id | kMask};
}

// Several sources share their sites, but not their links.
KeyMapping::KeyMapping(const Connection& sibling, const SyncOptions& options,
                       const SyncState& state, Subject subject)
    : connection_(sibling.OpenSibling()),
      peer_databases_(connection_, options),
      subject_(subject),
      schema_(options.GetObjectName()),
      table_name_(subject == Subject::kLinks ? "link_keys" : "site_keys"),
      table_(schema_ + '.' + table_name_),
      seed_(subject == Subject::kLinks ? HashSourceName(options.source) : 0),
      id_range_(subject == Subject::kLinks && state.HasOwnLinkIdRange()
                    ? GetMappedLinkIdRange(options.source)
                    : kMappedIdRange) {
  needs_conversion_ =
      connection_.Execute("SELECT getdatabaseencoding() <> pg_client_encoding()").GetBool(0, 0);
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
  std::vector<const RowKey*> new_keys;
  const auto add_key = [&](RowKey& key, bool may_be_new) {
    keys.push_back(&key);
    if (may_be_new) new_keys.push_back(&key);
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
  if (needs_conversion_) ConvertToUtf8(keys);
  std::vector<std::string_view> new_texts;
  new_texts.reserve(new_keys.size());
  for (const RowKey* const key : new_keys) new_texts.push_back(key->text);
  if (new_texts.empty()) peer_databases_.CloseConnections();
  RecordKeys(std::move(new_texts));
  for (RowKey* const key : keys) {
    const auto entry = rehashed_ids_.find(key->text);
    key->id = entry == rehashed_ids_.end() ? HashKey(key->text, 0) : entry->second;
  }
}

// Every encoding of a database extends ASCII.
void KeyMapping::ConvertToUtf8(std::span<RowKey* const> keys) {
  std::vector<RowKey*> converted_keys;
  SqlArray texts;
  for (RowKey* const key : keys) {
    if (std::ranges::all_of(key->text, [](unsigned char byte) { return byte < 0x80; })) continue;
    converted_keys.push_back(key);
    texts.AddText(boost::algorithm::hex(key->text));
  }
  if (texts.IsEmpty()) return;
  try {
    const SqlRows rows = connection_.Execute(
        "SELECT convert_from(decode(unnest($1::text[]), 'hex'), getdatabaseencoding())",
        {texts.Finish()});
    for (int row = 0; row < rows.GetRowCount(); ++row) {
      converted_keys[row]->text = rows.GetText(row, 0);
    }
  } catch (const TransientError&) {
    throw;
  } catch (const std::runtime_error& error) {
    if (converted_keys.size() > 1) {
      for (RowKey* const key : converted_keys) ConvertToUtf8({&key, 1});
    }
    throw InputError(fmt::format(
        "the {} key {} has no equivalent in UTF-8 ({}). Nothing of its transaction is stored; "
        "correct its rows, then run this command once with --recopy",
        subject_ == Subject::kLinks ? "link" : "site", QuoteValue(converted_keys[0]->text),
        error.what()));
  }
}

void KeyMapping::RecordKeys(std::vector<std::string_view> keys) {
  // Their first id would be free again once the source with the colliding key is removed.
  if (!rehashed_ids_.empty()) {
    std::erase_if(keys,
                  [&](std::string_view key) { return rehashed_ids_.contains(std::string(key)); });
  }
  for (uint64_t rehash_count = 0; !keys.empty(); ++rehash_count) {
    std::vector<KeyEntry> entries;
    for (const std::string_view key : std::exchange(keys, {})) {
      entries.emplace_back(HashKey(key, rehash_count), key);
      if (rehash_count > 0) rehashed_ids_[std::string(key)] = entries.back().first;
    }
    std::ranges::sort(entries);  // In the order of the index.
    keys = RecordEntries(entries, rehash_count > 0);
  }
}

std::vector<std::string_view> KeyMapping::RecordEntries(std::span<const KeyEntry> entries,
                                                        bool is_rehashed) {
  const KeyLookup lookup = {table_name_, entries, id_range_,
                            subject_ == Subject::kSites && !is_rehashed,
                            id_range_ != kMappedIdRange};
  KeyConflicts conflicts;
  peer_databases_.FindConflicts(lookup, conflicts);
  const std::string batch_query = FormatBatchQuery(entries, /*omitted_entries=*/{});
  const std::string insertion_query =
      conflicts.empty() ? batch_query : FormatBatchQuery(entries, conflicts);
  std::optional<uint64_t> inserted_count;
  while (!inserted_count) inserted_count = InsertKeys(insertion_query, is_rehashed);
  if (inserted_count > 0) peer_databases_.FindConflicts(lookup, conflicts);

  std::vector<std::string_view> unrecorded_keys;
  if (inserted_count < entries.size()) {
    // Release 0.2.0 has recorded its keys without a lookup.
    FindKeyConflicts(connection_, lookup, table_, conflicts);
    const SqlRows indexes = connection_.Execute(fmt::format(R"(
        SELECT number - 1 FROM ({}, generate_series(1, {}) AS number) AS batch
        WHERE NOT EXISTS (SELECT FROM {} stored WHERE stored.id = batch.id AND stored.key = batch.key))",
                                                            batch_query, entries.size(), table_));
    for (int row = 0; row < indexes.GetRowCount(); ++row) {
      const size_t index = indexes.GetInteger(row, 0);
      unrecorded_keys.push_back(entries[index].second);
      conflicts.erase(index);
    }
  }
  if (!conflicts.empty()) RejectEntry(entries[conflicts.begin()->first], conflicts.begin()->second);
  return unrecorded_keys;
}

// With its row in the registry, each copy would delete the other source's link.
void KeyMapping::RejectEntry(const KeyEntry& entry, std::string_view conflict) const {
  const auto& [id, key] = entry;
  std::string sql = fmt::format("DELETE FROM {} WHERE id = {};", table_, id);
  if (subject_ == Subject::kLinks)
    sql += fmt::format(" DELETE FROM {}.links WHERE id = {};", schema_, id);
  throw InputError(fmt::format(
      "the key {} has the id {} in {}, but {}. To give it a new id, run \"{}\", then run this "
      "command and the other source's connector once with --recopy",
      QuoteValue(key), id, table_, conflict, sql));
}

// The lock orders the insertions of all sources, except between those with ranges of their own. One
// message takes and releases it, so a connector that is paused or cut off cannot retain it.
std::optional<uint64_t> KeyMapping::InsertKeys(std::string_view batch_query, bool is_rehashed) {
  const std::vector<std::string> other_tables = ListKeyTables(connection_, table_name_, table_);
  SqlArray table_array;
  std::string conditions;
  for (const std::string& table : other_tables) {
    table_array.AddText(table);
    // The first condition is evaluated once. OFFSET keeps the planner from hashing the whole table.
    conditions += fmt::format(R"(
        AND ((SELECT min(id) > {2} FROM {0} WHERE id >= {1}) IS NOT FALSE OR NOT EXISTS (
          SELECT FROM {0} other WHERE other.id = batch.id AND other.key <> batch.key OFFSET 0)))",
                              table, id_range_.min, id_range_.max);
    // Equal site keys need one id, even after the source with the colliding key is removed.
    if (subject_ == Subject::kSites && !is_rehashed)
      conditions +=
          fmt::format(" AND batch.key NOT IN (SELECT key FROM {} WHERE is_rehashed)", table);
  }
  try {
    const SqlRows result = connection_.Execute(fmt::format(
        R"(
        SELECT pg_advisory_xact_lock{}(hashtextextended('spantree.{}', 0));
        WITH tables AS (SELECT ARRAY({}) = {}::text[] AS are_unchanged),
        insertion AS (
          INSERT INTO {} SELECT id, key, {} FROM ({}) AS batch
          WHERE (TABLE tables) {} ON CONFLICT DO NOTHING RETURNING id)
        SELECT (SELECT count(*) FROM insertion) FROM tables WHERE are_unchanged)",
        id_range_ == kMappedIdRange ? "" : "_shared", table_name_,
        FormatKeyTablesQuery(table_name_, table_), QuoteLiteral(table_array.Finish()), table_,
        is_rehashed, batch_query, conditions));
    if (result.GetRowCount() == 0) return std::nullopt;
    return result.GetInteger(0, 0);
  } catch (const TransientError&) {
    throw;
  } catch (const std::runtime_error&) {
    if (ListKeyTables(connection_, table_name_, table_) == other_tables) throw;
    return std::nullopt;
  }
}

uint64_t KeyMapping::HashKey(std::string_view key, uint64_t rehash_count) const {
  return HashIntoRange(key, seed_ + rehash_count, id_range_);
}

bool KeyMapping::AddToCache(std::string_view key) {
  if (cache_.size() == kMaxCachedKeyCount) cache_.clear();
  const XXH128_hash_t hash = XXH3_128bits(key.data(), key.size());
  return cache_.emplace(hash.low64, hash.high64).second;
}

}  // namespace spantree::postgres
