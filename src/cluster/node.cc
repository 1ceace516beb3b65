#include "cluster/node.h"

#include "cluster/controller.h"
#include "cluster/forest_service.h"
#include "cluster/gateway.h"
#include "cluster/shard_service.h"

namespace spantree {
namespace {

std::vector<Address> GetLogClients(const ClusterConfig& config) {
  std::vector<Address> clients;
  for (NodeId node = 0; node < config.nodes.size(); ++node) {
    for (const ServiceKind kind : GetServiceKinds(config, node)) {
      if (kind != ServiceKind::kLog) clients.push_back({node, kind});
    }
  }
  return clients;
}

// A write is acknowledged before its epoch only if the next epoch can take the whole backlog.
LogOptions GetLogOptions(const ClusterOptions& options, const NodeRoles& roles) {
  LogOptions log = options.log;
  if (roles.shard || roles.forest) log.checkpoint_bytes_per_bulk_put = 3 * sizeof(Link);
  log.max_fresh_backlog_updates =
      std::min(log.max_fresh_backlog_updates, options.max_epoch_updates);
  return log;
}

// The log role of one node: a log replica and its controller.
class LogRole : public Service {
 public:
  LogRole(Runtime& runtime, const ClusterConfig& config)
      : rpc_(runtime),
        log_(rpc_, MakeFoundingMembers(FindNodes(config, &NodeRoles::log)), GetLogClients(config),
             GetLogOptions(config.options, config.nodes[runtime.GetAddress().node])),
        controller_(rpc_, log_, config) {}

  void HandleMessage(Address sender, wire::Message message) override {
    if (rpc_.HandleReply(message)) return;
    const Caller caller{sender, message.request_id()};
    if (message.has_log()) {
      log_.HandleMessage(caller, std::move(*message.mutable_log()));
    } else if (message.cluster().has_boot_probe()) {
      ReplyToBootProbe(rpc_, caller, log_.GetStatus().state != "rejoining");
    } else if (message.has_cluster()) {
      controller_.HandleMessage(caller, *message.mutable_cluster());
    }
  }

 private:
  Rpc rpc_;
  LogService log_;
  Controller controller_;
};

}  // namespace

Node::Node(ClusterConfig config)
    : config_(std::move(config)), published_view_(std::make_unique<PublishedView>()) {}

Node::~Node() = default;

std::unique_ptr<Service> Node::CreateService(Runtime& runtime) {
  switch (runtime.GetAddress().service) {
    case ServiceKind::kLog:
      return std::make_unique<LogRole>(runtime, config_);
    case ServiceKind::kForest:
      return std::make_unique<ForestService>(runtime, config_, *published_view_);
    case ServiceKind::kShard:
      return std::make_unique<ShardService>(runtime, config_);
    case ServiceKind::kGateway:
      break;
  }
  auto gateway = std::make_unique<Gateway>(runtime, config_, *published_view_);
  api_ = gateway.get();
  return gateway;
}

std::optional<QueryResults> Node::TryAnswerQueries(std::span<const Query> queries,
                                                   Version min_version) const {
  return TryAnswerLocally(*published_view_, queries, min_version);
}

}  // namespace spantree
