// What all connections of a server share. Every member is immutable or thread-safe.
#pragma once

#include <atomic>
#include <boost/asio/thread_pool.hpp>
#include <utility>

#include "http/http_counters.h"
#include "http/http_options.h"

namespace spantree {

struct ServerContext {
  HttpServerOptions options;
  Api& api;
  std::function<void(Task)> post_to_api;
  LocalQueryFunction try_answer_locally;
  HttpCounters counters;
  std::atomic<bool> is_draining = false;
  // Parses and encodes large messages, so that small requests do not wait behind them.
  boost::asio::thread_pool bulk_pool{options.thread_count};
};

}  // namespace spantree
