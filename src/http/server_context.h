// What all connections of a server share. Every member is immutable or thread-safe.
#pragma once

#include <atomic>
#include <boost/asio/thread_pool.hpp>
#include <utility>

#include "http/anonymous_connections.h"
#include "http/change_cache.h"
#include "http/http_counters.h"
#include "http/http_options.h"
#include "http/look_alike_cache.h"
#include "http/permit_queue.h"
#include "http/version_floor.h"

namespace spantree {

struct ServerContext {
  HttpServerOptions options;
  Api& api;
  std::function<void(Task)> post_to_api;
  LocalQueryFunction try_answer_locally;
  HttpCounters counters;
  AnonymousConnections anonymous_connections;
  std::atomic<bool> is_draining = false;
  NodeVersionFloor version_floor;
  // Used on the Api's thread, whose callbacks may outlive the server.
  std::shared_ptr<ChangeCache> change_cache =
      std::make_shared<ChangeCache>(options.max_change_bytes);
  LookAlikeCache look_alike_cache;
  // Paths wait here and not at the forest replica, which cannot tell that a client has left.
  std::shared_ptr<PermitQueue> short_path_queue =
      std::make_shared<PermitQueue>(/*permit_count=*/16, /*max_waiting_count=*/512);
  std::shared_ptr<PermitQueue> long_path_queue =
      std::make_shared<PermitQueue>(/*permit_count=*/2, /*max_waiting_count=*/512);
  // They parse and encode large messages, so that small requests do not wait behind them. Indexed
  // by RequestClass. The streams' threads also bound the load that streams put on the event loops.
  std::array<boost::asio::thread_pool, kRequestClassCount> bulk_pools = {
      boost::asio::thread_pool(options.thread_count),
      boost::asio::thread_pool(options.thread_count),
      boost::asio::thread_pool((options.thread_count + 1) / 2)};
};

}  // namespace spantree
