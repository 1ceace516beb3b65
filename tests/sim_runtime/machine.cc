#include "sim_runtime/machine.h"

#include <array>
#include <cmath>
#include <utility>

#include "graph/check.h"
#include "io/memory_account.h"

namespace spantree::sim {

constexpr uint64_t kMemoryLimitBytes = uint64_t{4} << 30;

class Machine::ServiceRuntime final : public Runtime {
 public:
  ServiceRuntime(Machine& machine, ServiceKind kind)
      : machine_(machine), kind_(kind), file_system_(machine.disk_.OpenDirectory(kind)) {}

  Address GetAddress() const override { return {machine_.network_.GetNodeId(machine_.id_), kind_}; }
  TimePoint GetTime() const override { return machine_.GetTime() + GetBusyDuration(); }
  int64_t GetUnixTimeMs() const override { return machine_.GetUnixTimeMs(); }
  uint64_t GetRandom() override { return machine_.random_.DrawBits(); }

  void Send(Address destination, wire::Message message) override {
    if (machine_.HasLostPower()) return;
    const bool is_alias = destination.node >= kFirstAliasId;
    const NodeId machine_index = is_alias ? aliases_.at(destination.node)
                                          : machine_.network_.GetMachineIndex(destination.node);
    // The handshake fails if another node now has that address.
    if (!is_alias && machine_.network_.GetNodeId(machine_index) != destination.node) return;
    Envelope envelope{
        {machine_.id_, kind_}, {machine_index, destination.service}, std::move(message)};
    if (GetBusyDuration() == Duration::zero()) return machine_.network_.Send(std::move(envelope));
    machine_.ExecuteAfter(GetBusyDuration(),
                          [this, envelope] { machine_.network_.Send(envelope); });
  }

  // The port of an address is the index of its machine.
  void SetPeerAddress(NodeId node, const wire::PeerAddress& address) override {
    if (node >= kFirstAliasId) aliases_[node] = address.port();
  }

  void Schedule(Duration delay, Task task) override {
    delay += GetBusyDuration();
    // Two more microseconds compensate for rounding, so no timer fires early.
    const bool has_drift = machine_.clock_rate_ != 1 && delay > Duration::zero();
    if (has_drift) delay = Duration(std::llround((delay.count() + 2) / machine_.clock_rate_));
    machine_.ExecuteAfter(
        delay, [this, task = std::move(task)]() mutable { RunWhenIdle(std::move(task)); });
  }

  void RunInBackground(Lane lane, Task work, Task done) override {
    JobQueue& jobs = lanes_[static_cast<size_t>(lane)];
    jobs.push_back({std::move(work), std::move(done)});
    if (jobs.size() == 1) ScheduleFirstJob(jobs);
  }

  void RecordComputation(Computation computation, uint64_t count) override {
    const Duration cost = machine_.computation_costs_[computation] * static_cast<int64_t>(count);
    if (job_duration_) {
      *job_duration_ += cost;
    } else {
      idle_time_ = machine_.events_.now() + GetBusyDuration() + cost;
    }
  }

  bool IsBusy() const { return !queued_tasks_.empty() || GetBusyDuration() > Duration::zero(); }

  void RunWhenIdle(Task task) {
    if (!IsBusy()) return task();
    queued_tasks_.push_back(std::move(task));
    if (queued_tasks_.size() == 1) ScheduleFirstTask();
  }

  FileSystem& GetFileSystem() override { return *file_system_; }
  double GetMemoryUtilization() override { return machine_.memory_utilization_; }
  uint64_t GetMemoryLimitBytes() const override { return kMemoryLimitBytes; }
  const std::shared_ptr<MemoryAccount>& GetMemoryAccount() const override {
    return machine_.memory_account_;
  }

 private:
  struct Job {
    Task work;
    Task done;
  };
  using JobQueue = std::deque<Job>;

  Duration DrawDelay(std::optional<Lane> lane = std::nullopt) {
    const bool has_override = lane && machine_.max_lane_delays_.contains(*lane);
    return machine_.random_.DrawDuration(Duration(1), has_override
                                                          ? machine_.max_lane_delays_.at(*lane)
                                                          : machine_.max_background_delay_);
  }

  Duration GetBusyDuration() const {
    return std::max(idle_time_ - machine_.events_.now(), Duration::zero());
  }

  void ScheduleFirstTask() {
    machine_.ExecuteAfter(GetBusyDuration(), [this] {
      queued_tasks_.front()();
      queued_tasks_.pop_front();
      if (!queued_tasks_.empty()) ScheduleFirstTask();
    });
  }

  // The work is atomic. The lane stays occupied for as long as its disk operations and its
  // computation take.
  void ScheduleFirstJob(JobQueue& jobs, Duration stall_duration = {}) {
    constexpr Duration kStallPollInterval = std::chrono::milliseconds(50);
    const auto lane = static_cast<Lane>(&jobs - lanes_.data());
    if ((lane == Lane::kUrgentDisk || lane == Lane::kBulkDisk) &&
        machine_.disk_.RecordBlockedCall(kind_, stall_duration)) {
      return machine_.ExecuteAfter(kStallPollInterval, [=, this, &jobs] {
        ScheduleFirstJob(jobs, stall_duration + kStallPollInterval);
      });
    }
    machine_.ExecuteAfter(DrawDelay(lane), [this, &jobs] {
      const Duration previous_busy_time = machine_.disk_.busy_time();
      job_duration_ = Duration::zero();
      std::exchange(jobs.front().work, nullptr)();
      const Duration busy_time = machine_.disk_.busy_time() - previous_busy_time +
                                 *std::exchange(job_duration_, std::nullopt);
      machine_.ExecuteAfter(busy_time, [this, &jobs] { FinishFirstJob(jobs); });
    });
  }

  // The next job may run before `done`, as on a real thread, but completions stay in order.
  void FinishFirstJob(JobQueue& jobs) {
    completions_.push_back(std::move(jobs.front().done));
    jobs.pop_front();
    if (!jobs.empty()) ScheduleFirstJob(jobs);
    machine_.ExecuteAfter(DrawDelay(), [this] {
      const Task done = std::move(completions_.front());
      completions_.pop_front();
      if (done) RunWhenIdle(done);
    });
  }

  Machine& machine_;
  ServiceKind kind_;
  std::map<NodeId, NodeId> aliases_;
  std::unique_ptr<FileSystem> file_system_;
  std::array<JobQueue, kLaneCount> lanes_;
  std::deque<Task> completions_;
  Duration idle_time_{};  // The true time at which the service's thread ends its computation.
  std::deque<Task> queued_tasks_;
  std::optional<Duration> job_duration_;  // Present during the work of a lane.
};

Machine::Machine(NodeId id, EventQueue& events, Network& network, uint64_t seed,
                 std::vector<ServiceKind> service_kinds, ServiceFactory factory)
    : id_(id),
      events_(events),
      network_(network),
      random_(seed),
      service_kinds_(std::move(service_kinds)),
      factory_(std::move(factory)),
      disk_(random_.DrawBits()) {}

Machine::~Machine() = default;

template <class Function>
void Machine::RunCallback(const Function& callback) {
  if (is_in_callback_) return callback();
  std::optional<std::string> failure;
  is_in_callback_ = true;
  try {
    callback();
  } catch (const IoError& error) {
    failure = error.what();
  } catch (...) {
    is_in_callback_ = false;
    throw;
  }
  is_in_callback_ = false;
  if (HasLostPower()) failure = kPowerLossReason;
  if (failure) Terminate(std::move(*failure));
}

uint64_t Machine::GetPeakArrayBytes(ServiceKind kind) const {
  return memory_account_->GetPeakArrayBytes(kind);
}

std::shared_ptr<MemoryAccount> Machine::CreateMemoryAccount() {
  return std::make_shared<MemoryAccount>(kMemoryLimitBytes, [this](uint64_t peak_array_bytes,
                                                                   uint64_t max_bytes) {
    const auto used_bytes = static_cast<uint64_t>(memory_utilization_ * kMemoryLimitBytes) +
                            (peak_array_bytes - std::min(peak_array_bytes, resident_array_bytes_));
    const auto resident_bytes =
        static_cast<uint64_t>(used_bytes + free_page_utilization_ * kMemoryLimitBytes);
    if (resident_bytes <= max_bytes) return resident_bytes;
    free_page_utilization_ = 0;
    return used_bytes;
  });
}

void Machine::Start() {
  if (IsUp()) return;
  clock_base_ = TimePoint(random_.DrawDuration(std::chrono::seconds(1), std::chrono::hours(1000)));
  clock_base_time_ = start_time_ = events_.now();
  power_loss_count_at_start_ = disk_.power_loss_count();
  RunCallback([this] {
    for (const ServiceKind kind : service_kinds_) {
      runtimes_[kind] = std::make_unique<ServiceRuntime>(*this, kind);
      services_[kind] = factory_(*runtimes_[kind]);
    }
  });
}

void Machine::Crash() {
  SPANTREE_CHECK(!is_in_callback_, "node={} cannot be stopped from its own callback", id_);
  paused_tasks_.clear();
  services_.clear();
  runtimes_.clear();
  is_paused_ = false;
  ++incarnation_;
}

void Machine::CutPower(PowerLossMode mode) {
  disk_.LosePower(mode);
  Crash();
}

void Machine::Resume() {
  is_paused_ = false;
  for (Task& task : std::exchange(paused_tasks_, {})) ExecuteAfter({}, std::move(task));
}

void Machine::Execute(Task task) {
  if (is_paused_) {
    paused_tasks_.push_back(std::move(task));
  } else if (IsUp()) {
    RunCallback(task);
  }
}

void Machine::Deliver(Envelope& envelope) {
  if (is_paused_) {
    return Execute([this, envelope = std::move(envelope)]() mutable { Deliver(envelope); });
  }
  Service* service = FindService(envelope.destination.service);
  if (service == nullptr) return;
  envelope.sender.node = network_.GetNodeId(envelope.sender.node);
  ServiceRuntime& runtime = *runtimes_.at(envelope.destination.service);
  RunCallback([&] {
    runtime.RunWhenIdle([service, envelope = std::move(envelope)]() mutable {
      service->HandleMessage(envelope.sender, std::move(envelope.message));
    });
  });
}

Service* Machine::FindService(ServiceKind kind) const {
  const auto entry = services_.find(kind);
  return entry == services_.end() ? nullptr : entry->second.get();
}

TimePoint Machine::GetTime() const {
  const Duration elapsed = events_.now() - clock_base_time_;
  return clock_base_ + std::chrono::duration_cast<Duration>(elapsed * clock_rate_);
}

int64_t Machine::GetUnixTimeMs() const {
  constexpr int64_t kStartUnixTimeMs = 1'800'000'000'000;
  return kStartUnixTimeMs + events_.now() / std::chrono::milliseconds(1);
}

void Machine::SetClockRate(double rate) {
  clock_base_ = GetTime();
  clock_base_time_ = events_.now();
  clock_rate_ = rate;
}

void Machine::ExecuteAfter(Duration delay, Task task) {
  events_.Schedule(delay, [this, incarnation = incarnation_, task = std::move(task)]() mutable {
    if (incarnation == incarnation_) Execute(std::move(task));
  });
}

void Machine::Terminate(std::string reason) {
  termination_reason_ = std::move(reason);
  Crash();
  if (termination_handler_) events_.Schedule({}, termination_handler_);
}

}  // namespace spantree::sim
