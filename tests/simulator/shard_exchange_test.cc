// The exchanges among shard nodes in an epoch: broadcasts and certificate merges.
#include <gtest/gtest.h>

#include "simulator/scenario.h"

namespace spantree::sim {
namespace {

using std::chrono_literals::operator""ms;

constexpr NodeId kVictim = 5;

// One cell and six shard nodes, which exchange in every epoch with three cuts.
ClusterConfig MakeExchangeConfig() {
  ClusterConfig config = MakeScenarioConfig(MakeSeparateRoles(1, 1, 6));
  config.options.cuts_per_merge_member = 1;
  config.options.min_merge_saving_links = 0;
  config.options.min_broadcast_saving_bytes = 1;
  return config;
}

// Returns the time until the deletes are visible.
Duration DeleteTreeLinks(Scenario& scenario) {
  std::vector<Update> deletes;
  const TreeSnapshot tree = *scenario.Export(1);
  deletes.reserve(tree.links.size());
  for (const auto& [id, link] : tree.links) deletes.push_back(Update::MakeDelete(id));
  const Duration start_time = scenario.world().GetTime();
  EXPECT_TRUE(scenario.WriteOnce(1, deletes));
  EXPECT_TRUE(scenario.Export(1));
  return scenario.world().GetTime() - start_time;
}

constexpr GraphShape kDenseGraph{.site_count = 100, .link_count = 2000};

TEST(ShardExchangeTest, CellSendsEachPayloadOnceAndReceivesAboutOneLinkPerCut) {
  std::array<size_t, 2> sent_bytes{};
  std::array<size_t, 2> received_bytes{};
  for (const bool exchanges : {false, true}) {
    Scenario scenario(
        exchanges ? MakeExchangeConfig() : MakeScenarioConfig(MakeSeparateRoles(1, 1, 6)), 1,
        kDenseGraph);
    scenario.cluster().SetMessageFilter([&](const Envelope& envelope) {
      sent_bytes[exchanges] += envelope.message.cluster().work_reply().fragments().size();
      const wire::SlotResult& result = envelope.message.cluster().slot_result();
      if (!result.is_from_secondary()) received_bytes[exchanges] += result.certificate().size();
      return Verdict::kDeliver;
    });
    EXPECT_LT(DeleteTreeLinks(scenario), 100ms);
  }
  EXPECT_GT(sent_bytes[false], 0);
  EXPECT_EQ(sent_bytes[true], 0);
  EXPECT_LT(3 * received_bytes[true], received_bytes[false]);
}

TEST(ShardExchangeTest, NodeThatFailsAtAnyMessageDelaysAtMostTwoEpochs) {
  for (int delivered_count = 0;; delivered_count += 3) {
    SCOPED_TRACE(delivered_count);
    Scenario scenario(MakeExchangeConfig(), 1, kDenseGraph);
    int sent_count = 0;
    scenario.cluster().SetMessageFilter([&](const Envelope& envelope) {
      if (envelope.sender.node != kVictim) return Verdict::kDeliver;
      if (envelope.message.has_broadcast_stripe() || envelope.message.cluster().has_merge())
        ++sent_count;
      return sent_count > delivered_count ? Verdict::kDrop : Verdict::kDeliver;
    });
    EXPECT_LT(DeleteTreeLinks(scenario), 500ms);
    if (sent_count <= delivered_count) {
      EXPECT_GT(sent_count, 20);
      break;
    }
    // It had polled during the last attempt, so it still gets stripes.
    EXPECT_LT(DeleteTreeLinks(scenario), 500ms);
    EXPECT_LT(DeleteTreeLinks(scenario), 100ms);
  }
}

// The cell's plan names the victim, but the victim's order lacks the merge, as after a change of
// its cell or of its slot's primary.
TEST(ShardExchangeTest, MergeEndsWithoutATimeoutIfAMemberDoesNotStartIt) {
  Scenario scenario(MakeExchangeConfig(), 1, kDenseGraph);
  bool has_removed_merge = false;
  scenario.cluster().SetMessageFilter([&](const Envelope& envelope) {
    const auto& slots = envelope.message.cluster().work_reply().slots();
    if (envelope.destination.node != kVictim || slots.empty() || !slots[0].has_merge_members()) {
      return Verdict::kDeliver;
    }
    has_removed_merge = true;
    Envelope copy = envelope;
    copy.message.mutable_cluster()->mutable_work_reply()->mutable_slots(0)->clear_merge_members();
    scenario.world().Schedule({}, [&scenario, copy] { scenario.world().network().Send(copy); });
    return Verdict::kDrop;
  });
  EXPECT_LT(DeleteTreeLinks(scenario), Timeouts().GetMinMergeTimeout());
  EXPECT_TRUE(has_removed_merge);
}

}  // namespace
}  // namespace spantree::sim
