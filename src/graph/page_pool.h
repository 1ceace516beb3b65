// Lends the resident huge pages of freed large arrays (graph/large_array.cc) to the process heap.
// Borrowed pages count neither as mapped nor as retained array bytes. Thread-safe.
#pragma once

#include <cstddef>
#include <span>

namespace spantree {

// `byte_count` is a multiple of kHugePageBytes. Returns null if no such range is resident, if
// memory is short, or if the borrowed bytes would exceed a quarter of the mapped array bytes.
std::byte* TryBorrowPages(size_t byte_count);
// Takes any whole pages of a borrowed range.
void ReturnPages(std::span<std::byte> pages);
size_t GetBorrowedPageBytes();

}  // namespace spantree
