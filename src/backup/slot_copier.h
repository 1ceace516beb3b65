// Writes the slot files of a backup from the checkpoints of the cluster's current slots.
//
// While the slot count changes, a file joins ranges from checkpoints of different versions. Its
// header then names the start of the copied log, so a restore applies some updates to links that
// already have them. That gives the same final state (graph/net_updates.h).
#pragma once

#include <set>

#include "backup/backup_client.h"
#include "backup/backup_files.h"
#include "cluster/topology/slot_table.h"

namespace spantree {

// Blocking. Throws CallError and IoError.
class SlotCopier {
 public:
  // Gets the link count of each reply. It may throw to cancel the copy.
  using ReplyCallback = std::function<void(uint64_t)>;

  // The backup copies the log from `start_layout.truncated_version()` on.
  SlotCopier(const ClientOptions& options, const wire::BackupReply::Layout& start_layout,
             FileSystem& files, ReplyCallback on_reply)
      : options_(options),
        start_layout_(start_layout),
        files_(files),
        on_reply_(std::move(on_reply)) {}

  void CopySlot(Slot slot);

 private:
  void WriteFile(Slot slot);
  // Chooses a source for the hashes of `slot` from `first_hash` on.
  void StartRange(Slot slot, uint64_t first_hash);
  wire::LinkRangeReply FetchPage();

  const ClientOptions& options_;
  const wire::BackupReply::Layout& start_layout_;
  FileSystem& files_;
  const ReplyCallback on_reply_;
  BackupClient client_{options_};
  wire::BackupReply::Layout layout_ = start_layout_;
  std::set<RangeSource> failed_sources_;
  wire::BackupRequest request_;  // For the next page.
};

}  // namespace spantree
