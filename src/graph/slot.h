// Slots divide the links by a hash of their ids.
//
// A slot is one of `count` equal ranges of the hash space, so its links never depend on a cluster
// map. Slots with the same count are disjoint. Messages carry `Slot::value`, while files and users
// see `Slot::index()`.
#pragma once

#include <map>
#include <span>
#include <vector>

#include "graph/ids.h"

namespace spantree {

inline constexpr uint64_t kSlotHashCount = uint64_t{1} << 32;
inline constexpr uint32_t kMaxSlotCount = UINT16_MAX;

// Within one slot the high bits of MixBits(link_id) are not uniform; hash tables must use others.
constexpr uint64_t GetSlotHash(LinkId link_id) { return MixBits(link_id.value) >> 32; }

// The index of the slot that stores `link_id`, among `slot_count` slots.
constexpr uint32_t GetSlotIndex(LinkId link_id, uint32_t slot_count) {
  return static_cast<uint32_t>((GetSlotHash(link_id) * slot_count) >> 32);
}

struct Slot {
  uint32_t value = 0;  // The form in messages. 0 is no slot.

  constexpr Slot() = default;
  constexpr explicit Slot(uint32_t encoded_value) : value(encoded_value) {}
  constexpr Slot(uint32_t index, uint32_t count) : value((count << 16) | index) {}

  constexpr uint32_t index() const { return value & UINT16_MAX; }
  constexpr uint32_t count() const { return value >> 16; }
  constexpr bool IsValid() const { return index() < count(); }

  // The slot's hashes are [first_hash(), end_hash()). Both require IsValid().
  constexpr uint64_t first_hash() const { return GetBoundary(index()); }
  constexpr uint64_t end_hash() const { return GetBoundary(index() + 1); }

  constexpr bool ContainsLink(LinkId link_id) const {
    return GetSlotIndex(link_id, count()) == index();
  }
  constexpr bool Overlaps(Slot other) const {
    return first_hash() < other.end_hash() && other.first_hash() < end_hash();
  }

  // By count, then by index.
  friend constexpr auto operator<=>(Slot, Slot) = default;
  friend std::ostream& operator<<(std::ostream& out, Slot slot) {
    return out << slot.index() << '/' << slot.count();
  }

 private:
  constexpr uint64_t GetBoundary(uint32_t slot_index) const {
    return (slot_index * kSlotHashCount + count() - 1) / count();
  }
};

inline constexpr Slot kWholeHashSpace(0, 1);

// Those of `slot_count` slots that overlap `slot`, in ascending order.
std::vector<Slot> ListOverlappingSlots(Slot slot, uint32_t slot_count);

// The union of the hash ranges of any slots.
class SlotCoverage {
 public:
  void AddSlot(Slot slot);

  bool ContainsSlot(Slot slot) const { return ContainsRange(slot.first_hash(), slot.end_hash()); }
  bool ContainsLink(LinkId link_id) const {
    return ContainsRange(GetSlotHash(link_id), GetSlotHash(link_id) + 1);
  }
  bool OverlapsSlot(Slot slot) const;
  bool IsComplete() const { return hash_count_ == kSlotHashCount; }
  // The covered fraction of the hash space.
  double GetFraction() const { return static_cast<double>(hash_count_) / kSlotHashCount; }

 private:
  bool ContainsRange(uint64_t first_hash, uint64_t end_hash) const;

  std::map<uint64_t, uint64_t> first_hashes_;  // By end hash. The ranges do not touch.
  uint64_t hash_count_ = 0;
};

}  // namespace spantree

template <>
struct fmt::formatter<spantree::Slot> : fmt::formatter<std::string_view> {
  static auto format(spantree::Slot slot, fmt::format_context& context) {
    return fmt::format_to(context.out(), "{}/{}", slot.index(), slot.count());
  }
};
