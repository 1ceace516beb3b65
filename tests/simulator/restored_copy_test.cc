// Data directories that were copied file by file return while the rest of the cluster is cut off.
#include <gmock/gmock.h>

#include "raft/members.h"
#include "simulator/offline_recovery.h"
#include "simulator/returning_disk_scenario.h"

namespace spantree::sim {
namespace {

using testing::HasSubstr;

class CopyScenario : public Scenario {
 public:
  explicit CopyScenario(size_t node_count) : CopyScenario(MakeAutomaticConfig(node_count)) {}
  explicit CopyScenario(ClusterConfig config) : Scenario(std::move(config)) { world().RunFor(2s); }

  DiskImage CopyDisk(NodeId node) { return GetMachine(node).disk().TakeSnapshot(); }
  void RestoreCopy(NodeId node, const DiskImage& image) {
    GetMachine(node).CutPower();
    GetMachine(node).disk().Restore(image, RestoreMode::kFileCopy);
  }
  void CutPowerOfAllNodes() {
    for (NodeId node = 0; node < cluster().GetNodeCount(); ++node) GetMachine(node).CutPower();
  }
  // Returns after the first write of the new generation.
  void MoveAllNodes() {
    CutPowerOfAllNodes();
    std::set<NodeId> nodes;
    for (NodeId node = 0; node < cluster().GetNodeCount(); ++node) {
      RestoreCopy(node, CopyDisk(node));
      nodes.insert(node);
    }
    RecoverNodes(cluster(), nodes);
    CommitRandomRequests(1);
  }
  void GrowTo(NodeId node_count) {
    while (cluster().GetNodeCount() < node_count) AddNode();
    WaitUntilSettled();
    CommitRandomRequests(5);
  }

  // The second round shows that a power loss does not turn the copy into an original.
  void ExpectRefusalsInIsolation(const NodeList& nodes) {
    world().Isolate(nodes);
    for (int round = 0; round < 2; ++round) {
      for (const NodeId node : nodes) GetMachine(node).CutPower();
      world().RunFor(1s);
      for (const NodeId node : nodes) GetMachine(node).Start();
      world().RunFor(10s);
      for (const NodeId node : nodes) {
        const Result<VersionRange> write = WriteOnce(node, generator().DrawUpdates());
        ASSERT_EQ(GetErrorCode(write), wire::UNAVAILABLE);
        EXPECT_THAT(write.error().message, HasSubstr("spantree recover"));
        EXPECT_EQ(GetErrorCode(Export(node)), wire::UNAVAILABLE);
      }
    }
    client().HealNetwork();
  }

  void CheckFinalState() {
    CommitRandomRequests(2);
    WaitUntilHealthy();
    world().RunFor(3s);
    CutPowerOfAllNodes();
    cluster().StartAllNodes();
    CommitRandomRequests(2);
    CheckAllLinks();
    client().history().CheckNothingLost();
  }
};

TEST(RestoredCopyTest, FormerOneNodeClusterWaitsForTheOthers) {
  CopyScenario scenario(1);
  const DiskImage copy = scenario.CopyDisk(0);
  scenario.GrowTo(3);
  scenario.RestoreCopy(0, copy);
  scenario.ExpectRefusalsInIsolation({0});
  scenario.CheckFinalState();
}

TEST(RestoredCopyTest, FormerThreeNodeClusterWaitsForTheOthers) {
  for (const size_t copy_count : {1, 2, 3}) {
    SCOPED_TRACE(copy_count);
    CopyScenario scenario(3);
    std::vector<DiskImage> copies(3);
    for (NodeId node = 0; node < copy_count; ++node) copies[node] = scenario.CopyDisk(node);
    scenario.GrowTo(7);
    wire::AdminRequest request;
    request.set_action(wire::AdminRequest::DRAIN);
    for (const NodeId node : {0, 1, 2}) request.add_nodes(node);
    ASSERT_TRUE(scenario.Administer(request));
    scenario.WaitUntilSettled();
    scenario.CommitRandomRequests(2);
    for (const NodeId node : {0, 1, 2}) scenario.RestoreCopy(node, copies[node]);
    scenario.ExpectRefusalsInIsolation({0, 1, 2});
    scenario.CheckFinalState();
  }
}

// Two former voters, a majority of their list, have their own directories. All nodes that saw them
// replaced are copies, except for node 1 unless it returns with a disk image.
TEST(RestoredCopyTest, CopiesDoNotCompleteTheCensus) {
  for (const bool has_disk_image : {false, true}) {
    SCOPED_TRACE(has_disk_image);
    CopyScenario scenario(SetLogMemberCount(MakeAutomaticConfig(5), 3));
    const DiskImage image = scenario.CopyDisk(1);
    std::map<NodeId, DiskImage> copies;
    for (const NodeId node : {2, 3, 4}) copies[node] = scenario.CopyDisk(node);
    for (const NodeId node : {0, 1}) {
      scenario.GetMachine(node).CutPower();
      scenario.WaitUntil("the voter is replaced", [&] {
        const wire::LogMembers& members = scenario.cluster().GetPlacement().log_members();
        return !IsVoter(members, node) && members.target().empty();
      });
    }
    scenario.CommitRandomRequests(2);
    if (has_disk_image) scenario.GetMachine(1).disk().Restore(image);
    std::map<NodeId, DiskImage> originals;
    for (const auto& [node, copy] : copies) {
      originals[node] = scenario.CopyDisk(node);
      scenario.RestoreCopy(node, copy);
    }
    scenario.ExpectRefusalsInIsolation({0, 1, 2, 3, 4});
    for (const auto& [node, original] : originals) {
      scenario.GetMachine(node).CutPower();
      scenario.GetMachine(node).disk().Restore(original);
    }
    scenario.cluster().StartAllNodes();
    scenario.CheckFinalState();
  }
}

TEST(RestoredCopyTest, OneCopyAmongThreeNeedsNoOperatorAfterAPowerLoss) {
  CopyScenario scenario(3);
  const DiskImage copy = scenario.CopyDisk(0);
  scenario.CommitRandomRequests(3);
  scenario.RestoreCopy(0, copy);
  for (const NodeId node : {1, 2}) scenario.GetMachine(node).CutPower();
  scenario.cluster().StartAllNodes();
  scenario.CheckFinalState();
}

TEST(RestoredCopyTest, ForcedRecoveryAfterAMoveSurvivesAPowerLoss) {
  for (const size_t node_count : {1, 3, 7}) {
    SCOPED_TRACE(node_count);
    CopyScenario scenario(node_count);
    scenario.CommitRandomRequests(2);
    scenario.MoveAllNodes();
    scenario.CutPowerOfAllNodes();
    scenario.cluster().StartAllNodes();
    scenario.CheckFinalState();
  }
}

// Nodes 0 and 1 first hear of the recovery from node 2, but it precedes their first start.
TEST(RestoredCopyTest, EarlierForcedRecoveryConfirmsNoCopy) {
  CopyScenario scenario(3);
  std::vector<DiskImage> copies = {scenario.CopyDisk(0), scenario.CopyDisk(1)};
  scenario.MoveAllNodes();
  copies.push_back(scenario.CopyDisk(2));
  scenario.CommitRandomRequests(2);
  for (const NodeId node : {0, 1, 2}) scenario.RestoreCopy(node, copies[node]);
  scenario.ExpectRefusalsInIsolation({0, 1, 2});
}

}  // namespace
}  // namespace spantree::sim
