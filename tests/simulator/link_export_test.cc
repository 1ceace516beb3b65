// CheckedClient compares every export with the model. These tests add when one must succeed or end.
#include <gtest/gtest.h>

#include "simulator/scenario.h"

namespace spantree::sim {
namespace {

using std::chrono_literals::operator""ms;
using std::chrono_literals::operator""s;

class LinkExportTest : public testing::Test {
 protected:
  // Node 0 is the log and the gateway, and nodes 1 to 4 are the forest replicas.
  static constexpr NodeId kFirstShard = 5;
  static constexpr NodeId kShardCount = 6;

  explicit LinkExportTest(double max_memory_utilization = 0.9)
      : scenario(MakeConfig(max_memory_utilization), /*seed=*/1,
                 {.site_count = 30, .link_count = 400}) {}

  static ClusterConfig MakeConfig(double max_memory_utilization) {
    ClusterConfig config = MakeScenarioConfig(MakeSeparateRoles(1, 4, kShardCount));
    config.options.max_memory_utilization = max_memory_utilization;
    config.options.links_per_export_page = 8;
    config.options.replacement_timeout = 600s;
    return config;
  }

  // Reads about 50 pages in 1 s, during continuous updates. `inject_fault` runs after 200 ms.
  Result<TreeSnapshot> ExportDuringUpdates(const LinkSelection& selection,
                                           const Task& inject_fault) {
    std::optional<Result<TreeSnapshot>> result;
    scenario.client().ExportLinks(
        0, selection, std::nullopt, [&](auto links) { result = std::move(links); }, 20ms);
    for (int step = 0; !result; ++step) {
      if (step == 20) inject_fault();
      if (step < 100) scenario.StartWrites(0, 1);
      scenario.world().RunFor(10ms);
    }
    return *result;
  }

  Result<ExportPage> ReadPage(std::optional<ExportCursor> cursor) {
    return scenario.Await<ExportPage>([&](const Callback<ExportPage>& callback) {
      const auto call_api = [cursor](Node& node, const auto& respond) {
        cursor ? node.GetApi().ContinueExport(*cursor, respond)
               : node.GetApi().StartLinkExport({}, std::nullopt, respond);
      };
      scenario.cluster().Call<ExportPage>(0, call_api, callback);
    });
  }

  ExportCursor StartExport() { return ReadPage(std::nullopt)->next.value(); }

  std::optional<wire::ErrorCode> ReadRemainingPages(ExportCursor cursor) {
    Result<ExportPage> page = ReadPage(cursor);
    while (page && page->next) page = ReadPage(page->next);
    return GetErrorCode(page);
  }

  // Counts the slot requests of the next `duration`.
  size_t CountSlotRequests(Duration duration, wire::SlotRequest::Action action) {
    size_t count = 0;
    scenario.cluster().SetMessageFilter([&](const Envelope& envelope) {
      const wire::ClusterMessage& message = envelope.message.cluster();
      count += message.has_slot_request() && message.slot_request().action() == action ? 1 : 0;
      return Verdict::kDeliver;
    });
    scenario.world().RunFor(duration);
    scenario.cluster().SetMessageFilter(nullptr);
    return count;
  }

  Scenario scenario;
};

TEST_F(LinkExportTest, ListsGraphAndSitesAtOneVersionDuringUpdates) {
  for (int round = 0; round < 12; ++round) {
    LinkSelection selection;
    while (round % 2 == 1 && !selection.sites) selection = scenario.generator().DrawLinkSelection();
    const auto links = ExportDuringUpdates(selection, [] {});
    ASSERT_EQ(GetErrorCode(links), std::nullopt);
    if (links->links.size() > 40) {
      EXPECT_LT(links->version, scenario.client().floor());
    }
  }
  EXPECT_GT(scenario.cluster().counters()["check.site_link"], 50);
  EXPECT_GT(scenario.cluster().counters()["check.graph_link"], 500);
}

TEST_F(LinkExportTest, ContinuesAfterTwoReplicasOfASlotStop) {
  EXPECT_EQ(GetErrorCode(ExportDuringUpdates({},
                                             [&] {
                                               scenario.GetMachine(kFirstShard + 4).CutPower();
                                               scenario.GetMachine(kFirstShard + 5).Pause();
                                             })),
            std::nullopt);
}

TEST_F(LinkExportTest, ContinuesAfterAShardLosesItsSnapshots) {
  EXPECT_EQ(GetErrorCode(
                ExportDuringUpdates({}, [&] { scenario.RestartWithEmptyDisk(kFirstShard + 4); })),
            std::nullopt);
}

TEST_F(LinkExportTest, ContinuesWithoutAnyForestReplica) {
  EXPECT_EQ(GetErrorCode(ExportDuringUpdates({},
                                             [&] {
                                               for (NodeId node = 1; node < kFirstShard; ++node)
                                                 scenario.GetMachine(node).CutPower();
                                             })),
            std::nullopt);
}

TEST_F(LinkExportTest, StartsWithoutOneCellAndOneShard) {
  scenario.GetMachine(2).CutPower();
  scenario.GetMachine(kFirstShard).CutPower();
  EXPECT_EQ(GetErrorCode(ExportDuringUpdates({}, [] {})), std::nullopt);
}

TEST_F(LinkExportTest, FailsWhenAllReplicasOfASlotStop) {
  EXPECT_EQ(
      GetErrorCode(ExportDuringUpdates({},
                                       [&] {
                                         for (const NodeId index : {3, 4, 5})
                                           scenario.GetMachine(kFirstShard + index).CutPower();
                                       })),
      wire::UNAVAILABLE);
}

TEST_F(LinkExportTest, ReplicasThatWereLateForAnEarlierQueryKeepSnapshots) {
  const auto set_paused = [this](bool is_paused) {
    for (const NodeId index : {4, 5}) {
      Machine& machine = scenario.GetMachine(kFirstShard + index);
      is_paused ? machine.Pause() : machine.Resume();
    }
  };
  scenario.cluster().SetMessageFilter([](const Envelope& envelope) {
    const bool is_lost =
        envelope.sender.node >= kFirstShard + 4 && envelope.message.cluster().has_slot_reply();
    return is_lost ? Verdict::kDrop : Verdict::kDeliver;
  });
  for (int count = 0; count < 4; ++count) StartExport();
  scenario.cluster().SetMessageFilter(nullptr);
  set_paused(true);
  scenario.world().Schedule(100ms, [&] { set_paused(false); });
  const ExportCursor cursor = StartExport();
  scenario.world().RunFor(100ms);
  scenario.GetMachine(kFirstShard + 3).CutPower();
  EXPECT_EQ(ReadRemainingPages(cursor), std::nullopt);
}

TEST_F(LinkExportTest, FailsQuicklyIfTheSlotsAreLostBeforeTheFirstLinks) {
  scenario.cluster().SetMessageFilter([](const Envelope& envelope) {
    const bool is_export_call =
        envelope.sender.node == 0 && envelope.message.cluster().has_slot_request();
    return is_export_call ? Verdict::kDrop : Verdict::kDeliver;
  });
  const Duration start_time = scenario.world().GetTime();
  EXPECT_EQ(ReadRemainingPages(StartExport()), wire::UNAVAILABLE);
  EXPECT_LE((scenario.world().GetTime() - start_time) / 1ms, 4000);
}

TEST_F(LinkExportTest, SecondPassHasTheSamePagesAfterUpdatesAndAShardFailure) {
  const Result<ExportPage> first_page = ReadPage(std::nullopt);
  const auto read_pages = [&](bool keeps_view) {
    std::vector<std::vector<Link>> pages;
    for (auto cursor = first_page->next; cursor;) {
      cursor->keeps_view = keeps_view;
      const Result<ExportPage> page = ReadPage(cursor);
      if (!page) return decltype(pages)();
      if (!page->links.empty()) pages.push_back(page->links);
      cursor = page->next;
    }
    return pages;
  };
  const auto pages = read_pages(/*keeps_view=*/true);
  ASSERT_GT(pages.size(), 10);
  EXPECT_EQ(8 * pages.size() + pages.back().size(), first_page->link_count);
  scenario.CommitUpdates(scenario.generator().DrawImport());
  scenario.GetMachine(kFirstShard + 4).CutPower();
  EXPECT_EQ(read_pages(/*keeps_view=*/false), pages);
  EXPECT_EQ(GetErrorCode(ReadPage(first_page->next)), wire::UNAVAILABLE);
}

TEST_F(LinkExportTest, SlowReaderKeepsItsSnapshotsAndCausesNoReads) {
  const ExportCursor cursor = StartExport();
  scenario.world().RunFor(1s);
  EXPECT_EQ(CountSlotRequests(60s, wire::SlotRequest::RUN), 0);
  EXPECT_EQ(ReadRemainingPages(cursor), std::nullopt);
}

TEST_F(LinkExportTest, AbandonedExportExpires) {
  const ExportCursor cursor = StartExport();
  EXPECT_GT(CountSlotRequests(92s, wire::SlotRequest::RENEW), 0);
  EXPECT_EQ(CountSlotRequests(5s, wire::SlotRequest::RENEW), 0);
  EXPECT_EQ(GetErrorCode(ReadPage(cursor)), wire::UNAVAILABLE);
}

TEST_F(LinkExportTest, ShardsDropTheSnapshotsOfAGatewayThatStopsRenewing) {
  const ExportCursor cursor = StartExport();
  scenario.GetMachine(0).Pause();
  scenario.world().RunFor(31s);
  scenario.GetMachine(0).Resume();
  EXPECT_EQ(ReadRemainingPages(cursor), wire::UNAVAILABLE);
}

TEST_F(LinkExportTest, ExportOfSupersededLinksEndsOnlyWhenMemoryIsFull) {
  const std::array old_cursors = {StartExport(), StartExport()};
  for (int round = 0; round < 5; ++round) scenario.CommitUpdates(scenario.generator().DrawImport());
  scenario.world().RunFor(2s);
  const ExportCursor current_cursor = StartExport();
  EXPECT_EQ(ReadRemainingPages(old_cursors[0]), std::nullopt);

  for (NodeId index = 0; index < kShardCount; ++index) {
    scenario.GetMachine(kFirstShard + index).SetMemoryUtilization(0.95);
  }
  scenario.world().RunFor(1s);
  EXPECT_EQ(ReadRemainingPages(old_cursors[1]), wire::UNAVAILABLE);
  EXPECT_EQ(ReadRemainingPages(current_cursor), std::nullopt);
}

class NearlyFullLinkExportTest : public LinkExportTest {
 protected:
  NearlyFullLinkExportTest() : LinkExportTest(/*max_memory_utilization=*/1) {}
};

// The nodes are exactly at their threshold, so they are not full.
TEST_F(NearlyFullLinkExportTest, ExportOfSupersededLinksEndsIfTheNextRebuildWouldNotFit) {
  const ExportCursor old_cursor = StartExport();
  for (int round = 0; round < 5; ++round) scenario.CommitUpdates(scenario.generator().DrawImport());
  scenario.world().RunFor(2s);
  const ExportCursor current_cursor = StartExport();
  for (NodeId index = 0; index < kShardCount; ++index) {
    Machine& machine = scenario.GetMachine(kFirstShard + index);
    machine.SetMemoryUtilization(1);
    machine.SetResidentArrayBytes(machine.GetPeakArrayBytes(ServiceKind::kShard));
  }
  scenario.world().RunFor(1s);
  EXPECT_EQ(ReadRemainingPages(old_cursor), wire::UNAVAILABLE);
  EXPECT_EQ(ReadRemainingPages(current_cursor), std::nullopt);
}

TEST(LinkExportBudgetTest, RefusesExportsAboveTheBudgetOfPages) {
  ClusterConfig config = MakeScenarioConfig(MakeSeparateRoles(1, 1, 1));
  // An export of one slot holds three pages, of a budget of 256 MiB.
  config.options.links_per_export_page = (40 << 20) / sizeof(Link);
  Scenario scenario(config);
  std::vector<std::optional<wire::ErrorCode>> codes;
  for (int index = 0; index < 3; ++index) {
    scenario.client().ExportLinks(
        0, {}, std::nullopt, [&](const auto& links) { codes.push_back(GetErrorCode(links)); }, 1s);
  }
  scenario.world().RunFor(3s);
  EXPECT_EQ(codes, decltype(codes)({wire::OVERLOADED, std::nullopt, std::nullopt}));
}

TEST(LinkExportBudgetTest, FullNodeServesOnlyOneExportAboveAFractionOfTheBudget) {
  ClusterConfig config = MakeScenarioConfig(MakeSeparateRoles(1, 1, 1));
  config.options.links_per_export_page = (20 << 20) / sizeof(Link);
  Scenario scenario(config);
  for (const double utilization : {0.5, 0.89}) {
    scenario.GetMachine(0).SetMemoryUtilization(utilization);
    std::multiset<std::optional<wire::ErrorCode>> codes;
    for (int index = 0; index < 2; ++index) {
      scenario.client().ExportLinks(
          0, {}, std::nullopt, [&](const auto& links) { codes.insert(GetErrorCode(links)); }, 1s);
    }
    scenario.world().RunFor(3s);
    EXPECT_EQ(codes.count(std::nullopt), utilization < 0.8 ? 2 : 1);
    EXPECT_EQ(codes.count(wire::OVERLOADED), utilization < 0.8 ? 0 : 1);
  }
}

}  // namespace
}  // namespace spantree::sim
