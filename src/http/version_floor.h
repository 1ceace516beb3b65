// The versions below which a read with a low min_version is not answered.
//
// A connection's floor is the highest visible version that its responses have named, and binds
// every read on it. The node's floor is the highest of those on all connections. It may be that of
// another client, so it is dropped once no reachable replica has that version.
#pragma once

#include <algorithm>
#include <atomic>

#include "graph/ids.h"

namespace spantree {

class VersionFloor {
 public:
  // All connections of a node share `shared_node_floor`.
  explicit VersionFloor(std::atomic<Version>& shared_node_floor)
      : shared_node_floor_(shared_node_floor) {}

  // Responses that are sent after a request has arrived are concurrent with it, and do not bind it.
  void StartRequest() { node_floor_ = shared_node_floor_; }

  // Call it before a response names `version`.
  void RecordVersion(Version version) {
    connection_floor_ = std::max(connection_floor_, version);
    Version stored = shared_node_floor_;
    while (stored < version && !shared_node_floor_.compare_exchange_weak(stored, version)) {
    }
  }

  // Only the first reads in a partition then wait for it. A floor that has risen since is kept.
  void DropNodeFloor() {
    shared_node_floor_.compare_exchange_strong(node_floor_, Version(0));
    node_floor_ = Version(0);
  }

  Version connection_floor() const { return connection_floor_; }
  Version GetHighestFloor() const { return std::max(connection_floor_, node_floor_); }

 private:
  std::atomic<Version>& shared_node_floor_;
  Version node_floor_;  // At the start of the current request.
  Version connection_floor_;
};

}  // namespace spantree
