#include "verify/history.h"

#include <algorithm>

#include "graph/radix_sort.h"

namespace spantree::verify {

uint32_t SiteTable::InsertSite(SiteId id) {
  const auto [entry, is_new] = indexes_.try_emplace(id.value, ids_.size());
  if (is_new) ids_.push_back(id);
  return entry->second;
}

std::optional<uint32_t> SiteTable::FindSite(SiteId id) const {
  const auto entry = indexes_.find(id.value);
  return entry == indexes_.end() ? std::nullopt : std::optional(entry->second);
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

  RadixSort(records, GetBucket);
  for (auto begin = records.begin(); begin != records.end();) {
    const size_t bucket = GetBucket(*begin);
    const auto end = std::find_if(
        begin, records.end(), [&](const Record& record) { return GetBucket(record) != bucket; });
    const std::lock_guard lock(locks_->buckets[bucket]);
    for (; begin != end; ++begin) AppendRecord(*begin, buckets_[bucket]);
  }
  const std::lock_guard lock(locks_->ranges);
  ranges_.insert(ranges_.end(), ranges.begin(), ranges.end());
  update_count_ += records.size();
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
    if (!bucket.empty()) link_ids.push_back(bucket.back().back().link_id);
  }
  return link_ids;
}

}  // namespace spantree::verify
