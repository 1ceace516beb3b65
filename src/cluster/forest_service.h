// The forest role of one node: it recovers a replica while the placement assigns one, and passes
// messages to that replica's epoch protocol and servers.
//
// Those components share the service's thread and one lifetime: a recovery destroys them all, with
// their pending callbacks. Other threads see only immutable views, through PublishedView.
#pragma once

#include <memory>

#include "cluster/epoch/epoch_driver.h"
#include "cluster/epoch/forest_rebuild.h"
#include "cluster/epoch/label_server.h"
#include "cluster/member/member.h"
#include "cluster/member/published_view.h"

namespace spantree {

class ForestService : public Member {
 public:
  ForestService(Runtime& runtime, NodeContext& context, PublishedView& published_view);
  ~ForestService() override;

 private:
  // Of the forest nodes that have more memory than this one.
  enum class LargerNodeState : uint8_t {
    kNone,        // None serves.
    kUnreported,  // One may serve, but has not reported to a new leader.
    kServing,
  };

  // Exists from the end of recovery on.
  struct Components {
    Components(ForestService& service, std::unique_ptr<Forest> forest,
               const LogBounds& start_bounds);

    ForestReplica replica;
    EpochDriver epochs;
    LabelServer label_server;
    std::shared_ptr<const LogBounds> published_bounds =
        std::make_shared<LogBounds>(replica.start_bounds());
  };

  void HandleClusterMessage(const Caller& caller, wire::ClusterMessage& message) override;
  void FillReport(wire::ServiceReport& report) override;
  // A forest at max_site_count is reported as full.
  void LimitSiteCount(wire::ServiceReport& report) const;
  MemoryReserve GetMemoryReserve() const override;
  void HandleReportReply(const wire::ReportReply& reply) override;

  // Recovers from, in order of preference: the local checkpoint, a peer's, or the shards.
  void RecoverReplica();
  void RestoreCheckpoint(const RecoveryPoint& point);
  void RebuildFromShards();
  // Frees the memory of a rebuild that does not fit, and reports why the replica waits.
  void AbandonRebuild();
  void RetryRecovery(const Error& cause);
  void StopReplica();
  // The log admits puts by the memory of the serving replicas, so the graph can outgrow a smaller
  // node while that is silent. Returns false if it must not catch up. The replica then stops, but
  // only once a larger node is known to serve.
  bool ReserveSites(uint64_t site_count);
  // A smaller node first learns how far the graph has grown during its outage.
  bool CanCatchUp(TimePoint outage_end_time);
  LargerNodeState FindLargerNodeState(const wire::ReportReply& reply) const;
  void HandleProgress();
  void PublishReplica();
  // Returns the reason why `message` is refused. Without one, `components_` exists.
  std::optional<Error> CheckAvailability(const wire::ClusterMessage& message) const;

  PublishedView& published_view_;
  std::unique_ptr<Checkpointer> checkpointer_;  // Null unless a replica is assigned.
  std::optional<TimePoint> rebuild_time_;       // When to stop waiting for a peer's checkpoint.
  uint64_t reserved_site_count_ = 0;
  // The sites of the checkpoint, or of the replica when it was last current. They count as in the
  // admission of puts.
  uint64_t base_site_count_ = 0;
  LargerNodeState larger_node_state_ = LargerNodeState::kNone;
  uint64_t serving_site_count_ = 0;    // From the last ReportReply.
  TimePoint serving_site_count_time_;  // When the report for that reply was sent.
  bool is_outgrown_ = false;     // The replica is stopped for as long as a larger node serves.
  bool is_memory_full_ = false;  // In the last report.
  // Nonzero after AbandonRebuild, until the node can hold that many sites.
  uint64_t refused_site_count_ = 0;
  std::unique_ptr<ForestRebuild> rebuild_;
  std::unique_ptr<Components> components_;
  Lifetime lifetime_;
};

}  // namespace spantree
