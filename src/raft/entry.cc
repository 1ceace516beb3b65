#include "raft/entry.h"

#include <algorithm>

#include "graph/check.h"

namespace spantree {

void Entry::ReleasePayload() {
  if (header.kind == EntryKind::kCommand || !payload) return;
  if (header.GetPrefixBytes() > 0)
    retained_prefix = std::make_shared<const std::string>(GetPrefix());
  payload.reset();
}

std::string_view Entry::GetPrefix() const {
  const size_t byte_count = header.GetPrefixBytes();
  if (byte_count == 0) return {};
  const std::string& bytes = payload ? *payload : *retained_prefix;
  SPANTREE_CHECK(byte_count <= bytes.size(), "index={} prefix_bytes={}", header.index, byte_count);
  return {bytes.data(), byte_count};
}

std::string_view Entry::GetBody() const {
  return std::string_view(*payload).substr(header.GetPrefixBytes());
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

bool HasAllPayloads(std::span<const Entry> entries) {
  return std::ranges::all_of(entries, [](const Entry& entry) { return entry.payload != nullptr; });
}

std::shared_ptr<const Snapshot> DecodeSnapshot(std::string encoded) {
  if (encoded.empty()) return std::make_shared<const Snapshot>();
  wire::LogSnapshot snapshot;
  SPANTREE_CHECK(snapshot.ParseFromString(encoded), "byte_count={}", encoded.size());
  return std::make_shared<const Snapshot>(
      Snapshot{DecodeStruct<EntryHeader>(snapshot.last_header()), std::move(encoded),
               snapshot.members(), snapshot.history(), snapshot.incarnations()});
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
