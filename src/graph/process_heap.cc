#include "graph/process_heap.h"

#include <array>
#include <atomic>
#include <cstdlib>
#include <cstring>
#include <mutex>
#include <new>

#include "graph/free_ranges.h"
#include "graph/large_array.h"
#include "graph/page_pool.h"
#include "graph/thread_priority.h"

namespace spantree {
namespace {

using Range = FreeRanges::Range;

// A pooled block follows a header with the size of both, which is a multiple of kGranuleBytes.
constexpr size_t kHeaderBytes = 64;
constexpr size_t kGranuleBytes = 4096;
// Linux maps higher addresses only on request.
constexpr uint64_t kAddressCount = uint64_t{1} << 48;

// A bit per huge page of the address space: whether it is borrowed. FreeHeapBlock therefore takes
// no lock for a block from malloc. Only the written parts are resident.
std::array<std::atomic<uint64_t>, kAddressCount / kHugePageBytes / 64> borrowed_page_bits;

void MarkPages(Range pages, bool is_borrowed) {
  const size_t first_page = reinterpret_cast<uintptr_t>(pages.data()) / kHugePageBytes;
  for (size_t page = first_page; page < first_page + pages.size() / kHugePageBytes; ++page) {
    const uint64_t bit = uint64_t{1} << page % 64;
    if (is_borrowed) {
      borrowed_page_bits[page / 64] |= bit;
    } else {
      borrowed_page_bits[page / 64] &= ~bit;
    }
  }
}

bool IsPooledBlock(const void* block) {
  const auto address = reinterpret_cast<uintptr_t>(block);
  const size_t page = address / kHugePageBytes;
  return address % kGranuleBytes == kHeaderBytes && address < kAddressCount &&
         (borrowed_page_bits[page / 64] >> page % 64 & 1) != 0;
}

// Divides borrowed pages by best fit, and returns each page as soon as it is free.
class PageDivider {
 public:
  std::byte* TryAllocateRange(size_t byte_count) {
    {
      const std::scoped_lock lock(mutex_);
      if (std::byte* bytes = free_ranges_.TakeContiguousBytes(byte_count)) return bytes;
    }
    const size_t page_bytes = RoundUpToHugePage(byte_count);
    std::byte* bytes = TryBorrowPages(page_bytes);
    if (bytes == nullptr) return nullptr;
    MarkPages({bytes, page_bytes}, /*is_borrowed=*/true);
    FreeRange({bytes + byte_count, page_bytes - byte_count});
    return bytes;
  }

  void FreeRange(Range range) {
    std::unique_lock lock(mutex_);
    range = free_ranges_.TakeAdjacentRanges(range);
    const auto address = reinterpret_cast<uintptr_t>(range.data());
    const size_t head_bytes = std::min(RoundUpToHugePage(address) - address, range.size());
    const size_t tail_bytes = (range.size() - head_bytes) % kHugePageBytes;
    free_ranges_.AddRange(range.first(head_bytes));
    free_ranges_.AddRange(range.last(tail_bytes));
    lock.unlock();
    const Range pages = range.subspan(head_bytes, range.size() - head_bytes - tail_bytes);
    if (pages.empty()) return;
    MarkPages(pages, /*is_borrowed=*/false);
    ReturnPages(pages);
  }

 private:
  std::mutex mutex_;
  FreeRanges free_ranges_;  // Contains no whole page.
};

PageDivider& GetPageDivider() {
  // Never destroyed, because blocks are freed during static destruction.
  static auto* const divider = new PageDivider();
  return *divider;
}

void* TryAllocatePooledBlock(size_t byte_count) {
  // A background thread may be preempted for long while it holds a mutex, and no epoch waits for
  // it.
  if (GetBackgroundThreadFlag() || byte_count >= kAddressCount) return nullptr;
  const size_t range_bytes =
      (kHeaderBytes + byte_count + kGranuleBytes - 1) / kGranuleBytes * kGranuleBytes;
  std::byte* header = GetPageDivider().TryAllocateRange(range_bytes);
  if (header == nullptr) return nullptr;
  std::memcpy(header, &range_bytes, sizeof(range_bytes));
  return header + kHeaderBytes;
}

}  // namespace

void* AllocateHeapBlock(size_t byte_count) {
  if (byte_count >= kMinPooledBlockBytes) [[unlikely]] {
    if (void* block = TryAllocatePooledBlock(byte_count)) return block;
  }
  void* block = std::malloc(std::max<size_t>(byte_count, 1));
  if (block == nullptr) throw std::bad_alloc();
  return block;
}

void FreeHeapBlock(void* block) noexcept {
  if (!IsPooledBlock(block)) [[likely]]
    return std::free(block);
  std::byte* header = static_cast<std::byte*>(block) - kHeaderBytes;
  size_t range_bytes = 0;
  std::memcpy(&range_bytes, header, sizeof(range_bytes));
  GetPageDivider().FreeRange({header, range_bytes});
}

}  // namespace spantree
