// What all connections of a server share. Every member is immutable or thread-safe.
#pragma once

#include <array>
#include <atomic>
#include <boost/asio/thread_pool.hpp>
#include <utility>

#include "http/http_options.h"
#include "http/reservation.h"

namespace spantree {

struct HttpCounters : ResourceGauges {
  std::atomic<uint64_t> active_request_count = 0;
  std::atomic<uint64_t> excess_connection_count = 0;  // Open only to be told of the limit.
  std::atomic<uint64_t> acknowledged_update_count = 0;
  std::atomic<uint64_t> local_query_count = 0;
  std::atomic<uint64_t> forwarded_query_count = 0;
  std::array<std::atomic<uint64_t>, 600> response_counts{};  // Indexed by status code.
};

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
