// The steps of scenarios with an offline recovery.
#pragma once

#include "raft/history.h"
#include "simulator/offline_recovery.h"
#include "simulator/returning_disk_scenario.h"

namespace spantree::sim {

class RecoveryScenario : public ReturningDiskScenario {
 public:
  using ReturningDiskScenario::ReturningDiskScenario;

  // Stops the `survivors` first.
  wire::RecoveryPlan CreatePlan(const NodeList& survivors) {
    StopNodes(survivors);
    return CreateRecoveryPlan(cluster(), {survivors.begin(), survivors.end()});
  }
  ApplyResult ApplyPlan(NodeId node, const wire::RecoveryPlan& plan) {
    return ApplyPlanToDisk(GetMachine(node).disk(), plan);
  }
  void ApplyPlanAndStart(const NodeList& nodes, const wire::RecoveryPlan& plan,
                         ApplyResult expected_result = ApplyResult::kApplied) {
    for (const NodeId node : nodes) EXPECT_EQ(ApplyPlan(node, plan), expected_result) << node;
    StartNodes(nodes);
  }

  // Of three nodes. Nodes 1 and 2 commit a write without node 0, and stop. Returns its version.
  Version CommitWriteThatNodeZeroLacks() {
    world().RunFor(1s);
    StopNodes({0});
    cluster().SetUncheckedNodes({1, 2});
    const Version version = WriteUnchecked(1);
    world().RunFor(700ms);
    StopNodes({1, 2});
    return version;
  }
  // Node 0 is the only survivor, and the emptied node 1 joins it.
  wire::RecoveryPlan RecoverNodeZero() {
    wire::RecoveryPlan plan = RecoverNodes(cluster(), {0});
    RejoinNode(1);
    return plan;
  }

  // Starts `node` of a former generation without a leader. It must refuse requests, and keep its
  // generation and its log. It is then down.
  void ExpectFormerNodeToRefuse(NodeId node) {
    Disk original(/*seed=*/0);
    original.Restore(CopyDisk(node));
    const wire::DirectorySummary expected = ReadDiskSummary(original);
    StartNodes({node});
    ExpectRefusals({node}, testing::HasSubstr(kSuccessorRefusal));
    EXPECT_EQ(GetErrorCode(Export(node, Version(0))), wire::UNAVAILABLE);
    GetMachine(node).Crash();
    const wire::DirectorySummary summary = ReadDiskSummary(GetMachine(node).disk());
    EXPECT_EQ(GetGenerationId(summary.history()), GetGenerationId(expected.history()));
    EXPECT_TRUE(ContainsHistory(summary.log().history(), expected.log().history()));
  }
  // The same, and then it joins with an empty disk.
  void ReturnFormerNode(NodeId node) {
    ExpectFormerNodeToRefuse(node);
    RejoinNode(node);
  }
};

}  // namespace spantree::sim
