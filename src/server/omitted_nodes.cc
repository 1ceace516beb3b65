#include "server/omitted_nodes.h"

#include <fmt/ranges.h>

#include <boost/asio/co_spawn.hpp>
#include <boost/asio/detached.hpp>

#include "client/http_connection.h"
#include "graph/check.h"

namespace spantree {
namespace {

constexpr Duration kProbeTimeout = std::chrono::seconds(2);
// Below the usual limit of file descriptors.
constexpr int kConcurrentProbeCount = 256;

// The request has no token, and the reply can only cause a refusal. So no CA file is needed.
boost::asio::awaitable<bool> IsServing(boost::asio::io_context& io_context,
                                       const wire::NodeInfo& node, const wire::RecoveryPlan& plan) {
  if (node.http_url().empty()) co_return false;
  Endpoint endpoint = ParseEndpoints(node.http_url()).front();
  if (endpoint.tls) endpoint.tls = CreateUnverifiedTlsContext();
  HttpConnection connection(io_context, std::move(endpoint));
  const HttpRequest request{.target = "/healthz"};
  const Result<HttpResponse> response = co_await connection.Send(request, kProbeTimeout);
  connection.Close();
  co_return response && response->status == 200 &&
      response->cluster_id == plan.history().cluster_id() &&
      response->generation_id != plan.generation_id();
}

}  // namespace

void CheckOmittedNodesAreStopped(const wire::RecoveryPlan& plan) {
  if (plan.has_only_new_addresses()) return;
  boost::asio::io_context io_context(1);
  std::vector<std::string> serving_urls;
  int next_index = 0;
  const auto probe_nodes = [&]() -> boost::asio::awaitable<void> {
    while (next_index < plan.removed_nodes_size()) {
      const wire::NodeInfo& node = plan.removed_nodes(next_index++);
      if (co_await IsServing(io_context, node, plan)) serving_urls.push_back(node.http_url());
    }
  };
  for (int index = 0; index < kConcurrentProbeCount; ++index) {
    boost::asio::co_spawn(io_context, probe_nodes(), boost::asio::detached);
  }
  io_context.run();
  if (serving_urls.empty()) return;
  throw InputError(fmt::format(
      "the cluster still serves at {}, which the plan omits, so a recovery would start a second "
      "cluster. Start the survivors, and they rejoin it. To recover nevertheless, stop those nodes "
      "first; to make an independent copy, give every survivor a --new-address",
      fmt::join(serving_urls, ", ")));
}

}  // namespace spantree
