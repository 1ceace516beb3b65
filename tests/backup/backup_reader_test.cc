#include "backup/backup_reader.h"

#include <gtest/gtest.h>

#include "graph/array_codec.h"
#include "graph/slot.h"
#include "io/posix_file_system.h"
#include "io/temporary_directory.h"

namespace spantree {
namespace {

Link MakeLink(uint64_t id, uint64_t site) {
  return {LinkId(id), SiteId(site), SiteId(site + 1), Cost::FromDecimal(1)};
}

TEST(BackupReaderTest, OmitsWhatALaterUpdateReplaces) {
  const std::vector<Link> links = {MakeLink(1, 10), MakeLink(2, 20), MakeLink(3, 30)};
  const std::vector<Update> updates = {Update::MakeReprice(LinkId(1), Cost::FromDecimal(2)),
                                       Update::MakeReprice(LinkId(2), Cost::FromDecimal(2)),
                                       Update::MakePut(MakeLink(2, 21)),
                                       Update::MakeDelete(LinkId(3)),
                                       Update::MakePut(MakeLink(4, 40)),
                                       Update::MakeDelete(LinkId(4)),
                                       Update::MakeReprice(LinkId(2), Cost::FromDecimal(3))};
  const TemporaryDirectory directory;
  const std::unique_ptr<FileSystem> files = OpenPosixFileSystem(directory.path());
  std::vector<uint64_t> checksums;
  const auto write_file = [&](const char* name, std::string_view block) {
    WriteCheckpoint(*files, name, {.version = Version(5)}, [&](const BlockSink& sink) {
      if (!block.empty()) sink(block);
    });
    checksums.push_back(ScanBlocks(OpenBackupFile(directory.path() / name)));
  };
  write_file("slot-0", EncodeArray(links));
  write_file(kBackupUpdatesName, EncodeUpdates(updates));
  write_file(kBackupSiteNamesName, "");
  WriteManifest(*files, {.tree = {{"version", 5 + updates.size()}},
                         .slot_count = 1,
                         .files_checksum = CombineChecksums(checksums)});

  BackupReader reader(directory.path());
  EXPECT_TRUE(reader.omits_updates());
  EXPECT_EQ(reader.link_count(), 1);
  const std::vector<Update> expected = {Update::MakePut(links[0]), updates[0], updates[2],
                                        updates[6]};
  EXPECT_EQ(EncodeUpdates(reader.ReadUpdates(reader.update_count())), EncodeUpdates(expected));

  BackupReader full_reader(directory.path());
  full_reader.IncludeReplacedUpdates();
  EXPECT_FALSE(full_reader.omits_updates());
  EXPECT_EQ(full_reader.ReadUpdates(full_reader.link_count()).size(), links.size());
  EXPECT_EQ(EncodeUpdates(full_reader.ReadUpdates(full_reader.update_count() - links.size())),
            EncodeUpdates(updates));
}

}  // namespace
}  // namespace spantree
