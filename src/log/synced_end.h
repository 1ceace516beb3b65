// The file that records how far the segments have been synced. A segment cannot show that itself:
// a truncated or older copy of it is a valid segment.
//
// The file has two slots. Updates overwrite one of them until it is synced, and then the other, so
// a power loss always leaves a valid slot. All calls block and throw IoError.
#pragma once

#include <optional>

#include "io/file_system.h"
#include "raft/entry.h"

namespace spantree {

struct SyncedEnd {
  EntryLocation location;  // Every record before it is durable. It never decreases.
  LogPosition position;    // What the member has lost if replay ends before `location`.
};

// Returns the later one of the valid slots, or nullopt if neither is valid.
std::optional<SyncedEnd> DecodeSyncedEnd(std::string_view file_bytes);

class SyncedEndWriter {
 public:
  explicit SyncedEndWriter(FileSystem& file_system) : file_system_(file_system) {}

  // Sets both slots, atomically and durably.
  void ReplaceSlots(const SyncedEnd& end);
  // Without `needs_sync`, `end` survives the process, but not necessarily a power loss.
  void UpdateSlot(const SyncedEnd& end, bool needs_sync);
  // The next update then replaces the file.
  void CloseFile() { file_.reset(); }

 private:
  FileSystem& file_system_;
  std::shared_ptr<File> file_;
  size_t unsynced_slot_index_ = 0;
};

}  // namespace spantree
