// The time of an epoch along its critical path, without synchronized clocks. Each result carries
// the stages that led to it. Its receiver subtracts them from the time since its own request, which
// leaves the transfers and the waits for a busy thread. The path is that of the last result.
#pragma once

#include <array>
#include <string_view>

#include "io/runtime.h"

namespace spantree {

// In the order of an epoch. docs/architecture.md describes them.
enum class PathStage : uint8_t {
  kCellTransit,
  kCellWait,
  kCut,
  kPollWait,
  kShardTransit,
  kBroadcastWait,
  kAdvance,
  kSearch,
  kShardMerge,
  kCellMerge,
  kPlan,
  kApplyAndCommit,
};
inline constexpr auto kPathStageNames = std::to_array<std::string_view>(
    {"cell_transit", "cell_wait", "cut", "poll_wait", "shard_transit", "broadcast_wait", "advance",
     "search", "shard_merge", "cell_merge", "plan", "apply_and_commit"});

inline std::string GetPathMetricName(size_t stage) {
  return "path_" + std::string(kPathStageNames.at(stage)) + "_microseconds_total";
}

// The stages from one point in time on this node.
class CriticalPath {
 public:
  CriticalPath() = default;
  explicit CriticalPath(TimePoint start_time) : end_time_(start_time) {}

  const std::array<Duration, kPathStageNames.size()>& durations() const { return durations_; }

  // Assigns the time since the previous stage to `stage`.
  void EndStage(PathStage stage, TimePoint now) {
    durations_[static_cast<size_t>(stage)] +=
        std::max(now - std::exchange(end_time_, now), Duration(0));
  }
  // Appends the stages of another node, and assigns the remaining time to `transit`.
  void EndRemoteStages(const wire::CriticalPath& remote, PathStage transit, TimePoint now) {
    // A node that has started before the request contributes only its last stages.
    for (int index = remote.stage_microseconds_size(); index-- > 0;) {
      const Duration duration =
          std::min(Duration(remote.stage_microseconds(index)), now - end_time_);
      durations_.at(index) += duration;
      end_time_ += duration;
    }
    EndStage(transit, now);
  }

  void Encode(wire::CriticalPath& encoded) const {
    for (const Duration duration : durations_) encoded.add_stage_microseconds(duration.count());
  }

 private:
  std::array<Duration, kPathStageNames.size()> durations_{};
  TimePoint end_time_;
};

}  // namespace spantree
