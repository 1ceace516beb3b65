// A member's part in the join protocol, on the gateway's thread. It answers joining nodes and the
// census, keeps the node's own entry and its stored map current, and sends the cluster's notices.
//
// Maps normally arrive with the replies to reports. While there are none, because the log has moved
// or this node has been removed, it asks other members and the seeds.
#pragma once

#include "cluster/control/join_protocol.h"
#include "cluster/control/membership_store.h"

namespace spantree {

class MembershipAgent {
 public:
  MembershipAgent(ServiceContext& service, NodeContext& context);

  void HandleMessage(const Caller& caller, const wire::MembershipMessage& message);
  void RecordReportReply(const wire::ReportReply& reply, TimePoint report_send_time);
  MembershipStore& store() { return store_; }

 private:
  void RunPeriodicTasks();
  bool HasLeader() const;
  wire::Message CreateRequest(const wire::Placement& placement) const;
  void UpdateOwnEntry(const wire::Placement& placement, const wire::NodeInfo& entry);
  void RequestNewerMap(const wire::Placement& placement);
  void RequestMapFrom(const wire::PeerAddress& address, const wire::Placement& placement);
  void SendNotices(const wire::Placement& placement);
  void HandleNotice(const wire::ClusterNotice& notice);
  void HandleCensusRequest(const Caller& caller, const wire::CensusRequest& request);
  // Returns false if `request` needs a map, and has to be repeated later.
  bool ReserveMapBandwidth(const wire::JoinRequest& request);
  void HandleJoinRequest(const Caller& caller, const wire::JoinRequest& request);
  void ReportOtherCluster(const wire::PeerAddress& address);
  std::string DescribeOtherCluster(const wire::PeerAddress& address) const;

  ServiceContext& service_;
  NodeContext& context_;
  const wire::NodeInfo own_entry_;  // The source for CopyNodeProperties.
  MembershipStore store_;
  std::optional<wire::PeerAddress> newer_map_source_;  // The sender of a notice.
  bool is_updating_entry_ = false;
  TimePoint map_request_time_;  // Unless a report is answered before.
  size_t map_request_count_ = 0;
  TimePoint next_map_time_;
  TimePoint next_error_time_;
};

}  // namespace spantree
