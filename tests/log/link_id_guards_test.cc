#include "log/link_id_guards.h"

#include <gmock/gmock.h>

#include <random>

#include "log/log_cluster.h"

namespace spantree {
namespace {

class LinkIdGuardsTest : public testing::Test {
 protected:
  struct NumberingClient {
    SessionId session;
    uint64_t next_link_id = 0;
    uint64_t last_sequence = 0;
  };

  Result<wire::CatalogReply> GuardLinkIds(SessionId session, uint64_t first_link_id) {
    wire::CatalogRequest request;
    request.mutable_guard_link_ids()->set_session(session.value);
    request.mutable_guard_link_ids()->set_first_link_id(first_link_id);
    return cluster.WaitForResult(
        cluster.StartCall<wire::CatalogReply>(&LogClient::CallCatalog, request));
  }
  NumberingClient StartClient(uint64_t first_link_id) {
    const SessionId session = cluster.CreateSession().value();
    GuardLinkIds(session, first_link_id).value();
    return {session, first_link_id};
  }
  std::optional<wire::ErrorCode> PutNextLinks(NumberingClient& client, uint32_t link_count) {
    WriteRequest request = MakeWrite(client.next_link_id, link_count);
    request.session = client.session;
    request.sequence = client.last_sequence + 1;
    const Result<VersionRange> range = cluster.Write(request);
    if (range) client = {client.session, client.next_link_id + link_count, request.sequence};
    return GetErrorCode(range);
  }

  LogCluster cluster{3, MakeOptionsWithoutEpochs()};
};

TEST_F(LinkIdGuardsTest, FirstWriterOfARangeKeepsIt) {
  NumberingClient first = StartClient(1);
  NumberingClient second = StartClient(1);
  EXPECT_EQ(PutNextLinks(second, 2), std::nullopt);
  EXPECT_EQ(PutNextLinks(first, 2), wire::CONFLICT);
  EXPECT_EQ(PutNextLinks(second, 2), std::nullopt);
  EXPECT_THAT(cluster.ReadLinkIds(), testing::ElementsAre(1, 2, 3, 4));
}

TEST_F(LinkIdGuardsTest, ConflictSurvivesARestartAndARepeatedGuard) {
  ASSERT_TRUE(cluster.Write(MakeWrite(1, 3)));
  NumberingClient client = StartClient(10);
  EXPECT_EQ(GuardLinkIds(client.session, 10).value().version(), 3);
  EXPECT_EQ(PutNextLinks(client, 2), std::nullopt);
  for (const uint64_t link_id : {11, 20, 15, 17}) ASSERT_TRUE(cluster.Write(MakeWrite(link_id)));
  cluster.TruncateAll();
  cluster.RestartAll();
  cluster.WaitUntilSettled();
  EXPECT_TRUE(GuardLinkIds(client.session, 10));
  EXPECT_EQ(GetErrorCode(GuardLinkIds(client.session, 16)), wire::INVALID_ARGUMENT);
  EXPECT_EQ(PutNextLinks(client, 4), wire::CONFLICT);
  EXPECT_EQ(PutNextLinks(client, 3), std::nullopt);
  EXPECT_EQ(PutNextLinks(client, 1), wire::CONFLICT);
}

TEST_F(LinkIdGuardsTest, RequestIsRefusedExactlyIfItWouldReplaceAConcurrentPut) {
  std::mt19937 random(1);
  for (uint64_t first_link_id = 0; first_link_id < 20'000; first_link_id += 1000) {
    std::array<NumberingClient, 4> clients;
    for (NumberingClient& client : clients) client = StartClient(first_link_id + random() % 60);
    std::set<uint64_t> link_ids;
    for (int step = 0; step < 30; ++step) {
      if (random() % 10 == 0) {
        const uint64_t link_id = *link_ids.insert(first_link_id + random() % 100).first;
        ASSERT_TRUE(cluster.Write(MakeWrite(link_id)));
      }
      NumberingClient& client = clients[random() % clients.size()];
      const uint64_t begin = client.next_link_id;
      const uint32_t count = 1 + random() % 5;
      const bool is_used = link_ids.lower_bound(begin) != link_ids.lower_bound(begin + count);
      ASSERT_EQ(PutNextLinks(client, count),
                is_used ? std::optional(wire::CONFLICT) : std::nullopt);
      for (uint64_t link_id = begin; link_id < client.next_link_id; ++link_id) {
        link_ids.insert(link_id);
      }
    }
  }
}

TEST_F(LinkIdGuardsTest, FullTableEndsTheLeastRecentlyUsedSession) {
  NumberingClient active_client = StartClient(1);
  NumberingClient idle_client = StartClient(100);
  ASSERT_EQ(PutNextLinks(active_client, 1), std::nullopt);
  for (size_t count = 2; count <= kMaxLinkIdGuardCount; ++count) StartClient(1000);
  EXPECT_EQ(PutNextLinks(idle_client, 1), wire::SESSION_EXPIRED);
  EXPECT_EQ(PutNextLinks(active_client, 1), std::nullopt);
}

}  // namespace
}  // namespace spantree
