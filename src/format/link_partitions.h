// Compares two sets of links that need not fit in memory.
//
// The links are partitioned by the hash of their id. Above 32 MiB they spill to an unnamed file in
// $TMPDIR, at 32 bytes each, and the comparison holds 1/512 of both sets at a time.
#pragma once

#include <functional>
#include <optional>
#include <span>
#include <vector>

#include "format/unnamed_file.h"
#include "graph/tree_snapshot.h"

namespace spantree {

// Every failure of the temporary file is a std::system_error.
class LinkPartitions {
 public:
  // `name` is for error messages.
  explicit LinkPartitions(std::string name, size_t links_per_block = 2048)
      : name_(std::move(name)), links_per_block_(links_per_block) {}

  void AddLinks(std::span<const Link> links);

  uint64_t link_count() const { return link_count_; }
  const TotalCost& total_cost() const { return total_cost_; }

  // Passes the difference from this set to `new_links` to `on_part`, in non-empty parts. Throws
  // InputError if a set has a link id twice.
  void FindDiff(const LinkPartitions& new_links,
                const std::function<void(const TreeDiffPart&)>& on_part) const;

 private:
  static constexpr int kPartitionBits = 9;

  struct Partition {
    std::vector<Link> links;
    std::vector<off_t> block_offsets;
  };

  void ReadPartition(size_t index, std::vector<Link>& links) const;
  [[noreturn]] void RejectRepeatedId(LinkId id) const;

  std::string name_;
  size_t links_per_block_;
  std::vector<Partition> partitions_{1 << kPartitionBits};
  std::optional<UnnamedFile> file_;
  uint64_t link_count_ = 0;
  TotalCost total_cost_;
};

}  // namespace spantree
