#include "server/copied_cluster.h"

#include <iostream>
#include <ranges>

#include "cluster/topology/node_table.h"
#include "graph/check.h"
#include "io/checkpoint_file.h"
#include "io/logging.h"
#include "io/posix_file_system.h"
#include "io/struct_codec.h"
#include "raft/history.h"
#include "server/data_directory.h"
#include "server/directory_recovery.h"
#include "server/peer_address.h"

namespace spantree {
namespace {

using std::filesystem::path;

// Its blocks are the plan and the base port. It exists until all nodes have applied the plan.
constexpr const char* kPlanFileName = "recovery";

// By the index of the node's directory, which need not be its id.
using Memberships = std::map<size_t, Membership>;

std::unique_ptr<FileSystem> OpenGatewayDirectory(const path& directory, size_t index) {
  return OpenPosixFileSystem(GetNodeDirectory(directory, index) /
                             GetServiceName(ServiceKind::kGateway));
}

Memberships ReadMemberships(const path& directory, size_t node_count) {
  Memberships memberships;
  for (size_t index = 0; index < node_count; ++index) {
    std::optional<Membership> membership = ReadStoredMembership(GetNodeDirectory(directory, index));
    if (!membership) continue;
    MergeStoredHistories(*OpenGatewayDirectory(directory, index), *membership);
    memberships[index] = std::move(*membership);
  }
  return memberships;
}

const wire::Placement& GetNewestPlacement(const Memberships& memberships) {
  const auto get_revision = [](const auto& entry) { return entry.second.placement.revision(); };
  return std::ranges::max_element(memberships, {}, get_revision)->second.placement;
}

// A node outside the directory may hold writes that the others lack, so the operator must decide.
bool HasOnlyLocalNodes(const Memberships& memberships, const ClusterIdentity& identity) {
  const std::vector<std::string> peers = GetPeerAddresses(identity);
  return std::ranges::all_of(GetNewestPlacement(memberships).nodes(), [&](const auto& node) {
    return std::ranges::count(peers, FormatAddress(node.address())) > 0;
  });
}

// True if all nodes run on their own directories, and are of one generation after the first.
bool IsRecoveredOriginal(const Memberships& memberships) {
  const uint64_t generation_id = GetGenerationId(memberships.begin()->second.history);
  return std::ranges::all_of(memberships | std::views::values, [&](const Membership& each) {
    return !each.is_restored_copy && GetGenerationId(each.history) == generation_id &&
           std::ranges::any_of(each.history.timelines(), &wire::Timeline::is_offline_recovery);
  });
}

wire::RecoveryPlan PlanLocalRecovery(const path& directory, const Memberships& memberships,
                                     std::span<const std::string> new_peers) {
  RecoveryOptions options = CreateRecoveryOptions();
  // A copy of running nodes can have checkpoints that were written after its logs were copied.
  options.prefers_intact_log = true;
  options.accepts_checkpoints = true;  // StorePlanIfNeeded refuses every plan that continues them.
  const wire::Placement& placement = GetNewestPlacement(memberships);
  std::vector<wire::DirectorySummary> summaries;
  for (const auto& [index, membership] : memberships) {
    if (FindNode(placement, membership.node) == nullptr) continue;
    summaries.push_back(SummarizeDataDirectory(GetNodeDirectory(directory, index)));
    options.new_addresses[membership.node] = ParseAddress("--base-port", new_peers[index], 0);
  }
  return PlanRecovery(summaries, options);
}

void ApplyLocalRecovery(const path& directory, const wire::RecoveryPlan& plan,
                        std::span<const std::string> new_peers) {
  for (size_t index = 0; index < new_peers.size(); ++index) {
    const path node_directory = GetNodeDirectory(directory, index);
    std::optional<Membership> membership = ReadStoredMembership(node_directory);
    if (membership && FindNode(plan.placement(), membership->node) != nullptr) {
      RecoverDataDirectory(node_directory, plan);
      continue;
    }
    const FileDescriptor lock = LockDirectory(node_directory, Duration::zero());
    ChangeAddress(node_directory, new_peers[index]);
    if (!membership) continue;
    // This node may have missed its removal, and no node of its generation is left to report that.
    membership->placement = plan.placement();
    WriteMembership(*OpenGatewayDirectory(directory, index), *membership);
  }
}

// A node that joins contacts the advertised addresses. If an earlier generation runs there, such as
// the original of a copy, it would hear of its successor and not restart its log. So a recovered
// cluster advertises only the ports that it uses.
void StorePlanIfNeeded(const path& directory, uint16_t base_port, ClusterIdentity identity) {
  const Memberships memberships = ReadMemberships(directory, identity.nodes.size());
  if (memberships.empty() || !HasOnlyLocalNodes(memberships, identity)) return;
  const bool is_copy =
      std::ranges::all_of(memberships | std::views::values, &Membership::is_restored_copy);
  if (!is_copy && (base_port == identity.first_base_port || !IsRecoveredOriginal(memberships))) {
    return;
  }
  identity.first_base_port = base_port;
  const wire::RecoveryPlan plan =
      PlanLocalRecovery(directory, memberships, GetPeerAddresses(identity));
  // Only a copy of running nodes normally has evidence beyond the end of its logs.
  const bool has_lost_entries =
      !is_copy &&
      std::ranges::any_of(plan.survivors(), &wire::RecoveryPlan::Survivor::has_seen_lost_entries);
  if (has_lost_entries || HasLostLogMajority(plan) || plan.has_catalog_version()) {
    throw InputError(fmt::format(
        "{} {}, and its logs are damaged, outdated or absent, so its recovery could lose "
        "acknowledged writes. "
        "Restore the logs, or accept that loss with `spantree recover` on the directories node-*/",
        directory.native(), is_copy ? "is a copy" : "has another base port"));
  }
  if (!plan.unverified_slots().empty()) {
    throw InputError(fmt::format(
        "{} needs a recovery, but too few replicas of slot {} have a checkpoint to verify it. "
        "Restore the files shard/*.checkpoint, or accept that risk with `spantree recover` on the "
        "directories node-*/",
        directory.native(), plan.unverified_slots(0).slot()));
  }
  WriteCheckpoint(*OpenPosixFileSystem(directory), kPlanFileName, {}, [&](const BlockSink& sink) {
    sink(plan.SerializeAsString());
    sink(GetStructBytes(base_port));
  });
}

void ApplyStoredPlan(const path& directory, ClusterIdentity& identity) {
  const std::unique_ptr<FileSystem> files = OpenPosixFileSystem(directory);
  const auto reader = CheckpointReader::Open(*files, kPlanFileName);
  if (!reader) return;
  wire::RecoveryPlan plan;
  const bool is_valid = plan.ParseFromString(reader->ReadBlock().value_or(""));
  const std::string port_bytes = reader->ReadBlock().value_or("");
  if (!is_valid || port_bytes.size() != sizeof(uint16_t)) {
    throw CorruptionError(
        fmt::format("{} holds no recovery plan", (directory / kPlanFileName).native()));
  }
  identity.first_base_port = DecodeStruct<uint16_t>(port_bytes);
  ApplyLocalRecovery(directory, plan, GetPeerAddresses(identity));
  WriteFirstBasePort(directory, identity.first_base_port);
  files->RemoveFile(kPlanFileName);
  files->SyncDirectory();
  std::cerr << fmt::format(
      "{} is a copy, or has another base port. It continues as generation {}, independently of any "
      "original, and its "
      "versions skip from {} to {}\n",
      directory.native(), plan.generation_id(), plan.kept_version(), plan.first_version());
}

}  // namespace

void RecoverCopiedCluster(const path& directory, uint16_t base_port, ClusterIdentity& identity) {
  ApplyStoredPlan(directory, identity);  // Of an interrupted call, possibly for another base_port.
  StorePlanIfNeeded(directory, base_port, identity);
  ApplyStoredPlan(directory, identity);
}

}  // namespace spantree
