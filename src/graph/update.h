// Updates, their effect on one link, and their encoding in the log and on the network.
#pragma once

#include <functional>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "graph/link.h"
#include "graph/slot.h"

namespace spantree {

inline constexpr size_t kMaxUpdatesPerRequest = 1'000'000;
// Clients divide an input that need not be atomic into requests of this size. The fixed timeouts
// and memory reserves of a node cover such a request. A larger one gets more time, and is admitted
// only if the replicas have the memory for it.
inline constexpr size_t kUpdatesPerBatch = 100'000;

constexpr uint64_t CountUpdatesBeyondBatch(uint64_t update_count) {
  return update_count > kUpdatesPerBatch ? update_count - kUpdatesPerBatch : 0;
}

enum class Operation : uint8_t { kPut, kDelete, kReprice };

// Fields that `operation` does not use are zero.
struct Update {
  Operation operation = Operation::kPut;
  Link link;

  static Update MakePut(const Link& link) { return {Operation::kPut, link}; }
  static Update MakeDelete(LinkId id) { return {Operation::kDelete, {.id = id}}; }
  static Update MakeReprice(LinkId id, Cost cost) {
    return {Operation::kReprice, {.id = id, .cost = cost}};
  }

  friend bool operator==(const Update&, const Update&) = default;
};

// The part of a request in a bulk run (docs/updates.md), which holds only puts. A client asks for
// kContinuation or kEnd, and the log decides.
enum class BulkRole : uint16_t { kNone, kStart, kContinuation, kEnd };

// The consecutive versions of one accepted request, both inclusive.
struct VersionRange {
  Version first;
  Version last;

  friend bool operator==(const VersionRange&, const VersionRange&) = default;
};

// Applies `update` to the state of its link; nullopt is an absent link.
inline void ApplyUpdate(const Update& update, std::optional<Link>& link) {
  if (update.operation == Operation::kPut) {
    link = update.link;
  } else if (update.operation == Operation::kDelete) {
    link.reset();
  } else if (link) {
    link->cost = update.link.cost;
  }
}

// The net effect of an epoch on one link. Shards and forests must agree on it.
enum class Change : uint8_t {
  kNone,
  kRemoved,
  kCheaper,   // Same site_a and site_b.
  kDearer,    // Same site_a and site_b.
  kNewSites,  // Created or moved. Exchanging site_a and site_b counts as a move.
};

inline Change ClassifyChange(const std::optional<Link>& before, const std::optional<Link>& after) {
  if (before == after) return Change::kNone;
  if (!after) return Change::kRemoved;
  if (!before || before->site_a != after->site_a || before->site_b != after->site_b) {
    return Change::kNewSites;
  }
  return after->cost < before->cost ? Change::kCheaper : Change::kDearer;
}

// An update is encoded as its operation byte, then little-endian 64-bit fields: the link id, the
// cost key (put, reprice) and the two sites (put). Encodings can be concatenated.
void AppendEncodedUpdate(const Update& update, std::string& output);
std::string EncodeUpdates(std::span<const Update> updates);
void AppendDecodedUpdates(std::string_view encoded, std::vector<Update>& output);
// Appends each encoded update to the string of its slot.
void AppendUpdatesBySlot(std::string_view encoded, std::span<std::string> slot_updates);
void AppendUpdatesOfSlot(std::string_view encoded, Slot slot, std::string& output);
std::vector<Update> DecodeUpdates(std::string_view encoded);
void VisitEncodedUpdates(std::string_view encoded,
                         const std::function<void(Operation, LinkId)>& visit);
bool EncodesOnlyPuts(std::string_view encoded);
bool EncodesAnyPut(std::string_view encoded);
// For untrusted input, which the functions above do not accept. Returns the number of updates.
// Throws InputError for an unknown operation, an invalid cost key or a truncated update.
size_t ValidateEncodedUpdates(std::string_view encoded);

}  // namespace spantree
