#include "verify/history.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "graph/check.h"
#include "graph/radix_sort.h"

namespace spantree::verify {

void SiteTable::ReserveSites(size_t site_count) {
  indexes_.reserve(site_count);
  ids_.reserve(site_count);
}

uint32_t SiteTable::InsertSite(SiteId id) {
  const auto [entry, is_new] = indexes_.try_emplace(id.value, ids_.size());
  if (is_new) ids_.push_back(id);
  return entry->second;
}

std::optional<uint32_t> SiteTable::FindSite(SiteId id) const {
  const auto entry = indexes_.find(id.value);
  return entry == indexes_.end() ? std::nullopt : std::optional(entry->second);
}

void History::SetInitialGraph(std::shared_ptr<const InitialGraph> graph) {
  SPANTREE_CHECK(update_count_ == 0, "update_count={}", update_count_);
  const uint32_t site_count = graph->GetSiteCount();
  sites_.ReserveSites(site_count);
  for (uint32_t index = 0; index < site_count; ++index) sites_.InsertSite(graph->GetSiteId(index));
  SPANTREE_CHECK(sites_.size() == site_count, "{} sites have {} ids", site_count, sites_.size());
  update_count_ = graph->GetRowCount();
  ranges_.push_back({Version(1), Version(update_count_)});
  initial_graph_ = std::move(graph);
}

void History::StoreInitialRows(Version min_version, size_t thread_count) {
  if (!initial_graph_) return;
  LinkIdFilter updated_links(CountRecords());
  for (const auto& chunk : std::views::join(buckets_)) {
    for (const Record& record : chunk) updated_links.InsertId(record.link_id);
  }
  SelectRows(
      *std::exchange(initial_graph_, nullptr), updated_links, min_version, thread_count,
      [&](std::span<const InitialGraph::Row> rows) {
        std::vector<Record> records;
        records.reserve(rows.size());
        for (const auto& [key, site_a, site_b, version] : rows) {
          records.push_back({key.id, version.value, Operation::kPut, key.cost, site_a, site_b});
        }
        InsertRecords(records);
      });
}

uint64_t History::CountRecords() const {
  uint64_t record_count = 0;
  for (const auto& chunk : std::views::join(buckets_)) record_count += chunk.size();
  return record_count;
}

void History::AddUpdates(Version first_version, std::span<const Update> updates) {
  if (updates.empty()) return;
  AddRequests({{{first_version, first_version + (updates.size() - 1)}}}, updates);
}

void History::AddRequests(std::span<const VersionRange> ranges, std::span<const Update> updates) {
  std::vector<Record> records;
  records.reserve(updates.size());
  for (const VersionRange& range : ranges) {
    for (uint64_t version = range.first.value; version <= range.last.value; ++version) {
      const Update& update = updates[records.size()];
      records.push_back({update.link.id, version, update.operation, update.link.cost});
    }
  }
  AssignSites(updates, records);
  InsertRecords(records);
  const std::lock_guard lock(locks_->ranges);
  ranges_.insert(ranges_.end(), ranges.begin(), ranges.end());
  update_count_ += records.size();
}

void History::InsertRecords(std::vector<Record>& records) {
  RadixSort(records, GetBucket);
  for (auto begin = records.begin(); begin != records.end();) {
    const size_t bucket = GetBucket(*begin);
    const auto end = std::find_if(
        begin, records.end(), [&](const Record& record) { return GetBucket(record) != bucket; });
    const std::lock_guard lock(locks_->buckets[bucket]);
    for (; begin != end; ++begin) AppendRecord(*begin, buckets_[bucket]);
  }
}

void History::AppendRecord(const Record& record, Bucket& bucket) {
  constexpr size_t kMaxChunkSizeBits = 13;
  if (bucket.empty() || bucket.back().size() == bucket.back().capacity()) {
    const size_t chunk_size = size_t{1} << std::min(bucket.size(), kMaxChunkSizeBits);
    bucket.emplace_back().reserve(chunk_size);
  }
  bucket.back().push_back(record);
}

// Most sites are known, and are found under the shared lock.
void History::AssignSites(std::span<const Update> updates, std::span<Record> records) {
  std::vector<std::pair<SiteId, uint32_t*>> sites;
  for (size_t index = 0; index < records.size(); ++index) {
    if (updates[index].operation != Operation::kPut) continue;
    sites.emplace_back(updates[index].link.site_a, &records[index].site_a);
    sites.emplace_back(updates[index].link.site_b, &records[index].site_b);
  }
  {
    const std::shared_lock lock(locks_->sites);
    std::erase_if(sites, [&](const auto& site) {
      const std::optional<uint32_t> site_index = sites_.FindSite(site.first);
      *site.second = site_index.value_or(0);
      return site_index.has_value();
    });
  }
  if (sites.empty()) return;
  const std::lock_guard lock(locks_->sites);
  for (const auto& [id, site_index] : sites) *site_index = sites_.InsertSite(id);
}

Version History::CheckVersions() {
  std::ranges::sort(ranges_, {}, &VersionRange::first);
  Version last;
  for (const VersionRange& range : ranges_) {
    if (range.first <= last) {
      throw VerificationFailure(
          fmt::format("version {} was acknowledged for two updates", range.first));
    }
    if (range.first != last + 1) {
      throw VerificationFailure(fmt::format(
          "versions {} to {} belong to no acknowledged update: a request was applied twice, or a "
          "writer's records are missing",
          last + 1, range.first.value - 1));
    }
    last = range.last;
  }
  return last;
}

std::vector<LinkId> History::SampleLinkIds() const {
  std::vector<LinkId> link_ids;
  for (const Bucket& bucket : buckets_) {
    if (!bucket.empty()) {
      link_ids.push_back(bucket.back().back().link_id);
    } else if (initial_graph_) {
      link_ids.push_back(
          initial_graph_->GetRow(MixBits(link_ids.size()) % initial_graph_->GetRowCount()).key.id);
    }
  }
  return link_ids;
}

}  // namespace spantree::verify
