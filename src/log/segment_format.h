// The bytes of the log's files; docs/formats.md has the layout.
#pragma once

#include <optional>

#include "log/log_header.h"

namespace spantree {

inline constexpr uint64_t kLogFormatVersion = 4;
inline constexpr size_t kFileHeaderBytes = 24;
inline constexpr size_t kRecordHeaderBytes = sizeof(uint64_t) + sizeof(EntryHeader);
inline constexpr const char* kTermFileName = "term";
inline constexpr const char* kSnapshotFileName = "snapshot";
inline constexpr const char* kRepairSnapshotFileName = "snapshot.repair";
inline constexpr const char* kSyncedEndFileName = "end";

std::string GetSegmentName(uint64_t segment);
std::optional<uint64_t> ParseSegmentName(std::string_view name);

// Prepends the file header. A segment starts with the encoding of empty content.
std::string EncodeFile(std::string_view content);
// Returns the content, or nullopt if it is corrupt. Throws IoError for a later format version.
std::optional<std::string_view> DecodeFile(std::string_view bytes);
// Like DecodeFile, for content that is a message. Returns false if it is corrupt.
bool ParseFile(std::string_view bytes, google::protobuf::MessageLite& message);
// Reads only the file header, and does not verify its checksum. Returns 0 if there is none.
uint64_t ReadFormatVersion(std::string_view bytes);

// The checksum covers `location`, so a record is valid only where it was written.
std::string EncodeRecordHeader(const EntryHeader& header, EntryLocation location);
// Decodes the record at the start of `bytes`. Returns nullopt if it is incomplete or corrupt.
std::optional<Entry> DecodeRecord(std::string_view bytes, EntryLocation location);

// The member that writes a log.
struct LogOwner {
  uint64_t cluster_id = 0;
  NodeId node = 0;
};

// Ties a segment to its log. Records are valid at the same location in any other.
struct SegmentOrigin {
  LogOwner owner;
  uint64_t previous_segment_bytes = 0;  // 0 if the log lacks the segment with the previous number.
};

// A sync marker is written after a successful fsync. It proves that the bytes before it were
// durable, and so tells corruption from a torn write.
std::string EncodeSyncMarker(LogPosition last_position, EntryLocation location,
                             const SegmentOrigin& origin);
// Returns nullopt for the marker of an earlier release.
std::optional<SegmentOrigin> DecodeSegmentOrigin(const EntryHeader& header);
// Returns the last sync marker in the contents of a segment, even if it follows corrupt bytes.
std::optional<Entry> FindLastSyncMarker(std::string_view bytes, uint64_t segment);

}  // namespace spantree
