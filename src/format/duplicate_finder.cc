#include "format/duplicate_finder.h"

#include <fcntl.h>

#include <algorithm>
#include <boost/unordered/unordered_flat_set.hpp>
#include <system_error>

#include "graph/parallel_for.h"

namespace spantree {
namespace {

const char* GetTemporaryDirectory() {
  const char* const directory = std::getenv("TMPDIR");
  return directory == nullptr ? P_tmpdir : directory;
}

[[noreturn]] void ThrowFileError(int error_number) {
  throw std::system_error(error_number, std::generic_category(),
                          fmt::format("cannot keep the link ids in a temporary file in TMPDIR={}",
                                      GetTemporaryDirectory()));
}

}  // namespace

void DuplicateFinder::AddIds(std::span<const LinkId> ids) {
  for (const LinkId id : ids) {
    Partition& partition = partitions_[MixBits(id.value) >> (64 - kPartitionBits)];
    partition.ids.push_back(id);
    if (partition.ids.size() == ids_per_block_) SpillBlock(partition);
  }
}

void DuplicateFinder::SpillBlock(Partition& partition) {
  if (!file_) {
    file_.emplace(open(GetTemporaryDirectory(), O_TMPFILE | O_RDWR, 0600));
    if (file_->get() < 0) ThrowFileError(errno);
  }
  const auto block_bytes = static_cast<ssize_t>(ids_per_block_ * sizeof(LinkId));
  const ssize_t written_bytes = write(file_->get(), partition.ids.data(), block_bytes);
  if (written_bytes != block_bytes) ThrowFileError(written_bytes < 0 ? errno : ENOSPC);
  partition.block_offsets.push_back(std::exchange(file_bytes_, file_bytes_ + block_bytes));
  partition.ids.clear();
}

std::optional<LinkId> DuplicateFinder::FindDuplicate(size_t thread_count) const {
  std::vector<std::optional<LinkId>> duplicates(partitions_.size());
  RunInParallel(partitions_.size(), thread_count,
                [&](size_t index) { duplicates[index] = SearchPartition(partitions_[index]); });
  return std::ranges::max(duplicates);
}

std::optional<LinkId> DuplicateFinder::SearchPartition(const Partition& partition) const {
  boost::unordered_flat_set<LinkId> seen_ids;
  seen_ids.reserve(partition.ids.size() + partition.block_offsets.size() * ids_per_block_);
  std::vector<LinkId> block = partition.ids;
  for (auto offset = partition.block_offsets.begin();; ++offset) {
    for (const LinkId id : block) {
      if (!seen_ids.insert(id).second) return id;
    }
    if (offset == partition.block_offsets.end()) return std::nullopt;
    block.resize(ids_per_block_);
    const auto block_bytes = static_cast<ssize_t>(ids_per_block_ * sizeof(LinkId));
    const ssize_t read_bytes = pread(file_->get(), block.data(), block_bytes, *offset);
    if (read_bytes != block_bytes) ThrowFileError(read_bytes < 0 ? errno : EIO);
  }
}

}  // namespace spantree
