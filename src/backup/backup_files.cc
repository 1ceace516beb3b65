#include "backup/backup_files.h"

#include <boost/json.hpp>

#include "format/json_sources.h"
#include "graph/array_codec.h"
#include "io/checksum.h"
#include "io/posix_file_system.h"
#include "io/temporary_file.h"

namespace spantree {
namespace {

constexpr const char* kManifestName = "manifest.json";
constexpr int kFormatVersion = 3;
constexpr int kFormatVersionWithoutSources = 2;
constexpr int kFormatVersionWithoutGap = 1;
constexpr size_t kMaxManifestBytes = 16 << 20;

std::string ComputeFieldsChecksum(const boost::json::object& fields) {
  return std::to_string(ComputeChecksum(serialize(fields)));
}

boost::json::array FormatLostVersions(const wire::LostVersions& lost_versions) {
  boost::json::array ranges;
  for (const wire::VersionRange& range : lost_versions.ranges()) {
    ranges.push_back(boost::json::object{{"first", range.first()}, {"last", range.last()}});
  }
  return ranges;
}

wire::LostVersions ParseLostVersions(const boost::json::array& ranges) {
  wire::LostVersions lost_versions;
  for (const boost::json::value& fields : ranges) {
    wire::VersionRange& range = *lost_versions.add_ranges();
    range.set_first(fields.at("first").to_number<uint64_t>());
    range.set_last(fields.at("last").to_number<uint64_t>());
  }
  return lost_versions;
}

// The program of release d7e3101 stored an empty lost_versions for nodes of release 0.1.0. It wrote
// no origin into the updates file, and those nodes wrote no history into the slot files.
bool IsSecondReleaseBackupOfFirstRelease(const std::filesystem::path& directory) {
  return !OpenBackupFile(directory / kBackupUpdatesName).has_origin() &&
         OpenBackupFile(directory / GetBackupSlotName(0)).history().timelines().empty();
}

}  // namespace

std::string GetBackupSlotName(uint32_t slot_index) { return fmt::format("slot-{}", slot_index); }

uint64_t CombineChecksums(std::span<const uint64_t> checksums) {
  return ComputeChecksum(AsBytes(checksums));
}

void WriteManifest(FileSystem& files, const BackupManifest& manifest) {
  int format_version =
      manifest.has_version_gap ? kFormatVersionWithoutSources : kFormatVersionWithoutGap;
  if (!manifest.sources.empty()) format_version = kFormatVersion;
  boost::json::object fields = {{"format_version", format_version},
                                {"tree", manifest.tree},
                                {"unix_time_ms", manifest.unix_time_ms},
                                {"slot_count", manifest.slot_count},
                                {"lost_versions", FormatLostVersions(manifest.lost_versions)},
                                {"files_checksum", std::to_string(manifest.files_checksum)}};
  if (!manifest.sources.empty()) fields.emplace("sources", FormatSources(manifest.sources));
  fields.emplace("protocol_version", manifest.protocol_version);
  if (manifest.cluster_id != 0) fields.emplace("cluster_id", std::to_string(manifest.cluster_id));
  if (const uint64_t offset = manifest.lost_versions.clock_offset())
    fields.emplace("clock_offset", offset);
  fields.emplace("checksum", ComputeFieldsChecksum(fields));
  ReplaceFile(files, kManifestName, serialize(fields) + '\n');
}

BackupManifest ReadManifest(const std::filesystem::path& directory) {
  const std::string path = directory / kManifestName;
  if (!std::filesystem::exists(path)) {
    throw IoError(fmt::format("{} does not exist, so this is not a complete backup", path));
  }
  boost::json::error_code error;
  boost::json::value value =
      boost::json::parse(OpenReadOnlyFile(path)->Read(0, kMaxManifestBytes), error);
  boost::json::object& fields = value.is_object() ? value.get_object() : value.emplace_object();
  const boost::json::value checksum = fields["checksum"];
  fields.erase("checksum");
  if (checksum != ComputeFieldsChecksum(fields).c_str()) {
    throw CorruptionError(fmt::format("{} is unreadable: checksum mismatch", path));
  }
  if (fields["format_version"] != kFormatVersion &&
      fields["format_version"] != kFormatVersionWithoutSources &&
      fields["format_version"] != kFormatVersionWithoutGap) {
    throw IoError(fmt::format("{} has format_version {}, expected {}", path,
                              serialize(fields["format_version"]), kFormatVersion));
  }
  BackupManifest manifest;
  const boost::json::value* lost_versions = fields.if_contains("lost_versions");
  try {
    manifest = {fields.at("tree").as_object(), fields.at("unix_time_ms").to_number<int64_t>(),
                fields.at("slot_count").to_number<uint32_t>(),
                std::stoull(fields.at("files_checksum").as_string().c_str())};
    if (manifest.slot_count == 0) throw std::out_of_range("slot_count is 0");
    std::ignore = manifest.GetVersion();
    if (fields.contains("sources")) manifest.sources = ParseSources(value);
    if (const boost::json::value* version = fields.if_contains("protocol_version"))
      manifest.protocol_version = version->to_number<uint32_t>();
    if (const boost::json::value* cluster_id = fields.if_contains("cluster_id"))
      manifest.cluster_id = std::stoull(cluster_id->as_string().c_str());
    if (lost_versions != nullptr)
      manifest.lost_versions = ParseLostVersions(lost_versions->as_array());
    if (const boost::json::value* offset = fields.if_contains("clock_offset"))
      manifest.lost_versions.set_clock_offset(offset->to_number<uint64_t>());
  } catch (const std::exception& cause) {
    throw CorruptionError(fmt::format("{} has a missing or invalid field: {}", path, cause.what()));
  }
  CheckProtocolSupport(path, manifest.protocol_version);
  // Nodes of release 0.1.0 did not report earlier restores. The base version of any such restore
  // precedes the copied log.
  if (lost_versions == nullptr ||
      (manifest.lost_versions.ranges().empty() && IsSecondReleaseBackupOfFirstRelease(directory))) {
    AddLostVersions(manifest.lost_versions, Version(0),
                    OpenBackupFile(directory / kBackupUpdatesName).header().version);
  }
  return manifest;
}

CheckpointReader OpenBackupFile(const std::filesystem::path& path) {
  return {OpenReadOnlyFile(path), path};
}

uint64_t ScanBlocks(CheckpointReader reader, const BlockSink& sink) {
  while (const std::optional<std::string> block = reader.ReadBlock()) {
    if (sink) sink(*block);
  }
  return reader.checksum();
}

}  // namespace spantree
