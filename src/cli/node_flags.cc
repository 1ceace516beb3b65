#include "cli/node_flags.h"

#include <cmath>
#include <map>
#include <regex>

#include "format/fields.h"
#include "io/logging.h"

namespace spantree {
namespace {

constexpr uint64_t kMaxValue = uint64_t{1} << 50;

// CLI::AsSizeValue alone refuses a fraction, as `spantree plan` prints it, and reads 010 as octal.
std::string ConvertSizeToBytes(const std::string& text) {
  static const std::regex size_pattern(R"(\s*(\d+(\.\d+)?)\s*([A-Za-z]*)\s*)");
  std::smatch match;
  if (!std::regex_match(text, match, size_pattern) || (match[2].matched && match.length(3) == 0)) {
    throw CLI::ValidationError(fmt::format(
        "{} is not a size; expected whole bytes, or a number with a unit, such as 1.5GiB",
        QuoteValue(text)));
  }
  // The validator replaces its argument by the byte count, and throws for an unknown unit.
  std::string unit_bytes = "1" + match.str(3);
  CLI::AsSizeValue(/*kb_is_1000=*/false)(unit_bytes);
  const double number = std::strtod(match.str(1).c_str(), nullptr);
  return fmt::format("{:.0f}", std::ceil(number * std::stod(unit_bytes)));
}

void AddCountFlag(CLI::App& group, const std::string& name, uint64_t& count,
                  const std::string& help, uint64_t min_count = 1) {
  group.add_option(name, count, help)
      ->check(CLI::Range(min_count, kMaxValue).description(""))
      ->type_name("COUNT")
      ->capture_default_str();
}

void AddDiagnosticFlags(CLI::App& group) {
  static const std::map<std::string, Severity> levels = {
      {"info", Severity::kInfo}, {"warning", Severity::kWarning}, {"error", Severity::kError}};
  group
      .add_option_function<std::string>(
          "--log-level", [](const auto& name) { SetMinimumSeverity(levels.at(name)); },
          "The least severe messages on standard error")
      ->check(CLI::IsMember(levels))
      ->default_str("info");
  group
      .add_option_function<std::string>(
          "--log-format",
          [](const auto& name) {
            if (name == "json") UseJsonLogFormat();
          },
          "Format of those messages; json is one object per line")
      ->check(CLI::IsMember({"text", "json"}))
      ->default_str("text");
}

void AddLogFlags(CLI::App& group, LogOptions& log) {
  AddDurationFlag(group, "--session-timeout", log.session_timeout,
                  "An unused client session expires after this time");
  AddSizeFlag(group, "--segment-size", log.segment_bytes, "Size of a log segment")
      ->check(CLI::Range(uint64_t{4096}, kMaxValue).description(""));
  AddCountFlag(group, "--max-backlog-updates", log.max_backlog_updates,
               "At most this many updates await their epoch; fewer if epochs are slow");
  AddSizeFlag(group, "--min-free-disk", log.min_free_disk_bytes,
              "Writes are refused while less disk space is free");
  AddCountFlag(group, "--max-bulk-run-updates", log.max_bulk_run_updates,
               "A bulk run ends after this many puts; a larger import takes several runs");
  AddDurationFlag(group, "--bulk-quiet-time", log.bulk_quiet_time,
                  "No bulk run starts this soon after an ordinary write");
  AddDurationFlag(group, "--bulk-backoff", log.bulk_backoff,
                  "No bulk run starts this soon after one that was interrupted");
}

void AddClusterFlags(CLI::App& group, ClusterOptions& cluster) {
  static const std::map<std::string, SearchMode> search_modes = {{"auto", SearchMode::kAutomatic},
                                                                 {"flat", SearchMode::kFlatScan},
                                                                 {"index", SearchMode::kIndex},
                                                                 {"levels", SearchMode::kIndex}};
  group
      .add_option_function<std::string>(
          "--search", [&cluster](const auto& name) { cluster.search_mode = search_modes.at(name); },
          "How shards search for the links that cross a cut")
      ->check(CLI::IsMember(search_modes))
      ->default_str("auto");
  AddCountFlag(group, "--max-epoch-updates", cluster.max_epoch_updates,
               "An epoch takes whole requests until it has this many updates, or up to 4 times "
               "as many in a large graph");
  AddCountFlag(group, "--shards-per-cell", cluster.shards_per_cell,
               "Forest replicas beyond one per this many shard nodes, and 3, only serve reads");
  AddCountFlag(group, "--cuts-per-merge-member", cluster.cuts_per_merge_member,
               "Slots merge their certificates in sets of one member per this many cuts");
  AddCountFlag(group, "--min-merge-saving", cluster.min_merge_saving_links,
               "Slots merge their certificates if that saves their cell this many links",
               /*min_count=*/0);
  AddSizeFlag(group, "--min-broadcast-saving", cluster.min_broadcast_saving_bytes,
              "A cell broadcasts a payload to its shards if that saves it from sending this much")
      ->check(CLI::Range(uint64_t{1}, kMaxValue).description(""));
  AddCountFlag(group, "--min-bulk-batch-updates", cluster.min_bulk_batch_updates,
               "A bulk run is merged into the tree in batches of at least this many puts");
  AddDurationFlag(group, "--bulk-idle-timeout", cluster.bulk_idle_timeout,
                  "A bulk run gets its epoch after this time without a write");
  AddCountFlag(group, "--checkpoint-interval-updates", cluster.checkpoint_interval_updates,
               "A replica writes a checkpoint after this many updates");
  AddDurationFlag(group, "--checkpoint-interval", cluster.checkpoint_interval,
                  "A replica with any new update writes a checkpoint after this time");
  AddDurationFlag(group, "--replacement-timeout", cluster.replacement_timeout,
                  "An unreachable replica of any role is replaced after this time");
  AddSizeFlag(group, "--history-size", cluster.history_bytes,
              "Memory for recent epochs, which lagging shards and watches read");
  group
      .add_option("--max-memory-utilization", cluster.max_memory_utilization,
                  "Puts are refused while a node uses a larger fraction of its memory limit")
      ->check(CLI::Range(0.01, 1.0))
      ->capture_default_str();
}

}  // namespace

CLI::Option* AddSizeFlag(CLI::App& group, const std::string& name, uint64_t& byte_count,
                         const std::string& help) {
  return group.add_option(name, byte_count, help)
      ->transform(ConvertSizeToBytes)
      ->check(CLI::Range(uint64_t{0}, kMaxValue).description(""))
      ->type_name("SIZE")
      ->default_str(byte_count == 0 ? "" : fmt::format("{}MiB", byte_count >> 20));
}

void AddDurationFlag(CLI::App& group, const std::string& name, Duration& duration,
                     const std::string& help) {
  using Seconds = std::chrono::duration<double>;
  group
      .add_option_function<double>(
          name,
          [&duration](double seconds) {
            duration = std::chrono::round<Duration>(Seconds(seconds));
          },
          help)
      ->check(CLI::Range(0.001, 1e9).description(""))
      ->type_name("SECONDS")
      ->default_str(fmt::to_string(Seconds(duration).count()));
}

CLI::App& AddTuningFlags(CLI::App& command, NodeServerOptions& options) {
  CLI::App& group = *command.add_option_group("Tuning", "A SIZE is in bytes, or like 512MiB");
  AddSizeFlag(group, "--memory-limit", options.runtime.memory_limit_bytes,
              "Memory of each node; that of the machine or control group by default");
  group
      .add_option("--http-threads", options.http_thread_count,
                  "Threads of the HTTP server; one per core, at most 8, by default")
      ->check(CLI::Range(1, 256));
  group
      .add_option("--compute-threads", options.compute_thread_count,
                  "Threads of one large computation; the number of cores by default")
      ->check(CLI::Range(1, 256));
  AddDiagnosticFlags(group);
  AddLogFlags(group, options.cluster.log);
  AddClusterFlags(group, options.cluster);
  return group;
}

CLI::App& AddSecurityFlags(CLI::App& command, SecurityOptions& options) {
  CLI::App& group = *command.add_option_group("Security");
  group
      .add_option("--security-dir", options.directory,
                  "This host's directory from `spantree security init`; turns on TLS and tokens")
      ->check(CLI::ExistingDirectory)
      ->transform([](const std::string& path) { return std::filesystem::absolute(path).native(); });
  group.add_option("--allowed-host", options.allowed_hosts,
                   "A further domain name under which clients may reach a node without TLS");
  return group;
}

CLI::App& AddFoundingFlags(CLI::App& command, wire::ClusterSettings& settings) {
  CLI::App& group = *command.add_option_group("Founding", "Used only when the cluster is created");
  const auto add_setting = [&](const char* name, auto setter, uint32_t max_value,
                               const char* help) {
    group.add_option_function<uint32_t>(name, std::bind_front(setter, &settings), help)
        ->check(CLI::Range(1U, max_value));
  };
  add_setting("--log-members", &wire::ClusterSettings::set_log_member_count, 9,
              "Replicas of the log; by default one per node up to 5, and 7 from 7 nodes on");
  add_setting("--slots", &wire::ClusterSettings::set_slot_count, kMaxNodeCount,
              "Fixes the number of partitions of the links; by default it follows the shard nodes");
  add_setting("--cells", &wire::ClusterSettings::set_cell_count, 256,
              "Forest replicas that lead a cell; by default set by --shards-per-cell");
  return group;
}

std::vector<std::string> GetGivenFlags(const CLI::App& group) {
  std::vector<std::string> arguments;
  for (const CLI::Option* option : group.get_options()) {
    for (const std::string& value : option->results()) {
      arguments.insert(arguments.end(), {option->get_name(), value});
    }
  }
  return arguments;
}

}  // namespace spantree
