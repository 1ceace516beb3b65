// The entries that Raft orders. It reads only the member lists and timelines in commands.
#pragma once

#include <array>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "io/checksum.h"
#include "io/runtime.h"
#include "io/struct_codec.h"

namespace spantree {

using Term = uint64_t;
using LogIndex = uint64_t;  // The first entry has index 1.

// Ordered as Raft compares logs: the greater last position is more up to date.
struct LogPosition {
  Term term = 0;
  LogIndex index = 0;

  friend auto operator<=>(const LogPosition&, const LogPosition&) = default;
};

// The application defines the other values.
enum class EntryKind : uint16_t {
  kCommand,       // The payload is a wire::LogCommand; an empty one is a no-op.
  kPrefixedData,  // The first EntryHeader::prefix_bytes of the payload always stay in memory.
};

// Stored and sent as it is laid out.
struct EntryHeader {
  Term term = 0;
  LogIndex index = 0;
  std::array<uint64_t, 4> application_state{};  // Raft's own entries repeat their predecessor's.
  EntryKind kind = EntryKind::kCommand;
  uint16_t application_flags = 0;
  uint32_t payload_bytes = 0;
  uint64_t payload_hash = 0;
  std::array<uint32_t, 5> application_fields{};
  uint32_t prefix_bytes = 0;  // In other kinds than kPrefixedData, one more application field.

  LogPosition GetPosition() const { return {term, index}; }
  uint32_t GetPrefixBytes() const { return kind == EntryKind::kPrefixedData ? prefix_bytes : 0; }
};
static_assert(sizeof(EntryHeader) == 88);

struct EntryLocation {
  uint64_t segment = 0;
  uint64_t offset = 0;

  friend auto operator<=>(const EntryLocation&, const EntryLocation&) = default;
};

struct Entry {
  EntryHeader header;
  // Null if it is on disk only. The payload of a command is always in memory.
  std::shared_ptr<const std::string> payload;
  EntryLocation location;                              // Set once the entry is durable.
  std::shared_ptr<const std::string> retained_prefix;  // Of a released payload.

  size_t GetByteCount() const { return sizeof(header) + header.payload_bytes; }
  // Frees the payload, apart from its prefix. It has no effect on a command.
  void ReleasePayload();
  std::string_view GetPrefix() const;
  // Returns the payload after the prefix. It requires `payload`.
  std::string_view GetBody() const;
};

using EncodedIncarnations = google::protobuf::RepeatedPtrField<wire::MemberIncarnation>;

// The state after the entries through `last_header`, which are discarded.
struct Snapshot {
  EntryHeader last_header;
  std::string encoded;               // A wire::LogSnapshot; empty for the initial state.
  wire::LogMembers members;          // A copy from `encoded`.
  wire::History history;             // The same.
  EncodedIncarnations incarnations;  // The same.
};

// Returns the entry that follows `previous` and has its application_state.
Entry MakeEntry(const EntryHeader& previous, EntryKind kind, std::string payload);

bool HasAllPayloads(std::span<const Entry> entries);

std::shared_ptr<const Snapshot> DecodeSnapshot(std::string encoded);
wire::LogPosition EncodePosition(LogPosition position);
LogPosition DecodePosition(const wire::LogPosition& position);

}  // namespace spantree
