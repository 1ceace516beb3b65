// Random access to encoded updates (graph/update.h) that are all puts, like those of a bulk run.
#pragma once

#include <cstring>
#include <string_view>

#include "graph/check.h"
#include "graph/update.h"

namespace spantree {

inline constexpr size_t kEncodedPutBytes = 1 + 4 * sizeof(uint64_t);

inline size_t CountEncodedPuts(std::string_view encoded) {
  SPANTREE_CHECK(encoded.size() % kEncodedPutBytes == 0, "byte_count={}", encoded.size());
  return encoded.size() / kEncodedPutBytes;
}

inline Link DecodePut(std::string_view encoded, size_t index) {
  const char* const bytes = &encoded[index * kEncodedPutBytes];
  SPANTREE_CHECK(static_cast<Operation>(*bytes) == Operation::kPut, "index={}", index);
  const auto read_field = [bytes](size_t field_index) {
    uint64_t field = 0;
    std::memcpy(&field, bytes + 1 + field_index * sizeof(field), sizeof(field));
    return field;
  };
  return {LinkId(read_field(0)), SiteId(read_field(2)), SiteId(read_field(3)),
          Cost::FromKey(static_cast<int64_t>(read_field(1)))};
}

}  // namespace spantree
