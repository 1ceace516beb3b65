// A random run in which old and empty disks return after the cluster has changed. The steps are
// sequential, because a second history needs a longer chain of events than overlapping faults form.
//
// It first replaces, adds and removes nodes, and copies all disks between those steps. One of three
// incidents follows. Each ends with the documented remedy, if one is needed, and a full recovery.
// Some runs then add an offline recovery under load.
#pragma once

#include <set>

#include "simulator/test_bed.h"
#include "wire/recovery.pb.h"

namespace spantree::sim {

class OldDiskSimulation {
 public:
  explicit OldDiskSimulation(TestBed& bed);

  // The message of an InvariantViolation starts with the name of the incident.
  void RunPhases();

 private:
  using NodeSet = std::set<NodeId>;
  using DiskImages = std::map<NodeId, DiskImage>;

  // From the end of a partition until every node has stored the other side's evidence.
  static constexpr Duration kMaxDetectionDelay = std::chrono::seconds(3);

  struct ClusterCopy {
    wire::Placement placement;
    DiskImages disks;
  };

  // old_disk_simulation.cc
  void RunRandomIncident();
  void BeginIncident(std::string_view name);
  void ChangeClusterRandomly();
  void ReplaceVoter();
  bool TryChangeNodes(wire::AdminRequest::Action action, const NodeSet& nodes);
  void CopyAllDisks();
  // Afterwards no replica is moving, and each running one has a checkpoint that the log continues.
  void WaitUntilMapIsStable();
  void CommitRandomRequests();
  NodeSet GetMachineIndexes(const google::protobuf::RepeatedField<NodeId>& node_ids);
  NodeSet GetVoters();
  NodeSet GetListedNodes();
  NodeSet GetRunningNodes();  // Without those that have been removed.
  NodeSet DrawSubset(const NodeSet& nodes, double probability);
  // Returns running nodes that together hold every slot, if possible without `avoided_nodes`.
  NodeSet DrawSlotHolders(const NodeSet& avoided_nodes = {});
  void StopNodes(const NodeSet& nodes);
  void ReplaceDisk(NodeId node, const DiskImage& image,
                   RestoreMode mode = RestoreMode::kBlockImage);
  void StartInRandomOrder(NodeSet nodes);

  // outage_incident.cc
  void RunOutage();
  DiskImages DrawReplacements();
  DiskImages DrawIndependentReplacements();
  DiskImages DrawFormerVoterReplacements();
  bool IsWithinFaultModel(const DiskImages& replacements, const NodeSet& informed_nodes);
  void RestoreDisksIfLogWaits(NodeId informed_node, const DiskImages& current_disks);

  // fork_incidents.cc
  void RunFork();
  void CheckFileCopiesWait(const NodeSet& nodes);
  void RecoverSupersededHistory(const NodeSet& nodes);
  void IsolateUncheckedNodes(const NodeSet& nodes);
  // These bypass the model.
  Result<VersionRange> WriteUnchecked(NodeId node);
  void ExtendUncheckedHistory(const NodeSet& nodes);
  void WaitUntilUncheckedWriteSucceeds(const NodeSet& nodes);
  void RaiseUncheckedMapRevision(NodeId node);
  // `node` must refuse a local read, and a write with an error that contains `cause`.
  void CheckRefusal(NodeId node, std::string_view cause);

  // recovery_incidents.cc
  void RunForcedRecovery();
  void RunLosslessRecovery();
  void RecoverWithFaults(NodeSet survivors, const NodeSet& diverged_survivors = {});
  bool TryApplyWithFaults(const wire::RecoveryPlan& plan, const NodeSet& survivors,
                          const NodeSet& startable_nodes);
  bool TryCompetingRecovery(const NodeSet& nodes);
  void ReturnFormerNodes(const NodeSet& nodes, bool has_majority, bool has_competing_plan);
  void CheckLeaderlessNodesRefuse(const NodeSet& former_nodes);
  void RejoinNodes(const NodeSet& nodes);

  TestBed& bed_;
  SimulatedCluster& cluster_;
  World& world_;
  Random& random_;
  const WorkloadOptions workload_options_;
  GraphGenerator generator_;
  Workload workload_;
  std::vector<ClusterCopy> copies_;
  std::string incident_name_ = "preparation";
  bool is_checked_history_replaced_ = false;
  size_t unchecked_write_count_ = 0;  // Of acknowledged requests.
};

}  // namespace spantree::sim
