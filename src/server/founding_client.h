// The client side of founding, for `spantree cluster init` and `spantree cluster up`.
#pragma once

#include <boost/json/value.hpp>
#include <random>

#include "client/endpoint.h"
#include "io/result.h"

namespace spantree {

// All attempts of one instance have the same request id.
class FoundingClient {
 public:
  // Blocks for one attempt. Returns {"cluster_id"} once the node at `endpoint` is a member of the
  // cluster that this instance has founded. UNAVAILABLE says what the founding waits for, and any
  // other error is final.
  Result<boost::json::value> RequestFounding(const Endpoint& endpoint) const;

 private:
  const uint32_t request_id_ = std::random_device()();
};

}  // namespace spantree
