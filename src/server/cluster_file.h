// cluster.json, which describes a local cluster to other programs and to its next start.
#pragma once

#include <filesystem>
#include <optional>

#include "cluster/topology/roles.h"

namespace spantree {

// What must stay the same when a cluster is reopened.
struct ClusterIdentity {
  std::string name;
  std::vector<NodeRoles> nodes;  // At the creation.
  bool has_fixed_roles = false;
  uint16_t first_base_port = 0;  // It determines the addresses that identify the nodes.
  bool is_founded = false;  // Once true, `cluster up` never founds a cluster in this directory.
  // For each node of the last start, if known: its former_http_urls, then its http_url.
  std::vector<std::vector<std::string>> http_url_histories;
};

struct LocalNode {
  int pid = 0;
  std::string http_url;
  std::vector<std::string> former_http_urls;  // That a cluster map may still have, oldest first.
  std::filesystem::path data_directory;
  std::filesystem::path log_path;
  std::vector<std::string> command;
};

std::filesystem::path GetNodeDirectory(const std::filesystem::path& directory, size_t index);
// The advertised address of each node.
std::vector<std::string> GetPeerAddresses(const ClusterIdentity& identity);

// Returns nullopt if `directory` has no cluster.json. Throws InputError if that is malformed.
std::optional<ClusterIdentity> ReadClusterFile(const std::filesystem::path& directory);

// Atomic and durable. `nodes` is indexed by NodeId.
void WriteClusterFile(const std::filesystem::path& directory, const ClusterIdentity& identity,
                      const std::vector<LocalNode>& nodes);
// The same, but replaces only first_base_port.
void WriteFirstBasePort(const std::filesystem::path& directory, uint16_t base_port);

}  // namespace spantree
