// The options that select a workload. `generate` and `bench` must be given the same ones.
#pragma once

#include <CLI/CLI.hpp>

#include "workload/workload.h"

namespace spantree {

inline void AddThreadCountOption(CLI::App& command, size_t& thread_count) {
  command
      .add_option("--threads", thread_count, "Threads for computation; the default is all cores")
      ->check(CLI::Range(1, 1024));
}

inline void AddCacheOption(CLI::App& command, std::string& cache_directory) {
  command
      .add_option("--cache-dir", cache_directory,
                  "Keep the graph's initial tree there, instead of computing it for each run")
      ->type_name("DIR")
      ->envname("SPANTREE_CACHE_DIR");
}

inline void AddWorkloadOptions(CLI::App& command, workload::WorkloadOptions& options) {
  using workload::GetTopologyNames;
  using workload::GetWorkloadNames;
  command
      .add_option_function<std::string>(
          "workload", [&](const std::string& name) { options.kind = GetWorkloadNames().at(name); },
          "The graph and its updates")
      ->check(CLI::IsMember(GetWorkloadNames()))
      ->required();
  command
      .add_option_function<std::string>(
          "--graph",
          [&](const std::string& name) { options.topology = GetTopologyNames().at(name); },
          "Another graph than the workload's default")
      ->check(CLI::IsMember(GetTopologyNames()));
  command.add_option("--sites", options.site_count, "Sites in the graph, with about 10 links each")
      ->check(CLI::Range(workload::kMinSiteCount, workload::kMaxSiteCount))
      ->capture_default_str();
  command.add_option("--seed", options.seed, "Determines the graph, the updates and the queries")
      ->capture_default_str();
  AddThreadCountOption(command, options.thread_count);
  AddCacheOption(command, options.cache_directory);
}

}  // namespace spantree
