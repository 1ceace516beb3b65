// The client's version floor across clusters and generations, and its order across sessions.
#include <gmock/gmock.h>

#include "client/blocking_call.h"
#include "client/client.h"
#include "http/fake_api.h"

namespace spantree {
namespace {

using namespace std::chrono_literals;

constexpr uint64_t kFirstClusterId = 7;

class RestorableApi : public FakeApi {
 public:
  void GetStatus(StatusDetail /*detail*/, Callback<ClusterStatus> callback) override {
    wire::LostVersions lost_versions;
    lost_versions.set_origin_cluster_id(origin_cluster_id);
    callback(ClusterStatus{
        .bounds = {.last_version = Version(1), .lost_versions = LostVersions(lost_versions)}});
  }

  // Each new snapshot has the next version.
  void CallSnapshots(const SnapshotCall& call,
                     Callback<std::vector<SnapshotInfo>> callback) override {
    const bool is_creation = call.action == SnapshotCall::Action::kCreate;
    ++(is_creation ? created_snapshot_count : released_snapshot_count);
    callback(std::vector{SnapshotInfo{Version(created_snapshot_count), 1, call.ttl, 1}});
  }

  std::atomic<uint64_t> origin_cluster_id = 0;
  std::atomic<uint64_t> created_snapshot_count = 0;
  std::atomic<uint64_t> released_snapshot_count = 0;
};

class VersionFloorTest : public testing::Test {
 protected:
  void SetUp() override {
    client.emplace(io_context, ClientOptions{.endpoints = {GetEndpoint(*server)},
                                             .consistency = Consistency::kLinearizable,
                                             .attempt_timeout = 20s});
    ASSERT_TRUE(WriteLink());
  }

  // The version advances by less than any gap of a recovery.
  void ReplaceServer(uint64_t cluster_id, uint64_t generation_id) {
    const uint16_t port = server->GetPort();
    server.reset();
    api.Modify([](FakeApi::State& state) { state.skipped_version_count += 10; });
    HttpServerOptions options{.port = port, .cluster_id = cluster_id};
    options.get_generation_id = [generation_id] { return generation_id; };
    server = api.StartServer(options);
  }

  Result<VersionRange> WriteLink() {
    const Update put{Operation::kPut, {LinkId(++link_count), SiteId(1), SiteId(2), Cost()}};
    return RunUntilComplete<VersionRange>(
        io_context, [&](auto callback) { client->Write({&put, 1}, std::move(callback)); });
  }
  Result<QueryResults> ReadTotal() {
    return RunUntilComplete<QueryResults>(io_context, [&](auto callback) {
      client->AnswerQueries({TotalQuery{}}, std::move(callback));
    });
  }
  Result<Version> ExportTree() {
    return RunUntilComplete<Version>(io_context, [&](auto callback) {
      client->Export([&](auto links) { exported_link_count += links.size(); }, std::move(callback));
    });
  }
  Result<SourceState> OpenSource() {
    return RunUntilComplete<SourceState>(
        io_context, [&](auto callback) { client->OpenSource("feed", std::move(callback)); });
  }

  void ExpectLostFloor() {
    const auto expect_loss = [](const auto& result) {
      ASSERT_FALSE(result);
      EXPECT_EQ(result.error().code, wire::HISTORY_TRUNCATED);
    };
    expect_loss(ExportTree());
    EXPECT_EQ(exported_link_count, 0);
    expect_loss(ReadTotal());
    expect_loss(OpenSource());
    EXPECT_EQ(client->GetVersionFloor(), Version(1));
  }

  RestorableApi api;
  std::unique_ptr<HttpServer> server = api.StartServer({.cluster_id = kFirstClusterId});
  boost::asio::io_context io_context;
  std::optional<Client> client;
  uint64_t link_count = 0;
  size_t exported_link_count = 0;
};

TEST_F(VersionFloorTest, UnrelatedClusterIsRefused) {
  for (const uint64_t origin_cluster_id : {0, 9}) {
    api.origin_cluster_id = origin_cluster_id;
    ReplaceServer(8, 0);
    ExpectLostFloor();
  }
}

TEST_F(VersionFloorTest, GenerationThatHasLostTheFloorIsRefused) {
  api.Modify([](FakeApi::State& state) { state.lost_version = Version(1); });
  ReplaceServer(kFirstClusterId, 5);
  ExpectLostFloor();
}

TEST_F(VersionFloorTest, RestoredClusterThatHasTheFloorStreamsEachLinkOnce) {
  api.origin_cluster_id = kFirstClusterId;
  ReplaceServer(8, 0);
  EXPECT_TRUE(ExportTree());
  EXPECT_EQ(exported_link_count, 1);
  EXPECT_TRUE(ReadTotal());
}

TEST_F(VersionFloorTest, SnapshotBelowTheFloorIsReplaced) {
  ASSERT_TRUE(WriteLink());
  const auto snapshot = RunUntilComplete<SnapshotInfo>(
      io_context, [&](auto callback) { client->CreateSnapshot(10s, std::move(callback)); });
  ASSERT_TRUE(snapshot);
  EXPECT_EQ(snapshot->version, Version(2));
  EXPECT_EQ(api.released_snapshot_count, 1);
}

TEST_F(VersionFloorTest, SourceWriteEndsTheSessionOfAnEarlierFailedWrite) {
  const SessionId first_session = api.GetState().sessions.begin()->first;
  api.FailCalls("Write", wire::INTERNAL, /*success_count=*/0, /*failure_count=*/1);
  ASSERT_FALSE(WriteLink());
  ASSERT_TRUE(OpenSource());
  ASSERT_TRUE(WriteLink());
  EXPECT_FALSE(api.GetState().sessions.contains(first_session));
  EXPECT_EQ(api.GetState().sessions.size(), 1);
}

}  // namespace
}  // namespace spantree
