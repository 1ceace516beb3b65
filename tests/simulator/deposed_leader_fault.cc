// The fault of FaultInjector that offers a deposed leader the delta of its successor's updates.
#include "log/log_header.h"
#include "simulator/fault_injector.h"
#include "simulator/graph_generator.h"

namespace spantree::sim {
namespace {

using std::chrono_literals::operator""ms;

enum class Phase : uint8_t {
  kUnreplicated,  // The leader stores writes that reach no follower.
  kSuspended,     // Its machine is suspended, and the others elect a successor.
  kNewWrites,     // The successor commits writes, but only the epochs that the leader has too.
  kNoSuccessor,   // The other members are silent or down.
  kResumed,       // Only the deposed leader answers the coordinators.
};

// `last_epoch` is that of the leader's log, which its messages reveal in the first phase.
bool IsLost(Phase phase, NodeId leader, Epoch& last_epoch, const Envelope& envelope) {
  // Another fault can restart the suspended leader, and no process loses messages to itself.
  if (envelope.sender.node == leader && envelope.destination.node == leader) return false;
  const wire::LogMessage& message = envelope.message.log();
  if (phase == Phase::kUnreplicated) {
    const auto& entries = message.raft().append_request().entries();
    if (envelope.sender.node != leader || entries.empty()) return false;
    last_epoch = std::max(last_epoch, DecodeStruct<LogHeader>(entries.rbegin()->header()).epoch);
    return true;
  }
  const auto is_unreachable = [&](Address address) {
    return address.node == leader
               ? phase != Phase::kResumed
               : phase >= Phase::kNoSuccessor && address.service == ServiceKind::kLog;
  };
  return is_unreachable(envelope.sender) || is_unreachable(envelope.destination) ||
         (phase != Phase::kResumed && Epoch(message.proposal().delta().epoch()) > last_epoch);
}

}  // namespace

void FaultInjector::DeposeLeadersPeriodically() {
  if (is_stopped_) return cluster_.SetMessageFilter(nullptr);
  const NodeId leader = monitor_.status().leader;
  const auto last_epoch = std::make_shared<Epoch>();
  Duration delay = random_.DrawDuration(1000ms, 3000ms);
  const auto schedule_phase = [&](Phase phase, Duration duration, const Task& start) {
    ScheduleStep(std::exchange(delay, delay + duration), [=, this] {
      cluster_.Trace("FAULT deposed_leader at node {}: phase={}", leader, static_cast<int>(phase));
      cluster_.SetMessageFilter([=](const Envelope& envelope) {
        return IsLost(phase, leader, *last_epoch, envelope) ? Verdict::kDrop : Verdict::kDeliver;
      });
      if (!is_stopped_) start();
    });
  };
  // The deposed leader needs at least as many versions as its successor.
  const auto send_writes = [this](uint64_t request_count) {
    GraphGenerator generator(random_, {});
    for (uint64_t index = 0; index < request_count; ++index) {
      client_.Write(cluster_.DrawNode(), client_.history().AddRequest(generator.DrawUpdates()),
                    kIgnoreResponse);
    }
  };
  schedule_phase(Phase::kUnreplicated, random_.DrawDuration(20ms, 400ms),
                 [=, this] { send_writes(random_.DrawBetween(1, 40)); });
  const Duration busy_timeout = cluster_.config().options.timeouts.GetBusyTimeout();
  schedule_phase(Phase::kSuspended, random_.DrawDuration(busy_timeout / 4, busy_timeout),
                 [=, this] { cluster_.GetMachine(leader).Pause(); });
  schedule_phase(Phase::kNewWrites, random_.DrawDuration(50ms, 300ms), [=] { send_writes(2); });
  schedule_phase(Phase::kNoSuccessor, random_.DrawDuration({}, 2 * busy_timeout), [=, this] {
    if (random_.DrawBool()) return;
    for (const NodeId member : GetLogMembers(cluster_.GetPlacement())) {
      if (member != leader) CutPower(member);
    }
  });
  schedule_phase(Phase::kResumed, random_.DrawDuration(100ms, 1500ms),
                 [=, this] { cluster_.GetMachine(leader).Resume(); });
  ScheduleStep(delay, [this, leader] {
    ++cluster_.counters()["fault.deposed_leader"];
    cluster_.SetMessageFilter(nullptr);
    cluster_.GetMachine(leader).Resume();
    // At its next start, the member takes its last delta for evidence of a commit.
    if (!is_stopped_ && random_.DrawBool(0.7)) CutPower(leader);
    DeposeLeadersPeriodically();
  });
}

}  // namespace spantree::sim
