// The content types of request bodies.
#pragma once

#include <cstdint>
#include <string_view>

namespace spantree {

inline constexpr std::string_view kBytesContentType = "application/octet-stream";

// kBinary is the encoding of graph/update.h, which the server validates but need not convert.
enum class UpdateEncoding : uint8_t { kBinary, kCsv, kJson };

constexpr std::string_view GetContentType(UpdateEncoding encoding) {
  if (encoding == UpdateEncoding::kBinary) return "application/vnd.spantree.updates";
  return encoding == UpdateEncoding::kCsv ? "text/csv" : "application/json";
}

}  // namespace spantree
