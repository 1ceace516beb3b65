#include "cluster/control/membership_agent.h"

#include "cluster/history/census.h"
#include "cluster/member/reports.h"
#include "cluster/topology/placement.h"
#include "cluster/topology/protocol_upgrade.h"
#include "io/logging.h"
#include "raft/members.h"

namespace spantree {
namespace {

using std::chrono::seconds;

constexpr Duration kErrorInterval = seconds(10);
constexpr int kNeighborCount = 4;
constexpr int kNotifiedSuccessorCount = 3;
// Limits the maps that a node sends to about 4 MB/s, or 50 per second at 1,000 nodes.
constexpr Duration kMapIntervalPerNode = std::chrono::microseconds(20);
constexpr Duration kMaxMapBurst = std::chrono::milliseconds(500);

wire::Message CreateReply(const Witness& witness) {
  wire::Message message;
  wire::JoinReply& reply = *AddMembership(message).mutable_join_reply();
  reply.set_cluster_id(witness.cluster_id());
  if (const wire::History history = witness.GetHistory(); !history.has_superseded_by()) {
    reply.set_generation_id(GetGenerationId(history));
    reply.set_forced_count(GetLastTimeline(history).forced_count());
  }
  return message;
}

const wire::PeerAddress& GetSuccessorAddress(const wire::Placement& placement, NodeId node,
                                             int rank) {
  const auto& nodes = placement.nodes();
  const auto index =
      static_cast<int>(std::ranges::find(nodes, node, &wire::NodeInfo::id) - nodes.begin());
  return nodes[(index + 1 + rank) % nodes.size()].address();
}

wire::NodeInfo CreateOwnEntry(ServiceContext& service, const NodeContext& context) {
  wire::NodeInfo entry = context.identity.node();
  entry.set_id(service.node());
  return entry;
}

}  // namespace

MembershipAgent::MembershipAgent(ServiceContext& service, NodeContext& context)
    : service_(service),
      context_(context),
      own_entry_(CreateOwnEntry(service, context)),
      store_(service, context),
      map_request_time_(service.runtime().GetTime() + service.timeouts().GetFirstReportTimeout()),
      next_map_time_(service.runtime().GetTime()) {
  service.runtime().Schedule({}, [this] { RunPeriodicTasks(); });
}

void MembershipAgent::RecordReportReply(const wire::ReportReply& reply,
                                        TimePoint report_send_time) {
  map_request_time_ = service_.runtime().GetTime() + service_.timeouts().GetReportReplyTimeout();
  store_.ConfirmWitness();
  if (!reply.has_recent_majority()) return;
  // The relays delay a report by less than this. A later reply may have waited for a paused
  // process.
  const Duration timeout = 3 * GetReportInterval(service_.placement());
  const TimePoint contact_time = std::min(service_.runtime().GetTime(), report_send_time + timeout);
  // Without a leader of this history, the map could be from the files of another.
  context_.witness.RecordLeaderContact(service_.placement().log_members().revision(),
                                       contact_time + timeout);
}

bool MembershipAgent::HasLeader() const {
  return context_.witness.HasLeader(service_.runtime().GetTime());
}

void MembershipAgent::RunPeriodicTasks() {
  service_.runtime().Schedule(kNoticeInterval, [this] { RunPeriodicTasks(); });
  const auto placement = context_.map.GetPlacement();
  store_.StoreChanges();
  const wire::NodeInfo* entry = FindNode(*placement, service_.node());
  if (entry == nullptr) return;
  UpdateOwnEntry(*placement, *entry);
  SendNotices(*placement);
  if (newer_map_source_) {
    RequestMapFrom(*std::exchange(newer_map_source_, std::nullopt), *placement);
  } else if (service_.runtime().GetTime() >= map_request_time_) {
    RequestNewerMap(*placement);
  }
}

wire::Message MembershipAgent::CreateRequest(const wire::Placement& placement) const {
  wire::Message message;
  wire::JoinRequest& request = *AddMembership(message).mutable_join_request() = context_.identity;
  *request.mutable_node() = own_entry_;
  request.set_cluster_id(placement.cluster_id());
  request.set_placement_revision(placement.revision());
  return message;
}

void MembershipAgent::UpdateOwnEntry(const wire::Placement& placement,
                                     const wire::NodeInfo& entry) {
  wire::NodeInfo updated_entry = entry;
  CopyNodeProperties(own_entry_, updated_entry);
  if (updated_entry.SerializeAsString() == entry.SerializeAsString() ||
      std::exchange(is_updating_entry_, true)) {
    return;
  }
  service_.log().CallLeader(CreateRequest(placement), CallKind::kRepeatable,
                            [this](const auto&) { is_updating_entry_ = false; });
}

// Asks the nodes that follow this one in the table, then the seeds, one per call.
void MembershipAgent::RequestNewerMap(const wire::Placement& placement) {
  const auto& seeds = context_.identity.plan().seeds();
  const auto rank = static_cast<int>(map_request_count_++ % (kNeighborCount + seeds.size()));
  const wire::PeerAddress& address = rank < kNeighborCount
                                         ? GetSuccessorAddress(placement, service_.node(), rank)
                                         : seeds[rank - kNeighborCount];
  RequestMapFrom(address, placement);
}

void MembershipAgent::RequestMapFrom(const wire::PeerAddress& address,
                                     const wire::Placement& placement) {
  service_.rpc().Call(RegisterAlias(service_.runtime(), address), CreateRequest(placement),
                      kJoinCallTimeout, [this, address](const Result<wire::Message>& reply) {
                        if (reply) {
                          context_.map.Update(
                              service_.runtime(),
                              reply->cluster().membership().join_reply().placement());
                        } else if (reply.error().code == wire::INVALID_ARGUMENT) {
                          ReportOtherCluster(address);
                        }
                      });
}

// Each node notifies its successors in the table, so that no emptied member founds a cluster. In a
// large cluster only a few nodes notify the seeds and the log members. Those include nodes without
// the log role, since the receivers may be all of the log members.
void MembershipAgent::SendNotices(const wire::Placement& placement) {
  const NodeId self = service_.node();
  std::vector<wire::PeerAddress> addresses;
  addresses.reserve(kNotifiedSuccessorCount);
  for (int rank = 0; rank < kNotifiedSuccessorCount; ++rank) {
    addresses.push_back(GetSuccessorAddress(placement, self, rank));
  }
  if (GetTreeDepth(placement, context_.options) == 1 || IsVoter(placement.log_members(), self) ||
      placement.forest().nodes(0) == self || FindReplica(*placement.slots().rbegin(), self)) {
    for (const auto* list : {&placement.founding_seeds(), &placement.log_member_addresses()}) {
      addresses.insert(addresses.end(), list->begin(), list->end());
    }
  }
  wire::Message message;
  wire::ClusterNotice& notice = *AddMembership(message).mutable_cluster_notice();
  notice.set_cluster_name(context_.identity.cluster_name());
  notice.set_cluster_id(placement.cluster_id());
  *notice.mutable_sender() = context_.identity.node().address();
  notice.set_has_leader(HasLeader());
  notice.set_placement_revision(placement.revision());
  std::set<AddressKey> notified_addresses = {GetAddressKey(notice.sender())};
  for (const wire::PeerAddress& address : addresses) {
    if (!notified_addresses.insert(GetAddressKey(address)).second) continue;
    notice.set_lists_receiver(FindNodeByAddress(placement, address) != nullptr);
    service_.runtime().Send(RegisterAlias(service_.runtime(), address), message);
  }
}

// The stamp of a notice from this cluster has already extended the Witness.
void MembershipAgent::HandleNotice(const wire::ClusterNotice& notice) {
  if (notice.cluster_name() != context_.identity.cluster_name()) return;
  const auto placement = context_.map.GetPlacement();
  if (notice.cluster_id() == placement->cluster_id()) {
    if (notice.placement_revision() > placement->revision() && !HasLeader()) {
      newer_map_source_ = notice.sender();
    }
    return;
  }
  ReportOtherCluster(notice.sender());
  if (!notice.lists_receiver()) return;
  context_.witness.RecordForeignClaim(
      {DescribeOtherCluster(notice.sender()), service_.runtime().GetTime(), notice.has_leader()});
}

void MembershipAgent::HandleCensusRequest(const Caller& caller,
                                          const wire::CensusRequest& request) {
  wire::Message message;
  wire::CensusReply& reply = *AddMembership(message).mutable_census_reply();
  reply.set_is_confirmed(context_.witness.is_confirmed());
  reply.set_is_restored_copy(context_.IsUnconfirmedCopy());
  const wire::History history = context_.witness.GetHistory();
  if (history.timelines().empty() &&
      context_.witness.first_release().CountMissedRecoveries(history) == 0) {
    reply.set_checkpoint_version(context_.checkpoint_version.value);
  }
  const auto placement = context_.map.GetPlacement();
  if (request.placement_revision() < placement->revision()) *reply.mutable_placement() = *placement;
  service_.rpc().Reply(caller, std::move(message));
}

void MembershipAgent::HandleMessage(const Caller& caller, const wire::MembershipMessage& message) {
  if (message.has_address_probe()) service_.rpc().Reply(caller, {});
  if (message.has_cluster_notice()) HandleNotice(message.cluster_notice());
  if (message.has_census_request()) HandleCensusRequest(caller, message.census_request());
  if (!message.has_join_request()) return;
  const wire::JoinRequest& request = message.join_request();
  if (!CheckClusterName(service_.rpc(), caller, request, context_.identity)) return;
  // An emptied node must join the successor, and not complete this generation's majority.
  if (context_.witness.has_successor() && !request.has_cluster_id()) {
    return service_.rpc().ReplyWithError(caller,
                                         {wire::UNAVAILABLE,
                                          "the cluster has been recovered without it; --seeds must "
                                          "name a node of the recovered cluster"});
  }
  // A member finds the version in the stamp of the reply.
  if (const auto cause = DescribeUnsupportedProtocol(
          "the cluster", context_.map.protocol().active_version(), GetProtocols(request.node()));
      cause && !request.has_cluster_id()) {
    return service_.rpc().ReplyWithError(caller, {wire::INVALID_ARGUMENT, *cause});
  }
  if (!ReserveMapBandwidth(request))
    return service_.rpc().Reply(caller, CreateReply(context_.witness));
  if (request.has_cluster_id()) return HandleJoinRequest(caller, request);
  VerifyAddress(service_.rpc(), caller, request,
                [this, caller, request] { HandleJoinRequest(caller, request); });
}

// Replies that wait in a send queue expire, and their senders keep asking, so the queue would never
// drain. Hubs are exempt, because the other nodes need them.
bool MembershipAgent::ReserveMapBandwidth(const wire::JoinRequest& request) {
  const auto placement = context_.map.GetPlacement();
  if (request.has_cluster_id() && request.placement_revision() >= placement->revision()) {
    return true;
  }
  const wire::NodeInfo* entry = FindNodeByAddress(*placement, request.node().address());
  if (entry == nullptr || IsHub(*placement, entry->id())) return true;
  const TimePoint now = service_.runtime().GetTime();
  if (next_map_time_ > now + kMaxMapBurst) return false;
  next_map_time_ = std::max(next_map_time_, now) + kMapIntervalPerNode * placement->nodes_size();
  return true;
}

// A listed node is answered without the log, which may be waiting for that very node.
void MembershipAgent::HandleJoinRequest(const Caller& caller, const wire::JoinRequest& request) {
  const auto placement = context_.map.GetPlacement();
  wire::Message message = CreateReply(context_.witness);
  wire::JoinReply& reply = *AddMembership(message).mutable_join_reply();
  if (request.has_cluster_id()) {
    if (request.cluster_id() != placement->cluster_id()) {
      return service_.rpc().ReplyWithError(caller, {wire::INVALID_ARGUMENT, "cluster_id differs"});
    }
    if (request.placement_revision() < placement->revision()) {
      *reply.mutable_placement() = *placement;
    }
  } else if (FindNodeByAddress(*placement, request.node().address())) {
    *reply.mutable_placement() = *placement;
    *reply.mutable_history() = context_.witness.GetHistory();
  } else if (std::cmp_greater_equal(placement->nodes_size(), kMaxNodeCount)) {
    return service_.rpc().ReplyWithError(
        caller, {wire::INVALID_ARGUMENT,
                 fmt::format("the cluster has {} nodes, which is the limit", kMaxNodeCount)});
  } else if (request.has_admitting_cluster_id() &&
             request.admitting_cluster_id() == placement->cluster_id()) {
    wire::Message forwarded;
    wire::JoinRequest& copy = *AddMembership(forwarded).mutable_join_request() = request;
    copy.set_placement_revision(placement->revision());
    service_.log().CallLeader(std::move(forwarded), CallKind::kRepeatable, [](const auto&) {});
  }
  service_.rpc().Reply(caller, std::move(message));
}

void MembershipAgent::ReportOtherCluster(const wire::PeerAddress& address) {
  const Runtime& runtime = service_.runtime();
  if (runtime.GetTime() < next_error_time_) return;
  next_error_time_ = runtime.GetTime() + kErrorInterval;
  WriteLogLine(Severity::kError, runtime.GetAddress(), DescribeOtherCluster(address));
}

std::string MembershipAgent::DescribeOtherCluster(const wire::PeerAddress& address) const {
  return fmt::format(
      "the node at {} belongs to another cluster than this node (id {:016x}); "
      "stop the nodes of the wrong one, and keep their data directories if its data matters. To "
      "join the other, start them with new directories",
      FormatAddress(address), context_.witness.cluster_id());
}

}  // namespace spantree
