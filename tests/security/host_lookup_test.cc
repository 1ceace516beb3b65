#include "security/host_lookup.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <boost/asio/co_spawn.hpp>
#include <boost/asio/local/connect_pair.hpp>
#include <boost/asio/local/stream_protocol.hpp>
#include <boost/asio/use_awaitable.hpp>
#include <boost/asio/write.hpp>

namespace spantree {
namespace {

namespace asio = boost::asio;
using LocalSocket = asio::local::stream_protocol::socket;

// Asio delivers the queued event of a closed socket to the descriptor that reuses its state.
TEST(HostLookupTest, EventOfAClosedSocketDoesNotEndTheLookup) {
  for (int last_byte = 1; last_byte <= 20; ++last_byte) {
    asio::io_context io_context(1);
    HostLookup lookup(io_context);
    std::array sockets = {LocalSocket(io_context), LocalSocket(io_context)};
    asio::local::connect_pair(sockets[0], sockets[1]);
    std::optional<HostAddresses> result;
    const auto close_sockets_and_resolve = [&]() -> asio::awaitable<void> {
      co_await sockets[0].async_wait(LocalSocket::wait_read, asio::use_awaitable);
      for (LocalSocket& socket : sockets) socket.close();
      // Only getaddrinfo parses the short form, and it needs no name server for it.
      const std::string host = "127." + std::to_string(last_byte);
      result = co_await lookup.ResolveHost(host);
    };
    asio::co_spawn(io_context, close_sockets_and_resolve, [](const std::exception_ptr&) {});
    io_context.poll();
    asio::write(sockets[1], asio::buffer("a"));
    asio::write(sockets[0], asio::buffer("b"));
    io_context.run();

    ASSERT_TRUE(result.has_value());
    EXPECT_FALSE(result->error);
    EXPECT_THAT(
        result->addresses,
        testing::ElementsAre(asio::ip::make_address("127.0.0." + std::to_string(last_byte))));
  }
}

}  // namespace
}  // namespace spantree
