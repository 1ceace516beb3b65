// The table of exports that a forest replica has pinned.
#include <gtest/gtest.h>

#include "simulator/scenario.h"

namespace spantree::sim {
namespace {

using std::chrono_literals::operator""s;

class ExportCapacityTest : public testing::Test {
 protected:
  static ClusterConfig MakeConfig() {
    ClusterConfig config = MakeScenarioConfig(MakeSeparateRoles(1, 1, 1));
    config.options.links_per_export_page = 1;
    return config;
  }

  Result<ExportPage> ReadPage(std::optional<ExportCursor> cursor = std::nullopt) {
    return scenario.Await<ExportPage>([&](const Callback<ExportPage>& callback) {
      const auto call_api = [cursor](Node& node, const auto& respond) {
        cursor ? node.GetApi().ContinueExport(*cursor, respond)
               : node.GetApi().StartExport(std::nullopt, respond);
      };
      scenario.cluster().Call<ExportPage>(0, call_api, callback);
    });
  }

  Scenario scenario{MakeConfig()};
};

TEST_F(ExportCapacityTest, NewExportEvictsOnlyTheLongestIdleOne) {
  const std::optional<ExportCursor> oldest = ReadPage()->next;
  for (int index = 0; index < 2; ++index) ASSERT_TRUE(ReadPage());
  const std::optional<ExportCursor> newest = ReadPage()->next;
  scenario.world().RunFor(8s);
  EXPECT_TRUE(ReadPage());
  EXPECT_TRUE(ReadPage(newest));
  EXPECT_EQ(GetErrorCode(ReadPage(oldest)), wire::UNAVAILABLE);
}

TEST_F(ExportCapacityTest, CancelledExportFreesItsEntryAtOnce) {
  for (int index = 0; index < 3; ++index) ASSERT_TRUE(ReadPage());
  std::optional<ExportCursor> cursor = ReadPage()->next;
  EXPECT_EQ(GetErrorCode(ReadPage()), wire::OVERLOADED);
  cursor->cancels = true;
  ASSERT_TRUE(ReadPage(cursor));
  EXPECT_TRUE(ReadPage());
}

// An export to an HTTP/1.0 client reads all pages twice, the first time for their length.
TEST_F(ExportCapacityTest, LastPageFreesTheEntryUnlessItKeepsTheView) {
  const std::optional<ExportCursor> second_page = ReadPage()->next;
  ASSERT_TRUE(second_page);
  for (const bool keeps_view : {true, false}) {
    for (std::optional<ExportCursor> cursor = second_page; cursor;) {
      cursor->keeps_view = keeps_view;
      const Result<ExportPage> page = ReadPage(cursor);
      ASSERT_TRUE(page) << "keeps_view=" << keeps_view;
      cursor = page->next;
    }
  }
  EXPECT_EQ(GetErrorCode(ReadPage(second_page)), wire::UNAVAILABLE);
}

}  // namespace
}  // namespace spantree::sim
