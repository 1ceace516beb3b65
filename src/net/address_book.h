// The peer ports of the other nodes. Thread-safe. The address of a node id never changes.
#pragma once

#include <map>
#include <mutex>
#include <optional>

#include "io/runtime.h"
#include "net/host_port.h"

namespace spantree {

class AddressBook {
 public:
  // Connections for a key of `redirections` go to its value instead.
  explicit AddressBook(std::map<HostPort, HostPort> redirections = {})
      : redirections_(std::move(redirections)) {}

  void AddAddress(NodeId node, const HostPort& address) {
    const auto redirection = redirections_.find(address);
    const std::lock_guard lock(mutex_);
    addresses_[node] = redirection == redirections_.end() ? address : redirection->second;
  }

  std::optional<HostPort> FindAddress(NodeId node) const {
    const std::lock_guard lock(mutex_);
    const auto entry = addresses_.find(node);
    return entry == addresses_.end() ? std::nullopt : std::optional(entry->second);
  }

 private:
  const std::map<HostPort, HostPort> redirections_;
  mutable std::mutex mutex_;
  std::map<NodeId, HostPort> addresses_;
};

inline HostPort ToHostPort(const wire::PeerAddress& address) {
  return {address.host(), static_cast<uint16_t>(address.port())};
}

}  // namespace spantree
