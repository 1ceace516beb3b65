#include "server/cluster_file.h"

#include <boost/json.hpp>

#include "format/file_streams.h"
#include "graph/check.h"
#include "io/posix_file_system.h"
#include "io/temporary_file.h"
#include "server/port_probes.h"
#include "server/role_list.h"

namespace spantree {
namespace {

namespace json = boost::json;

constexpr const char* kFileName = "cluster.json";
constexpr int kFormatVersion = 1;

}  // namespace

std::filesystem::path GetNodeDirectory(const std::filesystem::path& directory, size_t index) {
  return directory / fmt::format("node-{}", index);
}

std::vector<std::string> GetPeerAddresses(const ClusterIdentity& identity) {
  const size_t node_count = identity.nodes.size();
  std::vector<std::string> peers(node_count);
  for (size_t id = 0; id < node_count; ++id)
    peers[id] = fmt::format("{}:{}", kLoopbackAddress, identity.first_base_port + node_count + id);
  return peers;
}

std::optional<ClusterIdentity> ReadClusterFile(const std::filesystem::path& directory) {
  const std::shared_ptr<File> file = OpenPosixFileSystem(directory)->OpenFile(kFileName);
  if (!file) return std::nullopt;
  try {
    const json::value cluster = json::parse(file->Read(0, file->GetSize()));
    if (const json::value& version = cluster.at("format_version"); version != kFormatVersion) {
      throw InputError(fmt::format("format_version is {}, expected {}", json::serialize(version),
                                   kFormatVersion));
    }
    // Release 0.1.0 does not write this field, and its nodes found a cluster as soon as they run.
    const json::value* founded = cluster.as_object().if_contains("founded");
    std::vector<std::vector<std::string>> url_histories;
    for (const json::value& node : cluster.at("nodes").as_array()) {
      std::vector<std::string>& urls = url_histories.emplace_back();
      if (const json::value* former_urls = node.as_object().if_contains("former_http"))
        urls = json::value_to<std::vector<std::string>>(*former_urls);
      urls.push_back(json::value_to<std::string>(node.at("http")));
    }
    return ClusterIdentity{json::value_to<std::string>(cluster.at("cluster_name")),
                           ParseRoleList(json::value_to<std::string>(cluster.at("roles"))),
                           cluster.at("fixed_roles").as_bool(),
                           cluster.at("first_base_port").to_number<uint16_t>(),
                           founded != nullptr ? founded->as_bool() : !url_histories.empty(),
                           url_histories};
  } catch (const std::exception& error) {
    throw InputError(
        fmt::format("cannot read {}: {}", (directory / kFileName).native(), error.what()));
  }
}

void WriteClusterFile(const std::filesystem::path& directory, const ClusterIdentity& identity,
                      const std::vector<LocalNode>& nodes) {
  json::array entries;
  for (size_t id = 0; id < nodes.size(); ++id) {
    const LocalNode& node = nodes[id];
    entries.push_back(json::object{{"id", id},
                                   {"pid", node.pid},
                                   {"roles", json::value_from(GetRoleNames(identity.nodes[id]))},
                                   {"http", node.http_url},
                                   {"former_http", json::value_from(node.former_http_urls)},
                                   {"data_dir", node.data_directory.native()},
                                   {"log", node.log_path.native()},
                                   {"command", json::value_from(node.command)}});
  }
  const json::object cluster{{"format_version", kFormatVersion},
                             {"cluster_name", identity.name},
                             {"roles", FormatRoleList(identity.nodes)},
                             {"fixed_roles", identity.has_fixed_roles},
                             {"first_base_port", identity.first_base_port},
                             {"founded", identity.is_founded},
                             {"nodes", std::move(entries)}};
  ReplaceFile(*OpenPosixFileSystem(directory), kFileName, json::serialize(cluster) + '\n');
}

void WriteFirstBasePort(const std::filesystem::path& directory, uint16_t base_port) {
  json::object cluster = json::parse(ReadTextFile(directory / kFileName)).as_object();
  cluster["first_base_port"] = base_port;
  ReplaceFile(*OpenPosixFileSystem(directory), kFileName, json::serialize(cluster) + '\n');
}

}  // namespace spantree
