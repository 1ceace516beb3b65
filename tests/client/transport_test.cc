#include <gtest/gtest.h>

#include <boost/asio/ip/tcp.hpp>

#include "client/blocking_call.h"
#include "client/client.h"
#include "http/fake_api.h"

namespace spantree {
namespace {

namespace asio = boost::asio;
using asio::ip::tcp;
using namespace std::chrono_literals;

Result<QueryResults> ReadTotal(asio::io_context& io_context, const ClientOptions& options) {
  Client client(io_context, options);
  return RunUntilComplete<QueryResults>(io_context, [&](auto callback) {
    client.AnswerQueries({TotalQuery{}}, std::move(callback));
  });
}

TEST(TransportTest, ConnectTimeoutEndsOnceAnyClientOfTheOptionsHasConnected) {
  asio::io_context io_context;
  // A bound socket that does not listen keeps other processes from being assigned its port.
  tcp::socket reservation(io_context, tcp::v4());
  reservation.set_option(tcp::socket::reuse_address(true));
  reservation.bind({asio::ip::address_v4::loopback(), 0});
  const uint16_t port = reservation.local_endpoint().port();
  FakeApi api;
  auto server = api.StartServer({.port = port});
  const ClientOptions options{.endpoints = {GetEndpoint(*server)}, .connect_timeout = 0ms};
  ASSERT_TRUE(ReadTotal(io_context, options));

  server.reset();
  asio::steady_timer timer(io_context, 50ms);
  timer.async_wait([&](auto) { server = api.StartServer({.port = port}); });
  EXPECT_TRUE(ReadTotal(io_context, options));
}

}  // namespace
}  // namespace spantree
