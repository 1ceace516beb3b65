#pragma once

#include <atomic>
#include <memory>
#include <optional>
#include <vector>

#include "client/endpoint.h"
#include "format/content_types.h"
#include "format/read_options.h"
#include "graph/ids.h"
#include "io/result.h"
#include "io/runtime.h"

namespace spantree {

// The server remembers the versions of this many requests per session.
inline constexpr size_t kMaxPipelinedWrites = 32;

struct ClientOptions {
  // A read goes to the responsive endpoint with the fewest pending requests, a write to the first
  // responsive one, because requests that arrive out of order have to wait.
  std::vector<Endpoint> endpoints;
  // Reads use the endpoints after this many only while none of these is responsive.
  size_t preferred_endpoint_count = SIZE_MAX;
  // Distributes writes like reads. For large requests, whose parsing would saturate one node.
  bool distribute_writes = false;
  size_t max_pipelined_writes = kMaxPipelinedWrites;
  // Each needs a connection.
  size_t max_concurrent_reads = 256;
  // Consecutive reads with equal options that wait for a connection share a request, which saves
  // the node two packets per read (journal/client-requests.md). It is off because a read then waits
  // for unrelated ones. Turn it on, with max_concurrent_reads near 2, if packets saturate the
  // nodes.
  bool coalesces_reads = false;
  UpdateEncoding update_encoding = UpdateEncoding::kBinary;
  // The initial version floor.
  std::optional<Version> min_version;
  Consistency consistency = Consistency::kLinearizable;
  // All reads of the tree answer at this snapshot, whatever the floor is. Other reads are refused.
  std::optional<Version> at_version;

  // A small request moves to another endpoint after this long without a response. The timeout grows
  // with the request's size and each time that it expires.
  Duration attempt_timeout = std::chrono::milliseconds(400);
  Duration max_attempt_timeout = std::chrono::seconds(30);
  // A call fails when its attempts have failed for this long.
  Duration retry_timeout = std::chrono::seconds(60);
  // Replaces `retry_timeout` if every endpoint has been tried, and none has accepted a connection.
  Duration connect_timeout = std::chrono::seconds(3);
  // Shared by all clients that have a copy of these options.
  std::shared_ptr<std::atomic<bool>> has_connected = std::make_shared<std::atomic<bool>>(false);
  // Shared in the same way. Once Client::AbortCalls has set it, no client starts an attempt.
  std::shared_ptr<std::atomic<bool>> is_aborted = std::make_shared<std::atomic<bool>>(false);

  // If set, it is called for each failed attempt of a write or a query, retried or not.
  std::function<void(const Error&)> on_attempt_error;
};

}  // namespace spantree
