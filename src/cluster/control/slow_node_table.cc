#include "cluster/control/slow_node_table.h"

#include "cluster/member/reports.h"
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
constexpr Limit kComputationLimit = {1.75, 3ms};
// A slow node recovers only below this share of the permitted excess.
constexpr double kRecoveryShare = 0.5;
// Avoiding a healthy node costs little, while waiting for a slow one delays every epoch.
constexpr Duration kSlowdownTimeout = 750ms;
constexpr Duration kRecoveryTimeout = 10'000ms;
constexpr int kMaxSampleAgeIntervals = 4;

}  // namespace

void SlowNodeTable::StartTerm() {
  samples_.clear();
  contradiction_times_.clear();
  slow_nodes_.clear();
  for (const wire::NodeInfo& node : context_.placement->nodes()) {
    if (context_.is_slow(node.id())) slow_nodes_.insert(node.id());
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
    const Limit limit = step == wire::StepTime::TIMER ? kTimerLimit : kComputationLimit;
    const Duration max_excess =
        std::max(duration_cast<Duration>((limit.factor - 1) * median), limit.margin);
    for (const auto& [node, sample] : samples) {
      const double share = slow_nodes_.contains(node) ? kRecoveryShare : 1;
      if (sample.duration - median > share * max_excess) {
        excesses.try_emplace(node, step, sample.duration, median);
      }
    }
  }
  return excesses;
}

void SlowNodeTable::UpdateSlowNodes() {
  // A coordinator of an earlier protocol version would not yield to its successor.
  if (context_.active_protocol_version < kProtocolVersion7) return;
  const TimePoint now = context_.now;
  const Duration max_age = kMaxSampleAgeIntervals * GetReportInterval(*context_.placement);
  for (auto& [step, samples] : samples_) {
    std::erase_if(samples,
                  [&](const auto& entry) { return now - entry.second.report_time > max_age; });
  }
  const std::map<NodeId, Excess> excesses = FindExcesses();
  const std::map<NodeId, TimePoint> previous_times = std::exchange(contradiction_times_, {});
  // Returns true once the contradiction has lasted for `timeout`.
  const auto record_contradiction = [&](NodeId node, Duration timeout) {
    const TimePoint start_time = previous_times.contains(node) ? previous_times.at(node) : now;
    if (now - start_time >= timeout) return true;
    contradiction_times_[node] = start_time;
    return false;
  };
  std::erase_if(slow_nodes_, [&](NodeId node) {
    if (excesses.contains(node) || !record_contradiction(node, kRecoveryTimeout)) return false;
    context_.LogInfo("node {} is no longer slow", node);
    return true;
  });
  for (const auto& [node, excess] : excesses) {
    if (slow_nodes_.contains(node) || !record_contradiction(node, kSlowdownTimeout)) continue;
    slow_nodes_.insert(node);
    context_.LogInfo("node {} is slow: its step {} takes {} us, and that of the median node {} us",
                     node, wire::StepTime::Step_Name(excess.step), excess.duration.count(),
                     excess.median.count());
  }
}

}  // namespace spantree
