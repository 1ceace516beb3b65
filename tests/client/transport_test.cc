#include <gtest/gtest.h>

#include <boost/asio/ip/tcp.hpp>

#include "client/blocking_call.h"
#include "client/client.h"
#include "format/random_updates.h"
#include "http/fake_api.h"

namespace spantree {
namespace {

namespace asio = boost::asio;
using asio::ip::tcp;
using namespace std::chrono_literals;

// Each takes 33 bytes.
std::vector<Update> MakePuts(size_t count) {
  return std::vector(count, Update::MakePut(MakeLink(1, 2, 3, "4")));
}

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

TEST(TransportTest, LargeWritesArePipelinedOnlyAfterAnAcknowledgement) {
  FakeApi api;
  const auto server = api.StartServer();
  api.Modify([](FakeApi::State& state) {
    state.inject_error = [&state, count = 0](std::string_view method) mutable {
      if (method != "Acknowledge" || ++count > 3) return std::optional<Error>();
      EXPECT_EQ(state.updates.size(), kUpdatesPerBatch);
      return std::optional(Error{wire::OUTCOME_UNKNOWN});
    };
  });
  asio::io_context io_context;
  Client client(io_context, {.endpoints = {GetEndpoint(*server)}});
  const std::vector<Update> updates = MakePuts(kUpdatesPerBatch);
  for (int index = 0; index < 3; ++index) {
    client.Write(updates, [](const Result<VersionRange>& range) { EXPECT_TRUE(range); });
  }
  io_context.run();
  EXPECT_EQ(api.GetState().updates.size(), 3 * kUpdatesPerBatch);
}

// Refuses the first attempt of sequence 2, and defers sequence 1 until ReleaseFirstWrite.
class DeferringApi : public FakeApi {
 public:
  void Write(WriteRequest request, Callback<VersionRange> callback) override {
    if (request.sequence == 2 && !std::exchange(has_refused_, true))
      return callback(Error{wire::OVERLOADED, "injected"});
    if (is_released_) return FakeApi::Write(std::move(request), std::move(callback));
    deferred_write_ = [=, this] { FakeApi::Write(request, callback); };
  }

  void ReleaseFirstWrite() {
    Modify([this](State& /*state*/) {
      is_released_ = true;
      if (deferred_write_) std::exchange(deferred_write_, nullptr)();
    });
  }

 private:
  bool has_refused_ = false;
  bool is_released_ = false;
  Task deferred_write_;
};

TEST(TransportTest, AcknowledgementOfAnEarlierWriteRestartsAnExpiredRetryTimeout) {
  DeferringApi api;
  const auto server = api.StartServer();
  asio::io_context io_context;
  Client client(io_context, {.endpoints = {GetEndpoint(*server)},
                             .attempt_timeout = 20s,
                             .retry_timeout = 0s,
                             .on_attempt_error = [&](const Error&) { api.ReleaseFirstWrite(); }});
  for (int index = 0; index < 2; ++index) {
    client.Write(MakePuts(1), [](const Result<VersionRange>& range) { EXPECT_TRUE(range); });
  }
  io_context.run();
  EXPECT_EQ(api.GetState().updates.size(), 2);
}

// The delay stands for a proxy that buffers the upload.
TEST(TransportTest, LargeWriteStartsWithATimeoutThatSufficedForThePreviousOne) {
  FakeApi api;
  const auto server = api.StartServer();
  asio::io_context io_context;
  Client client(io_context, {.endpoints = {GetEndpoint(*server)}});
  const auto count_retries = [&](Duration delay) {
    api.Modify([delay](FakeApi::State& state) {
      state.inject_error = [delay](std::string_view method) {
        if (method == "Write") std::this_thread::sleep_for(delay);
        return std::optional<Error>();
      };
    });
    const uint64_t previous_count = client.GetRetryCount();
    EXPECT_TRUE(RunUntilComplete<VersionRange>(
        io_context, [&](auto callback) { client.Write(MakePuts(2500), std::move(callback)); }));
    return client.GetRetryCount() - previous_count;
  };
  EXPECT_GT(count_retries(1000ms), 0);
  EXPECT_EQ(count_retries(600ms), 0);
}

}  // namespace
}  // namespace spantree
