// Verifies stored data in the background, so that corruption is found while intact copies exist.
#pragma once

#include <optional>

#include "io/lifetime.h"
#include "io/runtime.h"

namespace spantree {

class Scrubber {
 public:
  // Verifies a few megabytes at most on Lane::kBulkDisk, or throws IoError. Returns the bytes that
  // it has read, or nullopt at the end of a pass.
  using Step = std::function<std::optional<uint64_t>()>;

  // Waits for `pass_interval` before each pass. It stops after a call of `on_corruption`, which may
  // destroy it.
  Scrubber(Runtime& runtime, Duration pass_interval, std::function<Step()> create_step,
           std::function<void(const std::string& cause)> on_corruption);

 private:
  void ScheduleStep(Duration delay);
  void RunStep();

  Runtime& runtime_;
  const Duration pass_interval_;
  const std::function<Step()> create_step_;
  const std::function<void(const std::string&)> on_corruption_;
  Lifetime lifetime_;
};

}  // namespace spantree
