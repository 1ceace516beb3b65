#include "server/port_probes.h"

#include <utility>

#include <boost/asio/co_spawn.hpp>
#include <boost/asio/detached.hpp>
#include <boost/asio/ip/tcp.hpp>

#include "client/http_connection.h"
#include "graph/check.h"

namespace spantree {

void CheckPortIsFree(uint16_t port) {
  boost::asio::io_context io_context;
  try {
    const boost::asio::ip::tcp::acceptor acceptor(
        io_context, {boost::asio::ip::make_address(kLoopbackAddress), port}, /*reuse_addr=*/true);
  } catch (const boost::system::system_error& error) {
    throw InputError(fmt::format("cannot listen on port {}: {}; choose another --base-port", port,
                                 error.code().message()));
  }
}

bool IsNodeReady(uint16_t http_port, const TlsContext& tls) {
  boost::asio::io_context io_context;
  HttpConnection connection(io_context, {kLoopbackAddress, http_port, tls});
  const HttpRequest request{.target = "/healthz"};
  bool is_ready = false;
  const auto check_health = [&]() -> boost::asio::awaitable<void> {
    const Result<HttpResponse> response =
        co_await connection.Send(request, std::chrono::seconds(1));
    is_ready = response && response->status == 200;
    connection.Close();
  };
  boost::asio::co_spawn(io_context, check_health(), boost::asio::detached);
  io_context.run();
  return is_ready;
}

}  // namespace spantree
