#include "rpc/balancer.h"

#include <gtest/gtest.h>

#include "rpc/monitored_cluster.h"

namespace spantree::sim {
namespace {

using namespace std::chrono_literals;

// Node 0 calls the others.
class BalancerTest : public testing::Test, public MonitoredCluster {
 protected:
  BalancerTest() : MonitoredCluster(4) {}

  // Runs one call with `policy`, and sets `latency`.
  Result<NodeReply> RunCall() {
    std::optional<Result<NodeReply>> result;
    const Duration start_time = world().GetTime();
    balancer.Call({}, policy, [&](Result<NodeReply> reply) { result = std::move(reply); });
    world().RunUntil([&] { return result.has_value(); }, 1min);
    latency = world().GetTime() - start_time;
    return result.value();
  }

  void SetRefusal(NodeId node, wire::ErrorCode code) {
    GetService(node).handle_request = [this, node, code](const Caller& caller) {
      GetService(node).rpc().ReplyWithError(caller, {code});
    };
  }

  void SetReplyDelay(NodeId node, Duration delay) {
    GetService(node).handle_request = [&rpc = GetService(node).rpc(), delay](const Caller& caller) {
      rpc.runtime().Schedule(delay, [&rpc, caller] { rpc.Reply(caller, {}); });
    };
  }

  std::vector<int> GetRequestCounts() {
    return {GetService(1).request_count, GetService(2).request_count, GetService(3).request_count};
  }

  static ReplyAction ReviewReply(NodeId /*node*/, const Result<wire::Message>& reply) {
    if (reply || reply.error().code == wire::TOO_LARGE) return ReplyAction::kComplete;
    return reply.error().code == wire::OVERLOADED ? ReplyAction::kFinishRound : ReplyAction::kRetry;
  }

  Balancer balancer{GetService(0).rpc(), GetMonitor(0)};
  std::vector<NodeId> nodes = {1, 2, 3};
  CallPolicy policy{.service = ServiceKind::kGateway,
                    .list_nodes = [this] { return nodes; },
                    .review_reply = ReviewReply,
                    .hedge_delay = 1s,
                    .timeout = 10s};
  Duration latency{};
};

TEST_F(BalancerTest, OnlyTheFirstNodeWithoutAPenaltyGetsACopy) {
  balancer.PenalizeNode(1, 1s);
  EXPECT_EQ(RunCall()->node, 2);
  world().RunFor(1s);
  EXPECT_EQ(RunCall()->node, 1);
  EXPECT_EQ(GetRequestCounts(), (std::vector{1, 1, 0}));
}

TEST_F(BalancerTest, FailedNodeDelaysOnlyTheFirstCall) {
  GetMachine(1).Pause();
  EXPECT_EQ(RunCall()->node, 2);
  EXPECT_LE(latency, 280ms);
  EXPECT_EQ(RunCall()->node, 2);
  EXPECT_LE(latency, 2ms);
}

TEST_F(BalancerTest, SecondFailureCostsHalfATimeoutIfAnotherNodeIsKnownToAnswer) {
  GetMachine(1).Pause();
  EXPECT_EQ(RunCall()->node, 2);
  GetMachine(2).Pause();
  ASSERT_TRUE(CallNode(0, 3));
  EXPECT_EQ(RunCall()->node, 3);
  EXPECT_LE(latency, 155ms);
}

// As a log reader does when the followers refuse it during an election.
TEST_F(BalancerTest, CallReturnsEarlyToAPenalizedNodeIfTheNextOneIsSilent) {
  nodes = {1, 2};
  EXPECT_EQ(RunCall()->node, 1);
  balancer.PenalizeNode(1, 1s);
  GetMachine(2).Pause();
  EXPECT_EQ(RunCall()->node, 1);
  EXPECT_LE(latency, 155ms);
}

TEST_F(BalancerTest, SlowTransferPreventsHedgesAndExtendsTheTimeout) {
  policy.transfer_timeout = 20s;
  SetReplyDelay(1, 15s);
  ReportSlowTransfer(1, 0, 15s);
  EXPECT_TRUE(RunCall().has_value());
  EXPECT_GE(latency, 15s);
  EXPECT_EQ(GetRequestCounts(), (std::vector{1, 0, 0}));

  SetReplyDelay(1, 25s);
  ReportSlowTransfer(1, 0, 25s);
  EXPECT_EQ(RunCall().error().code, wire::UNAVAILABLE);
  EXPECT_NEAR(latency / 1ms, 20'000, 30);
}

TEST_F(BalancerTest, RefusalMovesToTheNextNodeAndAFinalErrorDoesNot) {
  SetRefusal(1, wire::UNAVAILABLE);
  SetRefusal(2, wire::TOO_LARGE);
  EXPECT_EQ(RunCall().error().code, wire::TOO_LARGE);
  EXPECT_LE(latency, 4ms);
  EXPECT_EQ(GetRequestCounts(), (std::vector{1, 1, 0}));
}

TEST_F(BalancerTest, LastRoundReturnsTheErrorThatEndedIt) {
  for (const NodeId node : nodes)
    SetRefusal(node, node == 2 ? wire::OVERLOADED : wire::UNAVAILABLE);
  EXPECT_EQ(RunCall().error().code, wire::OVERLOADED);
  EXPECT_EQ(GetRequestCounts(), (std::vector{1, 1, 1}));
}

TEST_F(BalancerTest, RoundsArePacedUntilTheRetryTimeout) {
  for (const NodeId node : nodes) SetRefusal(node, wire::UNAVAILABLE);
  policy.kind = CallKind::kAtMostOnceWrite;
  policy.retry_timeout = 2s;
  EXPECT_EQ(RunCall().error().code, wire::UNAVAILABLE);
  EXPECT_NEAR(latency / 1ms, 2000, 25);
  EXPECT_NEAR(GetService(3).request_count, 22, 5);
}

TEST_F(BalancerTest, LateCopyCanStillWinAndRaisesTheHedgeDelay) {
  for (const NodeId node : nodes) SetReplyDelay(node, 1500ms);
  EXPECT_EQ(RunCall()->node, 1);
  EXPECT_EQ(GetRequestCounts(), (std::vector{1, 1, 0}));
  EXPECT_EQ(RunCall()->node, 2);
  EXPECT_EQ(GetRequestCounts(), (std::vector{1, 2, 0}));
}

TEST_F(BalancerTest, NodeThatLeavesTheListIsReplacedAtOnce) {
  SetReplyDelay(1, 5s);
  world().Schedule(110ms, [&] {
    nodes = {3};
    balancer.SendDueCopies();
  });
  EXPECT_EQ(RunCall()->node, 3);
  EXPECT_LE(latency, 112ms);
}

TEST_F(BalancerTest, RestartedNodeGetsAnotherCopy) {
  nodes = {1};
  ASSERT_TRUE(RunCall());
  GetMachine(1).Crash();
  world().Schedule(10ms, [&] { GetMachine(1).Start(); });
  EXPECT_EQ(RunCall()->node, 1);
  EXPECT_LE(latency, 110ms);
}

TEST_F(BalancerTest, AtMostOnceWriteIsNeitherHedgedNorRepeatedAfterAFailure) {
  policy.kind = CallKind::kAtMostOnceWrite;
  SetReplyDelay(1, 5s);
  EXPECT_EQ(RunCall()->node, 1);
  GetMachine(1).Pause();
  EXPECT_EQ(RunCall().error().code, wire::OUTCOME_UNKNOWN);
  EXPECT_LE(latency, 425ms);
  EXPECT_EQ(GetRequestCounts(), (std::vector{1, 0, 0}));
}

TEST_F(BalancerTest, LostCopyIsResentOrFailsAnAtMostOnceWriteAfterTheResendDelay) {
  SetReplyDelay(1, 100ms);
  world().Schedule(10ms, [&] { balancer.ResendCalls(); });
  EXPECT_TRUE(RunCall());
  EXPECT_EQ(GetRequestCounts(), (std::vector{2, 0, 0}));
  policy.kind = CallKind::kAtMostOnceWrite;
  world().Schedule(10ms, [&] { balancer.ResendCalls(); });
  EXPECT_TRUE(RunCall());  // The reply arrives within the resend delay.
  SetReplyDelay(1, 500ms);
  world().Schedule(10ms, [&] { balancer.ResendCalls(); });
  EXPECT_EQ(RunCall().error().code, wire::OUTCOME_UNKNOWN);
  EXPECT_LE(latency, Timeouts().GetResendDelay() + 35ms);
}

TEST_F(BalancerTest, RefusalOfAWriteIsIndefiniteWhileAnotherCopyIsUnanswered) {
  policy.kind = CallKind::kIdempotentWrite;
  GetMachine(1).Pause();
  SetRefusal(2, wire::TOO_LARGE);
  EXPECT_EQ(RunCall().error().code, wire::OUTCOME_UNKNOWN);
  EXPECT_EQ(RunCall().error().code, wire::TOO_LARGE);
}

// The pause is just below the longest election timeout.
TEST_F(BalancerTest, OldCallDoesNotShortenTheRefusalTimeout) {
  nodes = {1};
  SetReplyDelay(1, 990ms);
  world().Schedule(600ms, [&] { GetMachine(1).Pause(); });
  world().Schedule(890ms, [&] { GetMachine(1).Resume(); });
  EXPECT_TRUE(RunCall());
}

TEST_F(BalancerTest, OutageStartsAfterTheLastSuccessDespiteAnOlderCall) {
  nodes = {1};
  SetReplyDelay(1, 600ms);
  balancer.Call({}, policy, [&](const Result<NodeReply>&) { nodes.clear(); });
  world().RunFor(10ms);
  SetReplyDelay(1, 5s);
  world().Schedule(900ms, [&] { nodes = {2}; });
  EXPECT_TRUE(RunCall());
}

TEST_F(BalancerTest, WithoutANodeOnlyTheFirstCallWaitsForTheRefusalTimeout) {
  policy.kind = CallKind::kAtMostOnceWrite;
  for (int outage = 0; outage < 2; ++outage) {
    nodes = {};
    EXPECT_EQ(RunCall().error().code, wire::UNAVAILABLE);
    EXPECT_NEAR(latency / 1ms, 412, 13);
    EXPECT_EQ(RunCall().error().code, wire::UNAVAILABLE);
    EXPECT_LE(latency, 75ms);
    nodes = {1};
    EXPECT_TRUE(RunCall());
  }
}

}  // namespace
}  // namespace spantree::sim
