// CheckedClient compares every answer with the model. These tests add when a what-if must succeed.
#include <gtest/gtest.h>

#include "simulator/scenario.h"

namespace spantree::sim {
namespace {

using std::chrono_literals::operator""ms;

// Node 0 is the log, and nodes 1 to 3 lead cells of seven shard nodes each.
constexpr NodeId kFirstShard = 5;
constexpr NodeId kShardCount = 21;

class WhatIfTest : public testing::Test {
 protected:
  // The scenario cuts every tree link, and one slot's search for it takes 400 ms.
  WhatIfTest() {
    for (const auto& [id, link] : scenario.ReadTree().links) {
      updates.push_back(updates.size() % 3 == 0
                            ? Update::MakeDelete(id)
                            : Update::MakeReprice(id, Cost::FromDecimal(id.value % 999 + 1, 9)));
    }
    for (NodeId node = kFirstShard; node < kFirstShard + kShardCount; ++node) {
      scenario.GetMachine(node).SetComputationCost(Computation::kCutSearch,
                                                   Duration(400ms) / std::ssize(updates));
    }
  }

  void StartQuery(const std::function<void(const Envelope&)>& observe_message) {
    scenario.cluster().SetMessageFilter([observe_message](const Envelope& envelope) {
      observe_message(envelope);
      return Verdict::kDeliver;
    });
    const WhatIfQuery query{static_cast<uint32_t>(updates.size()), EncodeUpdates(updates)};
    scenario.client().AnswerAnalysis(0, query, std::nullopt, [this](Result<AnalysisResult> answer) {
      result = std::move(answer);
    });
  }

  // Stops the first node that gets a request with `hop` from a shard node, during its search.
  void ExpectAnswerDespiteFailureOf(wire::SlotRequest::Hop hop) {
    std::optional<NodeId> failed_node;
    StartQuery([&](const Envelope& envelope) {
      if (failed_node || envelope.message.cluster().slot_request().hop() != hop ||
          envelope.sender.node < kFirstShard || envelope.sender == envelope.destination)
        return;
      failed_node = envelope.destination.node;
      scenario.world().Schedule(100ms, [&] { scenario.GetMachine(*failed_node).CutPower(); });
    });
    scenario.world().RunFor(3500ms);
    EXPECT_TRUE(failed_node);
    ASSERT_TRUE(result);
    EXPECT_EQ(GetErrorCode(*result), std::nullopt);
  }

  Scenario scenario{MakeScenarioConfig(MakeSeparateRoles(1, 4, kShardCount)),
                    /*seed=*/1,
                    {.site_count = 6000, .link_count = 18'000, .cost_count = 1000}};
  std::vector<Update> updates;
  std::optional<Result<AnalysisResult>> result;
};

TEST_F(WhatIfTest, AnswersAtItsBaseVersionWithoutDelayingEpochs) {
  StartQuery([](const Envelope&) {});
  while (!result) {
    const Duration send_time = scenario.world().GetTime();
    scenario.CommitRandomRequests(1);
    EXPECT_LT((scenario.world().GetTime() - send_time) / 1ms, 100);
    scenario.world().RunFor(50ms);
  }
  ASSERT_EQ(GetErrorCode(*result), std::nullopt);
  EXPECT_GT((*result)->what_if.change.added.size(), 5000U);
  EXPECT_LT((*result)->version, scenario.client().floor());
}

TEST_F(WhatIfTest, EachCellReceivesOneOutputFromItsShards) {
  std::map<NodeId, int> output_counts;
  StartQuery([&](const Envelope& envelope) {
    if (!envelope.message.cluster().slot_reply().output().empty() &&
        envelope.sender.node >= kFirstShard && envelope.destination.node < kFirstShard) {
      ++output_counts[envelope.destination.node];
    }
  });
  scenario.world().RunFor(1000ms);
  ASSERT_TRUE(result && *result);
  EXPECT_EQ(output_counts, (std::map<NodeId, int>{{1, 1}, {2, 1}, {3, 1}}));
}

TEST_F(WhatIfTest, AnswersAlthoughARelayingShardStops) {
  ExpectAnswerDespiteFailureOf(wire::SlotRequest::TO_RELAY);
}

TEST_F(WhatIfTest, AnswersAlthoughALeafOfTheRelayTreeStops) {
  ExpectAnswerDespiteFailureOf(wire::SlotRequest::FROM_RELAY);
}

}  // namespace
}  // namespace spantree::sim
