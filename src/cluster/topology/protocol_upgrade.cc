#include "cluster/topology/protocol_upgrade.h"

#include <fmt/format.h>

#include <algorithm>

#include "cluster/topology/node_table.h"

namespace spantree {
namespace {

uint32_t DecodeVersion(uint32_t field) { return std::max(field, kFirstNegotiatedProtocol); }

}  // namespace

uint32_t GetProtocolVersion(const wire::Placement& placement) {
  return DecodeVersion(placement.protocol_version());
}

ProtocolRange GetProtocols(const wire::NodeInfo& node) {
  return {DecodeVersion(node.min_protocol_version()), DecodeVersion(node.max_protocol_version())};
}

uint32_t FindHighestCommonProtocol(const wire::Placement& placement) {
  uint32_t version = UINT32_MAX;
  for (const wire::NodeInfo& node : placement.nodes()) {
    version = std::min(version, GetProtocols(node).max_version);
  }
  return version;
}

void RaiseProtocolVersion(wire::Placement& placement, uint32_t version) {
  if (version > GetProtocolVersion(placement)) placement.set_protocol_version(version);
}

Result<wire::Placement> FinalizeUpgrade(wire::Placement placement, uint32_t version) {
  const uint32_t active_version = GetProtocolVersion(placement);
  if (version < active_version) {
    return Error{wire::INVALID_ARGUMENT,
                 fmt::format("protocol_version={} is below the active version {}, which never "
                             "decreases",
                             version, active_version)};
  }
  std::vector<NodeId> lacking_nodes;
  for (const wire::NodeInfo& node : placement.nodes()) {
    if (!GetProtocols(node).Contains(version)) lacking_nodes.push_back(node.id());
  }
  if (!lacking_nodes.empty()) {
    return Error{wire::INVALID_ARGUMENT,
                 fmt::format("protocol version {} is not supported by {}; upgrade or remove each "
                             "of these nodes",
                             version, DescribeNodes(placement, lacking_nodes))};
  }
  RaiseProtocolVersion(placement, version);
  return placement;
}

}  // namespace spantree
