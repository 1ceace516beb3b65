// Verifies a slot checkpoint of an earlier release. After a forced recovery under release 0.1.0 it
// may continue the discarded history, and if it is empty it may be another slot's. Nothing on its
// node need show that.
//
// It replays the files of the slot's replicas to one version, and compares their links. If a
// majority has those of the local file, that file is rewritten with the current history.
#pragma once

#include "cluster/member/slot_replay.h"

namespace spantree {

// Destroying it cancels it, also from within its callback.
class CheckpointComparison {
 public:
  // A replica that has no file abstains. One that does not deliver its file counts as differing,
  // without a timeout, since it may have the only correct links. The callback gets the header of
  // the rewritten file `name`.
  CheckpointComparison(Member& member, Slot slot, std::string name, std::vector<Address> peers,
                       const LogBounds& bounds, uint64_t min_free_bytes,
                       Callback<CheckpointHeader> callback);

 private:
  // Of the links in the file `file_name` at the last epoch's version.
  void ComputeDigest(const std::string& file_name, const Callback<uint64_t>& callback);
  void CompareNextPeer();
  void RecordPeerResult(const Result<uint64_t>& digest);
  void RewriteFile();
  void Finish(Result<CheckpointHeader> result);

  Member& member_;
  const Slot slot_;
  const std::string name_;
  std::vector<Address> remaining_peers_;
  const LogBounds bounds_;
  const uint64_t min_free_bytes_;
  Callback<CheckpointHeader> callback_;
  bool is_unnamed_and_empty_ = false;  // The local file.
  uint64_t own_digest_ = 0;
  std::vector<NodeId> equal_nodes_;  // With this one.
  std::vector<NodeId> differing_nodes_;
  std::vector<NodeId> silent_nodes_;
  std::unique_ptr<CheckpointDownload> download_;
  Lifetime lifetime_;
};

}  // namespace spantree
