#include "http/anonymous_connections.h"

#include <algorithm>
#include <utility>

namespace spantree {

uint64_t AnonymousConnections::AddConnection(ClientKey client, Entry entry) {
  const std::scoped_lock lock(mutex_);
  entries_by_client_[client].emplace(++last_id_, std::move(entry));
  ++connection_count_;
  return last_id_;
}

std::optional<AnonymousConnections::Entry> AnonymousConnections::TakeConnection(ClientKey client,
                                                                                uint64_t id) {
  const auto position = entries_by_client_.find(client);
  if (position == entries_by_client_.end()) return std::nullopt;
  const auto node = position->second.extract(id);
  if (!node) return std::nullopt;
  --connection_count_;
  served_clients_by_id_.erase(id);
  if (position->second.empty()) entries_by_client_.erase(position);
  return std::move(node.mapped());
}

void AnonymousConnections::RemoveConnection(ClientKey client, uint64_t id) {
  const std::scoped_lock lock(mutex_);
  TakeConnection(client, id);
}

void AnonymousConnections::MarkServed(ClientKey client, uint64_t id) {
  const std::scoped_lock lock(mutex_);
  const auto position = entries_by_client_.find(client);
  if (position != entries_by_client_.end() && position->second.contains(id))
    served_clients_by_id_.emplace(id, client);
}

size_t AnonymousConnections::GetConnectionCount() {
  const std::scoped_lock lock(mutex_);
  return connection_count_;
}

std::optional<AnonymousConnections::Entry> AnonymousConnections::TakeOldestConnection(
    ClientKey client) {
  // Among clients with equal counts, the one with the oldest connection has the highest priority.
  const auto get_priority = [](const auto& client_entries) {
    const auto& entries = client_entries.second;
    return std::pair(entries.size(), UINT64_MAX - entries.begin()->first);
  };
  const std::scoped_lock lock(mutex_);
  const auto position = client != nullptr
                            ? entries_by_client_.find(client)
                            : std::ranges::max_element(entries_by_client_, {}, get_priority);
  if (position == entries_by_client_.end()) return std::nullopt;
  return TakeConnection(position->first, position->second.begin()->first);
}

std::optional<AnonymousConnections::Entry> AnonymousConnections::TakeServedConnection() {
  const std::scoped_lock lock(mutex_);
  if (served_clients_by_id_.empty()) return std::nullopt;
  const auto [id, client] = *served_clients_by_id_.begin();
  return TakeConnection(client, id);
}

}  // namespace spantree
