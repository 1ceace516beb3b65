// A SegmentStore on a simulated disk.
#pragma once

#include <gtest/gtest.h>

#include "log/log_state.h"
#include "log/segment_format.h"
#include "log/segment_store.h"
#include "sim_runtime/disk.h"

namespace spantree {

inline constexpr uint64_t kSegmentBytes = 500;

inline Entry MakeTestEntry(Term term, LogIndex index) {
  return MakeEntry({.term = term, .index = index - 1}, kUpdatesEntry,
                   fmt::format("term {} index {}", term, index));
}

inline WriteBatch MakeAppend(Term term, LogIndex first_index, LogIndex last_index) {
  WriteBatch batch;
  for (LogIndex index = first_index; index <= last_index; ++index) {
    batch.entries.push_back(MakeTestEntry(term, index));
  }
  return batch;
}

inline WriteBatch MakeCompaction(Term term, LogIndex index, bool discards_entries = false) {
  return {.snapshot = LogState(Snapshot{{.term = term, .index = index}}).MakeSnapshot(),
          .discards_entries = discards_entries};
}

class SegmentStoreTest : public testing::Test {
 protected:
  SegmentStoreTest() { Reopen(); }

  // Also checks that every recovered entry has its original payload.
  StoredLog Reopen() {
    store.reset();
    file_system = disk.OpenDirectory();
    StoredLog log = store.emplace(*file_system, segment_bytes).Recover();
    std::vector<Entry> entries(log.entries.begin(), log.entries.end());
    EXPECT_TRUE(LoadPayloads(*file_system, entries));
    for (const Entry& entry : entries) {
      EXPECT_EQ(*entry.payload, *MakeTestEntry(entry.header.term, entry.header.index).payload);
    }
    return log;
  }

  void Write(WriteBatch batch) { ASSERT_TRUE(store->Write(batch, 0)); }

  // Stores the entries 1 to 12 of term 1 in three segments.
  void WriteThreeSegments() {
    Write({.hard_state = HardState{.term = 1}});
    for (LogIndex index = 1; index < 12; index += 2) Write(MakeAppend(1, index, index + 1));
    ASSERT_EQ(ListSegmentNumbers(*file_system).size(), 3);
  }

  // Stores a snapshot at `index`. Returns the location of the next entry.
  EntryLocation Compact(LogIndex index) {
    const StoredLog stored = Reopen();
    RaftLog log(stored.snapshot, stored.entries);
    log.Compact(MakeCompaction(log.GetHeader(index).term, index).snapshot);
    Write(log.GetWriteBatch());
    return log.GetEntry(index + 1).location;
  }

  // Clears lost_position, as a member does once it has caught up.
  void FinishRejoining() { Write({.hard_state = HardState{.term = 2, .has_joined = true}}); }

  sim::DirectoryImage GetFiles() const { return disk.TakeSnapshot()[ServiceKind::kLog]; }
  void SetFiles(const sim::DirectoryImage& files) { disk.Restore({{ServiceKind::kLog, files}}); }

  static LogPosition GetLastPosition(const StoredLog& log) {
    return log.GetLastHeader().GetPosition();
  }
  static bool IsDamaged(const StoredLog& log) {
    return log.hard_state.lost_position != LogPosition();
  }

  uint64_t segment_bytes = kSegmentBytes;
  sim::Disk disk{1};
  std::unique_ptr<FileSystem> file_system;
  std::optional<SegmentStore> store;
};

}  // namespace spantree
