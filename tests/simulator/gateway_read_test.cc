// What a gateway asks of the log leader and of the forest replicas for its readers.
#include <gtest/gtest.h>

#include "graph/site_names.h"
#include "simulator/scenario.h"

namespace spantree::sim {
namespace {

using std::chrono_literals::operator""s;

void StartCatalogCall(Scenario& scenario, NodeId node, const wire::CatalogRequest& request,
                      Callback<wire::CatalogReply> callback) {
  const auto call_api = [request](Node& target, const auto& respond) {
    target.GetApi().CallCatalog(request, respond);
  };
  scenario.cluster().Call<wire::CatalogReply>(node, call_api, std::move(callback));
}

TEST(GatewayReadTest, ReadersOfAllNamesShareOneCopyThatArrivesInPages) {
  Scenario scenario(MakeScenarioConfig(MakeSeparateRoles(1, 1, 1)));
  size_t total_bytes = 0;
  size_t max_bytes = 0;
  scenario.cluster().SetMessageFilter([&](const Envelope& envelope) {
    const size_t byte_count = envelope.message.log().catalog_reply().site_names().size();
    total_bytes += byte_count;
    max_bytes = std::max(max_bytes, byte_count);
    return Verdict::kDeliver;
  });
  std::string expected;
  wire::CatalogRequest find_all;
  find_all.mutable_find_site_names();
  wire::CatalogRequest find_by_ids;
  for (const size_t name_count : {5000, 1, 2000}) {
    wire::CatalogRequest addition;
    for (size_t index = 0; index < name_count; ++index) {
      const std::string name = fmt::format("{:x>200}", expected.size() + index);
      addition.mutable_add_site_names()->append(name) += '\n';
      find_by_ids.mutable_find_site_names()->add_ids(HashSiteName(name).value);
    }
    expected += addition.add_site_names();
    ASSERT_TRUE(scenario.Await<wire::CatalogReply>(
        [&](const auto& callback) { StartCatalogCall(scenario, 1, addition, callback); }));
    int reply_count = 0;
    for (int index = 0; index < 10; ++index) {
      StartCatalogCall(scenario, 2, index % 2 == 0 ? find_all : find_by_ids,
                       [&](const Result<wire::CatalogReply>& reply) {
                         EXPECT_TRUE(reply && reply->site_names() == expected);
                         ++reply_count;
                       });
    }
    scenario.WaitUntil("all lookups complete", [&] { return reply_count == 10; });
  }
  EXPECT_EQ(total_bytes, expected.size());
  EXPECT_LT(max_bytes, 257 << 10);
}

TEST(GatewayReadTest, OnlyAWatchAwaitsASlowTransferBeyondTheReplyTimeout) {
  constexpr Address kGateway{0, ServiceKind::kGateway};
  constexpr Address kReadService{1, ServiceKind::kQuery};
  constexpr Duration kTransferDuration = 8s;
  Scenario scenario(MakeScenarioConfig(MakeSeparateRoles(1, 1, 1)));
  const Version version = scenario.CommitRandomRequests(1);
  scenario.CommitRandomRequests(1);
  scenario.cluster().SetMessageFilter([&](const Envelope& envelope) {
    return envelope.sender == kReadService && envelope.destination == kGateway ? Verdict::kHold
                                                                               : Verdict::kDeliver;
  });
  Envelope report{kGateway, kGateway};
  report.message.mutable_transfer_progress()->set_node(kReadService.node);
  report.message.mutable_transfer_progress()->set_service(fmt::underlying(kReadService.service));
  for (Duration delay{}; delay <= kTransferDuration; delay += std::chrono::milliseconds(25)) {
    scenario.world().Schedule(delay, [&] { scenario.world().network().Send(report); });
  }
  std::optional<wire::ErrorCode> export_error;
  size_t change_count = 0;
  scenario.cluster().Call<ExportPage>(
      kGateway.node,
      [&](Node& node, const auto& respond) { node.GetApi().StartExport(version, respond); },
      [&](const auto& page) { export_error = GetErrorCode(page); });
  scenario.cluster().Call<std::vector<TreeChange>>(
      kGateway.node,
      [&](Node& node, const auto& respond) { node.GetApi().ReadChanges(version, respond); },
      [&](const auto& changes) { change_count = changes ? changes->size() : 0; });
  scenario.world().RunFor(kTransferDuration);
  EXPECT_EQ(export_error, wire::UNAVAILABLE);
  scenario.cluster().SetMessageFilter(nullptr);
  scenario.world().network().ReleaseHeldMessages();
  scenario.world().RunFor(1s);
  EXPECT_GT(change_count, 0);
}

TEST(GatewayReadTest, ChangesAreTruncatedOnlyIfNoServingReplicaMayRetainThem) {
  Scenario scenario(MakeScenarioConfig(MakeSeparateRoles(1, 2, 1)));
  const Version from_version = scenario.CommitRandomRequests(1);
  scenario.WaitUntilTruncated(scenario.CommitRandomRequests(20));
  scenario.GetMachine(1).Crash();
  scenario.GetMachine(1).Start();
  scenario.world().RunFor(3s);
  scenario.WaitUntilHealthy();
  const auto read_changes = [&] {
    return GetErrorCode(scenario.Await<std::vector<TreeChange>>(
        [&](const auto& callback) { scenario.client().ReadChanges(1, from_version, callback); }));
  };
  EXPECT_EQ(read_changes(), std::nullopt);

  scenario.client().Isolate({1});
  scenario.world().RunFor(3s);
  EXPECT_EQ(read_changes(), wire::UNAVAILABLE);
  scenario.client().HealNetwork();
  scenario.world().RunFor(3s);
  EXPECT_EQ(read_changes(), std::nullopt);

  // One failure of the replica that retains them decides nothing.
  int request_count = 0;
  scenario.cluster().SetMessageFilter([&](const Envelope& envelope) {
    return envelope.message.cluster().has_forest_request() && envelope.destination.node == 2 &&
                   ++request_count == 1
               ? Verdict::kDrop
               : Verdict::kDeliver;
  });
  EXPECT_EQ(read_changes(), std::nullopt);
  EXPECT_EQ(request_count, 2);

  scenario.GetMachine(2).Crash();
  scenario.world().RunFor(5s);
  EXPECT_EQ(read_changes(), wire::HISTORY_TRUNCATED);
}

}  // namespace
}  // namespace spantree::sim
