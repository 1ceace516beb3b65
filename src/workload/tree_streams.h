// The update streams that target tree links.
#pragma once

#include <deque>

#include "workload/partition_stream.h"

namespace spantree::workload {

// Deletes or raises a link of the initial tree, or restores one. No link ever becomes cheaper than
// it was initially, so by the cut rule every unmodified link of the initial tree is in the current
// tree: each update hits it, without the stream maintaining a dynamic tree.
class TreeHitStream : public PartitionStream {
 public:
  // `tree_links` is a subset of the initial tree.
  TreeHitStream(const Workload& workload, const std::vector<uint32_t>& tree_links,
                double delete_share, Partition stream_partition)
      : PartitionStream(workload, stream_partition),
        delete_share_(delete_share),
        intact_links_(SelectOwnedLinks(tree_links)),
        max_modified_count_(intact_links_.size() / 5) {}

  // A tenth of the tree is modified in the steady state, so a link is seldom restored within the
  // epoch that modified it, where the two updates would cancel.
  Update DrawUpdate() override {
    if (random().DrawBelow(max_modified_count_) < modified_links_.size()) {
      return MakeRestore(intact_links_.emplace_back(random().TakeElement(modified_links_)));
    }
    const uint32_t link_index = modified_links_.emplace_back(random().TakeElement(intact_links_));
    return random().DrawBool(delete_share_) ? MakeDelete(link_index)
                                            : DrawReprice(link_index, 1.1, 3);
  }

 private:
  const double delete_share_;
  std::vector<uint32_t> intact_links_;
  std::vector<uint32_t> modified_links_;
  const uint64_t max_modified_count_;
};

// Every second update deletes or raises one of `central_links`, or restores the one that was
// modified first. Few are modified at a time, since each such cut moves the middle of the tree. The
// other updates are those of `other_stream`, which must touch other links.
class CentralCutStream : public PartitionStream {
 public:
  // `central_links` is a subset of the initial tree, and its first links are drawn most often.
  CentralCutStream(const Workload& workload, const std::vector<uint32_t>& central_links,
                   Partition stream_partition, std::unique_ptr<UpdateStream> other_stream)
      : PartitionStream(workload, stream_partition),
        central_links_(SelectOwnedLinks(central_links)),
        is_modified_(central_links_.size()),
        max_modified_count_(std::min<uint64_t>(1 + stream_partition.GetShare(kMaxModifiedCount),
                                               (central_links_.size() + 7) / 8)),
        other_stream_(std::move(other_stream)) {}

  Update DrawUpdate() override {
    if (update_count_++ % 2 == 1 || central_links_.empty()) return other_stream_->DrawUpdate();
    if (modified_ranks_.size() == max_modified_count_) {
      const size_t rank = modified_ranks_.front();
      modified_ranks_.pop_front();
      is_modified_[rank] = false;
      return MakeRestore(central_links_[rank]);
    }
    size_t rank = 0;
    do {
      const double uniform = random().DrawReal();
      rank = static_cast<size_t>(uniform * uniform * uniform * central_links_.size());
    } while (is_modified_[rank]);
    is_modified_[rank] = true;
    modified_ranks_.push_back(rank);
    return random().DrawBool(0.5) ? MakeDelete(central_links_[rank])
                                  : DrawReprice(central_links_[rank], 1.1, 3);
  }

 private:
  // Over all partitions. At 50,000 updates/s a link is restored after 0.3 s, so in a later epoch.
  static constexpr uint64_t kMaxModifiedCount = 4'000;

  const std::vector<uint32_t> central_links_;
  std::vector<bool> is_modified_;  // By index in `central_links_`.
  const uint64_t max_modified_count_;
  std::deque<size_t> modified_ranks_;
  const std::unique_ptr<UpdateStream> other_stream_;
  uint64_t update_count_ = 0;
};

// Deletes or raises each of `links` in turn, then restores them in reverse order, and repeats.
class WithdrawalStream : public PartitionStream {
 public:
  WithdrawalStream(const Workload& workload, const std::vector<uint32_t>& links,
                   Partition stream_partition)
      : PartitionStream(workload, stream_partition), links_(SelectOwnedLinks(links)) {
    if (links_.empty()) {
      throw InputError(fmt::format("stream {} of {} owns none of the {} links to withdraw",
                                   stream_partition.index, stream_partition.count, links.size()));
    }
  }

  Update DrawUpdate() override {
    const uint64_t index = update_count_++ % (2 * links_.size());
    if (index >= links_.size()) return MakeRestore(links_[2 * links_.size() - 1 - index]);
    return random().DrawBool(0.5) ? MakeDelete(links_[index]) : DrawReprice(links_[index], 10, 30);
  }

 private:
  const std::vector<uint32_t> links_;
  uint64_t update_count_ = 0;
};

// Draws the partition's updates of each round.
class TreeRaiseStream : public PartitionStream {
 public:
  TreeRaiseStream(const Workload& workload, RaiseRounds& rounds, Partition stream_partition)
      : PartitionStream(workload, stream_partition), rounds_(rounds) {}

  Update DrawUpdate() override {
    while (true) {
      if (visited_count_ == changes_.size()) {
        changes_ = rounds_.GetRound(next_round_index_++);
        visited_count_ = 0;
      }
      const auto [link_index, cost_units] = changes_[visited_count_++];
      if (!partition().OwnsLink(link_index)) continue;
      if (cost_units == RaiseRounds::kDeletedCostUnits) return MakeDelete(link_index);
      return Update::MakeReprice(graph().GetLinkId(link_index), MakeCost(cost_units));
    }
  }

 private:
  RaiseRounds& rounds_;
  size_t next_round_index_ = 0;
  std::span<const RaiseRounds::LinkChange> changes_;  // Of the current round.
  size_t visited_count_ = 0;
};

// One burst deletes or raises random links of the initial tree, and the next one restores them.
class TreeBurstStream : public PartitionStream {
 public:
  TreeBurstStream(const Workload& workload, Partition stream_partition)
      : PartitionStream(workload, stream_partition),
        tree_links_(SelectOwnedLinks(workload.initial_tree())),
        burst_size_(stream_partition.GetShare(workload.GetBurstSize())) {}

  Update DrawUpdate() override {
    const uint64_t index = update_count_ % burst_size_;
    if (update_count_++ / burst_size_ % 2 == 1) return MakeRestore(tree_links_[index]);
    // One step of a Fisher-Yates shuffle.
    std::swap(tree_links_[index],
              tree_links_[index + random().DrawBelow(tree_links_.size() - index)]);
    return random().DrawBool(0.5) ? MakeDelete(tree_links_[index])
                                  : DrawReprice(tree_links_[index], 1.1, 3);
  }

 private:
  std::vector<uint32_t> tree_links_;  // The first `burst_size_` belong to the current burst.
  const uint64_t burst_size_;
  uint64_t update_count_ = 0;
};

// Deletes and restores each of `tree_links` in turn, so that each delete cuts the initial tree.
class SingleCutStream : public PartitionStream {
 public:
  SingleCutStream(const Workload& workload, const std::vector<uint32_t>& tree_links,
                  Partition stream_partition)
      : PartitionStream(workload, stream_partition), tree_links_(SelectOwnedLinks(tree_links)) {
    if (tree_links_.empty()) {
      throw InputError(fmt::format("stream {} of {} owns none of the {} links to cut",
                                   stream_partition.index, stream_partition.count,
                                   tree_links.size()));
    }
  }

  Update DrawUpdate() override {
    const uint32_t link_index = tree_links_[update_count_ / 2 % tree_links_.size()];
    return update_count_++ % 2 == 0 ? MakeDelete(link_index) : MakeRestore(link_index);
  }

 private:
  const std::vector<uint32_t> tree_links_;
  uint64_t update_count_ = 0;
};

// Repeats: delete up to 50 of `middle_links` together, restore them half a period later. A cut
// reshapes the tree, so the links are in its middle again only once all are restored. The other
// updates reprice non-tree links above their initial cost, which leaves the middle where it is.
class MiddleCutStream : public PartitionStream {
 public:
  MiddleCutStream(const Workload& workload, const std::vector<uint32_t>& middle_links,
                  Partition stream_partition)
      : PartitionStream(workload, stream_partition),
        middle_links_(SelectOwnedLinks(middle_links)),
        is_tree_link_(graph().link_count()) {
    for (const uint32_t link_index : workload.initial_tree()) is_tree_link_[link_index] = true;
  }

  Update DrawUpdate() override {
    const uint64_t phase = update_count_++ % kPeriodUpdates;
    if (phase == 0) ChooseCuts();
    const uint64_t cut_index = phase % (kPeriodUpdates / 2);
    if (cut_index < cuts_.size()) {
      return phase == cut_index ? MakeDelete(cuts_[cut_index]) : MakeRestore(cuts_[cut_index]);
    }
    while (true) {
      const uint64_t link_index = random().DrawBool(kZipfShare)
                                      ? random().DrawZipf(graph().link_count())
                                      : random().DrawBelow(graph().link_count());
      if (partition().OwnsLink(link_index) && !is_tree_link_[link_index]) {
        return DrawReprice(link_index, 1, 1.2);
      }
    }
  }

 private:
  static constexpr uint64_t kPeriodUpdates = 1000;
  static constexpr size_t kMaxCutCount = 50;

  // Prefers expensive links, such as those between clusters: their replacement is found last.
  void ChooseCuts() {
    cuts_.clear();
    const size_t draw_count = std::min(kMaxCutCount, (middle_links_.size() + 1) / 2);
    for (size_t draw = 0; draw < draw_count; ++draw) {
      const auto rank =
          static_cast<size_t>(std::pow(random().DrawReal(), 3) * middle_links_.size());
      const uint32_t link_index = middle_links_[middle_links_.size() - 1 - rank];
      if (std::ranges::count(cuts_, link_index) == 0) cuts_.push_back(link_index);
    }
  }

  const std::vector<uint32_t> middle_links_;
  std::vector<bool> is_tree_link_;
  std::vector<uint32_t> cuts_;
  uint64_t update_count_ = 0;
};

}  // namespace spantree::workload
