// The steps of scenarios in which nodes return with old, empty or recovered disks.
#pragma once

#include <gmock/gmock.h>

#include "simulator/scenario.h"

namespace spantree::sim {

using std::chrono_literals::operator""ms;
using std::chrono_literals::operator""s;
using NodeList = std::vector<NodeId>;

inline ClusterConfig MakeAutomaticConfig(size_t node_count) {
  ClusterConfig config = MakeScenarioConfig(ChooseRoles(node_count));
  config.has_fixed_roles = false;
  config.options.replacement_timeout = 3s;
  return config;
}

// No checkpoint lets the former history truncate its log, or stores a later one.
inline ClusterConfig MakeConfigWithoutCheckpoints(size_t node_count) {
  ClusterConfig config = MakeAutomaticConfig(node_count);
  config.options.checkpoint_interval = 600s;
  config.options.checkpoint_interval_updates = UINT64_MAX / 2;
  return config;
}

class ReturningDiskScenario : public Scenario {
 public:
  using Scenario::Scenario;

  NodeList GetVoters() { return GetLogMembers(cluster().GetPlacement()); }
  DiskImage CopyDisk(NodeId node) { return GetMachine(node).disk().TakeSnapshot(); }
  void StopNodes(const NodeList& nodes) {
    for (const NodeId node : nodes) GetMachine(node).CutPower();
  }
  void StartNodes(const NodeList& nodes) {
    for (const NodeId node : nodes) GetMachine(node).Start();
  }
  void ReplaceDisk(NodeId node, const DiskImage& image) {
    StopNodes({node});
    GetMachine(node).disk().Restore(image);
  }

  // `node` must be down.
  Membership ReadStoredMembership(NodeId node) {
    const auto files = GetMachine(node).disk().OpenDirectory(ServiceKind::kGateway);
    Membership membership = ReadMembership(*files).value();
    MergeStoredHistories(*files, membership);
    return membership;
  }

  void WaitUntilVotersAre(const NodeList& voters) {
    WaitUntil("the member change is complete", [&] {
      return GetVoters() == voters && cluster().GetPlacement().log_members().target().empty();
    });
  }

  void ExpectRefusals(const NodeList& nodes, const testing::Matcher<std::string>& message) {
    world().RunFor(10s);
    for (const NodeId node : nodes) {
      SCOPED_TRACE(node);
      const Result<VersionRange> write = WriteOnce(node, generator().DrawUpdates());
      ASSERT_EQ(GetErrorCode(write), wire::UNAVAILABLE);
      EXPECT_THAT(write.error().message, message);
      EXPECT_EQ(GetErrorCode(Export(node)), wire::UNAVAILABLE);
    }
  }

  // Bypasses the model, and retries until `node` acknowledges.
  Version WriteUnchecked(NodeId node) {
    const std::vector<Update> updates = generator().DrawImport();
    const WriteRequest request{.update_count = static_cast<uint32_t>(updates.size()),
                               .encoded_updates = EncodeUpdates(updates)};
    for (const Duration deadline = world().GetTime() + kProgressTimeout;; world().RunFor(100ms)) {
      const Result<VersionRange> result = Await<VersionRange>([&](const auto& callback) {
        cluster().Call<VersionRange>(
            node,
            [request](Node& target, const auto& respond) {
              target.GetApi().Write(request, respond);
            },
            callback);
      });
      if (result) return result->last;
      SPANTREE_CHECK(world().GetTime() < deadline, "node={}: {}", node, result.error().message);
    }
  }

  void CheckFinalState() {
    CommitRandomRequests(2);
    WaitUntilHealthy();
    CheckAllLinks();
    client().history().CheckNothingLost();
  }
};

}  // namespace spantree::sim
