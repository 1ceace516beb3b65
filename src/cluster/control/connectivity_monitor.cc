#include "cluster/control/connectivity_monitor.h"

#include "cluster/member/member.h"
#include "io/logging.h"
#include "log/members.h"

namespace spantree {
namespace {

constexpr Duration kProbeInterval = std::chrono::milliseconds(500);
// A node counts as reached for this long after a reply. A successor must outrank the leader for as
// long, since the voters do not notice a node's start or end at the same time.
constexpr Duration kContactTimeout = 3 * kProbeInterval;
// Late replies count, so a long send queue at the leader is not taken for a partition.
constexpr Duration kMaxRoundTripTime = 20 * kProbeInterval;

wire::Message MakeSurveyMessage(wire::ConnectivitySurvey survey) {
  wire::Message message;
  *message.mutable_cluster()->mutable_connectivity_survey() = std::move(survey);
  return message;
}

}  // namespace

ConnectivityMonitor::ConnectivityMonitor(Rpc& rpc, LogService& log, const NodeContext& context)
    : rpc_(rpc), log_(log), context_(context) {
  RunPeriodicTasks();
}

void ConnectivityMonitor::HandleSurvey(const Caller& caller,
                                       const wire::ConnectivitySurvey& request) {
  SendProbes(request);
  rpc_.Reply(caller, MakeSurveyMessage(ListReachedNodes(request)));
}

void ConnectivityMonitor::RunPeriodicTasks() {
  rpc_.runtime().Schedule(kProbeInterval, [this] { RunPeriodicTasks(); });
  if (!log_.IsServingLeader()) return outranking_start_times_.clear();
  const auto placement = context_.map.GetPlacement();
  wire::ConnectivitySurvey request;
  for (const wire::NodeInfo& node : placement->nodes()) {
    if (IsProbed(*placement, node.id())) request.add_nodes(node.id());
  }
  SendProbes(request);
  if (ListReachedNodes(request).nodes_size() == request.nodes_size())
    return outranking_start_times_.clear();
  for (const NodeId voter : log_.GetStatus().active_members) {
    if (voter == rpc_.runtime().GetAddress().node) continue;
    rpc_.Call({voter, ServiceKind::kLog}, MakeSurveyMessage(request), kContactTimeout,
              std::bind_front(&ConnectivityMonitor::HandleSurveyReply, this, voter, request));
  }
}

// In a large cluster the other nodes reach the log through a hub.
bool ConnectivityMonitor::IsProbed(const wire::Placement& placement, NodeId node) const {
  return !IsLargeCluster(placement, context_.options) || IsHub(placement, node);
}

void ConnectivityMonitor::SendProbes(const wire::ConnectivitySurvey& request) {
  const auto placement = context_.map.GetPlacement();
  std::erase_if(reply_times_,
                [&](const auto& entry) { return !FindNode(*placement, entry.first); });
  for (const NodeId node : request.nodes()) {
    if (!FindNode(*placement, node)) continue;
    rpc_.Call({node, ServiceKind::kGateway}, MakeBootProbe(), kMaxRoundTripTime,
              [this, node](const Result<wire::Message>& reply) {
                if (reply || reply.error().code != wire::TIMEOUT) reply_times_[node] = GetTime();
              });
  }
}

wire::ConnectivitySurvey ConnectivityMonitor::ListReachedNodes(
    const wire::ConnectivitySurvey& request) const {
  wire::ConnectivitySurvey reached;
  for (const NodeId node : request.nodes()) {
    const auto entry = reply_times_.find(node);
    if (entry != reply_times_.end() && GetTime() - entry->second < kContactTimeout) {
      reached.add_nodes(node);
    }
  }
  return reached;
}

ConnectivityMonitor::Rank ConnectivityMonitor::ComputeRank(
    const wire::ConnectivitySurvey& reached) const {
  const auto placement = context_.map.GetPlacement();
  const auto reaches_set = [&](const wire::ReplicaSet& replicas) {
    return std::ranges::any_of(replicas.nodes(), [&](NodeId node) {
      return std::ranges::binary_search(reached.nodes(), node) || !IsProbed(*placement, node);
    });
  };
  return {reaches_set(placement->forest()) && std::ranges::all_of(placement->slots(), reaches_set),
          reached.nodes_size()};
}

bool ConnectivityMonitor::CanWinElection(const wire::ConnectivitySurvey& reached) const {
  const auto vote_count = std::ranges::count_if(log_.GetStatus().active_members, [&](NodeId voter) {
    return std::ranges::binary_search(reached.nodes(), voter);
  });
  return 2 * vote_count > log_.GetMembers().voters_size();
}

// The first voter that qualifies and has caught up takes over. If another outranks it, it transfers
// the leadership in turn.
void ConnectivityMonitor::HandleSurveyReply(NodeId voter, const wire::ConnectivitySurvey& request,
                                            const Result<wire::Message>& reply) {
  const wire::ConnectivitySurvey own_reached = ListReachedNodes(request);
  const auto& reached =
      reply ? reply->cluster().connectivity_survey() : wire::ConnectivitySurvey::default_instance();
  if (!CanWinElection(reached) || ComputeRank(reached) <= ComputeRank(own_reached)) {
    outranking_start_times_.erase(voter);
    return;
  }
  const TimePoint start_time = outranking_start_times_.try_emplace(voter, GetTime()).first->second;
  if (GetTime() - start_time < kContactTimeout) return;
  LogWarning(rpc_.runtime(),
             "offering leadership to node {}: of {} probed nodes it reaches {}, and this node {}",
             voter, request.nodes_size(), reached.nodes_size(), own_reached.nodes_size());
  log_.TransferLeadership(voter);
}

}  // namespace spantree
