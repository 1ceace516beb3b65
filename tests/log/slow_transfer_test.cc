// Calls while a connection reports the progress of a large message. Durations are simulated time.
#include <gmock/gmock.h>

#include "log/log_cluster.h"

namespace spantree {
namespace {

using namespace std::chrono_literals;

class SlowTransferTest : public testing::Test {
 protected:
  // The proposal is in transfer, and all later messages of the client are queued behind it.
  SlowTransferTest() {
    cluster.network().SetFilter([this](const sim::Envelope& envelope) {
      proposal_count += envelope.message.log().has_proposal();
      return proposal_count > 0 && envelope.sender.node == cluster.GetClientNode()
                 ? sim::Verdict::kHold
                 : sim::Verdict::kDeliver;
    });
    write = cluster.StartWrite(MakeSessionWrite(session, 1));
  }

  void ReportProgress(Duration duration) {
    sim::Envelope report{{leader, ServiceKind::kLog},
                         {cluster.GetClientNode(), ServiceKind::kGateway}};
    report.message.mutable_transfer_progress()->set_node(leader);
    report.message.mutable_transfer_progress()->set_is_acknowledgement(true);
    for (; duration > 0ms; duration -= 25ms) {
      cluster.network().Send(report);
      cluster.world().RunFor(25ms);
    }
  }

  LogCluster cluster{3, MakeOptionsWithoutEpochs()};
  const NodeId leader = cluster.WaitForLeader();
  const SessionId session = cluster.CreateSession().value();
  int proposal_count = 0;
  Future<VersionRange> write;
};

TEST_F(SlowTransferTest, WriteIsNeitherResentNorFailed) {
  ReportProgress(4s);
  EXPECT_EQ(proposal_count, 1);
  cluster.network().SetFilter(nullptr);
  cluster.network().ReleaseHeldMessages();
  EXPECT_EQ(cluster.WaitForResult(write).value(), MakeRange(1, 1));
}

TEST_F(SlowTransferTest, WriteIsNotResentToALeaderThatAnswersQueries) {
  cluster.network().SetFilter([this](const sim::Envelope& envelope) {
    proposal_count += envelope.message.log().has_proposal();
    return envelope.message.log().has_proposal() ? sim::Verdict::kHold : sim::Verdict::kDeliver;
  });
  ReportProgress(4s);
  EXPECT_EQ(proposal_count, 1);
}

TEST_F(SlowTransferTest, WriteFailsAtItsDeadline) {
  ReportProgress(4600ms);
  ASSERT_TRUE(write->has_value());
  EXPECT_EQ(GetErrorCode(**write), wire::OUTCOME_UNKNOWN);
}

TEST_F(SlowTransferTest, WriteFailsSoonAfterTheLastProgress) {
  ReportProgress(2s);
  cluster.world().RunFor(600ms);
  ASSERT_TRUE(write->has_value());
  EXPECT_EQ(GetErrorCode(**write), wire::OUTCOME_UNKNOWN);
}

}  // namespace
}  // namespace spantree
