// One simulated node: its disk, clock and memory, and the process that runs its services.
//
// A callback of a service that throws IoError terminates the process, as in production. Any other
// exception propagates to the caller of World::RunFor.
#pragma once

#include <deque>
#include <memory>
#include <vector>

#include "io/memory_account.h"
#include "sim_runtime/disk.h"
#include "sim_runtime/network.h"

namespace spantree::sim {

inline constexpr std::string_view kPowerLossReason = "power loss";

// Called at each start of the node, once per service. The Runtime outlives the service.
using ServiceFactory = std::function<std::unique_ptr<Service>(Runtime&)>;

class Machine {
 public:
  Machine(NodeId id, EventQueue& events, Network& network, uint64_t seed,
          std::vector<ServiceKind> service_kinds, ServiceFactory factory);
  ~Machine();

  // Starts the process, with a new clock offset. Does nothing if it is up.
  void Start();
  // Kills the process; unsynced data stays in the page cache. Do not call it or CutPower from a
  // callback of this node: use World::Schedule.
  void Crash();
  void CutPower(PowerLossMode mode = PowerLossMode::kRandom);
  // While the process is paused, its messages, timers and background work are queued.
  void Pause() { is_paused_ = IsUp(); }
  void Resume();

  bool IsUp() const { return !runtimes_.empty(); }
  bool is_paused() const { return is_paused_; }
  // The true time of the last Start.
  Duration start_time() const { return start_time_; }
  // Incremented whenever the process ends.
  uint64_t incarnation() const { return incarnation_; }
  // Why the process last ended by itself: the message of an IoError, or kPowerLossReason.
  const std::string& termination_reason() const { return termination_reason_; }
  // `handler` runs as a new event after the process has ended by itself.
  void SetTerminationHandler(Task handler) { termination_handler_ = std::move(handler); }

  // Runs `task` as a callback of the process: now, after Resume, or never if it is down.
  void Execute(Task task);
  void Deliver(Envelope& envelope);
  // Returns null if the service is not running.
  Service* FindService(ServiceKind kind) const;

  Disk& disk() { return disk_; }
  TimePoint GetTime() const;
  int64_t GetUnixTimeMs() const;
  // The clock advances `rate` times as fast as the true time. Pending timers are not moved.
  void SetClockRate(double rate);
  void AdvanceClock(Duration offset) { clock_base_ += offset; }
  void SetMemoryUtilization(double utilization) { memory_utilization_ = utilization; }
  // Further memory, which counts as used until the MemoryAccount releases it.
  void SetFreePageUtilization(double utilization) { free_page_utilization_ = utilization; }
  // Planned arrays beyond this size count in addition to the utilization. By default none do.
  void SetResidentArrayBytes(uint64_t byte_count) { resident_array_bytes_ = byte_count; }
  // As in the machine's MemoryAccount.
  uint64_t GetPeakArrayBytes(ServiceKind kind) const;
  uint64_t GetReservedBytes(MemoryUse use) const { return memory_account_->GetReservedBytes(use); }
  // Background work waits up to this long before it runs, and again before `done`.
  void SetMaxBackgroundDelay(Duration delay) { max_background_delay_ = delay; }
  // Overrides that for the wait of `lane` before each job.
  void SetMaxLaneDelay(Lane lane, Duration delay) { max_lane_delays_[lane] = delay; }
  // One unit of `computation` keeps its thread busy for `cost`, which is 0 by default. A busy
  // service handles no message or timer, and its later messages are sent when it has finished.
  void SetComputationCost(Computation computation, Duration cost) {
    computation_costs_[computation] = cost;
  }

 private:
  class ServiceRuntime;

  std::shared_ptr<MemoryAccount> CreateMemoryAccount();
  // Executes `task` after the true time `delay`, unless the process ends first.
  void ExecuteAfter(Duration delay, Task task);
  template <class Function>
  void RunCallback(const Function& callback);
  void Terminate(std::string reason);
  // True between a power loss inside a callback and the end of that callback.
  bool HasLostPower() const { return disk_.power_loss_count() != power_loss_count_at_start_; }

  NodeId id_;
  EventQueue& events_;
  Network& network_;
  Random random_;
  std::vector<ServiceKind> service_kinds_;
  ServiceFactory factory_;
  Disk disk_;

  TimePoint clock_base_;  // The clock's value at the true time clock_base_time_.
  Duration clock_base_time_{};
  double clock_rate_ = 1;
  double memory_utilization_ = 0.1;
  double free_page_utilization_ = 0;
  uint64_t resident_array_bytes_ = UINT64_MAX;
  std::shared_ptr<MemoryAccount> memory_account_ = CreateMemoryAccount();
  Duration max_background_delay_{500};
  std::map<Lane, Duration> max_lane_delays_;
  std::map<Computation, Duration> computation_costs_;

  Duration start_time_{};
  uint64_t incarnation_ = 0;
  uint64_t power_loss_count_at_start_ = 0;
  bool is_paused_ = false;
  bool is_in_callback_ = false;
  std::string termination_reason_;
  Task termination_handler_;
  std::deque<Task> paused_tasks_;
  std::map<ServiceKind, std::unique_ptr<ServiceRuntime>> runtimes_;
  std::map<ServiceKind, std::unique_ptr<Service>> services_;
};

}  // namespace spantree::sim
