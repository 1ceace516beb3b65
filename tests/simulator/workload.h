// Open-loop traffic of every kind of client operation, at random nodes.
#pragma once

#include "simulator/graph_generator.h"
#include "simulator/session_writer.h"
#include "simulator/watch_mirror.h"

namespace spantree::sim {

struct WorkloadOptions {
  GraphShape graph;
  size_t session_count = 2;
  size_t pipeline_depth = 4;
  // Delays are uniform between zero and these.
  Duration max_write_delay = std::chrono::milliseconds(150);
  Duration max_read_delay = std::chrono::milliseconds(150);
  Duration max_watch_delay = std::chrono::milliseconds(500);
  double burst_probability = 0.02;
  bool has_analysis_queries = false;  // And link exports.
  bool has_catalog_requests = false;  // Clients close sessions and list the sources.
  double bulk_probability = 0;
  double replacement_probability = 0;  // Of a put in a bulk request.
};

WorkloadOptions DrawWorkloadOptions(Random& random);

class Workload {
 public:
  Workload(CheckedClient& client, const WorkloadOptions& options);

  void Start();
  // Sends no new operations. Retries and the mirror continue.
  void Stop() { is_stopped_ = true; }
  // Reads and retries continue.
  void SetWritesPaused(bool is_paused) { are_writes_paused_ = is_paused; }
  // True if every request with a session has a final outcome.
  bool IsIdle() const;

  WatchMirror& mirror() { return mirror_; }

 private:
  void RunPeriodically(Duration max_delay, void (Workload::*operation)());
  void SendWrite();
  BulkRole DrawBulkRole();
  void SendRead();
  void SendAnalysisQuery();
  void SendLinkExport();
  void SendCatalogRequest();
  std::optional<Version> DrawMinVersion();

  CheckedClient& client_;
  SimulatedCluster& cluster_;
  Random& random_;
  WorkloadOptions options_;
  GraphGenerator generator_;
  std::deque<SessionWriter> writers_;
  WatchMirror mirror_;
  bool is_stopped_ = false;
  bool are_writes_paused_ = false;
  Version last_floor_;
  Duration floor_change_time_{};
};

}  // namespace spantree::sim
