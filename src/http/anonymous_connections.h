// A connection is anonymous until it has sent a permitted request to a route that is not public.
// Anyone can open such connections, so a node at its connection limit closes one of them for each
// new connection. This table selects it. Thread-safe.
#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <mutex>
#include <optional>

#include "http/reservation.h"

namespace spantree {

class Connection;
class EventLoop;

class AnonymousConnections {
 public:
  // Identifies an IP address by the gauges that its connections share.
  using ClientKey = const ResourceGauges*;

  struct Entry {
    std::weak_ptr<Connection> connection;  // Only the thread of `event_loop` may lock it.
    EventLoop* event_loop = nullptr;
  };

  // Returns the id for RemoveConnection, which is never 0.
  uint64_t AddConnection(ClientKey client, Entry entry);
  // Ignores a connection that has been taken.
  void RemoveConnection(ClientKey client, uint64_t id);
  // Records that the connection has had a response. Ignores one that has been taken.
  void MarkServed(ClientKey client, uint64_t id);
  size_t GetConnectionCount();

  // Removes and returns the oldest connection of `client`. For nullptr, the client is the one with
  // the most connections, so that a flood from other addresses cannot interrupt a TLS handshake.
  std::optional<Entry> TakeOldestConnection(ClientKey client);
  // Removes and returns the oldest connection that has had a response.
  std::optional<Entry> TakeServedConnection();

 private:
  // Requires mutex_.
  std::optional<Entry> TakeConnection(ClientKey client, uint64_t id);

  std::mutex mutex_;
  uint64_t last_id_ = 0;
  size_t connection_count_ = 0;
  std::map<ClientKey, std::map<uint64_t, Entry>> entries_by_client_;  // No inner map is empty.
  std::map<uint64_t, ClientKey> served_clients_by_id_;
};

}  // namespace spantree
