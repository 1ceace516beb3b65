#pragma once

#include <atomic>
#include <cstddef>

namespace spantree {

// A large part of a tree, which an old view can keep in memory after a rebuild has replaced it.
struct ReservablePart {
  // The views whose holders have reserved its memory; see ForestView::CreateReservedView.
  mutable std::atomic<size_t> reservation_count = 0;
};

}  // namespace spantree
