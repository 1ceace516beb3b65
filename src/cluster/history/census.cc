#include "cluster/history/census.h"

#include <fmt/format.h>

#include "raft/members.h"

namespace spantree {
namespace {

constexpr Duration kRequestTimeout = std::chrono::seconds(5);

}  // namespace

size_t GetCensusQuorum(size_t node_count, size_t max_lost_disk_count, bool proves_member_list) {
  const size_t max_uninformed_count = (node_count - 1) / 2;
  const size_t quorum = max_uninformed_count + max_lost_disk_count + 1;
  // With that proof, the census only detects faults beyond the fault model. It then does not wait
  // for one zone of three.
  return proves_member_list ? std::min(quorum, node_count - node_count / 3) : quorum;
}

std::optional<std::string> Census::FindObstacle(const RecoveryAttempt& attempt) {
  if (!round_ || round_->boots_hash != attempt.boots_hash) {
    // Every founding voter takes part in the first election, so at term 0 there has been none.
    round_.emplace(attempt.boots_hash, context_.is_founder && attempt.term == 0);
  }
  const std::optional<ForeignClaim> claim = context_.witness.GetForeignClaim();
  if (claim && GetTime() - claim->time < kListeningDuration) return claim->description;
  if (round_->is_first_election) return std::nullopt;

  const auto placement = context_.map.GetPlacement();
  SendRequests(*placement);
  if (GetTime() - start_time_ < kListeningDuration) {
    return fmt::format("it first listens {} ms for nodes that know a later history",
                       kListeningDuration.count() / 1000);
  }
  if (attempt.last_version < round_->checkpoint_version) {
    return fmt::format("a node has a checkpoint of version {}, but the members' log ends at {}: {}",
                       round_->checkpoint_version, attempt.last_version, kLostEntriesRemedy);
  }
  for (const NodeId id_limit : {placement->next_node_id(), GetEstablishedIdLimit(*placement)}) {
    if (auto obstacle = FindMissingNodes(*placement, id_limit, attempt.proves_member_list)) {
      return obstacle;
    }
  }
  return std::nullopt;
}

void Census::SendRequests(const wire::Placement& placement) {
  if (GetTime() < round_->next_request_time) return;
  round_->next_request_time = GetTime() + kNoticeInterval;
  wire::Message request;
  request.mutable_cluster()->mutable_membership()->mutable_census_request()->set_placement_revision(
      placement.revision());
  for (const wire::NodeInfo& node : placement.nodes()) {
    const auto answer = round_->is_confirmed.find(node.id());
    if (answer != round_->is_confirmed.end() && answer->second) continue;
    rpc_.Call({node.id(), ServiceKind::kGateway}, request, kRequestTimeout,
              round_->lifetime.Guard([this, id = node.id()](const Result<wire::Message>& message) {
                if (!message) return;
                const wire::CensusReply& reply = message->cluster().membership().census_reply();
                context_.map.Update(rpc_.runtime(), reply.placement());
                round_->is_confirmed[id] |= reply.is_confirmed();
                if (reply.is_restored_copy()) round_->restored_copies.insert(id);
                round_->checkpoint_version =
                    std::max(round_->checkpoint_version, reply.checkpoint_version());
              }));
  }
}

std::optional<std::string> Census::FindMissingNodes(const wire::Placement& placement,
                                                    NodeId id_limit,
                                                    bool proves_member_list) const {
  std::vector<NodeId> silent_nodes;
  std::vector<NodeId> restored_copies;
  size_t node_count = 0;
  size_t confirmed_count = 0;
  for (const wire::NodeInfo& node : placement.nodes()) {
    if (node.id() >= id_limit) break;
    ++node_count;
    const auto answer = round_->is_confirmed.find(node.id());
    if (answer == round_->is_confirmed.end()) {
      silent_nodes.push_back(node.id());
    } else if (answer->second) {
      ++confirmed_count;
    } else if (round_->restored_copies.contains(node.id())) {
      restored_copies.push_back(node.id());
    }
  }
  const size_t max_lost_disk_count = GetMaxLostDiskCount(placement.log_members());
  // The other nodes could then be a majority that has stored a later member list.
  if (silent_nodes.empty() && !proves_member_list && restored_copies.size() > max_lost_disk_count &&
      2 * confirmed_count < node_count) {
    return fmt::format(
        "most nodes have an empty or copied data directory, and that of each of {} is a copy: {}",
        DescribeNodes(restored_copies), kRestoredCopyRemedy);
  }
  if (silent_nodes.empty()) return std::nullopt;
  const size_t quorum = GetCensusQuorum(node_count, max_lost_disk_count, proves_member_list);
  if (confirmed_count >= quorum) return std::nullopt;
  return fmt::format(
      "it waits for {} of {} to confirm that its history is current: start them, with an empty "
      "data directory if the disk is lost. Only if they are gone for good, see "
      "`spantree recover`",
      std::min(quorum - confirmed_count, silent_nodes.size()), DescribeNodes(silent_nodes));
}

std::string Census::DescribeNodes(std::span<const NodeId> nodes) const {
  return spantree::DescribeNodes(*context_.map.GetPlacement(), nodes);
}

}  // namespace spantree
