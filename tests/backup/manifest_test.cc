#include <gmock/gmock.h>

#include <boost/json.hpp>

#include "backup/backup_files.h"
#include "backup/backup_reader.h"
#include "io/checksum.h"
#include "io/posix_file_system.h"
#include "io/temporary_directory.h"
#include "io/temporary_file.h"

namespace spantree {
namespace {

// Writes a manifest without lost_versions, as release 0.1.0 does, and reads it.
LostVersions ReadFirstReleaseManifest(Version log_start_version) {
  const TemporaryDirectory directory;
  const std::unique_ptr<FileSystem> files = OpenPosixFileSystem(directory.path());
  WriteCheckpoint(*files, kBackupUpdatesName, {.version = log_start_version},
                  [](const BlockSink&) {});
  boost::json::object fields = {{"format_version", 1},
                                {"tree", {{"version", log_start_version.value + 50}}},
                                {"unix_time_ms", 1},
                                {"slot_count", 1},
                                {"files_checksum", "0"}};
  fields.emplace("checksum", std::to_string(ComputeChecksum(serialize(fields))));
  ReplaceFile(*files, "manifest.json", serialize(fields));
  return LostVersions(ReadManifest(directory.path()).lost_versions);
}

TEST(ManifestTest, FirstReleaseBackupOfARestoredClusterCoversOnlyItsCopiedLog) {
  constexpr Version kClockVersion(130'000'000'000'000);
  const LostVersions lost_versions = ReadFirstReleaseManifest(kClockVersion);
  EXPECT_TRUE(lost_versions.CheckVersion(Version(1)));
  EXPECT_TRUE(lost_versions.CheckVersion(Version(kClockVersion.value - 1)));
  EXPECT_FALSE(lost_versions.CheckVersion(kClockVersion));
  EXPECT_TRUE(ReadFirstReleaseManifest(Version(100)).CheckVersion(Version(99)));
  EXPECT_FALSE(ReadFirstReleaseManifest(Version(0)).CheckVersion(Version(1)));
}

TEST(ManifestTest, EmptyLostVersionsOfThisProgramStayEmpty) {
  const TemporaryDirectory directory;
  const std::unique_ptr<FileSystem> files = OpenPosixFileSystem(directory.path());
  for (const char* name : {"slot-0", kBackupUpdatesName}) {
    WriteCheckpoint(*files, name, {.version = Version(100)}, [](const BlockSink&) {});
  }
  WriteManifest(*files, {.tree = {{"version", 100}}, .slot_count = 1});
  EXPECT_TRUE(ReadManifest(directory.path()).lost_versions.ranges().empty());
}

TEST(ManifestTest, BackupWhoseUpdatesEndBeforeItsVersionIsRefused) {
  const TemporaryDirectory directory;
  const std::unique_ptr<FileSystem> files = OpenPosixFileSystem(directory.path());
  std::vector<uint64_t> checksums;
  for (const char* name : {"slot-0", kBackupUpdatesName, kBackupSiteNamesName}) {
    WriteCheckpoint(*files, name, {.version = Version(5)}, [](const BlockSink&) {});
    checksums.push_back(ScanBlocks(OpenBackupFile(directory.path() / name)));
  }
  const auto open_backup = [&](uint64_t version) {
    WriteManifest(*files, {.tree = {{"version", version}},
                           .slot_count = 1,
                           .files_checksum = CombineChecksums(checksums)});
    const BackupReader reader(directory.path());
  };
  EXPECT_NO_THROW(open_backup(5));
  EXPECT_THAT([&] { open_backup(6); },
              testing::ThrowsMessage<CorruptionError>(testing::HasSubstr("end at version 5")));
}

}  // namespace
}  // namespace spantree
