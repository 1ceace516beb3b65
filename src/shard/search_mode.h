#pragma once

#include <cstdint>

namespace spantree {

// How the cut search reads the links. All modes return the same certificate.
enum class SearchMode : uint8_t {
  kAutomatic,  // The faster one for each search.
  kFlatScan,   // Every link.
  kIndex,      // The range indexes, without a work limit. A search first builds the missing ones.
};

}  // namespace spantree
