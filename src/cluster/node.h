// Creates the services of one node. The server process and the simulator both use it.
#pragma once

#include <memory>
#include <span>

#include "cluster/control/membership_file.h"
#include "cluster/gateway/api.h"
#include "cluster/topology/cluster_map.h"

namespace spantree {

class LogRoleStarter;
class MembershipStore;
class PublishedView;
class QueryService;
class SnapshotOrders;

// Must outlive the services that it creates.
class Node {
 public:
  Node(const ClusterOptions& options, wire::JoinRequest identity, Membership membership,
       std::shared_ptr<ProtocolState> protocol = std::make_shared<ProtocolState>());
  ~Node();

  // Creates and starts the service runtime.GetAddress().service. Call it on that service's thread,
  // once for each of kServiceKinds.
  std::unique_ptr<Service> CreateService(Runtime& runtime);

  // Valid while the gateway service exists. Call its methods on the gateway's thread.
  Api& GetApi() const { return *api_; }

  // As QueryService::HandOverReads. Call it on that service's thread.
  bool HandOverReads() const;
  // Call it on the log's thread before an exit, until it returns false: this node then has no
  // successor, or does not lead and has redirected the requests that were in transit.
  bool TransferLeadership() const;
  // Then call this there until it returns false, so that a reboot does not stop the log.
  bool HandOverToken() const;
  // Thread-safe. Call it next, and exit after the returned delay.
  Duration AnnounceExit();
  // Call it on the gateway's thread, until it returns false: `commit_index` is then stored, and a
  // removed node has confirmed its removal to the leader.
  bool StoreEvidence(uint64_t commit_index) const;

  // Thread-safe. Answers at once if this node has a view for `point`, which has a
  // local_version; otherwise the caller uses Api::AnswerQueries. `now` is on the clock of the
  // runtimes.
  std::optional<QueryResults> TryAnswerQueries(std::span<const Query> queries, ReadPoint point,
                                               TimePoint now) const;

  const ClusterMap& map() const { return context_.map; }
  const Witness& witness() const { return context_.witness; }
  const PublishedView& published_view() const { return *published_view_; }

 private:
  std::unique_ptr<Service> CreateUnfencedService(Runtime& runtime, uint64_t reset_count);

  NodeContext context_;
  std::unique_ptr<PublishedView> published_view_;
  std::unique_ptr<SnapshotOrders> snapshot_orders_;
  Api* api_ = nullptr;
  MembershipStore* membership_store_ = nullptr;
  LogRoleStarter* log_ = nullptr;
  QueryService* query_service_ = nullptr;
};

}  // namespace spantree
