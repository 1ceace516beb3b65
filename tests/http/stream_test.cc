// Streams and slow transfers when a client, a name lookup or the link fails to keep up.
#include <gmock/gmock.h>

#include <future>

#include "graph/site_names.h"
#include "http/fake_api.h"
#include "http/raw_connection.h"

namespace spantree {
namespace {

using namespace std::chrono_literals;
using testing::StartsWith;

class StreamTest : public testing::Test {
 protected:
  void AddNamedChange(size_t link_count) {
    std::vector<Link> links(link_count);
    links.back().site_a = HashSiteName("Town");
    api.Modify([&](FakeApi::State& state) {
      state.changes.push_back({.version = Version(1), .added = links});
    });
  }

  FakeApi api;
};

TEST_F(StreamTest, ClosedExportIsCancelled) {
  std::promise<void> cancellation;
  api.Modify([&](FakeApi::State& state) {
    for (uint64_t id = 0; id < 1'000'000; ++id) state.links[LinkId(id)] = {LinkId(id)};
    state.links_per_page = 10'000;
    state.inject_error = [&](std::string_view method) {
      if (method == "CancelExport") cancellation.set_value();
      return std::optional<Error>();
    };
  });
  const auto server = api.StartServer();
  RawConnection(*server).SendRequest("GET /v1/tree/links");
  EXPECT_EQ(cancellation.get_future().wait_for(60s), std::future_status::ready);
}

TEST_F(StreamTest, WatchRetriesANameLookup) {
  AddNamedChange(1);
  api.Modify([](FakeApi::State& state) {
    state.inject_error = [lookup_count = 0,
                          read_count = 0](std::string_view method) mutable -> std::optional<Error> {
      if (method == "CallCatalog" && ++lookup_count <= 2) return Error{wire::UNAVAILABLE};
      if (method == "ReadChanges" && ++read_count > 1) return Error{wire::HISTORY_TRUNCATED};
      return std::nullopt;
    };
  });
  const auto server = api.StartServer();
  EXPECT_THAT(RawConnection(*server).Call("GET /v1/watch?from_version=0&names=true"),
              StartsWith(R"(200 {"from_version":0,"version":1,)"));
}

TEST_F(StreamTest, FailedNameLookupForALongLineGivesAnErrorLine) {
  AddNamedChange(20'000);
  api.FailCalls("CallCatalog", wire::UNAVAILABLE);
  const auto server = api.StartServer({.watch_retry_timeout = 0s});
  EXPECT_THAT(RawConnection(*server).Call("GET /v1/watch?from_version=0&names=true"),
              StartsWith(R"(200 {"error":{"code":"unavailable")"));
}

TEST_F(StreamTest, BodyThatMakesProgressMayExceedTheTransferTimeout) {
  const auto server = api.StartServer({.transfer_timeout = 3s});
  const std::string part(256 << 10, ' ');
  const std::string end = R"({"updates":[{"op":"delete","link_id":1}]})";
  RawConnection connection(*server);
  connection.Send(fmt::format("POST /v1/updates HTTP/1.1\r\nContent-Length: {}\r\n\r\n{}",
                              25 * part.size() + end.size(), end));
  for (int index = 0; index < 25; ++index) {
    std::this_thread::sleep_for(200ms);
    connection.Send(part);
  }
  EXPECT_THAT(connection.Receive(), StartsWith("200"));
}

TEST_F(StreamTest, NameLookupAndWriteShareOneTimeout) {
  std::promise<void> response;
  api.Modify([&](FakeApi::State& state) {
    state.inject_error = [future = response.get_future().share()](std::string_view method) {
      if (method == "Write") future.wait_for(30s);
      return std::optional<Error>();
    };
  });
  const auto server = api.StartServer({.call_sequence_timeout = 100ms});
  EXPECT_THAT(RawConnection(*server).Call("POST /v1/updates?names=true",
                                          "link_id,site_a,site_b,cost\n1,L’Aquila,Roma,1\n",
                                          "Content-Type: text/csv\r\n"),
              StartsWith(R"(504 {"error":{"code":"outcome_unknown")"));
  response.set_value();
}

}  // namespace
}  // namespace spantree
