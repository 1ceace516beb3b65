#include "raft/entry.h"

#include <algorithm>

#include "graph/check.h"

namespace spantree {

void Entry::ReleasePayload() {
  if (header.kind == EntryKind::kCommand || !payload) return;
  if (const size_t byte_count = GetWriteEffectsBytes(header); byte_count > 0) {
    retained_effects = std::make_shared<const std::string>(*payload, 0, byte_count);
  }
  payload.reset();
}

wire::WriteEffects Entry::DecodeWriteEffects() const {
  wire::WriteEffects effects;
  if (const auto byte_count = static_cast<int>(GetWriteEffectsBytes(header)); byte_count > 0) {
    const std::string& bytes = payload ? *payload : *retained_effects;
    SPANTREE_CHECK(
        byte_count <= std::ssize(bytes) && effects.ParseFromArray(bytes.data(), byte_count),
        "index={} byte_count={}", header.index, byte_count);
  }
  return effects;
}

std::string_view Entry::GetUpdates() const {
  return std::string_view(*payload).substr(GetWriteEffectsBytes(header));
}

Entry MakeEntry(const EntryHeader& previous, EntryKind kind, std::string payload) {
  const EntryHeader header = {.term = previous.term,
                              .index = previous.index + 1,
                              .application_state = previous.application_state,
                              .kind = kind,
                              .payload_bytes = static_cast<uint32_t>(payload.size()),
                              .payload_hash = ComputeChecksum(payload)};
  return {header, std::make_shared<const std::string>(std::move(payload))};
}

Entry MakeWriteEntry(const EntryHeader& previous, const wire::WriteEffects& effects,
                     std::string encoded_updates) {
  const std::string prefix = effects.SerializeAsString();
  if (!prefix.empty()) {
    // An insertion would double the capacity, which the log's cache does not account for.
    std::string payload;
    payload.reserve(prefix.size() + encoded_updates.size());
    payload.append(prefix).append(encoded_updates).swap(encoded_updates);
  }
  Entry entry = MakeEntry(previous, EntryKind::kUpdates, std::move(encoded_updates));
  entry.header.coordinator = static_cast<uint32_t>(prefix.size());
  return entry;
}

bool HasAllPayloads(std::span<const Entry> entries) {
  return std::ranges::all_of(entries, [](const Entry& entry) { return entry.payload != nullptr; });
}

std::shared_ptr<const Snapshot> DecodeSnapshot(std::string encoded) {
  if (encoded.empty()) return std::make_shared<const Snapshot>();
  wire::LogSnapshot snapshot;
  SPANTREE_CHECK(snapshot.ParseFromString(encoded), "byte_count={}", encoded.size());
  return std::make_shared<const Snapshot>(
      Snapshot{DecodeStruct<EntryHeader>(snapshot.last_header()), std::move(encoded),
               snapshot.members(), snapshot.history()});
}

wire::LogPosition EncodePosition(LogPosition position) {
  wire::LogPosition encoded;
  encoded.set_term(position.term);
  encoded.set_index(position.index);
  return encoded;
}

LogPosition DecodePosition(const wire::LogPosition& position) {
  return {position.term(), position.index()};
}

}  // namespace spantree
