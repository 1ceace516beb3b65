#pragma once

#include <cstdint>

namespace spantree {

// How the cut search reads the links. All modes return the same certificate.
enum class SearchMode : uint8_t {
  kAutomatic,  // kLevels until it has cost as much as kFlatScan would.
  kFlatScan,   // Every link.
  kLevels,     // Only the links near the boundaries of all groups but the largest, if there is a
               // position index.
};

}  // namespace spantree
