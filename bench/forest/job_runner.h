// Runs a forest's compaction jobs on background threads, as a node does.
#pragma once

#include <future>
#include <map>

#include "forest/forest.h"
#include "graph/thread_priority.h"
#include "timer.h"

namespace spantree {

class JobRunner {
 public:
  bool has_running_jobs() const { return !jobs_.empty(); }

  // Installs the results of finished jobs, and starts a job if one is due.
  void PollJobs(Forest& forest, std::map<std::string, Timer>& timers) {
    std::erase_if(jobs_, [&](RunningJob& job) {
      if (job.duration_ms.wait_for(std::chrono::seconds(0)) != std::future_status::ready) {
        return false;
      }
      const bool was_rebuilding = forest.IsRebuilding();
      timers["job finish"].MeasureMilliseconds(job.finish, CLOCK_MONOTONIC);
      const bool is_rebuild = was_rebuilding && !forest.IsRebuilding();
      timers[is_rebuild ? "rebuild" : "layer merge"].AddSample(job.duration_ms.get());
      return true;
    });
    std::optional<BackgroundJob> job = forest.StartCompaction();
    if (!job) return;
    auto run_job = [run = std::move(job->run)] {
      MoveThreadToBackground();
      return Timer().MeasureMilliseconds(run, CLOCK_MONOTONIC);
    };
    jobs_.push_back({std::move(job->finish), std::async(std::launch::async, std::move(run_job))});
  }

 private:
  struct RunningJob {
    std::function<void()> finish;
    std::future<double> duration_ms;
  };

  std::vector<RunningJob> jobs_;
};

}  // namespace spantree
