// Access control, the limits of docs/limits.md, and draining.
#include <gmock/gmock.h>

#include <deque>
#include <latch>
#include <list>
#include <thread>

#include "format/json_responses.h"
#include "http/fake_api.h"
#include "http/raw_connection.h"

namespace spantree {
namespace {

using namespace std::chrono_literals;
using testing::AllOf;
using testing::HasSubstr;
using testing::StartsWith;

constexpr std::string_view kUpdate = "op,link_id\ndelete,1\n";

std::string AnnounceBody(RawConnection& connection, size_t byte_count,
                         std::string_view request_line = "POST /v1/updates") {
  connection.Send(fmt::format("{} HTTP/1.1\r\nExpect: 100-continue\r\nContent-Length: {}\r\n\r\n",
                              request_line, byte_count));
  return connection.Receive();
}

std::string GetStatusCode(const HttpServer& server, std::string_view request_line,
                          std::string_view headers) {
  return RawConnection(server).Call(request_line, "", headers).substr(0, 3);
}

// Each has received the start of its response, and reads nothing.
std::list<RawConnection> StallReaders(const HttpServer& server, size_t reader_count,
                                      std::string_view request_line) {
  std::list<RawConnection> readers;
  while (readers.size() < reader_count) {
    readers.emplace_back(server).SendRequest(request_line);
    readers.back().WaitUntilReadable();
  }
  return readers;
}

// Each has sent a permitted write, so it is neither anonymous nor a reader.
std::deque<RawConnection> ConnectWriters(const HttpServer& server, size_t writer_count,
                                         uint8_t client_number = 1) {
  std::deque<RawConnection> writers;
  while (writers.size() < writer_count) {
    EXPECT_THAT(writers.emplace_back(server, client_number).Call("POST /v1/sessions"),
                StartsWith("200"));
  }
  return writers;
}

class AdmissionTest : public testing::Test {
 protected:
  // Its text of about 12 MB exceeds the socket buffers of a client that does not read.
  void AddLargeChange() {
    api.Modify([](FakeApi::State& state) {
      state.changes.push_back({.version = Version(1), .added = std::vector<Link>(250'000)});
    });
  }

  FakeApi api;
};

TEST_F(AdmissionTest, EachTokenGrantsItsLevelAndTheLowerOnes) {
  // Literal, so that a change of the stored format fails this test.
  const std::string digests =
      "format version 1\n"
      "read f0fd6c09405cb6d3707d04067d8509cb924e62ae66fa02067c2bc467b0d721e4\n"
      "write b88e117d6ff6a2eefae99962014afd336c9c71387fe4509bd808b35e02dfc29d\n"
      "admin 16175223c8ddce5ace0493c948569c211b03c4c6bb3d3e484434999448cffe01\n";
  const auto server =
      api.StartServer({.tokens = Reloadable(std::make_shared<TokenTable>(digests))});
  const std::map<std::string, std::string> expected_statuses = {
      {"", "200 401 401 401"},
      {"Bearer", "200 401 401 401"},
      {"Bearer read-secre", "200 401 401 401"},
      {"Basic admin-secret", "200 401 401 401"},
      {"Bearer " + digests.substr(digests.find("read ") + 5, 64), "200 401 401 401"},
      {"Bearer read-secret", "200 404 200 403"},
      {"bearer write-secret", "200 404 200 200"},
      {"Bearer admin-secret", "200 404 200 200"}};
  for (const auto& [authorization, expected] : expected_statuses) {
    std::string statuses;
    for (const char* line : {"GET /healthz", "GET /v2", "GET /v1/%74ree", "POST /v1/sessions"}) {
      statuses += " " + GetStatusCode(*server, line, "Authorization: " + authorization + "\r\n");
    }
    EXPECT_EQ(statuses.substr(1), expected) << authorization;
  }
  EXPECT_EQ(api.GetState().session_count, 2);

  RawConnection writer(*server), prober(*server);
  EXPECT_THAT(AnnounceBody(writer, 100), StartsWith("401"));
  EXPECT_EQ(writer.GetHeader("WWW-Authenticate"), "Bearer");
  EXPECT_THAT(AnnounceBody(prober, 100, "GET /healthz"), HasSubstr("takes no body"));
}

TEST_F(AdmissionTest, RefusesOtherOriginsAndUnknownDomainNames) {
  const auto server = api.StartServer({.allowed_hosts = {"db.example.com"}});
  const std::map<std::string, std::string> expected_statuses = {
      {"Host: localhost:8000", "200"},
      {"Host: 10.1.2.3", "200"},
      {"Host: [::ffff:10.1.2.3]:80", "200"},
      {"Host: DB.example.com:80", "200"},
      {"Host: localhost:80\r\nOrigin: http://localhost:80\r\nSec-Fetch-Site: same-origin", "200"},
      {"Host: localhost:80\r\nSec-Fetch-Site: none", "200"},
      {"Host: localhost:80\r\nOrigin: http://localhost:81", "403"},
      {"Host: localhost:80\r\nOrigin: http://a.localhost:80", "403"},
      {"Host: localhost:80\r\nOrigin: null", "403"},
      {"Host: node\r\nOrigin: https://proxy.example.org\r\nSec-Fetch-Site: same-origin", "200"},
      {"Host: node\r\nOrigin: http://db.example.com\r\nX-Requested-With: fetch", "200"},
      {"Host: node\r\nOrigin: http://db.example.com", "403"},
      {"Host: node\r\nOrigin: http://example.org\r\nX-Requested-With: fetch", "403"},
      {"Host: node\r\nOrigin: http://b\r\nX-Requested-With: a\r\nSec-Fetch-Site: same-site", "403"},
      {"Host: localhost:80\r\nSec-Fetch-Site: cross-site", "403"},
      {"Host: localhost:80\r\nSec-Fetch-Site: same-site", "403"},
      {"Host: example.org:80\r\nOrigin: http://example.org:80", "403"},
      {"Host: 127.0.0.1.example.org", "403"},
      {"Host: a.db.example.com", "403"}};
  for (const auto& [headers, expected] : expected_statuses) {
    for (const char* line : {"GET /v1/tree", "POST /v1/sessions"}) {
      EXPECT_EQ(GetStatusCode(*server, line, headers + "\r\n"), expected) << line << headers;
    }
  }
  EXPECT_EQ(GetStatusCode(*server, "GET /healthz", "Sec-Fetch-Site: cross-site\r\n"), "200");
  EXPECT_EQ(
      GetStatusCode(*server, "GET /console/main.js", "Host: node\r\nOrigin: http://proxy\r\n"),
      "200");
}

TEST_F(AdmissionTest, LimitsAHeaderThatArrivesFieldByField) {
  const auto server = api.StartServer();
  RawConnection connection(*server);
  connection.Send("GET /healthz HTTP/1.1\r\n");
  for (int index = 0; index < 20; ++index) {
    connection.Send("Padding: " + std::string(1000, 'x') + "\r\n");
    RawConnection(*server).Call("GET /healthz");  // Lets the server's only thread read the field.
  }
  connection.Send("\r\n");
  EXPECT_THAT(connection.Receive(), AllOf(StartsWith("413"), HasSubstr("header exceeds 16384")));
}

TEST_F(AdmissionTest, LimitsChunkExtensionsTrailersAndNesting) {
  const auto server = api.StartServer();
  for (const char* prefix : {"1;a=", "0\r\nTrailer: "}) {
    RawConnection connection(*server);
    connection.Send("POST /v1/updates HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n");
    connection.Send(prefix + std::string(70'000, 'x'));
    EXPECT_THAT(connection.Receive(), StartsWith("413"));
  }
  EXPECT_THAT(
      RawConnection(*server).Call("POST /v1/updates", R"({"updates":)" + std::string(100'000, '[')),
      StartsWith("400"));
}

// Beast throws for a field value above 65,533 bytes, which must not fit into the read buffer.
TEST_F(AdmissionTest, AcceptsATrailerUpToTheLimit) {
  const auto server = api.StartServer();
  for (size_t value_bytes = 65'526; value_bytes <= 65'536; ++value_bytes) {
    RawConnection connection(*server);
    connection.Send("POST /v1/sessions HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n0\r\nA:" +
                    std::string(value_bytes, 'x') + "\r\n\r\n");
    EXPECT_THAT(connection.Receive(), StartsWith(value_bytes <= 65'527 ? "200" : "413"));
  }
}

TEST_F(AdmissionTest, EnforcesByteAndConnectionLimits) {
  const auto limited = api.StartServer({.max_connections = 3,
                                        .max_body_bytes = 100,
                                        .max_buffered_bytes = 150,
                                        .max_updates_body_bytes = 100});
  std::deque<RawConnection> writers = ConnectWriters(*limited, 3);
  EXPECT_THAT(RawConnection(*limited).Receive(), HasSubstr("maximum of 3 connections"));
  EXPECT_EQ(AnnounceBody(writers[0], 100), "100 ");
  EXPECT_THAT(AnnounceBody(writers[1], 100), StartsWith("429"));
  EXPECT_THAT(AnnounceBody(writers[2], 101), StartsWith("413"));
}

TEST_F(AdmissionTest, OnlyBodiesWithUpdatesHaveTheHigherLimit) {
  const auto server = api.StartServer();
  const auto announce_body = [&](size_t byte_count, std::string_view request_line) {
    RawConnection connection(*server);
    return AnnounceBody(connection, byte_count, request_line);
  };
  EXPECT_THAT(announce_body((32 << 20) + 1, "POST /v1/queries"), HasSubstr("exceeds 33554432"));
  for (const char* request_line : {"POST /v1/updates", "POST /v1/what-if"}) {
    EXPECT_THAT(announce_body((256 << 20) + 1, request_line), HasSubstr("exceeds 268435456"));
    EXPECT_EQ(announce_body(256 << 20, request_line), "100 ");
  }
}

TEST_F(AdmissionTest, LargestBodyLeavesBufferedBytesToOtherWritesOfItsClient) {
  const auto server = api.StartServer();
  RawConnection first(*server), second(*server), third(*server);
  EXPECT_EQ(AnnounceBody(first, 256 << 20), "100 ");
  EXPECT_EQ(AnnounceBody(second, 32 << 20), "100 ");
  EXPECT_THAT(AnnounceBody(third, 256 << 20), StartsWith("429"));
}

TEST_F(AdmissionTest, ChunkedBodyHasTheLimitOfItsRoute) {
  const auto server = api.StartServer({.max_body_bytes = 10, .max_updates_body_bytes = 20});
  const auto post_chunk = [&](std::string_view path, std::string_view body) {
    RawConnection connection(*server);
    connection.Send(
        fmt::format("POST {} HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n{:x}\r\n{}\r\n0\r\n\r\n",
                    path, body.size(), body));
    return connection.Receive();
  };
  EXPECT_THAT(post_chunk("/v1/updates", "op,link_id\ndelete,1\n"), StartsWith("200"));
  EXPECT_THAT(post_chunk("/v1/updates", "op,link_id\ndelete,12\n"), StartsWith("413"));
  EXPECT_THAT(post_chunk("/v1/queries", R"({"queries":[]})"), StartsWith("413"));
}

TEST_F(AdmissionTest, CountsResponsesAgainstTheByteLimit) {
  const auto limited = api.StartServer({.max_buffered_bytes = 100'000});
  std::string json = R"({"queries":[{"type":"total"})";
  for (int i = 0; i < 2'000; ++i) json += R"(,{"type":"total"})";
  RawConnection reader(*limited);
  EXPECT_THAT(reader.Call("POST /v1/queries", json + "]}"), StartsWith("429"));
  EXPECT_THAT(reader.Call("GET /metrics"), HasSubstr("buffered_bytes 0\n"));
}

TEST_F(AdmissionTest, ClosesSilentConnections) {
  const auto idle_server = api.StartServer({.idle_timeout = 10ms});
  RawConnection idle(*idle_server);
  EXPECT_THAT(idle.Call("GET /healthz"), StartsWith("200"));
  EXPECT_EQ(idle.Receive(), "end of stream");
  const auto transfer_server = api.StartServer({.transfer_timeout = 10ms});
  RawConnection stalled(*transfer_server);
  stalled.Send("POST /v1/updates HTTP/1.1\r\nContent-Length: 10\r\n\r\nop");
  EXPECT_EQ(stalled.Receive(), "end of stream");
}

TEST_F(AdmissionTest, OneAddressLeavesAQuarterOfEachLimitToOthers) {
  const auto server = api.StartServer({.max_connections = 4, .max_buffered_bytes = 400});
  std::deque<RawConnection> writers = ConnectWriters(*server, 3);
  RawConnection fourth(*server);
  EXPECT_THAT(fourth.Receive(), AllOf(StartsWith("429"), HasSubstr("4 connections")));
  EXPECT_EQ(AnnounceBody(writers[0], 300), "100 ");
  EXPECT_THAT(AnnounceBody(writers[1], 1), HasSubstr("400 buffered bytes"));
  RawConnection other_client(*server, 2);
  EXPECT_EQ(AnnounceBody(other_client, 100), "100 ");
}

TEST_F(AdmissionTest, ClosesConnectionsFarAboveTheLimitWithoutAResponse) {
  const auto server = api.StartServer({.max_connections = 1});
  const std::deque<RawConnection> admitted = ConnectWriters(*server, 1);
  std::list<RawConnection> refused;
  while (refused.emplace_back(*server).Receive().starts_with("429")) ASSERT_LT(refused.size(), 200);
  EXPECT_GT(refused.size(), 64);
}

TEST_F(AdmissionTest, EvictsTheOldestAnonymousConnectionOfTheAddressWithTheMost) {
  const auto server =
      api.StartServer({.thread_count = 3, .max_connections = 8, .header_timeout = 1h});
  std::deque<RawConnection> writers = ConnectWriters(*server, 2, /*client_number=*/2);
  RawConnection slow_client(*server, 3);
  std::deque<RawConnection> silent_connections;
  while (silent_connections.size() < 25) silent_connections.emplace_back(*server, 2);
  // The address has room for 4 of them, and the node for one more connection.
  for (size_t index = 0; index < 21; ++index)
    EXPECT_EQ(silent_connections[index].Receive(), "end of stream");
  RawConnection first_prober(*server, 4), second_prober(*server, 5);
  EXPECT_EQ(silent_connections[21].Receive(), "end of stream");
  for (RawConnection* connection : {&writers[0], &writers[1], &slow_client, &first_prober,
                                    &second_prober, &silent_connections[22]}) {
    EXPECT_THAT(connection->Call("GET /healthz"), StartsWith("200"));
  }
}

TEST_F(AdmissionTest, ClosesAConnectionWithAnIncompleteHeader) {
  const auto server = api.StartServer({.idle_timeout = 1h, .header_timeout = 1s});
  RawConnection silent(*server), slow(*server);
  slow.Send("GET /healthz HTTP/1.1\r\n\r\nGET /hea");
  slow.Receive();
  EXPECT_EQ(slow.Receive(), "end of stream");
  EXPECT_EQ(silent.Receive(), "end of stream");
}

TEST_F(AdmissionTest, LimitsStreamsAndTheirMemory) {
  AddLargeChange();
  const auto server =
      api.StartServer({.max_streams = 3, .max_change_bytes = 1 << 20, .watch_retry_timeout = 1h});
  RawConnection blocked(*server), idle(*server), refused(*server);
  idle.SendRequest("GET /v1/watch?from_version=1");
  idle.WaitUntilReadable();
  blocked.SendRequest("GET /v1/watch?from_version=0");
  blocked.WaitUntilReadable();
  EXPECT_THAT(refused.Call("GET /v1/watch?from_version=0"), HasSubstr("1048576 bytes of changes"));

  const auto full_server = api.StartServer({.max_streams = 2});
  const std::list<RawConnection> watchers =
      StallReaders(*full_server, 2, "GET /v1/watch?from_version=0");
  for (const char* line : {"GET /v1/watch", "GET /v1/tree/links"}) {
    EXPECT_THAT(RawConnection(*full_server).Call(line),
                AllOf(StartsWith("429"), HasSubstr("2 watches and exports")));
  }
}

TEST_F(AdmissionTest, StalledWatchersShareOneCopyOfAChangeAndReceiveAllOfIt) {
  AddLargeChange();
  const auto server = api.StartServer();
  std::list<RawConnection> watchers = StallReaders(*server, 20, "GET /v1/watch?from_version=0");
  EXPECT_THAT(RawConnection(*server).Call("GET /metrics"),
              testing::ContainsRegex("buffered_bytes 800[0-9]{4}\n"));
  api.FailCalls("ReadChanges", wire::HISTORY_TRUNCATED);
  const std::string expected = "200 " + FormatTreeChange(api.GetState().changes[0]) +
                               FormatError({wire::HISTORY_TRUNCATED, "injected"});
  EXPECT_TRUE(watchers.front().Receive() == expected);
  EXPECT_TRUE(watchers.back().Receive() == expected);
}

TEST_F(AdmissionTest, ReadersThatExhaustTheirBytesLeaveThoseOfWriters) {
  api.Modify([](FakeApi::State& state) {
    state.links_per_page = SIZE_MAX;
    const SiteId site(UINT64_MAX);
    for (LinkId id(1); id <= LinkId(250'000); id = id + 1) state.links[id] = {id, site, site};
  });
  const auto server = api.StartServer({.max_buffered_bytes = 400});
  const std::list<RawConnection> exporters = StallReaders(*server, 1, "GET /v1/tree/links");
  EXPECT_THAT(RawConnection(*server).Call("GET /v1/tree/links").substr(0, 200),
              HasSubstr("400 buffered bytes"));
  RawConnection reader(*server), refused_reader(*server), writer(*server);
  EXPECT_EQ(AnnounceBody(reader, 300, "POST /v1/queries"), "100 ");
  EXPECT_THAT(AnnounceBody(refused_reader, 1, "POST /v1/queries"), StartsWith("429"));
  EXPECT_EQ(AnnounceBody(writer, 300), "100 ");
}

TEST_F(AdmissionTest, ReadersLeaveConnectionsToWriters) {
  // One address may have 12 connections, 9 of them for reading.
  const auto server = api.StartServer({.max_connections = 16});
  const std::list<RawConnection> readers = StallReaders(*server, 9, "GET /v1/tree");
  RawConnection excess_reader(*server), excess_watcher(*server), writer(*server);
  EXPECT_THAT(excess_reader.Call("GET /v1/tree"), StartsWith("200"));
  ASSERT_EQ(excess_reader.GetHeader("Connection"), "close");
  EXPECT_THAT(excess_watcher.Call("GET /v1/watch"), HasSubstr("12 connections of readers"));
  EXPECT_EQ(excess_watcher.Receive(), "end of stream");
  EXPECT_THAT(writer.Call("POST /v1/updates", kUpdate), StartsWith("200"));
  EXPECT_EQ(writer.GetHeader("Connection"), "keep-alive");
}

TEST_F(AdmissionTest, LargeWriteDoesNotWaitForTheThreadsOfQueries) {
  std::latch query_started(1), write_finished(1);
  const auto server = api.StartServer({}, [&](std::span<const Query>, ReadPoint) {
    query_started.count_down();
    write_finished.wait();
    return QueryResults();
  });
  std::string json = R"({"queries":[{"type":"total"})";
  std::string csv(kUpdate);
  for (int index = 0; index < 10'000; ++index) {
    json += R"(,{"type":"total"})";
    csv += "delete,1\n";
  }
  RawConnection reader(*server);
  reader.SendRequest("POST /v1/queries?consistency=local&min_version=0", json + "]}");
  query_started.wait();
  EXPECT_THAT(RawConnection(*server).Call("POST /v1/updates", csv), StartsWith("200"));
  write_finished.count_down();
  EXPECT_THAT(reader.Receive(), StartsWith("200"));
}

TEST_F(AdmissionTest, StoredNamesAreNotRefusedForTheSizeOfTheirResponse) {
  std::string json = R"({"sites":[{"name":"Aachen"})";
  for (int index = 0; index < 2'000; ++index)
    json += fmt::format(R"(,{{"name":"site-{}"}})", index);
  const auto server = api.StartServer({.max_buffered_bytes = 2 * json.size()});
  EXPECT_EQ(RawConnection(*server).Call("POST /v1/sites/add", json + "]}").substr(0, 3), "200");
}

TEST_F(AdmissionTest, DisconnectsAReaderThatStalls) {
  AddLargeChange();
  const auto server = api.StartServer({.max_streams = 1, .chunk_timeout = 10ms});
  RawConnection stalled(*server), next(*server);
  stalled.SendRequest("GET /v1/watch?from_version=0");
  stalled.WaitUntilReadable();
  while (next.Call("GET /v1/tree/links").starts_with("429")) std::this_thread::sleep_for(10ms);
  EXPECT_THAT(stalled.Receive(), HasSubstr("reset"));
  EXPECT_THAT(next.Call("GET /metrics"), HasSubstr("buffered_bytes 0\n"));
}

TEST_F(AdmissionTest, DrainFinishesRequestsEndsWatchesAndRefusesNewWork) {
  const auto server = api.StartServer({.thread_count = 2});
  RawConnection writer(*server), watcher(*server), idle(*server);
  EXPECT_THAT(idle.Call("GET /healthz"), StartsWith("200"));
  EXPECT_EQ(AnnounceBody(writer, kUpdate.size()), "100 ");
  watcher.SendRequest("GET /v1/watch");
  watcher.WaitUntilReadable();

  EXPECT_GE(server->Drain(10ms), 1);
  EXPECT_THAT(watcher.Receive(), AllOf(StartsWith("200"), HasSubstr("shutting down")));
  EXPECT_THAT(idle.Call("POST /v1/updates", kUpdate), StartsWith("503"));
  writer.Send(kUpdate);
  EXPECT_EQ(server->Drain(1h), 0);
  EXPECT_EQ(api.GetState().updates.size(), 1);
  EXPECT_THAT(writer.Receive(), StartsWith("200"));
  EXPECT_EQ(writer.GetHeader("Connection"), "close");
  EXPECT_THROW(RawConnection{*server}, boost::system::system_error);
}

}  // namespace
}  // namespace spantree
