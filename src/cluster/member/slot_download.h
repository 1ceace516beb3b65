// Stores a checkpoint of one slot on this node: a copy from one of the slot's replicas, or else one
// that it assembles from the checkpoints of the slots that overlap it.
//
// Those checkpoints have different versions, so the log's updates between the lowest and the
// highest are applied to all of them. Until the file is written, the links and these updates are in
// memory, which is less than the replica will need.
#pragma once

#include "cluster/member/member.h"

namespace spantree {

// Destroying it cancels it, also from within its callback.
class SlotDownload {
 public:
  // The errors are those of CheckpointDownload, and HISTORY_TRUNCATED.
  SlotDownload(Member& member, Slot slot, Version min_version, Callback<CheckpointHeader> callback);

 private:
  void StartRange(uint64_t first_hash);
  void StartNextSource();
  void RequestPage(int timeout_count);
  void AddPage(wire::LinkRangeReply& page);
  void ReadLog(Version after_version);
  void WriteFile();
  void FinishDownload(const Result<CheckpointHeader>& result);

  Member& member_;
  const Slot slot_;
  const std::string name_;
  Callback<CheckpointHeader> callback_;
  std::optional<CheckpointDownload> copy_;
  Error last_error_;
  std::vector<RangeSource> sources_;  // Not tried yet for the current range.
  wire::LinkRangeRequest request_;
  std::vector<std::string> pages_;
  size_t complete_page_count_ = 0;  // Of the ranges before the current one.
  std::set<Version> range_versions_;
  std::vector<std::string> encoded_updates_;
  Lifetime lifetime_;
};

}  // namespace spantree
