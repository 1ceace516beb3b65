// Gets a node's id and first map: from its data directory, or else from the seeds.
#pragma once

#include "cluster/control/join_protocol.h"
#include "cluster/control/membership_file.h"
#include "http/http_options.h"
#include "net/node_runtime.h"

namespace spantree {

// Distinct from other failures, so that a supervisor can be told not to restart the node.
inline constexpr int kRemovedExitStatus = 3;

// `spantree cluster up` has only the digests of the cluster's tokens. It passes its nodes a random
// token in this environment variable, which they accept as an admin token until they have joined.
inline constexpr const char* kInitTokenVariable = "SPANTREE_INIT_TOKEN";

class RemovedError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

// Blocks until the node is a member. Meanwhile it serves HTTP with `http_options`, and calls
// `on_wait` many times a second. A confirmed result is durable. Throws InputError if the cluster
// refuses the node.
Membership LoadMembership(NodeRuntimeOptions options, const HttpServerOptions& http_options,
                          wire::JoinRequest identity, Duration founding_delay, const Task& on_wait);

}  // namespace spantree
