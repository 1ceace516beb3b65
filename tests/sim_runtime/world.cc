#include "sim_runtime/world.h"

#include <algorithm>

namespace spantree::sim {

World::World(uint64_t seed)
    : random_(seed),
      network_(events_, random_.DrawBits(), [this](Envelope& envelope) { Deliver(envelope); }) {}

// Services are destroyed first, since their destructors may use their Runtime.
World::~World() {
  network_.SetFilter(nullptr);
  for (const auto& machine : machines_) machine->Crash();
}

Machine& World::AddMachine(std::vector<ServiceKind> service_kinds, ServiceFactory factory) {
  return *machines_.emplace_back(
      std::make_unique<Machine>(static_cast<NodeId>(machines_.size()), events_, network_,
                                random_.DrawBits(), std::move(service_kinds), std::move(factory)));
}

void World::Isolate(const std::vector<NodeId>& nodes) {
  // A machine that is added later would otherwise reach both sides, and relay between them.
  constexpr size_t kMaxAddedMachineCount = 32;
  std::vector<NodeId> other_nodes;
  for (NodeId node = 0; node < machines_.size() + kMaxAddedMachineCount; ++node) {
    if (std::ranges::find(nodes, node) == nodes.end()) other_nodes.push_back(node);
  }
  network_.Partition(nodes, other_nodes);
}

void World::RunFor(Duration duration) {
  RunUntil([] { return false; }, duration);
}

bool World::RunUntil(const std::function<bool()>& condition, Duration timeout) {
  const Duration deadline = GetTime() + timeout;
  while (!condition()) {
    if (!events_.RunNextEvent(deadline)) return condition();
  }
  return true;
}

void World::Deliver(Envelope& envelope) {
  AddToTrace(GetTime().count());
  AddToTrace((uint64_t{envelope.sender.node} << 32) | envelope.destination.node);
  AddToTrace(envelope.message.request_id() ^ envelope.message.reply_to());
  if (envelope.destination.node < machines_.size()) {
    machines_[envelope.destination.node]->Deliver(envelope);
  }
}

}  // namespace spantree::sim
