// The client-facing service of every node. It stores nothing: writes go to the log leader and reads
// to a forest replica.
#pragma once

#include "cluster/control/membership_agent.h"
#include "cluster/gateway/api.h"
#include "cluster/gateway/export_spooler.h"
#include "cluster/gateway/forest_router.h"
#include "cluster/gateway/read_lease_renewer.h"
#include "cluster/gateway/site_name_cache.h"
#include "cluster/gateway/tree_snapshot_client.h"
#include "cluster/member/member.h"
#include "cluster/member/published_view.h"
#include "cluster/topology/map_transfer.h"
#include "rpc/broadcast.h"
#include "rpc/routing_tree.h"

namespace spantree {

// Answers from this node's own forest replica, if it has a view for `point`. Thread-safe.
std::optional<QueryResults> TryAnswerLocally(const PublishedView& published_view,
                                             std::span<const Query> queries, ReadPoint point,
                                             TimePoint now);

class Gateway : public Member, public Api {
 public:
  Gateway(Runtime& runtime, NodeContext& context, PublishedView& published_view);

  void FoundCluster(uint32_t request_id, Callback<uint64_t> callback) override;
  void AdministerNodes(const wire::AdminRequest& request,
                       Callback<wire::NodeList> callback) override;
  void HandleMessage(Address sender, wire::Message message) override;

  void CreateSession(Callback<SessionId> callback) override;
  void CallCatalog(wire::CatalogRequest request, Callback<wire::CatalogReply> callback) override;
  void Write(WriteRequest request, Callback<VersionRange> callback) override;
  void AnswerQueries(std::vector<Query> queries, ReadPoint point,
                     Callback<QueryResults> callback) override;
  void AnswerAnalysis(const AnalysisQuery& query, ReadPoint point,
                      Callback<AnalysisResult> callback) override;
  void StartExport(ReadPoint point, Callback<ExportPage> callback) override;
  void StartLinkExport(const LinkSelection& selection, ReadPoint point,
                       Callback<ExportPage> callback) override;
  void StartDiff(Version from_version, ReadPoint point, Callback<ExportPage> callback) override;
  void CallSnapshots(const SnapshotCall& call,
                     Callback<std::vector<SnapshotInfo>> callback) override;
  void StartComponentExport(std::optional<Cost> max_cost, ReadPoint point,
                            Callback<ExportPage> callback) override;
  void ContinueExport(ExportCursor cursor, Callback<ExportPage> callback) override;
  void ReadChanges(Version from_version, Callback<std::vector<TreeChange>> callback) override;
  void CallBackup(const wire::BackupRequest& request,
                  Callback<wire::BackupReply> callback) override;
  void GetStatus(StatusDetail detail, Callback<ClusterStatus> callback) override;
  void GetNodeStatus(Callback<NodeStatus> callback) override;
  void GetEndpoints(Callback<ClusterEndpoints> callback) override;
  void CheckReadiness(Callback<Version> callback) override;

  MembershipStore& membership_store() { return membership_.store(); }

 private:
  void HandleClusterMessage(const Caller& caller, wire::ClusterMessage& message) override;
  void FillReport(wire::ServiceReport& report) override;
  void HandleReportReply(const wire::ReportReply& reply) override;
  // While the cluster is unavailable, appends the cause to the errors that `callback` gets.
  void ExplainErrors(Callback<VersionRange>& callback) const;
  void ForwardReports(const Caller& caller, wire::ReportBatch batch);

  // A read is linearizable if its min_version covers all that clients could have observed.
  void ResolveMinVersion(std::optional<Version> local_version, Callback<Version> callback);
  // Answers from this node's view if that is immediate, and otherwise through the router.
  void ReadForest(wire::ForestRequest request, ReadPoint point, Callback<ForestReply> callback);
  // The gateway received the read at `arrival_time`.
  void RouteRead(wire::ForestRequest request, TimePoint arrival_time,
                 Callback<ForestReply> callback);
  // Fails `callback` of a read whose replicas lacked a snapshot at one of `versions`.
  void ExplainMissingSnapshot(std::vector<Version> versions,
                              const TreeSnapshotClient::Repeater& repeater,
                              const Callback<ForestReply>& callback);
  // The result passes the first page of an export to `export_spooler_` and to `callback`.
  Callback<ForestReply> ForwardFirstPage(Callback<ExportPage> callback, bool reads_slots = false);
  void SpoolExports(const Caller& caller);

  void HandleHealthProbe(const Caller& caller, const wire::HealthProbe& probe);
  // Returns an error until this process has stored its map and loaded its forest and slot replicas.
  std::optional<Error> CheckCatchUp();
  // `is_log_started` says that the local log service had left the state "rejoining" before
  // `status`.
  bool HasLogCaughtUp(const ClusterStatus& status, bool is_log_started) const;

  SiteNameCache site_names_{runtime(), log(), witness()};
  const PublishedView& published_view_;
  const NodeStatusStore& status_;
  const std::string software_version_;
  std::string unavailability_cause_;
  ForestRouter router_;
  ExportSpooler export_spooler_{*this, router_};
  TreeSnapshotClient snapshots_;
  MembershipAgent membership_;
  MapTransfer map_transfer_;
  TreePosition tree_position_ = layout().tree_position();
  RoutingTree routing_tree_;
  ReadLeaseRenewer read_lease_renewer_;
  BroadcastRelay broadcast_relay_{runtime()};
  bool has_log_caught_up_ = false;
};

}  // namespace spantree
