#include "graph/parallel_for.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <atomic>
#include <future>
#include <latch>
#include <set>
#include <stdexcept>
#include <thread>
#include <vector>

#include "graph/thread_priority.h"

namespace spantree {
namespace {

TEST(ParallelForTest, NestedLoopsRunEachTaskOnce) {
  constexpr size_t kOuterCount = 100;
  constexpr size_t kInnerCount = 50;
  std::vector<int> call_counts(kOuterCount * kInnerCount);
  RunInParallel(kOuterCount, 8, [&](size_t outer) {
    RunInParallel(kInnerCount, 8,
                  [&](size_t inner) { ++call_counts[outer * kInnerCount + inner]; });
  });
  EXPECT_THAT(call_counts, testing::Each(1));
}

// The caller wakes only some threads, and no task ends before all have started.
TEST(ParallelForTest, WakesAllThreadsOfThePool) {
  const size_t thread_count = GetCoreCount();
  for (int trial = 0; trial < 20; ++trial) {
    // Most trials then find the threads asleep.
    std::this_thread::sleep_for(std::chrono::milliseconds(trial % 5));
    std::latch all_started(static_cast<ptrdiff_t>(thread_count));
    std::vector<std::thread::id> ids(thread_count);
    RunInParallel(thread_count, thread_count, [&](size_t index) {
      ids[index] = std::this_thread::get_id();
      all_started.arrive_and_wait();
    });
    EXPECT_EQ(std::set(ids.begin(), ids.end()).size(), thread_count);
  }
}

TEST(ParallelForTest, RangesCoverEachIndexOnce) {
  SetComputeThreadCount(4);
  for (const size_t index_count : {0, 1, 63, 64, 65, 1000}) {
    std::vector<int> call_counts(index_count);
    RunRangesInParallel(index_count, 64, [&](size_t begin, size_t end) {
      for (size_t index = begin; index < end; ++index) ++call_counts.at(index);
    });
    EXPECT_THAT(call_counts, testing::Each(1)) << "index_count=" << index_count;
  }
  SetComputeThreadCount(1);
}

TEST(ParallelForTest, PoolThreadsHaveThePriorityOfTheCaller) {
  for (const bool is_background : {true, false}) {
    std::thread([&] {
      if (is_background) MoveThreadToBackground();
      const int expected_priority = getpriority(PRIO_PROCESS, 0);
      std::latch started(2);
      RunInParallel(2, 2, [&](size_t) {
        started.arrive_and_wait();
        EXPECT_EQ(getpriority(PRIO_PROCESS, 0), expected_priority);
        EXPECT_EQ(GetBackgroundThreadFlag(), is_background);
      });
    }).join();
  }
}

TEST(ParallelForTest, TasksFollowTheSharedThreadLimitOfTheCaller) {
  SetComputeThreadCount(8);
  std::atomic<size_t> limit = 2;
  GetSharedThreadLimit() = &limit;
  EXPECT_EQ(GetComputeThreadCount(), 2);
  std::latch started(2);
  RunInParallel(2, [&](size_t) {
    limit = 3;
    started.arrive_and_wait();
    EXPECT_EQ(GetComputeThreadCount(), 3);
  });
  GetSharedThreadLimit() = nullptr;
  SetComputeThreadCount(1);
}

// The result is `task_count` at the end of the job.
std::future<size_t> StartJob(const std::atomic<bool>& yields, std::atomic<size_t>& task_count) {
  return std::async(std::launch::async, [&] {
    GetSharedYieldFlag() = &yields;
    const ForegroundSection own_section;
    RunInParallel(100, 4, [&](size_t) { ++task_count; });
    return task_count.load();
  });
}

TEST(ParallelForTest, OnlyYieldingJobWaitsForForegroundSection) {
  const std::atomic<bool> yields = true;
  const std::atomic<bool> does_not_yield = false;
  std::atomic<size_t> yielding_task_count = 0;
  std::atomic<size_t> other_task_count = 0;
  std::future<size_t> yielding_job;
  {
    const ForegroundSection section;
    yielding_job = StartJob(yields, yielding_task_count);
    EXPECT_EQ(StartJob(does_not_yield, other_task_count).get(), 100);
    EXPECT_EQ(yielding_job.wait_for(std::chrono::milliseconds(50)), std::future_status::timeout);
    EXPECT_EQ(yielding_task_count, 0);
  }
  EXPECT_EQ(yielding_job.get(), 100);
}

TEST(ParallelForTest, RethrowsAfterStartedTasksHaveEnded) {
  std::atomic<int> running_count = 0;
  const auto run_task = [&](size_t index) {
    if (index == 500) throw std::runtime_error("task 500 failed");
    ++running_count;
    sched_yield();
    --running_count;
  };
  EXPECT_THROW(RunInParallel(1000, 8, run_task), std::runtime_error);
  EXPECT_EQ(running_count, 0);
}

}  // namespace
}  // namespace spantree
