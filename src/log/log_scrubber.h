// Verifies a log member's term file, snapshot file and retained records in the background.
#pragma once

#include "io/scrubber.h"
#include "raft/raft_log.h"

namespace spantree {

class LogScrubber {
 public:
  // `is_active` is false while the member rejoins, which may include a repair of its files.
  LogScrubber(Runtime& runtime, const RaftLog& log, std::function<bool()> is_active,
              Duration pass_interval);

  bool has_found_corruption() const { return has_found_corruption_; }

 private:
  void StartScrubber();
  Scrubber::Step CreateStep();
  void HandleCorruption(const std::string& cause);

  Runtime& runtime_;
  const RaftLog& log_;
  const std::function<bool()> is_active_;
  const Duration pass_interval_;
  LogIndex last_step_index_ = 0;  // Of the last entry of the last step; 0 between passes.
  bool has_found_corruption_ = false;
  std::optional<Scrubber> scrubber_;
};

}  // namespace spantree
