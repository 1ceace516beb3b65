// What a node offers to clients. The HTTP server and the simulator both drive this interface.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "cluster/member/read_point.h"
#include "cluster/topology/node_status.h"
#include "graph/analysis.h"
#include "graph/query.h"
#include "graph/tree_snapshot.h"
#include "io/result.h"
#include "log/log_client.h"
#include "wire/backup.pb.h"

namespace spantree {

// Continues an export on the node that has its state.
struct ExportCursor {
  NodeId node = 0;
  uint64_t export_id = 0;
  uint64_t offset = 0;
  bool keeps_view = false;  // The last page does not end the export, so it can be read again.
  bool cancels = false;     // Ends the export, and returns an empty page.
};

struct ExportPage {
  Version version;
  std::vector<Link> links;  // At most ClusterOptions::links_per_export_page, and possibly none.
  std::optional<ExportCursor> next;  // Absent on the last page.
  // Of the whole export. A link export may start with empty pages that lack it.
  uint64_t link_count = 0;
  // Replaces `links` in an export of components, whose `link_count` counts these rows. Its first
  // pages are empty, until the replica has computed the components.
  std::vector<SiteComponent> components;
  // These replace `links` and `link_count` in the pages of a difference.
  TreeDiffHeader diff_header;
  TreeDiffPart diff;
};

struct SnapshotCall {
  enum class Action : uint8_t { kCreate, kList, kRenew, kRelease };

  Action action = Action::kList;
  // To renew or release. Without snapshot_id, kRenew renews all snapshots at `version`, and
  // kRelease fails with CONFLICT if there are several.
  Version version;
  std::optional<uint64_t> snapshot_id;
  std::chrono::seconds ttl = kDefaultSnapshotTtl;
  std::optional<uint64_t> id_prefix;  // To create; see MakeSnapshotId.
};

// The log leader's view of the cluster.
struct ClusterStatus {
  NodeId leader = 0;
  std::optional<NodeId> coordinator;
  // These two follow from the problems; see ProblemImpact.
  bool is_available = false;
  bool is_healthy = false;
  bool awaits_only_restore = false;  // As in wire::StatusReply.
  LogBounds bounds;
  std::vector<ServiceStatus> services;
  std::string outage_cause;           // Unless it is available.
  std::vector<std::string> problems;  // Each with its remedy.
};

using NodeUrl = std::pair<NodeId, std::string>;

// Where clients reach the cluster, according to one node's cluster map.
struct ClusterEndpoints {
  uint64_t cluster_id = 0;
  NodeUrl own_url;
  std::vector<NodeUrl> active_urls;  // Without draining and removed nodes.
};

// How much a status says about the forest and shard services.
enum class StatusDetail : uint8_t {
  kNode,      // Only those of the node that is asked.
  kStandard,  // All, but in a large cluster without the shards' metrics.
  kFull,
  kUnprobed,  // As kNode, but `is_healthy` rests on the last reports, so no node is probed.
};

// Every call completes within a few seconds, possibly before it returns.
class Api {
 public:
  virtual ~Api() = default;

  // Returns the cluster id if this node is a member of the cluster that `request_id` has founded. A
  // node that has not joined makes one attempt to found it, and fails.
  virtual void FoundCluster(uint32_t request_id, Callback<uint64_t> callback) = 0;
  // Succeeds once the request is committed; the replicas move afterwards.
  virtual void AdministerNodes(const wire::AdminRequest& request,
                               Callback<wire::NodeList> callback) = 0;

  virtual void CreateSession(Callback<SessionId> callback) = 0;
  virtual void CallCatalog(wire::CatalogRequest request, Callback<wire::CatalogReply> callback) = 0;
  virtual void Write(WriteRequest request, Callback<VersionRange> callback) = 0;
  virtual void AnswerQueries(std::vector<Query> queries, ReadPoint point,
                             Callback<QueryResults> callback) = 0;
  virtual void AnswerAnalysis(const AnalysisQuery& query, ReadPoint point,
                              Callback<AnalysisResult> callback) = 0;

  virtual void StartExport(ReadPoint point, Callback<ExportPage> callback) = 0;
  // Exports candidate links instead of the tree.
  virtual void StartLinkExport(const LinkSelection& selection, ReadPoint point,
                               Callback<ExportPage> callback) = 0;
  // Exports the difference from the snapshot at `from_version` to the tree at `point`.
  virtual void StartDiff(Version from_version, ReadPoint point, Callback<ExportPage> callback) = 0;
  // Exports each site's component under the links of at most `max_cost`, or under all links.
  virtual void StartComponentExport(std::optional<Cost> max_cost, ReadPoint point,
                                    Callback<ExportPage> callback) = 0;
  virtual void ContinueExport(ExportCursor cursor, Callback<ExportPage> callback) = 0;

  // Returns the snapshots that the call has created, listed, renewed or released, by version.
  virtual void CallSnapshots(const SnapshotCall& call,
                             Callback<std::vector<SnapshotInfo>> callback) = 0;

  // Returns consecutive epochs, starting with the one that contains version from_version + 1, or an
  // empty list if there is none within about 0.5 s. Fails with HISTORY_TRUNCATED if it is too old.
  virtual void ReadChanges(Version from_version, Callback<std::vector<TreeChange>> callback) = 0;

  virtual void CallBackup(const wire::BackupRequest& request,
                          Callback<wire::BackupReply> callback) = 0;

  virtual void GetStatus(StatusDetail detail, Callback<ClusterStatus> callback) = 0;
  virtual void GetNodeStatus(Callback<NodeStatus> callback) = 0;
  virtual void GetEndpoints(Callback<ClusterEndpoints> callback) = 0;
  // Succeeds with the committed version if the cluster is available and this node has caught up
  // since its start.
  virtual void CheckReadiness(Callback<Version> callback) = 0;
};

}  // namespace spantree
