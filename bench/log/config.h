// The parameters of one run of log_benchmark, which are equal on all its nodes.
#pragma once

#include <numeric>

#include "log/log_options.h"

namespace spantree::log_benchmark {

// Nodes are numbered in this order: members, readers, writers, further storage nodes.
struct Config {
  NodeId member_count = 5;
  NodeId reader_count = 8;
  NodeId writer_count = 1;
  // If not 0, this many groups store the payloads, and Raft orders their descriptors. The members
  // are the first group.
  NodeId storage_group_count = 0;
  RelayOptions relay;

  // In each interval, each active writer sends request_count requests, as far as its window allows.
  NodeId active_writer_count = UINT32_MAX;
  uint32_t interval_us = 10'000;
  uint32_t request_count = 1;
  uint32_t window_request_count = 8;
  uint32_t request_update_count = 10'000;
  bool sends_puts = false;  // Otherwise reprices.
  uint32_t duration_ms = 3000;

  static std::vector<NodeId> ListNodes(NodeId first_node, NodeId count) {
    std::vector<NodeId> nodes(count);
    std::iota(nodes.begin(), nodes.end(), first_node);
    return nodes;
  }
  std::vector<NodeId> ListMembers() const { return ListNodes(0, member_count); }
  std::vector<NodeId> ListReaders() const { return ListNodes(member_count, reader_count); }
  std::vector<NodeId> ListWriters() const {
    return ListNodes(member_count + reader_count, std::min(writer_count, active_writer_count));
  }
  std::vector<NodeId> ListStorageGroup(NodeId group) const {
    return ListNodes(group == 0 ? 0 : group * member_count + reader_count + writer_count,
                     member_count);
  }
};

// The load starts after the election, and the nodes exit after its last request.
inline constexpr Duration kStartDelay = std::chrono::milliseconds(1500);
inline constexpr Duration kDrainDuration = std::chrono::milliseconds(900);

}  // namespace spantree::log_benchmark
