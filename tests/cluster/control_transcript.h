// Runs a ControlProtocol with scripted nodes and a log that commits each proposal at once. Each
// event returns the decisions that it has caused as lines of text.
#pragma once

#include <fmt/ranges.h>

#include "cluster/control/control_protocol.h"
#include "raft/members.h"

namespace spantree {

// Nodes 0 to 2 have the log and the forest. Nodes 3 to 5 have the only slot, and shard node 6 is a
// spare. The replacement timeout is 10 s. A replica serves as soon as it is assigned.
class ControlTranscript {
 public:
  using Lines = std::vector<std::string>;
  static constexpr Duration kInterval = std::chrono::milliseconds(250);

  explicit ControlTranscript(NodeId node_count = 7) {
    wire::Placement placement;
    placement.set_revision(1);
    placement.mutable_settings()->set_slot_count(1);
    for (NodeId id = 0; id < node_count; ++id) {
      wire::NodeInfo& node = *placement.add_nodes();
      node.mutable_address()->set_host("host");
      node.mutable_address()->set_port(7000 + id);
      node.set_memory_bytes(kMemoryBytes);
      node.set_has_fixed_roles(true);
      SetRoles(node, {.log = id < 3, .forest = id < 3, .shard = id >= 3});
    }
    InitializePlacement(placement);
    placement.mutable_log_members()->set_revision(1);
    context.members = placement.log_members();
    context.is_serving_leader = context.has_leader = true;
    context.status.term = 1;
    CommitPlacement(std::move(placement));
    Run(4 * kInterval);
  }

  // In each interval the running nodes report, and then the timer fires. Each line begins with the
  // time since this call.
  Lines Run(Duration duration) {
    Lines lines;
    for (Duration elapsed = kInterval; elapsed <= duration; elapsed += kInterval) {
      context.now += kInterval;
      context.status.active_members.clear();
      for (const NodeId node : context.members.voters()) {
        if (!down_nodes.contains(node)) context.status.active_members.push_back(node);
      }
      if (protocol_->RefreshLeadership()) SendReports();
      protocol_->HandleInterval();
      for (const std::string& line : PerformActions()) {
        lines.push_back(fmt::format("{} s: {}", elapsed.count() / 1e6, line));
      }
    }
    return lines;
  }

  void Pause(Duration duration) {
    context.now += duration;
    protocol_->HandlePause(duration);
  }

  // Restarts the member with what it has stored. It wins the next term after `downtime`.
  Lines Restart(Duration downtime) {
    context.now += downtime;
    ++context.status.term;
    protocol_.emplace(context, stored_notice_);
    return PerformActions();
  }

  // Commits the updates and an epoch through `version`, and all replicas checkpoint it.
  void CheckpointVersion(uint64_t version) {
    context.bounds.last_version = context.bounds.last_epoch_version = Version(version);
  }

  Lines RequestStatus(const wire::HealthReply& probes = {}) {
    protocol_->RefreshLeadership();
    protocol_->HandleStatusRequest({}, {}, probes, {});
    return PerformActions();
  }

  Lines RequestDrain(NodeId node) {
    wire::AdminRequest request;
    request.set_action(wire::AdminRequest::DRAIN);
    request.add_nodes(node);
    protocol_->RefreshLeadership();
    if (protocol_->AdmitAdminRequest({}, request)) protocol_->CompleteAdminRequest({}, request, {});
    return PerformActions();
  }

  ControlProtocol& protocol() { return *protocol_; }

  const ClusterOptions options{.replacement_timeout = std::chrono::seconds(10)};
  ControlContext context{0, options, [](NodeId) { return false; }};
  std::set<NodeId> down_nodes;
  // Each changes all forest and shard reports of a node.
  std::map<NodeId, std::function<void(wire::ServiceReport&)>> faults;

 private:
  static constexpr uint64_t kMemoryBytes = 8ULL << 30;

  void CommitPlacement(wire::Placement placement) {
    context.log_placement_revision = placement.revision();
    context.placement = std::make_shared<const wire::Placement>(std::move(placement));
  }

  void SendReports() {
    const wire::Placement& placement = *context.placement;
    for (const wire::NodeInfo& node : placement.nodes()) {
      if (down_nodes.contains(node.id())) continue;
      wire::ReportBatch batch;
      for (const ServiceKind service : {ServiceKind::kForest, ServiceKind::kShard}) {
        wire::ServiceReport& report = *batch.add_reports();
        report.set_node(node.id());
        report.set_service(static_cast<uint32_t>(service));
        report.set_placement_revision(placement.revision());
        report.set_free_memory_bytes(kMemoryBytes / 2);
        report.set_free_disk_bytes(kMemoryBytes);
        *report.mutable_last_reply() = last_replies_[node.id()];
        VisitReplicaSets(placement, [&](const wire::ReplicaSet& set, ServiceKind kind, Slot slot) {
          if (kind != service || !FindReplica(set, node.id())) return;
          wire::ReplicaReport& replica = *report.add_replicas();
          replica.set_slot(slot.value);
          replica.set_is_serving(true);
          replica.set_checkpoint_version(context.bounds.last_epoch_version.value);
        });
        if (faults.contains(node.id())) faults.at(node.id())(report);
      }
      last_replies_[node.id()] = protocol_->HandleReports(node.id(), batch).stamp();
    }
  }

  // Limits that are set in every interval yield a line only when they change.
  Lines PerformActions() {
    Lines lines;
    const auto record_refusal = [&](const std::string& name, const std::optional<Error>& refusal) {
      const std::string text = refusal ? "refuse " + name + ": " + DescribeError(*refusal) : "";
      if (std::exchange(refusals_[name], text) == text) return;
      lines.push_back(refusal ? text : "accept " + name);
    };
    for (ControlAction& action : std::exchange(context.actions, {})) {
      if (auto* proposal = std::get_if<ProposePlacementAction>(&action)) {
        CommitPlacement(std::move(proposal->placement));
      } else if (const auto* truncation = std::get_if<ProposeTruncationAction>(&action)) {
        context.bounds.truncated_version = truncation->version;
        lines.push_back(fmt::format("truncate at {}", truncation->version));
      } else if (const auto* change = std::get_if<ChangeMembersAction>(&action)) {
        context.members.mutable_voters()->Assign(change->target.begin(), change->target.end());
        context.members.set_max_lost_disk_count(change->max_lost_disk_count);
        lines.push_back(fmt::format("change the log members to {}", change->target));
      } else if (const auto* message = std::get_if<WriteMessageAction>(&action)) {
        lines.push_back(message->text);
      } else if (const auto* probe = std::get_if<ProbeLogNodeAction>(&action)) {
        protocol_->HandleLogProbeResult(probe->node, !down_nodes.contains(probe->node));
      } else if (const auto* outages = std::get_if<StoreOutagesAction>(&action)) {
        stored_notice_ = outages->notice;
      } else if (const auto* retention = std::get_if<SetLogRetainedAction>(&action)) {
        if (is_log_retained_ == retention->is_retained) continue;
        is_log_retained_ = retention->is_retained;
        lines.emplace_back(is_log_retained_ ? "retain the log" : "release the log");
      } else if (const auto* puts = std::get_if<SetPutRefusalAction>(&action)) {
        record_refusal("puts", puts->refusal);
      } else if (const auto* writes = std::get_if<SetWriteRefusalAction>(&action)) {
        record_refusal("writes and sessions", writes->refusal);
      } else if (const auto* outage = std::get_if<SetOutageRefusalAction>(&action)) {
        record_refusal("writes", outage->refusal);
      } else if (const auto* reply = std::get_if<SendReplyAction>(&action)) {
        lines.push_back(reply->reply ? DescribeReply(reply->reply->cluster())
                                     : DescribeError(reply->reply.error()));
      } else if (std::holds_alternative<RedirectToLeaderAction>(action)) {
        lines.emplace_back("redirect");
      }
    }
    return lines;
  }

  static std::string DescribeError(const Error& error) { return wire::ErrorCode_Name(error.code); }

  static std::string DescribeReply(const wire::ClusterMessage& reply) {
    if (!reply.has_status_reply()) return "reply";
    const wire::StatusReply& status = reply.status_reply();
    std::string text = status.is_healthy()     ? "healthy"
                       : status.is_available() ? "degraded"
                                               : "unavailable";
    for (const wire::StatusReply::Service& service : status.services()) {
      if (service.state().empty() || service.state() == "follower" || service.state() == "serving")
        continue;
      text += fmt::format(", {} {} {}", service.role(), service.node(), service.state());
    }
    return text;
  }

  wire::OutageNotice stored_notice_;
  std::optional<ControlProtocol> protocol_{std::in_place, context, stored_notice_};
  std::map<NodeId, wire::ReportStamp> last_replies_;
  std::map<std::string, std::string> refusals_;
  bool is_log_retained_ = false;
};

}  // namespace spantree
