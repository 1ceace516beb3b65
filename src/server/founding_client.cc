#include "server/founding_client.h"

#include "client/blocking_call.h"
#include "client/client.h"
#include "cluster/control/join_protocol.h"

namespace spantree {

Result<boost::json::value> FoundingClient::RequestFounding(const Endpoint& endpoint) const {
  boost::asio::io_context io_context(1);
  // The node answers within two calls to the first seed.
  Client client(io_context, {.endpoints = {endpoint},
                             .attempt_timeout = 3 * kJoinCallTimeout,
                             .retry_timeout = Duration::zero()});
  return RunUntilComplete<boost::json::value>(io_context, [&](const auto& callback) {
    client.SendRequest("POST", fmt::format("/v1/admin/init?request_id={}", request_id_), "",
                       callback);
  });
}

}  // namespace spantree
