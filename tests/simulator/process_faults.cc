// The faults of FaultInjector that concern a whole process or machine.
#include "simulator/fault_injector.h"
#include "simulator/session_writer.h"

namespace spantree::sim {

bool FaultInjector::CrashNode(NodeId node) {
  cluster_.GetMachine(node).Crash();
  ScheduleRestart(node);
  return true;
}

// If the log then needs `node`, it deposits its resume token.
bool FaultInjector::RebootWhileAnotherIsDown(NodeId node) {
  if (const NodeId other_node = monitor_.DrawTarget(); other_node != node) CutPower(other_node);
  Machine& machine = cluster_.GetMachine(node);
  const Task end_process = [this, node, &machine, incarnation = machine.incarnation()] {
    if (machine.incarnation() != incarnation) return;
    random_.DrawBool(0.7) ? CutPower(node) : CrashNode(node);
  };
  cluster_.StopNode(node, end_process);
  ScheduleStep(DrawFaultDuration(), end_process);
  return true;
}

bool FaultInjector::StopUntilReplaced(NodeId node) {
  Machine& machine = cluster_.GetMachine(node);
  machine.CutPower();
  ScheduleStep(cluster_.config().options.replacement_timeout + 4 * DrawFaultDuration(),
               [&machine] { machine.Start(); });
  return true;
}

bool FaultInjector::ChangeLeadersDuringOutage(NodeId node) {
  for (int index = 1; index <= 3; ++index) {
    ScheduleStep(index * cluster_.config().options.replacement_timeout / 3, [this] {
      Machine& leader = cluster_.GetMachine(monitor_.status().leader);
      if (!leader.IsUp()) return;
      leader.Crash();
      leader.Start();
    });
  }
  return StopUntilReplaced(node);
}

bool FaultInjector::PauseNode(NodeId node) {
  Machine& machine = cluster_.GetMachine(node);
  machine.Pause();
  ScheduleUndo([&machine] { machine.Resume(); });
  return true;
}

bool FaultInjector::CutPower(NodeId node) {
  cluster_.GetMachine(node).CutPower();
  ScheduleRestart(node);
  return true;
}

bool FaultInjector::CutPowerBetweenFileOperations(NodeId node) {
  Machine& machine = cluster_.GetMachine(node);
  machine.disk().LosePowerAfter(random_.DrawBelow(random_.DrawElement({10, 60})));
  ScheduleUndo([&machine] { machine.disk().CancelScheduledFaults(); });
  // Start-up has file operations of its own.
  return random_.DrawBool(0.7) || CrashNode(node);
}

bool FaultInjector::CutAllPower(NodeId /*node*/) {
  const Task cut_power = [this] {
    cluster_.Trace("all nodes lose power");
    const auto mode = random_.DrawElement({PowerLossMode::kDropUnsynced, PowerLossMode::kRandom});
    for (NodeId node = 0; node < cluster_.GetNodeCount(); ++node) {
      cluster_.GetMachine(node).CutPower(mode);
      if (random_.DrawBool(0.2)) {
        ScheduleRestart(node);
      } else {
        cluster_.GetMachine(node).Start();
      }
    }
  };
  if (random_.DrawBool()) {
    client_.RunAfterNextAcknowledgement(cut_power);
  } else {
    cut_power();
  }
  return true;
}

bool FaultInjector::SkewClock(NodeId node) {
  Machine& machine = cluster_.GetMachine(node);
  machine.SetClockRate(random_.DrawElement({1 / kMaxClockRate, 0.9, 1.1, kMaxClockRate}));
  ScheduleStep(3 * DrawFaultDuration(), [&machine] { machine.SetClockRate(1); });
  return true;
}

bool FaultInjector::FillMemory(NodeId node) {
  Machine& machine = cluster_.GetMachine(node);
  machine.SetMemoryUtilization(0.97);
  ScheduleUndo([&machine] { machine.SetMemoryUtilization(0.1); });
  return true;
}

void FaultInjector::ScheduleRestart(NodeId node) {
  ScheduleUndo([this, node] {
    cluster_.Trace("node {} starts", node);
    cluster_.GetMachine(node).Start();
  });
}

}  // namespace spantree::sim
