// Verifies a slot checkpoint of an earlier release. After a forced recovery under release 0.1.0 it
// may continue the discarded history, and if it is empty it may be another slot's. Nothing on its
// node need show that.
//
// It replays the files of the slot's replicas to one version, and compares their links. If all are
// equal, the local file is rewritten with the current history. Otherwise any of them can be the
// only correct one, so the operator chooses.
#pragma once

#include "cluster/topology/service_context.h"
#include "io/checkpoint_transfer.h"
#include "log/slot_replay.h"
#include "upgrade/checkpoints/checkpoint_rules.h"

namespace spantree {

// Destroying it cancels it, also from within its callback.
class CheckpointComparison {
 public:
  // Ignores a replica that has no file, but not one that does not deliver it. The callback gets the
  // header of the rewritten file `name`, or NOT_FOUND with what the operator must do.
  CheckpointComparison(ServiceContext& service, SourceSpeedTable& source_speeds, Slot slot,
                       std::string name, ComparisonCause cause, std::vector<Address> peers,
                       const LogBounds& bounds, uint64_t min_free_bytes,
                       Callback<CheckpointHeader> callback);

 private:
  // Of the links in the file `file_name` at the last epoch's version.
  void ComputeDigest(const std::string& file_name, const Callback<uint64_t>& callback);
  void CompareNextPeer();
  void RecordPeerResult(const Result<uint64_t>& digest);
  // Returns why the peers' results do not verify the local file, or nullopt.
  std::optional<std::string> FindObstacle() const;
  void RewriteFile();
  void Finish(Result<CheckpointHeader> result);

  ServiceContext& service_;
  SourceSpeedTable& source_speeds_;
  const Slot slot_;
  const std::string name_;
  const ComparisonCause cause_;
  std::vector<Address> remaining_peers_;
  const LogBounds bounds_;
  const uint64_t min_free_bytes_;
  Callback<CheckpointHeader> callback_;
  uint64_t own_digest_ = 0;
  std::vector<NodeId> equal_nodes_;  // With this one.
  std::vector<NodeId> differing_nodes_;
  std::vector<NodeId> silent_nodes_;
  std::unique_ptr<CheckpointDownload> download_;
  Lifetime lifetime_;
};

}  // namespace spantree
