#include "security/socket_stream.h"

#include <gtest/gtest.h>

#include <boost/asio/io_context.hpp>

#include "io/temporary_directory.h"
#include "security/authority_directory.h"
#include "security/node_security.h"

namespace spantree {
namespace {

namespace asio = boost::asio;
using asio::ip::tcp;

// The parameter is whether the streams use TLS.
class ArrivalTimeTest : public testing::TestWithParam<bool> {
 protected:
  void SetUp() override {
    tcp::acceptor acceptor(io_context, {asio::ip::address_v4::loopback(), 0});
    client.socket().connect(acceptor.local_endpoint());
    acceptor.accept(server.socket());
    server.EnableArrivalTime();
    if (!GetParam()) return;
    const TemporaryDirectory directory;
    const auto host_directory = InitializeAuthority(directory.path(), {"localhost"})[0];
    client.StartTls(std::make_unique<TlsSession>(LoadClientTlsContext(host_directory / "ca.crt"),
                                                 TlsSession::Side::kClient),
                    kExpectSuccess);
    server.StartTls(std::make_unique<TlsSession>(LoadHttpsTlsContext(host_directory),
                                                 TlsSession::Side::kServer),
                    kExpectSuccess);
    RunOperations();
  }

  void RunOperations() {
    io_context.restart();
    io_context.run();
  }

  void SendText(std::string_view text) {
    client.WriteAll(std::array{asio::const_buffer(text.data(), text.size())}, kExpectSuccess);
    RunOperations();
  }

  char ReadByte() {
    char byte = 0;
    server.async_read_some(asio::buffer(&byte, 1), kExpectSuccess);
    RunOperations();
    return byte;
  }

  static constexpr auto kExpectSuccess = [](SocketStream::ErrorCode error, size_t = 0) {
    EXPECT_FALSE(error) << error.message();
  };

  asio::io_context io_context;
  SocketStream client{tcp::socket(io_context)};
  SocketStream server{tcp::socket(io_context)};
};

// With TLS, the second byte is in the session, and the socket is empty.
TEST_P(ArrivalTimeTest, IsKeptUntilAllInputIsRead) {
  EXPECT_FALSE(server.arrival_time());
  SendText("ab");
  EXPECT_EQ(ReadByte(), 'a');
  const auto arrival_time = server.arrival_time();
  EXPECT_TRUE(arrival_time);
  server.ResetArrivalTimeIfDrained();
  EXPECT_EQ(ReadByte(), 'b');
  EXPECT_EQ(server.arrival_time(), arrival_time);
  server.ResetArrivalTimeIfDrained();
  EXPECT_FALSE(server.arrival_time());
}

INSTANTIATE_TEST_SUITE_P(WithAndWithoutTls, ArrivalTimeTest, testing::Bool());

}  // namespace
}  // namespace spantree
