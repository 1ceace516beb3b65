#include "cluster/control/slow_node_table.h"

#include "cluster/member/reports.h"
#include "cluster/topology/protocol_upgrade.h"
#include "io/supported_protocols.h"

namespace spantree {
namespace {

using std::chrono_literals::operator""ms;

// A step exceeds its limit if it takes `factor` times as long as the median, and `margin` longer.
struct Limit {
  double factor;
  Duration margin;
};

// Timers on a busy machine are often late by a few milliseconds, without a cause that lasts.
constexpr Limit kTimerLimit = {4, 10ms};
// Every update waits for the leader about eight times, and its steps are too short to be measured.
constexpr Limit kLeaderTimerLimit = {3, Duration(500)};
constexpr Limit kComputationLimit = {1.5, 1ms};
// A substitute primary has two slots, which take twice as long if one search uses all its cores.
constexpr Limit kSlotLimit = {2, 1ms};
// A slow node recovers only below this share of the permitted excess.
constexpr double kRecoveryShare = 0.5;
// From this excess duration on, a node is slow.
constexpr Duration kMinExcessDuration = 1000ms;
// A node that has been slow for long recovers only after this time without an excess.
constexpr Duration kMaxExcessDuration = 10'000ms;
// Unlike the move of another job, a transfer of the leadership delays writes. It follows after
// about 3 s at a third of the median's speed, and after 10 s at half of it.
constexpr Duration kMaxLeaderExcessDuration = 10'000ms;
constexpr double kMaxLeaderExcessWeight = 3;
// The leader's own work can be what makes a node slow, so a slow leader's successor stays this
// long.
constexpr Duration kMinSuccessorTerm = 60'000ms;
constexpr int kMaxSampleAgeIntervals = 4;

Limit GetLimit(wire::StepTime::Step step, bool is_leader) {
  if (step == wire::StepTime::TIMER) return is_leader ? kLeaderTimerLimit : kTimerLimit;
  return step == wire::StepTime::APPLY || is_leader ? kComputationLimit : kSlotLimit;
}

}  // namespace

void SlowNodeTable::StartTerm() {
  samples_.clear();
  excess_durations_.clear();
  slow_nodes_.clear();
  leader_excess_duration_ = {};
  earliest_transfer_time_ = context_.now;
  for (const wire::NodeInfo& node : context_.placement->nodes()) {
    if (!context_.is_slow(node.id())) continue;
    slow_nodes_.insert(node.id());
    excess_durations_[node.id()] = kMaxExcessDuration / 2;
    if (node.id() != context_.node && IsVoter(context_.members, node.id())) {
      earliest_transfer_time_ = context_.now + kMinSuccessorTerm;
    }
  }
}

void SlowNodeTable::AddReport(const wire::ServiceReport& report) {
  for (const wire::StepTime& time : report.step_times()) {
    samples_[time.step()][report.node()] = {Duration(time.duration_us()), context_.now};
  }
}

std::map<NodeId, SlowNodeTable::Excess> SlowNodeTable::FindExcesses() const {
  std::map<NodeId, Excess> excesses;
  for (const auto& [step, samples] : samples_) {
    if (samples.empty()) continue;
    std::vector<Duration> durations;
    durations.reserve(samples.size());
    for (const auto& [node, sample] : samples) durations.push_back(sample.duration);
    std::ranges::sort(durations);
    const Duration median = durations[(durations.size() - 1) / 2];
    for (const auto& [node, sample] : samples) {
      const Limit limit = GetLimit(step, /*is_leader=*/node == context_.node);
      const Duration max_excess =
          std::max(duration_cast<Duration>((limit.factor - 1) * median), limit.margin);
      const double share =
          static_cast<double>((sample.duration - median).count()) / max_excess.count();
      if (share <= excesses[node].share) continue;
      excesses[node] = {step, sample.duration, median, share};
    }
  }
  return excesses;
}

void SlowNodeTable::UpdateSlowNodes() {
  const TimePoint now = context_.now;
  const Duration interval = GetReportInterval(*context_.placement);
  const Duration max_age = kMaxSampleAgeIntervals * interval;
  for (auto& [step, samples] : samples_) {
    std::erase_if(samples,
                  [&](const auto& entry) { return now - entry.second.report_time > max_age; });
  }
  std::map<NodeId, Excess> excesses = FindExcesses();
  // The nodes of release 0.2.0 ignore the list, and would disagree about the coordinator.
  if (FindHighestCommonProtocol(*context_.placement) < kProtocolVersion7) {
    slow_nodes_.clear();
    excess_durations_.clear();
    return TransferLeadershipIfSlow(std::move(excesses), interval);
  }
  for (auto& [node, duration] : excess_durations_) {
    if (excesses[node].share > kRecoveryShare) continue;
    duration -= interval;
    if (duration <= 0ms && slow_nodes_.erase(node) > 0)
      context_.LogInfo("node {} is no longer slow", node);
  }
  std::erase_if(excess_durations_, [](const auto& entry) { return entry.second <= 0ms; });
  for (const auto& [node, excess] : excesses) {
    if (excess.share <= 1) continue;
    Duration& duration = excess_durations_[node];
    duration = std::min(duration + interval, kMaxExcessDuration);
    // One report can precede a burst that the next node's report includes.
    if (duration < std::max(kMinExcessDuration, 2 * interval) || !slow_nodes_.insert(node).second)
      continue;
    context_.LogInfo("node {} is slow: its step {} takes {} us, and that of the median node {} us",
                     node, wire::StepTime::Step_Name(excess.step), excess.duration.count(),
                     excess.median.count());
  }
  TransferLeadershipIfSlow(std::move(excesses), interval);
}

void SlowNodeTable::TransferLeadershipIfSlow(std::map<NodeId, Excess> excesses, Duration interval) {
  const double weight = std::min(excesses[context_.node].share - 1, kMaxLeaderExcessWeight);
  leader_excess_duration_ =
      std::clamp(leader_excess_duration_ + duration_cast<Duration>(weight * interval), Duration(0),
                 kMaxLeaderExcessDuration);
  if (leader_excess_duration_ < kMaxLeaderExcessDuration || context_.now < earliest_transfer_time_)
    return;
  // A transfer that fails is repeated later.
  leader_excess_duration_ /= 2;
  std::vector<NodeId> voters(context_.members.voters().begin(), context_.members.voters().end());
  std::erase_if(voters, [this](NodeId voter) {
    return voter == context_.node || slow_nodes_.contains(voter);
  });
  std::ranges::stable_sort(voters, {}, [&](NodeId voter) { return excesses[voter].share; });
  // The first one that is eligible takes effect.
  for (const NodeId voter : voters) context_.AddAction(TransferLeadershipAction{voter});
}

}  // namespace spantree
