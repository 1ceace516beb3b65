// Two histories grow on the sides of a partition, which no protocol can prevent, and then meet. The
// model follows the one that must prevail.
#include "simulator/offline_recovery.h"
#include "simulator/old_disk_simulation.h"

namespace spantree::sim {

using std::chrono_literals::operator""ms;
using Request = wire::AdminRequest;

// The first nodes hand their roles to new ones, and then all restart from their first copies.
void OldDiskSimulation::RunFork() {
  const NodeSet old_nodes = GetListedNodes();
  NodeSet new_nodes;
  for (uint64_t count = random_.DrawBetween(3, 4); count > 0; --count) {
    new_nodes.insert(bed_.AddNode());
  }
  bed_.WaitUntilSettled();
  NodeSet leaving_nodes = old_nodes;
  if (random_.DrawBool()) leaving_nodes.erase(random_.DrawElement(old_nodes));
  SPANTREE_CHECK(
      TryChangeNodes(random_.DrawElement({Request::DRAIN, Request::REMOVE}), leaving_nodes),
      "a healthy cluster refuses to release node_count={}", leaving_nodes.size());
  bed_.WaitUntilSettled();
  WaitUntilMapIsStable();

  BeginIncident("fork");
  IsolateUncheckedNodes(old_nodes);
  workload_.Start();
  CheckFileCopiesWait(old_nodes);
  for (const NodeId node : old_nodes) ReplaceDisk(node, copies_.front().disks.at(node));
  world_.RunFor(world_.network().options().max_delay + 10ms);
  StartInRandomOrder(old_nodes);
  WaitUntilUncheckedWriteSucceeds(old_nodes);
  if (random_.DrawBool(0.3)) RaiseUncheckedMapRevision(random_.DrawElement(old_nodes));
  if (random_.DrawBool(0.3)) {
    StopNodes(new_nodes);
    StartInRandomOrder(new_nodes);
  }

  bed_.client().HealNetwork();
  world_.RunFor(kMaxDetectionDelay);
  if (random_.DrawBool()) {
    // The evidence must survive a power loss.
    IsolateUncheckedNodes(old_nodes);
    StopNodes(old_nodes);
    StartInRandomOrder(old_nodes);
  }
  for (const NodeId node : old_nodes) CheckRefusal(node, "superseded");
  if (random_.DrawBool(0.2)) {
    StopNodes(new_nodes);
    return RecoverSupersededHistory(old_nodes);
  }
  bed_.client().HealNetwork();

  for (const NodeId node : old_nodes) {
    ReplaceDisk(node, {});
    StartInRandomOrder({node});
  }
  cluster_.SetUncheckedNodes({});
}

// Only images can start a second history. Copies of their files cannot, even beside emptied nodes.
void OldDiskSimulation::CheckFileCopiesWait(const NodeSet& nodes) {
  const NodeSet emptied_nodes = DrawSubset(nodes, 0.2);
  for (const NodeId node : nodes) {
    ReplaceDisk(node, emptied_nodes.contains(node) ? DiskImage() : copies_.front().disks.at(node),
                RestoreMode::kFileCopy);
  }
  world_.RunFor(world_.network().options().max_delay + 10ms);
  StartInRandomOrder(nodes);
  world_.RunFor(5000ms);
  for (const NodeId node : nodes) {
    const Result<VersionRange> write = WriteUnchecked(node);
    SPANTREE_CHECK(!write, "node={} acknowledges a write from a copied directory", node);
  }
}

// The remedy if the other history has no log left.
void OldDiskSimulation::RecoverSupersededHistory(const NodeSet& nodes) {
  BeginIncident("fork.forced");
  is_checked_history_replaced_ = true;
  RecoverNodes(cluster_, nodes);
  WaitUntilUncheckedWriteSucceeds(nodes);
}

void OldDiskSimulation::IsolateUncheckedNodes(const NodeSet& nodes) {
  cluster_.Trace("isolated and unchecked nodes: {}", fmt::join(nodes, ","));
  cluster_.SetUncheckedNodes(nodes);
  world_.Isolate({nodes.begin(), nodes.end()});
}

Result<VersionRange> OldDiskSimulation::WriteUnchecked(NodeId node) {
  const std::vector<Update> updates = generator_.DrawImport();
  const WriteRequest request{.update_count = static_cast<uint32_t>(updates.size()),
                             .encoded_updates = EncodeUpdates(updates)};
  return bed_.Await<VersionRange>([&](Callback<VersionRange> callback) {
    cluster_.Call<VersionRange>(
        node,
        [request](Node& target, auto respond) {
          target.GetApi().Write(request, std::move(respond));
        },
        std::move(callback));
  });
}

void OldDiskSimulation::ExtendUncheckedHistory(const NodeSet& nodes) {
  const Duration end_time = world_.GetTime() + random_.DrawDuration(5000ms, 10'000ms);
  while (world_.GetTime() < end_time) {
    if (WriteUnchecked(random_.DrawElement(nodes))) ++unchecked_write_count_;
    world_.RunFor(random_.DrawDuration({}, 600ms));
  }
  if (unchecked_write_count_ == 0) return;
  cluster_.counters()[fmt::format("incident.{}.diverged_write", incident_name_)] =
      unchecked_write_count_;
}

void OldDiskSimulation::WaitUntilUncheckedWriteSucceeds(const NodeSet& nodes) {
  const Duration deadline = world_.GetTime() + kProgressTimeout;
  unchecked_write_count_ = 0;
  while (unchecked_write_count_ == 0) {
    SPANTREE_CHECK(world_.GetTime() < deadline, "the unchecked nodes {} acknowledge no write",
                   fmt::join(nodes, ","));
    ExtendUncheckedHistory(nodes);
  }
}

// Changes the roles of `node` until the revision of its map exceeds that of the checked one.
void OldDiskSimulation::RaiseUncheckedMapRevision(NodeId node) {
  wire::NodeInfo all_roles;
  SetRoles(all_roles, {.log = true, .forest = true, .shard = true});
  for (uint64_t count = cluster_.GetPlacement().revision() + 5; count > 0; --count) {
    Request request;
    request.set_action(Request::SET_ROLES);
    request.add_nodes(node);
    if (count % 2 == 0) request.set_role_mask(all_roles.role_mask());
    bed_.Administer(request, node);
  }
}

void OldDiskSimulation::CheckRefusal(NodeId node, std::string_view cause) {
  const Result<VersionRange> write = WriteUnchecked(node);
  SPANTREE_CHECK(!write && write.error().message.find(cause) != std::string::npos,
                 "node={} of a former history answers a write with: {}", node,
                 write ? "success" : write.error().message);
  const Result<QueryResults> read = bed_.Await<QueryResults>([&](auto callback) {
    bed_.client().AnswerQueries(node, {TotalQuery()}, Version(0), std::move(callback));
  });
  SPANTREE_CHECK(!read, "node={} of a former history answers a read", node);
}

}  // namespace spantree::sim
