// The open-loop load generator. Every writer and reader is a thread with a client of its own.
#pragma once

#include <optional>
#include <ostream>
#include <vector>

#include "bench/cluster_probe.h"
#include "bench/measurements.h"
#include "bench/writer.h"
#include "client/client_options.h"
#include "workload/workload.h"

namespace spantree::bench {

// Rates and sizes are totals over all generators, which must get equal options except for the
// index.
struct LoadOptions {
  workload::WorkloadOptions workload;
  std::vector<Endpoint> endpoints;
  uint32_t generator_index = 0;
  uint32_t generator_count = 1;

  double duration_s = 60;
  std::optional<double> start_unix_time;
  // How long after the end of the schedule an update may still become visible.
  Duration drain_timeout = std::chrono::seconds(60);
  uint32_t attempt_timeout_ms = 300;

  double updates_per_s = 50'000;
  std::optional<uint32_t> writer_count;  // Sessions per generator. The default follows the rate.
  BatchOptions batch;
  UpdateEncoding update_encoding = UpdateEncoding::kBinary;

  std::optional<uint64_t> burst_size;  // The default is the workload's, or 0.
  double burst_period_s = 10;

  double queries_per_s = 20'000;
  uint32_t query_batch_size = 1;
  std::optional<uint32_t> reader_count;  // Threads per generator. The default follows the rate.
  // Each reader stays with one forest node, and so seldom waits for a version read elsewhere.
  bool has_sticky_reads = false;
  // If set, a reader has at most this many requests in flight, and waiting queries share one.
  std::optional<uint32_t> coalesced_request_count;
  double linearizable_share = 0;
};

struct LoadResult {
  double start_unix_time = 0;
  Duration end_time{};   // Of the schedule.
  Duration stop_time{};  // Of the threads.
  // With a writer's partition_index, these determine its updates.
  uint32_t partition_count = 1;
  uint64_t stream_seed = 0;
  ClusterProbe initial_probe;
  std::optional<ClusterProbe> final_probe;
  uint64_t link_count = 0;
  // Only for kSingleCuts. A writer's updates 2i and 2i + 1 belong to element i modulo the size.
  std::vector<uint64_t> crossing_link_counts;
  Histogram timer_delay;
  std::vector<WriterLog> writers;
  std::vector<ReaderLog> readers;
};

// Prints a line to `progress` every few seconds. SIGINT and SIGTERM end the schedule early. Throws
// if the cluster cannot be reached at the start, or lacks the workload's graph.
LoadResult GenerateLoad(const LoadOptions& options, std::ostream& progress);

}  // namespace spantree::bench
