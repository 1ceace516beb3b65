// `spantree cluster up`: one child process per node on the loopback interface.
#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "wire/placement.pb.h"

namespace spantree {

struct LocalClusterOptions {
  std::filesystem::path directory;
  // Absent values are those of an existing cluster in `directory`, or else the defaults.
  std::optional<size_t> node_count;
  std::optional<std::string> role_list;
  wire::ClusterSettings settings;  // Those in `node_flags`.
  // Node i serves HTTP on base_port + i, and its peers on base_port + node_count + i.
  uint16_t base_port = 8000;
  std::vector<std::string> node_flags;       // Appended to the command of every node.
  std::filesystem::path security_directory;  // The one in `node_flags`, or empty.
};

// Starts the nodes, founds the cluster if it is new, prints "ready" when all nodes accept writes,
// and stops them on SIGINT or SIGTERM. Throws if a node fails before then. The process must have no
// other thread.
void RunLocalCluster(const LocalClusterOptions& options);

}  // namespace spantree
