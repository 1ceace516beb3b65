// Distinct integer types, so that the compiler rejects a version passed as an epoch.
#pragma once

#include <fmt/format.h>

#include <compare>
#include <cstddef>
#include <cstdint>
#include <ostream>

namespace spantree {

// A bijective mixing function (the MurmurHash3 finalizer). Slot placement depends on it, so it is
// part of the on-disk format.
constexpr uint64_t MixBits(uint64_t bits) {
  bits = (bits ^ (bits >> 33)) * 0xff51afd7ed558ccdULL;
  bits = (bits ^ (bits >> 33)) * 0xc4ceb9fe1a85ec53ULL;
  return bits ^ (bits >> 33);
}

uint64_t DrawIdHashSeed();
// Clients choose their ids and names, and could make a fixed hash collide. So every table that is
// keyed by them uses this seed, which differs between processes. No result, file or message may
// depend on it, and so none on the iteration order of such a table.
inline const uint64_t kIdHashSeed = DrawIdHashSeed();

// A bijection, and independent of the slot of a link.
inline uint64_t HashClientId(uint64_t id) { return MixBits(id ^ kIdHashSeed); }

// For Boost's tables, which mix the result themselves.
struct ClientIdHash {
  size_t operator()(uint64_t id) const { return id ^ kIdHashSeed; }
};

template <class Tag, class Integer>
struct StrongInteger {
  Integer value = 0;

  constexpr StrongInteger() = default;
  constexpr explicit StrongInteger(Integer initial_value) : value(initial_value) {}

  friend constexpr auto operator<=>(StrongInteger, StrongInteger) = default;
  friend constexpr StrongInteger operator+(StrongInteger base, Integer offset) {
    return StrongInteger(base.value + offset);
  }
  friend constexpr Integer operator-(StrongInteger left, StrongInteger right) {
    return left.value - right.value;
  }
  friend size_t hash_value(StrongInteger id) { return ClientIdHash()(id.value); }
  friend std::ostream& operator<<(std::ostream& out, StrongInteger id) { return out << id.value; }
};

using LinkId = StrongInteger<struct LinkIdTag, uint64_t>;
using SiteId = StrongInteger<struct SiteIdTag, uint64_t>;
// The number of updates applied. Version 0 is the empty graph.
using Version = StrongInteger<struct VersionTag, uint64_t>;
// The number of deltas committed. Epoch 0 is the empty forest.
using Epoch = StrongInteger<struct EpochTag, uint64_t>;
// An index into the Euler tour. Position 0 is the virtual root, and no splice moves it.
using TourPosition = StrongInteger<struct TourPositionTag, uint32_t>;
using SessionId = StrongInteger<struct SessionIdTag, uint64_t>;

}  // namespace spantree

template <class Tag, class Integer>
struct fmt::formatter<spantree::StrongInteger<Tag, Integer>> : fmt::formatter<Integer> {
  auto format(spantree::StrongInteger<Tag, Integer> id, fmt::format_context& context) const {
    return fmt::formatter<Integer>::format(id.value, context);
  }
};
