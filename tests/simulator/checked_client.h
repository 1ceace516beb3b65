// Sends client operations to a simulated cluster, and checks every response against the promises.
// A violation throws InvariantViolation out of World::RunFor.
#pragma once

#include "simulator/simulated_cluster.h"
#include "simulator/write_history.h"

namespace spantree::sim {

// For a caller that needs nothing beyond the checks.
inline constexpr auto kIgnoreResponse = [](const auto& /*response*/) {};

struct TreeSnapshot {
  Version version;
  LinkMap links;
};

// The highest version up to each time.
class VersionTimeline {
 public:
  // `time` must not decrease.
  void Record(Duration time, Version version) {
    if (version > versions_.rbegin()->second) versions_[time] = version;
  }
  Version GetVersionAt(Duration time) const {
    return std::prev(versions_.upper_bound(time))->second;
  }

 private:
  std::map<Duration, Version> versions_{{Duration::min(), Version(0)}};
};

class CheckedClient {
 public:
  explicit CheckedClient(SimulatedCluster& cluster);

  SimulatedCluster& cluster() { return cluster_; }
  WriteHistory& history() { return history_; }
  // The highest version in any response so far.
  Version floor() const { return floor_; }
  // A recovery may declare lost the versions between the last one that a client has seen before it
  // and the first one after it. For those it returns the former, and otherwise `version`.
  Version ClampToContinuedVersion(Version version) const;

  void CreateSession(NodeId node, Callback<SessionId> callback);
  void CallCatalog(NodeId node, const wire::CatalogRequest& request);
  // Makes one attempt.
  void Write(NodeId node, RequestId id, Callback<VersionRange> callback);
  void AnswerQueries(NodeId node, const std::vector<Query>& queries,
                     std::optional<Version> min_version, Callback<QueryResults> callback);
  void AnswerAnalysis(NodeId node, const AnalysisQuery& query, std::optional<Version> min_version,
                      Callback<AnalysisResult> callback);
  // Reads all pages.
  void Export(NodeId node, std::optional<Version> min_version, Callback<TreeSnapshot> callback);
  // The same for candidate links. It waits for `page_delay` before each further page.
  void ExportLinks(NodeId node, const LinkSelection& selection, std::optional<Version> min_version,
                   Callback<TreeSnapshot> callback, Duration page_delay = {});
  void ReadChanges(NodeId node, Version from_version, Callback<std::vector<TreeChange>> callback);
  void CheckReadiness(NodeId node, Callback<Version> callback);
  void GetStatus(NodeId node, Callback<ClusterStatus> callback);

  void CheckTree(const TreeSnapshot& snapshot);

  // There are no more faults: from now on reads must succeed, and be at most 2 s stale.
  void ExpectHealthyCluster() { healthy_since_ = cluster_.world().GetTime(); }
  // A recovery ends the sessions that exist now.
  void ExpectSessionsToEnd() { last_recovery_time_ = cluster_.world().GetTime(); }
  Duration last_recovery_time() const { return last_recovery_time_; }
  // Separates `nodes` from the others. A side without a majority of the log must then refuse new
  // requests and linearizable reads, until HealNetwork.
  void Isolate(const std::vector<NodeId>& nodes);
  void HealNetwork();
  // Runs `task` once, right after the next acknowledgement.
  void RunAfterNextAcknowledgement(Task task) { acknowledgement_task_ = std::move(task); }

 private:
  // The state at the start of an operation, which determines the allowed responses.
  struct Invocation {
    std::string_view operation;
    NodeId node = 0;
    Duration time;
    bool needs_majority = false;
    Version min_version;
  };

  struct ExportState {
    Invocation invocation;
    Duration page_delay;
    Callback<TreeSnapshot> callback;
    TreeSnapshot snapshot;
  };

  Invocation BeginRead(std::string_view operation, NodeId node, std::optional<Version> min_version);
  bool HasBeenInMinority(const Invocation& invocation) const;
  void CheckSuccess(const Invocation& invocation, Version version);
  void CheckError(const Invocation& invocation, const Error& error);
  void CheckReadError(const Invocation& invocation, const Error& error);
  void CheckLocalAnswer(NodeId node, Version version);
  void CheckChange(const TreeChange& change);
  void CheckAnalysis(const AnalysisQuery& query, const AnalysisResult& result);
  void CheckLinks(const LinkSelection& selection, const TreeSnapshot& snapshot);
  // Returns the callback for the first page of an export.
  Callback<ExportPage> ReadPages(const Invocation& invocation, Duration page_delay,
                                 Callback<TreeSnapshot> callback);
  void HandleExportPage(const std::shared_ptr<ExportState>& state, const ExportPage& page);

  SimulatedCluster& cluster_;
  WriteHistory history_;
  Version floor_;
  std::vector<VersionRange> floor_gaps_;  // The floor before and after each recovery.
  bool has_sent_bulk_request_ = false;
  VersionTimeline acknowledged_versions_;
  VersionTimeline read_versions_;
  std::optional<Duration> healthy_since_;
  Duration last_recovery_time_ = Duration::min();
  std::map<NodeId, Duration> minority_since_;
  uint64_t minority_revision_ = 1;  // Of the log's member list that minority_since_ is valid for.
  Task acknowledgement_task_;
};

}  // namespace spantree::sim
