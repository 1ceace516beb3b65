// Measures the log alone, over real sockets and disks. Start one process per entry of --hosts at
// the same time, with equal flags apart from --node, and an empty --data-dir.
#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <thread>

#include "graph/malloc_arenas.h"
#include "graph/parallel_for.h"
#include "io/logging.h"
#include "net/node_runtime.h"
#include "services.h"

namespace spantree::log_benchmark {
namespace {

int RunBenchmark(int argument_count, char** arguments) {
  Config config;
  NodeRuntimeOptions options;
  std::vector<std::string> hosts;
  uint16_t first_port = 7000;
  CLI::App app("Measures the replicated log");
  app.add_option("--node", options.node)->required();
  app.add_option("--hosts", hosts, "Of the members, readers, writers and further storage nodes")
      ->required()
      ->delimiter(',');
  app.add_option("--data-dir", options.data_directory)->required();
  app.add_option("--listen", options.listen_address);
  app.add_option("--first-port", first_port, "Node N listens on this port plus N");
  app.add_option("--members", config.member_count);
  app.add_option("--readers", config.reader_count);
  app.add_option("--writers", config.writer_count);
  app.add_option("--active-writers", config.active_writer_count);
  app.add_option("--storage-groups", config.storage_group_count);
  app.add_option("--min-round-bytes", config.relay.min_round_bytes);
  app.add_option("--min-proposal-bytes", config.relay.min_proposal_bytes);
  app.add_option("--max-chunk-bytes", config.relay.max_chunk_bytes);
  app.add_option("--interval-us", config.interval_us);
  app.add_option("--requests", config.request_count, "Per interval and writer");
  app.add_option("--window", config.window_request_count, "Open requests per writer");
  app.add_option("--updates", config.request_update_count, "Per request");
  app.add_flag("--puts", config.sends_puts);
  app.add_option("--duration-ms", config.duration_ms);
  CLI11_PARSE(app, argument_count, arguments);

  ConfigureMalloc();
  SetComputeThreadCount(GetCoreCount());
  SetMinimumSeverity(Severity::kWarning);
  for (NodeId node = 0; node < hosts.size(); ++node) {
    options.peers->AddAddress(node, {hosts[node], static_cast<uint16_t>(first_port + node)});
  }
  options.peer_port = first_port + options.node;
  const Duration duration =
      kStartDelay + std::chrono::milliseconds(config.duration_ms) + kDrainDuration;
  std::atomic<uint64_t> sent_bytes = 0;
  NodeRuntime node_runtime(options, kServiceKinds, [&](Runtime& runtime) {
    runtime.Schedule(duration - kDrainDuration / 3,
                     [&] { sent_bytes += runtime.GetResourceUsage().network.sent_bytes; });
    return CreateService(runtime, config);
  });
  std::this_thread::sleep_for(duration);
  node_runtime.Stop();
  fmt::print("node={} sent_MB={}\n", options.node, sent_bytes / 1'000'000);
  return 0;
}

}  // namespace
}  // namespace spantree::log_benchmark

int main(int argument_count, char** arguments) {
  return spantree::log_benchmark::RunBenchmark(argument_count, arguments);
}
