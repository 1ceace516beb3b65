#include "cluster/log_role.h"

#include "cluster/control/controller.h"
#include "cluster/history/census.h"
#include "cluster/member/checkpoint_store.h"
#include "cluster/topology/sizing.h"
#include "io/disk_task.h"

namespace spantree {
namespace {

constexpr Duration kMapPollInterval = std::chrono::milliseconds(250);

std::vector<Address> GetLogClients(const wire::Placement& placement,
                                   const ClusterOptions& options) {
  std::vector<Address> clients;
  for (const wire::NodeInfo& node : placement.nodes()) {
    if (!IsChildOfLog(placement, options, node.id())) continue;
    for (const ServiceKind kind : kServiceKinds) {
      if (kind == ServiceKind::kLog || !IsServiceActive(placement, {node.id(), kind})) continue;
      clients.push_back({node.id(), kind});
    }
  }
  return clients;
}

LogOptions GetLogOptions(NodeContext& context, NodeId node_id) {
  const ClusterOptions& options = context.options;
  const auto placement = context.map.GetPlacement();
  const wire::NodeInfo& node = *FindNode(*placement, node_id);
  const NodeRoles roles = GetRoles(node);
  LogOptions log = options.log;
  if (roles.shard || roles.forest) {
    // The log's cached end must fit into the margin of a full node.
    log.segment_bytes = std::min(log.segment_bytes, GetMaxLogCacheBytes(node.memory_bytes()));
  }
  log.burst_backlog_updates = options.burst_backlog_epochs * options.max_epoch_updates;
  log.call_timeout = options.timeouts.call_timeout;
  log.scrub_interval = options.checkpoint_interval;
  log.relay = GetRelayOptions(context, node_id);
  return log;
}

// Tells the leader whether this node, which is not an active member, could store the log.
void ReplyToHealthProbe(Rpc& rpc, const Caller& caller, const ClusterOptions& options) {
  FileSystem& files = rpc.runtime().GetFileSystem();
  if (files.GetActivity().IsStalled() || files.GetFreeBytes() < GetCheckpointMarginBytes(options)) {
    return rpc.ReplyWithError(caller, {wire::UNAVAILABLE, "the log's disk is stalled or full"});
  }
  rpc.Reply(caller, {});
}

}  // namespace

class LogRole : public Service {
 public:
  LogRole(Runtime& runtime, NodeContext& context)
      : rpc_(runtime),
        census_(rpc_, context),
        log_(rpc_, context.failure_monitor, context.witness, census_,
             context.map.GetPlacement()->log_members(),
             GetLogClients(*context.map.GetPlacement(), context.options),
             GetLogOptions(context, runtime.GetAddress().node)),
        controller_(rpc_, log_, context) {
    PollMap(context);
  }

  void HandleMessage(Address sender, wire::Message message) override {
    if (rpc_.HandleReply(message)) return;
    const Caller caller{sender, message.request_id()};
    if (message.has_log()) {
      log_.HandleMessage(caller, std::move(*message.mutable_log()));
    } else if (message.cluster().has_boot_probe()) {
      // A former member never rejoins, and its node's readiness must not wait for that.
      const Address self = rpc_.runtime().GetAddress();
      // A disk that hangs while the log is being read keeps the member from answering the leader.
      if (sender.node != self.node && rpc_.runtime().GetFileSystem().GetActivity().IsStalled()) {
        return rpc_.ReplyWithError(caller, {wire::TIMEOUT, "the log's disk is stalled"});
      }
      const bool is_unused = sender.node == self.node && !IsServiceActive(*placement_, self);
      ReplyToBootProbe(rpc_, caller, is_unused || log_.GetStatus().state != "rejoining");
    } else if (message.has_cluster()) {
      controller_.HandleMessage(caller, *message.mutable_cluster());
    }
  }

  bool TransferLeadership() { return log_.HandOverLeadership(); }
  bool HandOverToken() { return log_.HandOverToken(); }

 private:
  // A follower needs the addresses of new members even if no leader answers its node's reports.
  void PollMap(NodeContext& context) {
    rpc_.runtime().Schedule(kMapPollInterval, [this, &context] { PollMap(context); });
    log_.SetCheckpointReserve(context.status.GetCheckpointReserve());
    context.map.Update(rpc_.runtime(), log_.GetPlacement());
    const auto placement = context.map.GetPlacement();
    log_.UpdateMembers(placement->log_members());
    if (std::exchange(placement_, placement) == placement) return;
    log_.SetSubscribers(GetLogClients(*placement, context.options));
    log_.SetCheckpointBytesPerBulkPut(GetCheckpointBytesPerPut(*placement));
  }

  std::shared_ptr<const wire::Placement> placement_;
  Rpc rpc_;
  Census census_;
  LogService log_;
  Controller controller_;
};

LogRoleStarter::LogRoleStarter(Runtime& runtime, NodeContext& context)
    : rpc_(runtime), context_(context) {
  PollMap();
  if (role_) return;
  // A former member may have stopped before it erased its log.
  RunDiskTask<size_t>(
      runtime, wire::INTERNAL,
      [&files = runtime.GetFileSystem()] { return files.ListFiles().size(); },
      [this](const Result<size_t>& count) {
        if (count && *count > 0) StartRole();
      });
}

LogRoleStarter::~LogRoleStarter() = default;

void LogRoleStarter::HandleMessage(Address sender, wire::Message message) {
  // The stored map may be older than the log's member list, and the log may need this vote.
  if (message.log().has_raft()) StartRole();
  if (message.cluster().has_health_probe()) {
    return ReplyToHealthProbe(rpc_, {sender, message.request_id()}, context_.options);
  }
  if (role_) return role_->HandleMessage(sender, std::move(message));
  if (message.cluster().has_boot_probe()) rpc_.Reply({sender, message.request_id()}, {});
}

bool LogRoleStarter::TransferLeadership() { return role_ && role_->TransferLeadership(); }

bool LogRoleStarter::HandOverToken() { return role_ && role_->HandOverToken(); }

void LogRoleStarter::StartRole() {
  if (role_ || !FindNode(*context_.map.GetPlacement(), rpc_.runtime().GetAddress().node)) return;
  role_ = std::make_unique<LogRole>(rpc_.runtime(), context_);
}

void LogRoleStarter::PollMap() {
  if (role_) return;
  Runtime& runtime = rpc_.runtime();
  if (IsServiceActive(*context_.map.GetPlacement(), runtime.GetAddress())) return StartRole();
  runtime.Schedule(kMapPollInterval, [this] { PollMap(); });
}

}  // namespace spantree
