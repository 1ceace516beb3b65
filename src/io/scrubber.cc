#include "io/scrubber.h"

#include "io/disk_task.h"

namespace spantree {
namespace {

// 2 MB/s verifies the largest checkpoint of 40 million sites in 20 minutes.
constexpr uint64_t kBytesPerMicrosecond = 2;

}  // namespace

Scrubber::Scrubber(Runtime& runtime, Duration pass_interval, std::function<Step()> create_step,
                   std::function<void(const std::string&)> on_corruption)
    : runtime_(runtime),
      pass_interval_(pass_interval),
      create_step_(std::move(create_step)),
      on_corruption_(std::move(on_corruption)) {
  ScheduleStep(pass_interval_);
}

void Scrubber::ScheduleStep(Duration delay) {
  runtime_.Schedule(delay, lifetime_.Guard([this] { RunStep(); }));
}

void Scrubber::RunStep() {
  RunDiskTask<std::optional<uint64_t>>(
      runtime_, wire::INTERNAL, create_step_(),
      lifetime_.Guard([this, on_corruption = on_corruption_](
                          const Result<std::optional<uint64_t>>& byte_count) {
        if (!byte_count) return on_corruption(byte_count.error().message);
        ScheduleStep(*byte_count ? Duration(**byte_count / kBytesPerMicrosecond) : pass_interval_);
      }));
}

}  // namespace spantree
