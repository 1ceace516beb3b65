// Writes the first checkpoint of a slot with a new count, from those of the active slots that
// overlap it.
//
// It downloads whole files, so that each passes the checks of any other download: its name, its
// history, and that all its links are of its slot. Only then are the links of other slots dropped.
// The files have different versions, so each is advanced to the highest with the log's updates.
#pragma once

#include "cluster/topology/service_context.h"
#include "io/checkpoint_transfer.h"
#include "log/slot_replay.h"

namespace spantree {

// Destroying it cancels it, also from within its callback.
class SlotAssembly {
 public:
  // The errors are those of CheckpointDownload and of SlotReplay.
  SlotAssembly(ServiceContext& service, SourceSpeedTable& source_speeds, Slot slot,
               const LogBounds& bounds, Callback<CheckpointHeader> callback);
  ~SlotAssembly();

  // Changes with each chunk that is downloaded, each reply of the log and each block that is read.
  uint64_t GetProgressCount() const;

 private:
  struct Source {
    Slot slot;
    std::string name;
    std::string copy_name;
    CheckpointHeader header;
    // Has the updates of the smaller of `slot` and `slot_`, from `header` to `header_`.
    std::shared_ptr<SlotReplay> replay;
  };

  void DownloadSource(size_t index);
  void ReadUpdates(size_t index);
  void WriteFile();
  void FinishAssembly(const Result<CheckpointHeader>& result);

  ServiceContext& service_;
  SourceSpeedTable& source_speeds_;
  const Slot slot_;
  const LogBounds bounds_;
  Callback<CheckpointHeader> callback_;
  std::vector<Source> sources_;
  CheckpointHeader header_;  // Of the source with the highest version.
  std::unique_ptr<CheckpointDownload> download_;
  uint64_t progress_count_ = 0;  // Of the downloads before `download_`.
  Lifetime lifetime_;
};

}  // namespace spantree
