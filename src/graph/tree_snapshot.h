// The snapshots of the tree that clients create, and the difference of two trees
// (docs/queries.md).
#pragma once

#include <chrono>
#include <optional>

#include "graph/change_kinds.h"

namespace spantree {

inline constexpr std::chrono::seconds kDefaultSnapshotTtl(300);
inline constexpr std::chrono::seconds kMaxSnapshotTtl(3600);

// A client may choose the upper bits of a snapshot's id. It then recognizes the snapshots that its
// attempts have created without a response.
inline constexpr int kSnapshotIdPrefixBitCount = 40;

inline uint64_t GetSnapshotIdPrefix(uint64_t snapshot_id) {
  return snapshot_id >> (64 - kSnapshotIdPrefixBitCount);
}

// The id is never 0.
inline uint64_t MakeSnapshotId(std::optional<uint64_t> prefix, uint64_t random_bits) {
  if (!prefix) return random_bits | 1;
  return (*prefix << (64 - kSnapshotIdPrefixBitCount)) |
         (random_bits >> kSnapshotIdPrefixBitCount) | 1;
}

// Several snapshots can have one version, which is readable until the last of them ends.
struct SnapshotInfo {
  Version version;
  uint64_t snapshot_id = 0;
  std::chrono::seconds ttl{};  // The remaining time, rounded up.
  uint64_t replica_count = 0;  // The forest replicas that hold it and have replied.

  friend bool operator==(const SnapshotInfo&, const SnapshotInfo&) = default;
};

// Some of the links in which two trees differ. A moved link leaves with its old sites and enters
// with its new ones.
struct TreeDiffPart {
  // Both have the same id.
  void AddLinkOfBothTrees(const Link& old_link, const Link& new_link) {
    if (old_link.site_a != new_link.site_a || old_link.site_b != new_link.site_b) {
      left.push_back(old_link);
      entered.push_back(new_link);
    } else if (old_link.cost != new_link.cost) {
      repriced_at_old_costs.push_back(old_link);
      repriced.push_back(new_link);
    }
  }
  void SortById() {
    for (std::vector<Link>* links : {&entered, &left, &repriced, &repriced_at_old_costs})
      std::ranges::sort(*links, {}, &Link::id);
  }
  ChangeKinds GetKinds() const { return {entered, left, repriced, repriced_at_old_costs}; }
  size_t CountLinks() const { return entered.size() + left.size() + repriced.size(); }

  std::vector<Link> entered;
  std::vector<Link> left;
  std::vector<Link> repriced;
  std::vector<Link> repriced_at_old_costs;  // In the same order.
};

struct TreeDiffCounts {
  void AddPart(const TreeDiffPart& part) {
    entered_count += part.entered.size();
    left_count += part.left.size();
    repriced_count += part.repriced.size();
  }

  uint64_t entered_count = 0;
  uint64_t left_count = 0;
  uint64_t repriced_count = 0;

  friend bool operator==(const TreeDiffCounts&, const TreeDiffCounts&) = default;
};

// The two trees of a difference.
struct TreeDiffHeader {
  Version from_version;
  Version version;
  TreeSummary before;
  TreeSummary after;
};

}  // namespace spantree
