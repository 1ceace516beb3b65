// The versions below which a local read with a low min_version is not answered.
//
// A connection's floor is the highest visible version that its responses have named, and binds
// every read on it. The node's floor is the highest of those on all connections. It may be that of
// another client, so it is waived while no reachable replica has that version.
#pragma once

#include <algorithm>
#include <atomic>

#include "graph/ids.h"

namespace spantree {

// Shared by all connections of a node. Both versions only increase.
struct NodeVersionFloor {
  std::atomic<Version> version;
  // A replica below it has been found stale, and none that is current was reachable. The floor
  // applies again once the answers advance, so only the first reads in a partition wait for it.
  std::atomic<Version> min_bound_version;
};

class VersionFloor {
 public:
  explicit VersionFloor(NodeVersionFloor& shared_floor) : shared_floor_(shared_floor) {}

  // Responses that are sent after a request has arrived are concurrent with it, and do not bind it.
  void StartRequest() { node_floor_ = shared_floor_.version; }

  // Call it before a response names `version`.
  void RecordVersion(Version version) {
    connection_floor_ = std::max(connection_floor_, version);
    RaiseVersion(shared_floor_.version, version);
  }

  // An answer at `version` could not be repeated at its floor.
  void WaiveNodeFloor(Version version) {
    RaiseVersion(shared_floor_.min_bound_version, version + 1);
  }

  // Returns the floor that applies to an answer at `version`.
  Version GetFloor(Version version) const {
    return version < shared_floor_.min_bound_version.load() ? connection_floor_ : GetHighestFloor();
  }
  Version GetHighestFloor() const { return std::max(connection_floor_, node_floor_); }
  Version connection_floor() const { return connection_floor_; }

 private:
  static void RaiseVersion(std::atomic<Version>& target, Version version) {
    Version stored = target;
    while (stored < version && !target.compare_exchange_weak(stored, version)) {
    }
  }

  NodeVersionFloor& shared_floor_;
  Version node_floor_;  // At the start of the current request.
  Version connection_floor_;
};

}  // namespace spantree
