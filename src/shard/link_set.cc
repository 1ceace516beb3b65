#include "shard/link_set.h"

#include <boost/unordered/unordered_flat_set.hpp>

#include "shard/net_changes.h"

namespace spantree {
namespace {

// A set of sites, behind a bitmap that rejects most other sites with one multiplication.
class SiteFilter {
 public:
  explicit SiteFilter(std::span<const SiteId> sites)
      : sites_(sites.begin(), sites.end()),
        words_(std::bit_ceil(std::max<size_t>(sites.size() / 2, 512))),
        shift_(58 - std::countr_zero(words_.size())) {
    for (const SiteId site : sites)
      words_[GetBitIndex(site) / 64] |= uint64_t{1} << (GetBitIndex(site) % 64);
  }

  bool ContainsSite(SiteId site) const {
    const uint64_t index = GetBitIndex(site);
    return ((words_[index / 64] >> (index % 64)) & 1) != 0 && sites_.contains(site);
  }

 private:
  uint64_t GetBitIndex(SiteId site) const { return (site.value * 0x9e3779b97f4a7c15ULL) >> shift_; }

  boost::unordered_flat_set<SiteId> sites_;
  std::vector<uint64_t> words_;
  int shift_;
};

LinkBitmap SelectLinks(const Tier& tier, const SiteFilter& filter) {
  const std::span<const Link> links = tier.segment().links();
  LinkBitmap is_rejected(links.size());
  for (size_t index = 0; index < links.size(); ++index) {
    if (filter.ContainsSite(links[index].site_a) || filter.ContainsSite(links[index].site_b)) {
      is_rejected.ClearBit(index);
    }
  }
  LinkBitmap is_selected = tier.is_live();
  is_selected.ClearBits(is_rejected);
  return is_selected;
}

// The next selected link of one tier.
struct TierCursor {
  // Returns false at the end of the tier.
  bool SeekLink(size_t first_index) {
    index = is_selected->FindSetBit(first_index);
    return index < links.size();
  }
  LinkKey GetNextKey() const { return GetKey(links[index]); }

  std::span<const Link> links;
  const LinkBitmap* is_selected;
  size_t index = 0;
};

}  // namespace

LinkSet::LinkSet(std::span<const Tier> tiers) {
  for (const Tier& tier : tiers) {
    if (tier.live_count() > 0)
      tiers_.emplace_back(tier).SetRelabelledSegment({tier.segment().table});
  }
}

std::vector<uint32_t> LinkSet::ApplyUpdates(std::span<const Update> updates) {
  const NetChanges net_changes(tiers_, updates);
  std::vector<SegmentEntry> entries;
  for (const NetChange& change : net_changes.changes()) {
    if (change.change == Change::kNone) continue;
    if (change.tier_index != NetChange::kAbsent)
      tiers_[change.tier_index].RemoveLink(change.link_index);
    if (change.after) entries.push_back({&*change.after, {}});
  }
  if (!entries.empty()) tiers_.emplace_back(GetIdentitySplice(), SortIntoSegment(entries));
  return net_changes.no_op_indexes();
}

void LinkSet::SelectSites(std::vector<SiteId> sites) {
  if (!sites_) sites_ = std::move(sites);
}

const LinkBitmap& LinkSet::GetSelectedLinks(size_t tier_index) {
  if (!sites_) return tiers_[tier_index].is_live();
  if (selected_links_.empty()) {
    const SiteFilter filter(*sites_);
    for (const Tier& tier : tiers_) selected_links_.push_back(SelectLinks(tier, filter));
  }
  return selected_links_[tier_index];
}

uint64_t LinkSet::CountLinks() {
  uint64_t link_count = 0;
  for (size_t index = 0; index < tiers_.size(); ++index) {
    link_count += GetSelectedLinks(index).CountSetBits(0, tiers_[index].segment().links().size());
  }
  return link_count;
}

std::vector<Link> LinkSet::ReadLinks(LinkKey last_key, size_t max_link_count) {
  std::vector<TierCursor> cursors;
  for (size_t index = 0; index < tiers_.size(); ++index) {
    const std::span<const Link> links = tiers_[index].segment().links();
    TierCursor cursor{links, &GetSelectedLinks(index)};
    if (cursor.SeekLink(std::ranges::upper_bound(links, last_key, {},
                                                 [](const Link& link) { return GetKey(link); }) -
                        links.begin())) {
      cursors.push_back(cursor);
    }
  }
  // Most links are in one tier, so the order of the cursors seldom changes.
  std::ranges::sort(cursors, std::greater(), &TierCursor::GetNextKey);
  std::vector<Link> links;
  while (!cursors.empty() && links.size() < max_link_count) {
    TierCursor& lightest = cursors.back();
    links.push_back(lightest.links[lightest.index]);
    if (!lightest.SeekLink(lightest.index + 1)) {
      cursors.pop_back();
      continue;
    }
    for (size_t index = cursors.size() - 1;
         index > 0 && cursors[index - 1].GetNextKey() < cursors[index].GetNextKey(); --index) {
      std::swap(cursors[index - 1], cursors[index]);
    }
  }
  return links;
}

std::vector<Link> FindLiveLinks(std::span<const Tier> tiers, std::span<const LinkId> ids) {
  std::vector<Link> links;
  for (const auto [tier_index, link_index] : LocateLinks(tiers, ids)) {
    if (tier_index == TierLocation::kAbsent) continue;
    links.push_back(tiers[tier_index].segment().links()[link_index]);
  }
  return links;
}

}  // namespace spantree
