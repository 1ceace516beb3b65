// The nodes with which any service of this node has recently exchanged data. Thread-safe.
#pragma once

#include <map>
#include <mutex>
#include <set>

#include "io/runtime.h"

namespace spantree {

class RecentPeers {
 public:
  void SetPeers(ServiceKind service, std::set<NodeId> peers) {
    const std::lock_guard lock(mutex_);
    peers_[service] = std::move(peers);
  }

  size_t CountPeers() const {
    const std::lock_guard lock(mutex_);
    std::set<NodeId> all_peers;
    for (const auto& [service, peers] : peers_) all_peers.insert(peers.begin(), peers.end());
    return all_peers.size();
  }

 private:
  mutable std::mutex mutex_;
  std::map<ServiceKind, std::set<NodeId>> peers_;
};

}  // namespace spantree
