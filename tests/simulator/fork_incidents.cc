// Two histories grow on the sides of a partition, which no protocol can prevent, and then meet. The
// model follows the one that must prevail.
#include "log/segment_format.h"
#include "log/segment_replay.h"
#include "simulator/old_disk_simulation.h"

namespace spantree::sim {
namespace {

using std::chrono_literals::operator""ms;
using Request = wire::AdminRequest;

// From the end of a partition until every node has stored the other side's evidence.
constexpr Duration kMaxDetectionDelay = 3000ms;

struct MembersRevisions {
  uint64_t committed = 0;  // As far as the node knows after a restart.
  uint64_t last = 0;
};

MembersRevisions ReadMembersRevisions(const DiskImage& image) {
  Disk disk(/*seed=*/0);
  disk.Restore(image);
  Membership membership = ReadMembership(*disk.OpenDirectory(ServiceKind::kGateway)).value();
  for (const ServiceKind kind :
       {ServiceKind::kGateway, ServiceKind::kForest, ServiceKind::kShard}) {
    MergeStoredHistories(*disk.OpenDirectory(kind), membership);
  }
  StoredLog stored =
      ReplayLog(*disk.OpenDirectory(ServiceKind::kLog), kSnapshotFileName, /*owner=*/std::nullopt)
          .log;
  const RaftLog log(std::move(stored.snapshot), std::move(stored.entries));
  const wire::LogMembers& last = log.GetMembers(log.GetLastIndex());
  LogIndex commit_index = std::max(last.commit_index(), log.recorded_commit_index());
  // An epoch covers only committed updates.
  for (LogIndex index = log.GetSnapshotIndex() + 1; index <= log.GetLastIndex(); ++index) {
    const EntryHeader& header = log.GetHeader(index);
    if (header.kind == EntryKind::kUpdates && header.version <= log.GetLastHeader().epoch_version) {
      commit_index = std::max(commit_index, index);
    }
  }
  const uint64_t committed =
      std::max(membership.history.members_revision(), log.GetMembers(commit_index).revision());
  return {committed, std::max(committed, last.revision())};
}

MembersRevisions ReadMaxMembersRevisions(SimulatedCluster& cluster, const std::set<NodeId>& nodes) {
  MembersRevisions result;
  for (const NodeId node : nodes) {
    const auto [committed, last] =
        ReadMembersRevisions(cluster.GetMachine(node).disk().TakeSnapshot());
    result = {std::max(result.committed, committed), std::max(result.last, last)};
  }
  return result;
}

}  // namespace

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
  for (const NodeId node : old_nodes) CheckRefusalAsSuperseded(node);
  if (random_.DrawBool(0.2)) {
    StopNodes(new_nodes);
    return ForceSupersededHistory(old_nodes);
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
void OldDiskSimulation::ForceSupersededHistory(const NodeSet& nodes) {
  BeginIncident("fork.forced");
  is_checked_history_replaced_ = true;
  StopNodes(nodes);
  for (const NodeId node : nodes) cluster_.StartWithForcedRecovery(node);
  WaitUntilUncheckedWriteSucceeds(nodes);
}

// A minority of the voters forces a recovery, together with emptied ones. The other nodes have
// continued the former history, and return with it.
void OldDiskSimulation::RunForcedRecovery() {
  const NodeSet running_nodes = GetRunningNodes();
  NodeSet absent_voters = GetVoters();
  const size_t quorum_size = absent_voters.size() / 2 + 1;
  std::erase_if(absent_voters, [&](NodeId node) { return !running_nodes.contains(node); });
  NodeSet surviving_nodes = DrawSlotHolders();
  const auto survives = [&](NodeId node) { return surviving_nodes.contains(node); };
  if (std::ranges::none_of(absent_voters, survives)) {
    surviving_nodes.insert(random_.DrawElement(absent_voters));
  }
  const NodeId forcing_node = *std::ranges::find_if(absent_voters, survives);
  size_t present_voter_count = std::erase_if(absent_voters, survives);
  if (present_voter_count >= quorum_size) return RunOutage();
  NodeSet absent_nodes = running_nodes;
  std::erase_if(absent_nodes, survives);

  BeginIncident("forced_recovery");
  const uint64_t members_revision = cluster_.GetPlacement().log_members().revision();
  world_.RunFor(700ms);
  IsolateUncheckedNodes(absent_nodes);
  ExtendUncheckedHistory(absent_nodes);
  NodeSet emptied_voters;
  for (; present_voter_count < quorum_size; ++present_voter_count) {
    const NodeId voter = absent_voters.extract(random_.DrawElement(absent_voters)).value();
    ReplaceDisk(voter, {});
    emptied_voters.insert(absent_nodes.extract(voter));
  }
  const NodeSet stopped_nodes = DrawSubset(absent_nodes, random_.DrawElement({0.0, 0.5, 1.0}));
  StopNodes(stopped_nodes);
  std::erase_if(absent_nodes, [&](NodeId node) { return stopped_nodes.contains(node); });
  bed_.client().HealNetwork();
  IsolateUncheckedNodes(absent_nodes);
  world_.RunFor(world_.network().options().max_delay + 10ms);
  StartInRandomOrder(emptied_voters);
  StopNodes({forcing_node});
  cluster_.StartWithForcedRecovery(forcing_node);
  CommitRandomRequests();

  workload_.Start();
  world_.RunFor(random_.DrawDuration({}, 6000ms));
  NodeSet former_nodes = absent_nodes;
  former_nodes.insert(stopped_nodes.begin(), stopped_nodes.end());
  world_.RunFor(700ms);
  if (ReadMaxMembersRevisions(cluster_, former_nodes).last > members_revision) {
    ForceAgainstLaterList(former_nodes, members_revision);
  } else {
    bed_.client().HealNetwork();
    RunWithPowerLosses(absent_nodes, kMaxDetectionDelay);
  }
  cluster_.SetUncheckedNodes({});
  StartInRandomOrder(GetListedNodes());
}

// Some of `nodes` lose power while they rename their files.
void OldDiskSimulation::RunWithPowerLosses(const NodeSet& nodes, Duration duration) {
  for (const NodeId node : DrawSubset(nodes, 0.3)) {
    cluster_.GetMachine(node).disk().LosePowerAfter(random_.DrawBelow(40));
  }
  world_.RunFor(duration);
  for (const NodeId node : nodes) cluster_.GetMachine(node).disk().CancelScheduledFaults();
}

// The `former_nodes` have a later member list than `members_revision`, so their log may be running.
// If one knows that it is committed, their history stops the forced one, until that is forced
// again. Otherwise the forced one replaces it.
void OldDiskSimulation::ForceAgainstLaterList(const NodeSet& former_nodes,
                                              uint64_t members_revision) {
  BeginIncident("forced_recovery.later_list");
  NodeSet forced_voters = GetVoters();
  const NodeSet running_nodes = GetRunningNodes();
  std::erase_if(forced_voters, [&](NodeId node) {
    return former_nodes.contains(node) || !running_nodes.contains(node);
  });
  const NodeId forcing_node = random_.DrawElement(forced_voters);
  // Without a leader, their history does not grow beyond what the forcing node hears.
  const auto separate_former_nodes = [&] {
    for (const NodeId sender : former_nodes) {
      for (const NodeId destination : former_nodes) {
        if (sender != destination) world_.network().Block(sender, destination);
      }
    }
  };
  separate_former_nodes();
  world_.RunFor(kMaxDetectionDelay);
  const bool is_list_committed =
      ReadMaxMembersRevisions(cluster_, former_nodes).committed > members_revision;
  bed_.client().HealNetwork();
  cluster_.SetUncheckedNodes(former_nodes);
  separate_former_nodes();
  StartInRandomOrder(former_nodes);
  if (is_list_committed) {
    world_.RunFor(3 * kMaxDetectionDelay);
    CheckRefusalAsSuperseded(forcing_node);
    StopNodes({forcing_node});
    StartInRandomOrder({forcing_node});
    world_.RunFor(1000ms);
    StopNodes({forcing_node});
    cluster_.StartWithForcedRecovery(forcing_node);
  }
  RunWithPowerLosses(former_nodes, 3 * kMaxDetectionDelay);
  StartInRandomOrder(former_nodes);
  world_.RunFor(kMaxDetectionDelay);
  CommitRandomRequests();
  bed_.client().HealNetwork();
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

void OldDiskSimulation::CheckRefusalAsSuperseded(NodeId node) {
  const Result<VersionRange> write = WriteUnchecked(node);
  SPANTREE_CHECK(!write && write.error().message.find("superseded") != std::string::npos,
                 "node={} of a superseded history answers a write with: {}", node,
                 write ? "success" : write.error().message);
  const Result<QueryResults> read = bed_.Await<QueryResults>([&](auto callback) {
    bed_.client().AnswerQueries(node, {TotalQuery()}, Version(0), std::move(callback));
  });
  SPANTREE_CHECK(!read, "node={} of a superseded history answers a read", node);
}

}  // namespace spantree::sim
