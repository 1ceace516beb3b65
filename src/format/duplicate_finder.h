// Finds a repeated link id exactly, among more ids than fit in memory.
//
// Ids are partitioned by hash. Above 64 MiB they spill to an unnamed file in $TMPDIR, at 8 bytes
// each; the search then holds 1/512 of them per thread.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "format/unnamed_file.h"
#include "graph/ids.h"

namespace spantree {

// Both methods throw std::system_error if the temporary file fails.
class DuplicateFinder {
 public:
  explicit DuplicateFinder(size_t ids_per_block = 16'384) : ids_per_block_(ids_per_block) {}

  void AddIds(std::span<const LinkId> ids);
  std::optional<LinkId> FindDuplicate(size_t thread_count) const;

 private:
  static constexpr int kPartitionBits = 9;

  struct Partition {
    std::vector<LinkId> ids;
    std::vector<off_t> block_offsets;
  };

  void SpillBlock(Partition& partition);
  std::optional<LinkId> SearchPartition(const Partition& partition) const;

  size_t ids_per_block_;
  std::vector<Partition> partitions_{1 << kPartitionBits};
  std::optional<UnnamedFile> file_;
  uint64_t id_count_ = 0;
};

}  // namespace spantree
