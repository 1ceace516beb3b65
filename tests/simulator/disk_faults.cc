// The faults of FaultInjector that concern a disk.
#include <algorithm>

#include "simulator/fault_injector.h"

namespace spantree::sim {

using std::chrono_literals::operator""ms;

bool FaultInjector::SlowDownDisk(NodeId node) {
  DiskOptions& options = cluster_.GetMachine(node).disk().options();
  options.sync_latency = random_.DrawElement({20ms, 150ms, 900ms});
  options.bytes_per_second = random_.DrawElement({20'000, 1'000'000});
  ScheduleStep(2 * DrawFaultDuration(),
               [&options] { options = {.capacity_bytes = options.capacity_bytes}; });
  return true;
}

bool FaultInjector::StallDisk(NodeId node) {
  Disk& disk = cluster_.GetMachine(node).disk();
  disk.BeginStall(random_.DrawElement(kServiceKinds));
  if (random_.DrawBool()) {
    for (const ServiceKind service : kServiceKinds) disk.BeginStall(service);
  }
  ScheduleStep(3 * DrawFaultDuration(), [&disk] { disk.EndStalls(); });
  return true;
}

bool FaultInjector::FillDisk(NodeId node) {
  nodes_with_disk_errors_.insert(node);
  Disk& disk = cluster_.GetMachine(node).disk();
  const uint64_t max_free_bytes =
      random_.DrawElement<uint64_t>({0, 500, cluster_.config().options.log.min_free_disk_bytes});
  disk.options().capacity_bytes = disk.GetUsedBytes() + random_.DrawBetween(0, max_free_bytes);
  ScheduleUndo([&disk] { disk.options().capacity_bytes = DiskOptions().capacity_bytes; });
  return true;
}

bool FaultInjector::FailSync(NodeId node) {
  nodes_with_disk_errors_.insert(node);
  Disk& disk = cluster_.GetMachine(node).disk();
  const bool is_damage = random_.DrawBool() && fault_model_.TryBeginLatentDamage(
                                                   node, GetServiceKinds(cluster_.config(), node));
  disk.FailNextSync(is_damage ? SyncFailure::kDataStillCached : SyncFailure::kDataDropped);
  ScheduleUndo([this, node, &disk, is_damage] {
    disk.CancelScheduledFaults();
    if (is_damage) ScheduleEndOfDamage(node);
  });
  return true;
}

bool FaultInjector::EraseDisk(NodeId node) { return TryRestoreImage(node, {}); }

bool FaultInjector::RollBackDisk(NodeId node) {
  ScheduleUndo([this, node, image = cluster_.GetMachine(node).disk().TakeSnapshot()] {
    if (TryRestoreImage(node, image)) ++cluster_.counters()["fault.old_disk.restored"];
  });
  return true;
}

// The copy can predate member changes, and the nodes that have joined since.
bool FaultInjector::RestoreEarlierCopy(NodeId node) {
  const std::vector<DiskImage>& copies = disk_copies_[node];
  return !copies.empty() && TryRestoreImage(node, random_.DrawElement(copies));
}

void FaultInjector::CopyDisksPeriodically() {
  if (is_stopped_) return;
  for (NodeId node = 0; node < cluster_.GetNodeCount(); ++node) {
    disk_copies_[node].push_back(cluster_.GetMachine(node).disk().TakeSnapshot());
  }
  world_.Schedule(random_.DrawDuration(2000ms, 15'000ms), [this] { CopyDisksPeriodically(); });
}

bool FaultInjector::TryRestoreImage(NodeId node, const DiskImage& image) {
  const std::vector<ServiceKind> services = BeginDamage(
      node, [&](auto kinds) { return fault_model_.TryBeginRollback(node, kinds, image); });
  if (services.empty()) return false;
  ReplaceDirectories(node, services, image);
  ScheduleEndOfDamage(node);
  return true;
}

bool FaultInjector::ShortenLogFile(NodeId node) {
  DiskImage image = cluster_.GetMachine(node).disk().TakeSnapshot();
  DirectoryImage& files = image[ServiceKind::kLog];
  const std::vector services = {ServiceKind::kLog};
  if (files.empty() || !fault_model_.TryBeginDamage(node, services)) return false;
  const auto [name, content] = random_.DrawElement(files);
  files[name].resize(random_.DrawBetween(0, content.size()));
  if (random_.DrawBool(0.3)) files.erase(name);
  ReplaceDirectories(node, services, std::move(image));
  ScheduleEndOfDamage(node);
  return true;
}

// The delay covers a pass of the scrub and the repair turns of five log members.
bool FaultInjector::FlipBitUntilScrubbed(NodeId node) {
  return FlipBitAndRestartLater(node, cluster_.config().options.checkpoint_interval + 5000ms);
}

bool FaultInjector::FlipBitAndRestartLater(NodeId node, Duration min_restart_delay) {
  const std::vector<ServiceKind> services =
      BeginDamage(node, [&](auto kinds) { return fault_model_.TryBeginLatentDamage(node, kinds); });
  if (services.empty()) return false;
  nodes_with_disk_errors_.insert(node);
  for (const ServiceKind service : services)
    cluster_.GetMachine(node).disk().FlipRandomBit(service);
  ScheduleStep(min_restart_delay, [this, node] { ScheduleEndOfDamage(node); });
  return true;
}

bool FaultInjector::EraseAllForests(NodeId /*node*/) {
  const std::vector services = {ServiceKind::kForest};
  for (const NodeId node : FindNodes(cluster_.GetPlacement(), &NodeRoles::forest)) {
    ReplaceDirectories(node, services, {});
    ScheduleRestart(node);
  }
  return true;
}

// A bare majority commits. Then `node` forgets that, and joins the members that never knew it.
bool FaultInjector::FormMajorityWithOldDisk(NodeId node) {
  std::vector<NodeId> witnesses = GetLogMembers(cluster_.GetPlacement());
  const std::vector services = {ServiceKind::kLog};
  if (std::erase(witnesses, node) == 0 || !fault_model_.TryBeginDamage(node, services)) {
    return false;
  }
  std::vector<NodeId> lagging_members;
  while (lagging_members.size() + 1 < witnesses.size()) {
    lagging_members.push_back(random_.DrawElement(witnesses));
    std::erase(witnesses, lagging_members.back());
  }
  client_.Isolate(lagging_members);
  const DiskImage image = cluster_.GetMachine(node).disk().TakeSnapshot();
  ScheduleStep(random_.DrawDuration(300ms, 1500ms), [=, this] {
    ReplaceDirectories(node, services, random_.DrawBool() ? image : DiskImage());
    client_.HealNetwork();
    client_.Isolate(witnesses);
    cluster_.GetMachine(node).Start();
    fault_model_.EndDamage();
    ScheduleStep(random_.DrawDuration(1000ms, 3000ms), [this] { client_.HealNetwork(); });
  });
  return true;
}

std::vector<ServiceKind> FaultInjector::BeginDamage(
    NodeId node, const std::function<bool(std::span<const ServiceKind>)>& try_begin) {
  std::vector<ServiceKind> services = GetServiceKinds(cluster_.config(), node);
  if (random_.DrawBool() && try_begin(services)) return services;
  services = {random_.DrawElement(services)};
  if (!try_begin(services)) {
    return {};
  }
  return services;
}

void FaultInjector::ReplaceDirectories(NodeId node, std::span<const ServiceKind> services,
                                       DiskImage image) {
  cluster_.Trace("node {} loses {} directories, first kind {}", node, services.size(),
                 static_cast<int>(services[0]));
  cluster_.GetMachine(node).CutPower();
  Disk& disk = cluster_.GetMachine(node).disk();
  DiskImage result = disk.TakeSnapshot();
  for (const ServiceKind service : services) result[service] = std::move(image[service]);
  disk.Restore(result);
}

// Latent damage becomes visible when the node reads its files without the page cache.
void FaultInjector::ScheduleEndOfDamage(NodeId node) {
  ScheduleUndo([this, node] {
    cluster_.Trace("node {} starts from its damaged disk", node);
    cluster_.GetMachine(node).CutPower();
    cluster_.GetMachine(node).Start();
    fault_model_.EndDamage();
  });
}

}  // namespace spantree::sim
