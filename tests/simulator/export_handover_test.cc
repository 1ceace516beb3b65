// Exports that are read slowly while the nodes that hold their data are restarted or removed.
#include <gtest/gtest.h>

#include "simulator/scenario.h"

namespace spantree::sim {
namespace {

using std::chrono_literals::operator""s;

enum class ExportKind : uint8_t { kTree, kLinks, kComponents };
using Rows = std::pair<std::vector<Link>, std::vector<std::pair<SiteId, SiteId>>>;

// Node 0 is the log and the gateway, nodes 1 to 3 have the forest, and nodes 4 to 6 the slots.
class ExportHandoverTest : public testing::TestWithParam<ExportKind> {
 protected:
  static ClusterConfig MakeConfig() {
    ClusterConfig config = MakeScenarioConfig(MakeSeparateRoles(1, 3, 3));
    config.options.links_per_export_page = 4;
    return config;
  }

  static void StartExport(Api& api, const Callback<ExportPage>& callback) {
    switch (GetParam()) {
      case ExportKind::kTree:
        return api.StartExport(std::nullopt, callback);
      case ExportKind::kLinks:
        return api.StartLinkExport({}, std::nullopt, callback);
      case ExportKind::kComponents:
        return api.StartComponentExport(std::nullopt, std::nullopt, callback);
    }
  }

  Result<ExportPage> ReadPage(std::optional<ExportCursor> cursor) {
    return scenario.Await<ExportPage>([&](const Callback<ExportPage>& callback) {
      const auto call_api = [cursor](Node& node, const Callback<ExportPage>& respond) {
        cursor ? node.GetApi().ContinueExport(*cursor, respond)
               : StartExport(node.GetApi(), respond);
      };
      scenario.cluster().Call<ExportPage>(0, call_api, callback);
    });
  }

  // Returns nullopt if a page fails.
  std::optional<Rows> ReadRemainingRows(std::optional<ExportCursor> cursor, bool keeps_view) {
    Rows rows;
    while (cursor) {
      cursor->keeps_view = keeps_view;
      const Result<ExportPage> page = ReadPage(cursor);
      if (!page) return std::nullopt;
      std::ranges::copy(page->links, std::back_inserter(rows.first));
      for (const auto& [site, component] : page->components)
        rows.second.emplace_back(site, component);
      cursor = page->next;
    }
    return rows;
  }

  // A first pass, as for HTTP/1.0, gives the expected rows. The graph then changes.
  void SetUp() override {
    second_page = ReadPage(std::nullopt)->next;
    expected_rows = ReadRemainingRows(second_page, /*keeps_view=*/true);
    ASSERT_TRUE(expected_rows);
    ASSERT_GT(expected_rows->first.size() + expected_rows->second.size(), 20);
    scenario.CommitRandomRequests(5);
  }

  static std::vector<NodeId> ListHolders() {
    return GetParam() == ExportKind::kLinks ? std::vector<NodeId>{4, 5, 6}
                                            : std::vector<NodeId>{1, 2, 3};
  }

  void RestartHolders() {
    for (const NodeId node : ListHolders()) {
      scenario.cluster().StopNode(node, [&] { scenario.GetMachine(node).Crash(); });
      scenario.WaitUntil("the node exits", [&] { return !scenario.GetMachine(node).IsUp(); });
      scenario.GetMachine(node).Start();
      scenario.WaitUntilHealthy();
    }
  }

  Scenario scenario{MakeConfig(), /*seed=*/1, {.site_count = 60, .link_count = 400}};
  std::optional<ExportCursor> second_page;
  std::optional<Rows> expected_rows;
};

TEST_P(ExportHandoverTest, ContinuesAfterARollingRestart) {
  RestartHolders();
  EXPECT_EQ(ReadRemainingRows(second_page, /*keeps_view=*/false), expected_rows);
  EXPECT_EQ(GetErrorCode(ReadPage(second_page)), wire::UNAVAILABLE);
}

TEST_P(ExportHandoverTest, ContinuesAfterAllHoldersAreRemoved) {
  const bool has_slots = GetParam() == ExportKind::kLinks;
  wire::AdminRequest request;
  request.set_action(wire::AdminRequest::REMOVE);
  for (const NodeId node : ListHolders()) {
    scenario.AddNode(NodeRoles{.forest = !has_slots, .shard = has_slots});
    request.add_nodes(node);
  }
  ASSERT_TRUE(scenario.Administer(request));
  scenario.WaitUntilSettled();
  scenario.world().RunFor(5s);
  for (const NodeId node : ListHolders()) ASSERT_FALSE(scenario.GetMachine(node).IsUp());
  EXPECT_EQ(ReadRemainingRows(second_page, /*keeps_view=*/false), expected_rows);
}

TEST_P(ExportHandoverTest, ReadsFromAStoppingHolderWithoutSpareDiskSpace) {
  Disk& disk = scenario.GetMachine(0).disk();
  disk.options().capacity_bytes =
      disk.GetUsedBytes() + MakeConfig().options.log.min_free_disk_bytes / 2;
  for (const NodeId node : ListHolders())
    scenario.cluster().StopNode(node, [this, node] { scenario.GetMachine(node).Crash(); });
  scenario.world().RunFor(3s);
  // A spooled page would be refused, and so would one of a holder that had exited.
  EXPECT_EQ(ReadRemainingRows(second_page, /*keeps_view=*/false), expected_rows);
}

INSTANTIATE_TEST_SUITE_P(AllKinds, ExportHandoverTest,
                         testing::Values(ExportKind::kTree, ExportKind::kLinks,
                                         ExportKind::kComponents));

}  // namespace
}  // namespace spantree::sim
