// The files of a data directory and of a backup.
#include "backup/backup_reader.h"
#include "forest/graph_model.h"
#include "format/file_streams.h"
#include "format/random_updates.h"
#include "fuzz/fuzz_target.h"
#include "graph/array_codec.h"
#include "io/checkpoint_file.h"
#include "io/temporary_directory.h"
#include "log/segment_format.h"
#include "log/segment_store.h"
#include "sim_runtime/disk.h"

namespace spantree::fuzz {
namespace {

class MemoryDirectory {
 public:
  explicit MemoryDirectory(const sim::DirectoryImage& files = {}) {
    disk_.Restore({{ServiceKind::kLog, files}});
    file_system_ = disk_.OpenDirectory();
  }

  FileSystem& file_system() { return *file_system_; }
  std::string ReadFile(const std::string& name) const {
    return disk_.TakeSnapshot()[ServiceKind::kLog][name];
  }

 private:
  sim::Disk disk_{/*seed=*/1};
  std::unique_ptr<FileSystem> file_system_;
};

constexpr uint64_t kSegmentBytes = 4096;

std::string MakePayload(LogIndex index) { return std::string(index, 'x'); }

std::string GenerateSegment(Random& random) {
  MemoryDirectory directory;
  SegmentStore store(directory.file_system(), kSegmentBytes);
  store.Recover();
  LogIndex last_index = 0;
  for (Term term = 1; term <= 3; ++term) {
    last_index = random() % (last_index + 1);  // A new leader may replace a suffix.
    WriteBatch batch;
    for (int count = 0; count < 2; ++count, ++last_index) {
      batch.entries.push_back(MakeEntry({.term = term, .index = last_index}, kUpdatesEntry,
                                        MakePayload(last_index + 1)));
    }
    store.Write(batch, /*reserved_bytes=*/0);
  }
  return directory.ReadFile(GetSegmentName(1));
}

// Recovery never fails, returns only entries that were written, and is repeatable.
bool CheckSegment(std::string_view input) {
  MemoryDirectory directory(sim::DirectoryImage{{GetSegmentName(1), std::string(input)}});
  SyncedEndWriter(directory.file_system()).ReplaceSlots({});
  const StoredLog log = SegmentStore(directory.file_system(), kSegmentBytes).Recover();
  std::vector<Entry> entries(log.entries.begin(), log.entries.end());
  FUZZ_EXPECT(LoadPayloads(directory.file_system(), entries));
  for (LogIndex index = 1; const Entry& entry : entries) {
    FUZZ_EXPECT(entry.header.index == index && *entry.payload == MakePayload(index));
    ++index;
  }
  const StoredLog second_log = SegmentStore(directory.file_system(), kSegmentBytes).Recover();
  FUZZ_EXPECT(second_log.GetLastHeader().GetPosition() == log.GetLastHeader().GetPosition());
  FUZZ_EXPECT(second_log.hard_state.lost_position == log.hard_state.lost_position);
  return log.hard_state.lost_position == LogPosition();
}

std::string EncodeCheckpoint(const CheckpointHeader& header, const std::vector<std::string>& blocks,
                             const std::string& name = "file") {
  MemoryDirectory directory;
  WriteCheckpoint(directory.file_system(), name, header,
                  [&](const BlockSink& sink) { std::ranges::for_each(blocks, sink); });
  return directory.ReadFile(name);
}

std::string GenerateCheckpoint(Random& random) {
  const CheckpointHeader header{Epoch(random()), Version(random())};
  return EncodeCheckpoint(header, {MakePayload(random() % 30), "", MakePayload(1)});
}

bool CheckCheckpoint(std::string_view input) {
  MemoryDirectory directory(sim::DirectoryImage{{"file", std::string(input)}});
  const auto copy = TryParse<CorruptionError>([&] {
    const auto reader = CheckpointReader::Open(directory.file_system(), "file");
    std::vector<std::string> blocks;
    while (const auto block = reader->ReadBlock()) blocks.push_back(*block);
    return EncodeCheckpoint(reader->header(), blocks);
  });
  FUZZ_EXPECT(!copy || copy == input);
  return copy.has_value();
}

const std::filesystem::path& GetBackupDirectory() {
  static const TemporaryDirectory directory;
  return directory.path();
}

void WriteBackupFile(const std::string& name, std::string_view bytes) {
  std::filesystem::remove(GetBackupDirectory() / name);  // Truncating it would make ext4 flush.
  OutputFile(GetBackupDirectory() / name).AppendText(bytes);
}

std::string EncodeManifest(const BackupManifest& manifest) {
  MemoryDirectory directory;
  WriteManifest(directory.file_system(), manifest);
  return directory.ReadFile("manifest.json");
}

std::string GenerateManifest(Random& random) {
  return EncodeManifest({{{"version", random()}}, 1, 3, random()});
}

bool CheckManifest(std::string_view input) {
  // Without lost versions, a manifest of a high version refers to this file's header.
  WriteBackupFile(kBackupUpdatesName, EncodeCheckpoint({}, {}, kBackupUpdatesName));
  WriteBackupFile("manifest.json", input);
  const auto manifest = TryParse<IoError>([] { return ReadManifest(GetBackupDirectory()); });
  if (!manifest) return false;
  // libFuzzer can forge this checksum, because it sees the operands of string comparisons.
  FUZZ_EXPECT(manifest->slot_count > 0);
  WriteBackupFile("manifest.json", EncodeManifest(*manifest));
  const BackupManifest copy = ReadManifest(GetBackupDirectory());
  FUZZ_EXPECT(copy.GetVersion() == manifest->GetVersion() &&
              copy.slot_count == manifest->slot_count &&
              copy.files_checksum == manifest->files_checksum);
  return true;
}

std::string GenerateBackupUpdates(Random& random) {
  return EncodeUpdates(GenerateUpdates(3, random()));
}

// A backup may come from anywhere, so the input is put behind valid checksums.
bool CheckBackupUpdates(std::string_view input) {
  std::vector<uint64_t> checksums;
  for (const std::string& name :
       std::vector<std::string>{GetBackupSlotName(0), kBackupUpdatesName, kBackupSiteNamesName}) {
    std::vector<std::string> blocks = {""};
    // A version gap leads to the version of the manifest.
    if (name == kBackupUpdatesName) {
      blocks = {std::string(input), EncodeArray(std::array<uint64_t, 1>{UINT32_MAX})};
    }
    WriteBackupFile(name, EncodeCheckpoint({}, blocks, name));
    checksums.push_back(ScanBlocks(OpenBackupFile(GetBackupDirectory() / name)));
  }
  WriteBackupFile("manifest.json",
                  EncodeManifest({{{"version", UINT32_MAX}}, 0, 1, CombineChecksums(checksums)}));
  const auto updates = TryParse<InvariantViolation>([] {
    BackupReader reader(GetBackupDirectory());
    reader.IncludeReplacedUpdates();
    return reader.ReadUpdates(reader.update_count());
  });
  // No update is as short as the block that marks skipped versions.
  const std::string_view expected = input.size() == kBackupGapBlockBytes ? "" : input;
  FUZZ_EXPECT(!updates || EncodeUpdates(*updates) == expected);
  return updates.has_value();
}

// Each link is three bytes: its sites and its cost.
std::string GenerateSmallGraph(Random& random) {
  std::string bytes(3 * (random() % 20), '\0');
  for (char& byte : bytes) byte = static_cast<char>(random() % 16);
  return bytes;
}

// A forest trusts the blocks whose checksums match, so this is a round trip of any graph's forest.
bool CheckForestBlocks(std::string_view input) {
  if (input.size() % 3 != 0) return false;
  std::vector<Update> puts;
  std::vector<Query> queries = {TotalQuery{}};
  for (; !input.empty(); input.remove_prefix(3)) {
    puts.push_back(Update::MakePut(
        {LinkId(puts.size()), SiteId(input[0]), SiteId(input[1]), Cost::FromDecimal(input[2])}));
    queries.emplace_back(PathMaxQuery{SiteId(input[0]), SiteId(input[2])});
  }
  GraphModel model;
  model.ApplyUpdates(puts);
  const auto blocks =
      WriteCheckpoint(*Forest::Build(model.tree(), Epoch(1), Version(1))->GetView());
  const auto view = RestoreCheckpoint(blocks)->GetView();
  FUZZ_EXPECT(WriteCheckpoint(*view) == blocks && ReadSortedLinks(*view) == model.tree());
  FUZZ_EXPECT(std::ranges::equal(view->AnswerQueries(queries).results, queries, {}, {},
                                 [&](const Query& query) { return model.AnswerQuery(query); }));
  return true;
}

}  // namespace

std::vector<Target> GetFileTargets() {
  return {{"segment", GenerateSegment, CheckSegment},
          {"checkpoint", GenerateCheckpoint, CheckCheckpoint},
          {"backup_manifest", GenerateManifest, CheckManifest},
          {"backup_updates", GenerateBackupUpdates, CheckBackupUpdates},
          {"forest_blocks", GenerateSmallGraph, CheckForestBlocks}};
}

}  // namespace spantree::fuzz
