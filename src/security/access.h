#pragma once

#include <cstdint>

namespace spantree {

// What a route requires and what a token grants. Each level includes those before it.
enum class Access : uint8_t { kPublic, kRead, kWrite, kAdmin };

}  // namespace spantree
