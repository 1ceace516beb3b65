// Fails each role at each step of an overlap. The checked client compares every answer with the
// model, and CheckAllLinks the whole state of the slots.
#include <gtest/gtest.h>

#include "simulator/scenario.h"

namespace spantree::sim {
namespace {

using std::chrono_literals::operator""ms;
using std::chrono_literals::operator""s;

// Nodes 0 to 2 are the log, 3 to 5 the forest, and 6 to 8 the shards.
constexpr NodeId kCoordinator = 3;
constexpr NodeId kCell = 4;
constexpr NodeId kShard = 7;
constexpr size_t kRequestCount = 12;

// The messages from the request for an epoch's search until that epoch's delta.
enum class Step : uint8_t {
  kRequest,
  kWorkReply,
  kSlotResult,
  kCellResult,
  kPrecedingDelta,
  kPrecedingCommit,
  kPrecedingSplice,
  kDelta,
};
enum class Target : uint8_t { kMessage, kLogLeader, kCoordinatorNode, kCellNode, kShardNode };
enum class Fault : uint8_t { kRestart, kCrash, kPause };

bool IsStep(const wire::Message& message, Step step, const wire::AttemptId& attempt) {
  const wire::ClusterMessage& body = message.cluster();
  const auto is_attempt = [&](const wire::AttemptId& id) {
    return id.has_start_version() && id.version() == attempt.version();
  };
  switch (step) {
    case Step::kRequest:
      return is_attempt(body.epoch_request().attempt());
    case Step::kWorkReply:
      return is_attempt(body.work_reply().attempt());
    case Step::kSlotResult:
      return is_attempt(body.slot_result().attempt());
    case Step::kCellResult:
      return is_attempt(body.cell_result().attempt());
    case Step::kPrecedingDelta:
      return body.delta_proposal().attempt().version() == attempt.start_version();
    case Step::kPrecedingCommit:
      return message.log().proposal().delta().version() == attempt.start_version();
    case Step::kPrecedingSplice:
      return body.work_reply().base().version() == attempt.start_version();
    case Step::kDelta:
      return body.delta_proposal().attempt().version() == attempt.version();
  }
  return false;
}

// Each epoch has one request, and overlaps the next one. Its stages take some time.
class OverlapScenario : public Scenario {
 public:
  explicit OverlapScenario(uint64_t seed) : Scenario(MakeConfig(), seed) {
    for (NodeId node = 0; node < cluster().GetNodeCount(); ++node) {
      using enum Computation;
      for (const Computation stage : {kCut, kPlan, kOverlap, kTreeChange, kCutSearch}) {
        GetMachine(node).SetComputationCost(stage, 1ms);
      }
    }
  }

  // Each request also deletes one tree link, so each epoch needs its search.
  void StartBacklog(NodeId gateway) {
    const TreeSnapshot tree = ReadTree();
    auto tree_link = tree.links.begin();
    for (size_t index = 0; index < kRequestCount; ++index) {
      std::vector<Update> updates = generator().DrawUpdates();
      if (tree_link != tree.links.end()) updates.push_back(Update::MakeDelete(tree_link++->first));
      client().Write(gateway, client().history().AddRequest(std::move(updates)), kIgnoreResponse);
    }
  }

  uint64_t GetCounter(const std::string& name) {
    world().RunFor(3s);  // For the reports and the monitor's poll.
    return cluster().counters()["forest." + name];
  }

 private:
  static ClusterConfig MakeConfig() {
    ClusterConfig config = MakeScenarioConfig(MakeSeparateRoles(3, 3, 3));
    config.options.max_epoch_updates = 1;
    config.options.min_overlapped_epoch_updates = 1;
    return config;
  }
};

void CheckFailure(Step step, Target target, Fault fault) {
  SCOPED_TRACE(fmt::format("step={} target={} fault={}", static_cast<int>(step),
                           static_cast<int>(target), static_cast<int>(fault)));
  OverlapScenario scenario(/*seed=*/1 + static_cast<int>(step));
  const std::array<NodeId, 5> nodes = {0, scenario.monitor().status().leader, kCoordinator, kCell,
                                       kShard};
  Machine& machine = scenario.GetMachine(nodes.at(static_cast<size_t>(target)));
  const auto begin_fault = [&machine, fault] {
    fault == Fault::kPause ? machine.Pause() : machine.Crash();
    if (fault == Fault::kRestart) machine.Start();
  };
  std::optional<wire::AttemptId> attempt;  // The first one that overlaps an epoch.
  std::optional<Duration> step_time;
  scenario.cluster().SetMessageFilter([&](const Envelope& envelope) {
    const wire::AttemptId& id = envelope.message.cluster().epoch_request().attempt();
    if (!attempt && id.start_version() > id.base_version()) attempt = id;
    if (!attempt || !IsStep(envelope.message, step, *attempt)) return Verdict::kDeliver;
    const Duration now = scenario.world().GetTime();
    if (!step_time && target != Target::kMessage) scenario.world().Schedule(0ms, begin_fault);
    if (!step_time) step_time = now;
    return target == Target::kMessage && now - *step_time < 50ms ? Verdict::kDrop
                                                                 : Verdict::kDeliver;
  });
  scenario.StartBacklog(kShard + 1);
  scenario.WaitUntil("the overlap reaches the step", [&] { return step_time.has_value(); });
  scenario.world().RunFor(1ms);
  scenario.CommitRandomRequests(1);
  scenario.ReadTree();
  scenario.cluster().SetMessageFilter(nullptr);
  machine.Start();
  machine.Resume();
  scenario.WaitUntilHealthy();
  scenario.CheckAllLinks();
}

class OverlapFailureTest : public testing::TestWithParam<int> {};

TEST_P(OverlapFailureTest, EpochsStayExactWhenAnyRoleFailsAtTheStep) {
  using enum Target;
  const auto step = static_cast<Step>(GetParam());
  CheckFailure(step, kMessage, Fault::kPause);
  for (const Target target : {kLogLeader, kCoordinatorNode, kCellNode, kShardNode}) {
    for (const Fault fault : {Fault::kRestart, Fault::kCrash, Fault::kPause}) {
      CheckFailure(step, target, fault);
    }
  }
}

INSTANTIATE_TEST_SUITE_P(Steps, OverlapFailureTest,
                         testing::Range(0, static_cast<int>(Step::kDelta) + 1));

TEST(OverlappedEpochTest, BacklogOverlapsAndSingleRequestsDoNot) {
  OverlapScenario scenario(/*seed=*/1);
  scenario.CommitRandomRequests(5);
  EXPECT_EQ(scenario.GetCounter("overlapped_epochs_total"), 0);
  scenario.StartBacklog(kShard);
  EXPECT_GT(scenario.GetCounter("overlapped_epochs_total"), kRequestCount / 2);
  EXPECT_EQ(scenario.GetCounter("abandoned_overlaps_total"), 0);
  scenario.CheckAllLinks();
}

TEST(OverlappedEpochTest, SecondariesSearchOnTheOldBaseForADeadPrimary) {
  OverlapScenario scenario(/*seed=*/1);
  scenario.GetMachine(kShard).Crash();
  scenario.StartBacklog(kShard + 1);
  EXPECT_GT(scenario.GetCounter("overlapped_epochs_total"), kRequestCount / 2);
  EXPECT_EQ(scenario.GetCounter("abandoned_overlaps_total"), 0);
  scenario.CheckAllLinks();
}

TEST(OverlappedEpochTest, OrdinaryAttemptsReplaceOverlappedOnesThatGetNoResult) {
  OverlapScenario scenario(/*seed=*/1);
  scenario.cluster().SetMessageFilter([&](const Envelope& envelope) {
    const wire::AttemptId& id = envelope.message.cluster().slot_result().attempt();
    return id.start_version() > id.base_version() ? Verdict::kDrop : Verdict::kDeliver;
  });
  scenario.StartBacklog(kShard);
  scenario.CommitRandomRequests(1);
  EXPECT_EQ(scenario.GetCounter("overlapped_epochs_total"), 0);
  EXPECT_GT(scenario.GetCounter("abandoned_overlaps_total"), 0);
  scenario.cluster().SetMessageFilter(nullptr);
  scenario.CheckAllLinks();
}

}  // namespace
}  // namespace spantree::sim
