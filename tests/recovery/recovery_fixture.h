#pragma once

#include <gmock/gmock.h>

#include "graph/check.h"
#include "log/log_cluster.h"
#include "log/segment_format.h"

namespace spantree {

inline auto IsRefusedWith(const std::string& text) {
  return testing::ThrowsMessage<InputError>(testing::HasSubstr(text));
}

class RecoveryFixture : public testing::Test {
 protected:
  sim::Disk& GetDisk(NodeId node) { return cluster.GetMachine(node).disk(); }

  // All members store link 1, and all but node 0 store link 2.
  void StopWithOutdatedNode() {
    ASSERT_TRUE(cluster.Write(MakeWrite(1)));
    ASSERT_TRUE(cluster.CommitDelta(/*epoch=*/1, /*version=*/1));
    cluster.WaitUntilSettled();
    cluster.world().RunFor(std::chrono::milliseconds(100));
    cluster.GetMachine(0).Crash();
    cluster.WaitForLeader();
    ASSERT_TRUE(cluster.ReadBounds());  // The client finds the current leader.
    ASSERT_TRUE(cluster.Write(MakeWrite(2)));
    ASSERT_TRUE(cluster.CommitDelta(/*epoch=*/2, /*version=*/2));
    cluster.StopForRecovery();
  }

  void CorruptWrite(NodeId node, uint64_t link_id) {
    const std::string name = GetSegmentName(1);
    const std::string bytes = GetDisk(node).TakeSnapshot()[ServiceKind::kLog].at(name);
    GetDisk(node).FlipBit(ServiceKind::kLog, name, bytes.find(MakeWrite(link_id).encoded_updates));
  }

  // Returns true if `nodes` elect a leader.
  bool StartNodes(const std::vector<NodeId>& nodes) {
    for (const NodeId node : nodes) cluster.GetMachine(node).Start();
    cluster.world().RunFor(std::chrono::seconds(10));
    return cluster.FindLeader().has_value();
  }

  LogCluster cluster{3, MakeOptionsWithoutEpochs()};
};

}  // namespace spantree
