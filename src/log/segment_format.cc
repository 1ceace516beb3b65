#include "log/segment_format.h"

#include <array>
#include <charconv>

#include "graph/array_codec.h"

namespace spantree {
namespace {

constexpr std::string_view kFileMagic = "SPTR-LOG";
// In a sync marker's payload_hash field, where a search can find it.
constexpr std::string_view kSyncMarkerMagic = "SPTRSYNC";
constexpr std::string_view kSegmentPrefix = "segment-";

struct FileHeader {
  uint64_t magic = 0;
  uint64_t version = 0;
  uint64_t checksum = 0;  // Of the content, seeded with `version`.
};
static_assert(sizeof(FileHeader) == kFileHeaderBytes);

uint64_t ComputeHeaderChecksum(std::string_view header, EntryLocation location) {
  return ComputeChecksum(header, MixBits(location.segment) + location.offset);
}

}  // namespace

std::string GetSegmentName(uint64_t segment) {
  return fmt::format("{}{:012}", kSegmentPrefix, segment);
}

std::optional<uint64_t> ParseSegmentName(std::string_view name) {
  if (!name.starts_with(kSegmentPrefix)) return std::nullopt;
  uint64_t segment = 0;
  std::from_chars(name.data() + kSegmentPrefix.size(), name.data() + name.size(), segment);
  return name == GetSegmentName(segment) ? std::optional(segment) : std::nullopt;
}

std::string EncodeFile(std::string_view content) {
  const FileHeader header = {DecodeStruct<uint64_t>(kFileMagic), kLogFormatVersion,
                             ComputeChecksum(content, kLogFormatVersion)};
  return std::string(GetStructBytes(header)).append(content);
}

std::optional<std::string_view> DecodeFile(std::string_view bytes) {
  if (bytes.size() < kFileHeaderBytes || !bytes.starts_with(kFileMagic)) return std::nullopt;
  const std::string_view content = bytes.substr(kFileHeaderBytes);
  const auto [magic, version, checksum] = DecodeStruct<FileHeader>(bytes);
  if (checksum != ComputeChecksum(content, version)) return std::nullopt;
  if (version > kLogFormatVersion) {
    throw IoError(
        fmt::format("the log has format version {}, but this program reads versions 1 to {}",
                    version, kLogFormatVersion));
  }
  return content;
}

bool ParseFile(std::string_view bytes, google::protobuf::MessageLite& message) {
  const std::optional<std::string_view> content = DecodeFile(bytes);
  return content && message.ParseFromArray(content->data(), static_cast<int>(content->size()));
}

uint64_t ReadFormatVersion(std::string_view bytes) {
  return bytes.size() >= kFileHeaderBytes ? DecodeStruct<FileHeader>(bytes).version : 0;
}

std::string EncodeRecordHeader(const EntryHeader& header, EntryLocation location) {
  const std::string_view bytes = GetStructBytes(header);
  return EncodeArray(std::array{ComputeHeaderChecksum(bytes, location)}).append(bytes);
}

std::optional<Entry> DecodeRecord(std::string_view bytes, EntryLocation location) {
  if (bytes.size() < kRecordHeaderBytes) return std::nullopt;
  const std::string_view header_bytes = bytes.substr(sizeof(uint64_t), sizeof(EntryHeader));
  if (DecodeStruct<uint64_t>(bytes) != ComputeHeaderChecksum(header_bytes, location)) {
    return std::nullopt;
  }
  const auto header = DecodeStruct<EntryHeader>(header_bytes);
  if (header.kind == kSyncMarkerEntry) return Entry{header, nullptr, location};
  const std::string_view payload = bytes.substr(kRecordHeaderBytes, header.payload_bytes);
  if (ComputeChecksum(payload) != header.payload_hash) return std::nullopt;
  return Entry{header, std::make_shared<const std::string>(payload), location};
}

std::string EncodeSyncMarker(LogPosition last_position, EntryLocation location,
                             const SegmentOrigin& origin) {
  return EncodeRecordHeader(ToEntryHeader({.term = last_position.term,
                                           .index = last_position.index,
                                           .kind = kSyncMarkerEntry,
                                           .payload_hash = DecodeStruct<uint64_t>(kSyncMarkerMagic),
                                           .session = SessionId(origin.owner.cluster_id),
                                           .sequence = origin.previous_segment_bytes,
                                           .update_count = 1,
                                           .coordinator = origin.owner.node}),
                            location);
}

std::optional<SegmentOrigin> DecodeSegmentOrigin(const EntryHeader& header) {
  const LogHeader marker = ToLogHeader(header);
  if (marker.update_count == 0) return std::nullopt;
  return SegmentOrigin{{marker.session.value, marker.coordinator}, marker.sequence};
}

std::optional<Entry> FindLastSyncMarker(std::string_view bytes, uint64_t segment) {
  constexpr size_t kMagicOffset = sizeof(uint64_t) + offsetof(EntryHeader, payload_hash);
  for (size_t match = bytes.rfind(kSyncMarkerMagic);
       match != std::string_view::npos && match >= kMagicOffset;
       match = bytes.rfind(kSyncMarkerMagic, match - 1)) {
    const uint64_t offset = match - kMagicOffset;
    std::optional<Entry> record = DecodeRecord(bytes.substr(offset), {segment, offset});
    if (record && record->header.kind == kSyncMarkerEntry) return record;
  }
  return std::nullopt;
}

}  // namespace spantree
