// The log role of one node: a log replica, with the controller and the reconciler that run on the
// leader. All of it runs on the log's thread.
#pragma once

#include <memory>

#include "cluster/topology/cluster_map.h"
#include "io/rpc.h"

namespace spantree {

class LogRole;

// The log service of every node. It starts the role once the map gives it to this node, and never
// stops it.
class LogRoleStarter : public Service {
 public:
  LogRoleStarter(Runtime& runtime, NodeContext& context);
  ~LogRoleStarter() override;

  void HandleMessage(Address sender, wire::Message message) override;
  // These two are as in Node.
  bool TransferLeadership();
  bool HandOverToken();

 private:
  void StartRole();
  void PollMap();

  Rpc rpc_;
  NodeContext& context_;
  std::unique_ptr<LogRole> role_;
};

}  // namespace spantree
