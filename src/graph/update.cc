#include "graph/update.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>

#include "graph/check.h"

namespace spantree {
namespace {

static_assert(std::endian::native == std::endian::little);

using Fields = std::array<uint64_t, 4>;

// Indexed by Operation.
constexpr std::array<size_t, 3> kFieldBytes = {32, 8, 16};

// Writes 1 + sizeof(Fields) bytes, and returns the length of the encoding. Fields are copied one by
// one, because a load that spans several recent stores stalls.
size_t WriteUpdate(const Update& update, char* output) {
  const Link& link = update.link;
  *output++ = static_cast<char>(update.operation);
  for (const uint64_t field : {link.id.value, static_cast<uint64_t>(link.cost.key()),
                               link.site_a.value, link.site_b.value}) {
    std::memcpy(output, &field, sizeof(field));
    output += sizeof(field);
  }
  return 1 + kFieldBytes[static_cast<size_t>(update.operation)];
}

// Removes the first update of `encoded`, and returns its bytes.
[[gnu::always_inline]] inline std::string_view PopUpdate(std::string_view& encoded) {
  const auto operation = static_cast<uint8_t>(encoded.front());
  SPANTREE_CHECK(operation < kFieldBytes.size() && kFieldBytes[operation] < encoded.size(),
                 "operation={} remaining_bytes={}", operation, encoded.size());
  const std::string_view bytes = encoded.substr(0, 1 + kFieldBytes[operation]);
  encoded.remove_prefix(bytes.size());
  return bytes;
}

// Returns 0 for a field that the operation lacks. Operations are unpredictable, so it has no
// branch.
uint64_t ReadField(std::string_view update_bytes, size_t index) {
  const size_t offset = index * sizeof(uint64_t);
  const uint64_t mask = -static_cast<uint64_t>(1 + offset < update_bytes.size());
  uint64_t field = 0;
  std::memcpy(&field, &update_bytes[1 + (offset & mask)], sizeof(field));
  return field & mask;
}

size_t CountUpdates(std::string_view encoded) {
  if (EncodesOnlyPuts(encoded)) return encoded.size() / (1 + sizeof(Fields));
  size_t update_count = 0;
  for (; !encoded.empty(); ++update_count) PopUpdate(encoded);
  return update_count;
}

}  // namespace

void AppendEncodedUpdate(const Update& update, std::string& output) {
  std::array<char, 1 + sizeof(Fields)> bytes;
  output.append(bytes.data(), WriteUpdate(update, bytes.data()));
}

std::string EncodeUpdates(std::span<const Update> updates) {
  // Histories retain the result and count only its size, so it has no spare capacity beyond the
  // bytes that WriteUpdate needs.
  size_t byte_count = sizeof(Fields);
  for (const Update& update : updates)
    byte_count += 1 + kFieldBytes[static_cast<size_t>(update.operation)];
  std::string output(byte_count, '\0');
  size_t size = 0;
  for (const Update& update : updates) size += WriteUpdate(update, &output[size]);
  output.resize(size);
  return output;
}

void AppendDecodedUpdates(std::string_view encoded, std::vector<Update>& output) {
  while (!encoded.empty()) {
    const std::string_view bytes = PopUpdate(encoded);
    Update& update = output.emplace_back();
    update.operation = static_cast<Operation>(bytes.front());
    update.link.id = LinkId(ReadField(bytes, 0));
    update.link.cost = Cost::FromKey(static_cast<int64_t>(ReadField(bytes, 1)));
    update.link.site_a = SiteId(ReadField(bytes, 2));
    update.link.site_b = SiteId(ReadField(bytes, 3));
  }
}

void AppendUpdatesBySlot(std::string_view encoded, std::span<std::string> slot_updates) {
  while (!encoded.empty()) {
    const std::string_view bytes = PopUpdate(encoded);
    slot_updates[GetSlotIndex(LinkId(ReadField(bytes, 0)), slot_updates.size())] += bytes;
  }
}

void AppendUpdatesOfSlot(std::string_view encoded, Slot slot, std::string& output) {
  while (!encoded.empty()) {
    const std::string_view bytes = PopUpdate(encoded);
    if (slot.ContainsLink(LinkId(ReadField(bytes, 0)))) output += bytes;
  }
}

std::vector<Update> DecodeUpdates(std::string_view encoded) {
  std::vector<Update> updates;
  updates.reserve(CountUpdates(encoded));
  AppendDecodedUpdates(encoded, updates);
  return updates;
}

void VisitEncodedUpdates(std::string_view encoded,
                         const std::function<void(Operation, LinkId)>& visit) {
  while (!encoded.empty()) {
    const std::string_view bytes = PopUpdate(encoded);
    visit(static_cast<Operation>(bytes.front()), LinkId(ReadField(bytes, 0)));
  }
}

bool EncodesOnlyPuts(std::string_view encoded) {
  for (size_t offset = 0; offset < encoded.size(); offset += 1 + sizeof(Fields)) {
    if (static_cast<Operation>(encoded[offset]) != Operation::kPut) return false;
  }
  return true;
}

bool EncodesAnyPut(std::string_view encoded) {
  while (!encoded.empty()) {
    if (static_cast<Operation>(PopUpdate(encoded).front()) == Operation::kPut) return true;
  }
  return false;
}

size_t ValidateEncodedUpdates(std::string_view encoded) {
  size_t update_count = 0;
  for (size_t offset = 0; offset < encoded.size(); ++update_count) {
    const auto reject = [&](std::string_view reason) {
      throw InputError(fmt::format("byte {} (row {}): {}", offset, update_count + 1, reason));
    };
    const auto operation = static_cast<uint8_t>(encoded[offset]);
    if (operation >= kFieldBytes.size()) reject(fmt::format("op {} is not 0, 1 or 2", operation));
    const size_t field_bytes = kFieldBytes[operation];
    if (field_bytes >= encoded.size() - offset) {
      reject(fmt::format("the body ends within the {} bytes of op {}", 1 + field_bytes, operation));
    }
    // A delete has no cost key; masking its link id instead avoids an unpredictable branch.
    const size_t key_offset = std::min(field_bytes - sizeof(int64_t), sizeof(int64_t));
    int64_t key = 0;
    std::memcpy(&key, &encoded[offset + 1 + key_offset], sizeof(key));
    key &= -static_cast<int64_t>(key_offset / sizeof(int64_t));
    if (!Cost::IsValidKey(key)) reject(fmt::format("cost key {} is out of range", key));
    offset += 1 + field_bytes;
  }
  return update_count;
}

}  // namespace spantree
