#include <gmock/gmock.h>

#include "format/content_types.h"
#include "http/fake_api.h"
#include "http/raw_connection.h"

namespace spantree {
namespace {

using namespace std::literals;
using testing::AllOf;
using testing::HasSubstr;
using testing::Not;
using testing::StartsWith;

constexpr std::string_view kGraph = "link_id,site_a,site_b,cost\n1,2,3,4.5\n2,3,4,1\n3,4,5,2\n";

class HttpServerTest : public testing::Test {
 protected:
  std::string Call(std::string_view request_line, std::string_view body = "") {
    return connection.Call(request_line, body);
  }

  FakeApi api;
  std::unique_ptr<HttpServer> server = api.StartServer({.thread_count = 2});
  RawConnection connection{*server};
};

TEST_F(HttpServerTest, ServesTheDocumentedShapes) {
  EXPECT_EQ(Call("POST /v1/sessions"), "200 {\"session\":\"1\"}\n");
  for (int attempt = 0; attempt < 2; ++attempt) {
    EXPECT_EQ(Call("POST /v1/updates?session=1&sequence=1", kGraph),
              "200 {\"first_version\":1,\"version\":3}\n");
  }
  EXPECT_EQ(Call("POST /v1/updates",
                 R"({"session":"1","sequence":2,"updates":[{"op":"delete","link_id":9}]})"),
            "200 {\"first_version\":4,\"version\":4}\n");
  EXPECT_EQ(Call("GET /v1/tree"), R"(200 {"version":4,"total_cost":"7.5","link_count":3,)"
                                  "\"site_count\":0,\"component_count\":0}\n");
  EXPECT_EQ(Call("GET /v1/tree/links/2"), "200 {\"version\":4,\"in_tree\":true}\n");
  EXPECT_EQ(Call("GET /v1/tree/path-max?site_a=2&site_b=3"),
            R"(200 {"version":4,"connected":true,"link":)"
            R"({"link_id":"1","site_a":"2","site_b":"3","cost":"4.5"}})"
            "\n");
  EXPECT_EQ(Call("POST /v1/queries", R"({"queries":[{"type":"path_max","site_a":8,"site_b":9}]})"),
            R"(200 {"version":4,"results":[{"version":4,"connected":false,"link":null}]})"
            "\n");
  EXPECT_EQ(Call("GET /v1/tree/links"), fmt::format("200 {}", kGraph));
  EXPECT_EQ(connection.GetHeader("Spantree-Version"), "4");
  EXPECT_EQ(connection.GetHeader("Content-Type"), "text/csv; charset=utf-8");
  EXPECT_THAT(Call("GET /v1/status"), HasSubstr(R"("leader":1,"coordinator":null)"));
  EXPECT_EQ(Call("GET /healthz"), "200 {\"ready\":true,\"version\":4,\"protocol_version\":6}\n");
}

TEST_F(HttpServerTest, ValidatesBinaryUpdates) {
  const auto post_binary = [&](std::string_view body) {
    connection.Send(
        fmt::format("POST /v1/updates HTTP/1.1\r\nContent-Type: {}\r\nContent-Length: {}\r\n\r\n{}",
                    GetContentType(UpdateEncoding::kBinary), body.size(), body));
    return connection.Receive();
  };
  const std::vector updates = {Update::MakeDelete(LinkId(9)),
                               Update::MakeReprice(LinkId(1), Cost::Parse("4.5"))};
  const std::string body = EncodeUpdates(updates);
  EXPECT_THAT(post_binary(""), AllOf(StartsWith("400"), HasSubstr("updates is empty")));
  EXPECT_THAT(post_binary(body + '\1'), AllOf(StartsWith("400"), HasSubstr("byte 26 (row 3)")));
  EXPECT_THAT(post_binary(EncodeUpdates(std::vector(kMaxUpdatesPerRequest + 1, updates[0]))),
              StartsWith("413"));
  EXPECT_EQ(post_binary(body), "200 {\"first_version\":1,\"version\":2}\n");
  EXPECT_EQ(api.GetState().updates, updates);
}

TEST_F(HttpServerTest, RejectsMalformedRequestsWithoutApplyingThem) {
  const auto expect_error = [&](const char* line, std::string_view body, const char* status,
                                const char* text) {
    EXPECT_THAT(Call(line, body), AllOf(StartsWith(status), HasSubstr(text)));
  };
  expect_error("POST /v1/updates", std::string(kGraph) + "4,5,6,x\n", "400",
               "line 5 (row 4): cost");
  expect_error("POST /v1/updates", "link_id,site_a,site_b,cost1,2,3,4", "400", "--data-binary");
  expect_error("POST /v1/updates", R"({"updates":[]})", "400", "updates is empty");
  expect_error("POST /v1/updates?session=1", kGraph, "400", "needs a sequence");
  expect_error("POST /v1/updates?session=1&sequence=0", kGraph, "400", "sequence 0");
  expect_error("POST /v1/updates?sesion=1", kGraph, "400", "sesion");
  expect_error("GET /v1/tree?min_version=1&min_version=2", "", "400", "appears twice");
  expect_error("GET /v1/tree/links/abc", "", "400", "link_id");
  expect_error("GET /v1/tree/path-max?site_a=1", "", "400", "site_b is missing");
  expect_error("GET /v1/updates", "", "405", "POST");
  expect_error("GET /v2", "", "404", "not_found");
  EXPECT_THAT(
      RawConnection(*server).Call("POST /v1/updates", kGraph, "Host: a\r\nOrigin: http://b\r\n"),
      HasSubstr("cross-origin"));
  connection.Send("NOT HTTP\r\n\r\n");
  EXPECT_THAT(connection.Receive(), StartsWith("400"));
  EXPECT_EQ(api.GetState().updates.size(), 0);
}

TEST_F(HttpServerTest, EnforcesTheRowLimitExactly) {
  std::string csv = "op,link_id\n";
  std::string json = R"({"queries":[{"type":"total"})";
  for (size_t i = 0; i < kMaxUpdatesPerRequest; ++i) csv += "delete,1\n";
  for (size_t i = 1; i < kMaxQueriesPerRequest; ++i) json += R"(,{"type":"in_tree","link_id":1})";
  EXPECT_THAT(Call("POST /v1/updates", csv + "delete,1\n"), StartsWith("413"));
  EXPECT_EQ(Call("POST /v1/updates", csv), "200 {\"first_version\":1,\"version\":1000000}\n");
  EXPECT_THAT(Call("POST /v1/queries", json + R"(,{"type":"total"}]})"), StartsWith("413"));
  EXPECT_EQ(Call("POST /v1/queries", json + "]}").substr(0, 3), "200");
}

TEST_F(HttpServerTest, MapsErrorCodesToStatuses) {
  const std::map<wire::ErrorCode, std::string> statuses = {
      {wire::SESSION_EXPIRED, "410"}, {wire::SEQUENCE_CONFLICT, "409"}, {wire::OVERLOADED, "429"},
      {wire::DISK_FULL, "503"},       {wire::OUTCOME_UNKNOWN, "504"},   {wire::TIMEOUT, "504"}};
  for (const auto& [code, status] : statuses) {
    api.FailCalls("Write", code);
    EXPECT_THAT(Call("POST /v1/updates", kGraph), StartsWith(status));
    EXPECT_EQ(connection.GetHeader("Retry-After"), status == "429" || status == "503" ? "1" : "");
  }
  api.FailCalls("AnswerQueries", wire::TIMEOUT);
  EXPECT_THAT(Call("GET /v1/tree"), StartsWith(R"(503 {"error":{"code":"unavailable")"));
}

TEST_F(HttpServerTest, AnswersLocallyOnlyWithLocalConsistency) {
  const auto local_server = api.StartServer({}, [](std::span<const Query>, ReadPoint point) {
    const QueryResults results{Version(7), {InTreeResult{true}}};
    return point.local_version <= results.version ? std::optional(results) : std::nullopt;
  });
  RawConnection local(*local_server);
  EXPECT_THAT(local.Call("GET /v1/tree/links/1?consistency=local"), HasSubstr(R"("version":7)"));
  EXPECT_THAT(local.Call("GET /v1/tree/links/1"), HasSubstr(R"("version":0)"));
  EXPECT_THAT(local.Call("GET /v1/tree/links/1?consistency=linearizable"),
              HasSubstr(R"("version":0)"));
  local.Call("POST /v1/queries?consistency=local&min_version=8",
             R"({"queries":[{"type":"total"}]})");
  EXPECT_EQ(api.GetState().last_min_version, Version(8));
}

TEST_F(HttpServerTest, LargeLinearizableBatchTakesOnlyItsVersionFromTheGateway) {
  ASSERT_THAT(Call("POST /v1/updates", kGraph), HasSubstr(R"("version":3)"));
  const auto local_server = api.StartServer({}, [](std::span<const Query>, ReadPoint point) {
    return std::optional(QueryResults{*point.local_version + 10, {}});
  });
  RawConnection local(*local_server);
  const std::vector<std::string> queries(1024, R"({"type":"total"})");
  const std::string body = fmt::format(R"({{"queries":[{}]}})", fmt::join(queries, ","));
  EXPECT_THAT(local.Call("POST /v1/queries", body), StartsWith(R"(200 {"version":13,)"));
  api.FailCalls("AnswerQueries", wire::UNAVAILABLE);
  EXPECT_THAT(local.Call("POST /v1/queries", body), StartsWith("503"));
}

TEST_F(HttpServerTest, SupportsExpectChunksAndPipelining) {
  connection.Send(
      "POST /v1/updates HTTP/1.1\r\nExpect: 100-continue\r\nTransfer-Encoding: chunked\r\n\r\n");
  EXPECT_EQ(connection.Receive(), "100 ");
  connection.Send(
      fmt::format("{:x}\r\n{}\r\n0\r\n\r\nGET /healthz HTTP/1.0\r\n\r\n", kGraph.size(), kGraph));
  EXPECT_THAT(connection.Receive(), HasSubstr("first_version"));
  EXPECT_THAT(connection.Receive(), HasSubstr(R"("version":3)"));
  EXPECT_EQ(connection.Receive(), "end of stream");
}

TEST_F(HttpServerTest, Http10GetsNoInterimResponse) {
  connection.Send(fmt::format(
      "POST /v1/updates HTTP/1.0\r\nExpect: 100-continue\r\nContent-Length: {}\r\n\r\n{}",
      kGraph.size(), kGraph));
  EXPECT_THAT(connection.Receive(), StartsWith("200"));
}

TEST_F(HttpServerTest, OptionsReportsHealthAndGrantsNoPreflight) {
  EXPECT_THAT(Call("OPTIONS /healthz"), StartsWith("200"));
  api.FailCalls("CheckReadiness", wire::UNAVAILABLE);
  EXPECT_THAT(Call("OPTIONS /healthz"), StartsWith("503"));
  EXPECT_THAT(Call("OPTIONS /v1/tree"), StartsWith("405"));
  EXPECT_THAT(connection.Call("OPTIONS /v1/updates", "", "Host: a\r\nOrigin: http://b\r\n"),
              StartsWith("403"));
}

TEST_F(HttpServerTest, ParsesAChunkedBodyThatArrivesByteByByte) {
  for (const auto& [body, expected] : {std::pair("0\r\n\r\n"sv, "the body is empty"),
                                       {"14\r\nop,link_id\ndelete,1\n\r\n0\r\n\r\n", "version"}}) {
    connection.Send("POST /v1/updates HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n");
    for (const char& byte : body) {
      connection.Send({&byte, 1});
      // Each of the server's two threads then has polled its sockets.
      for (int index = 0; index < 2; ++index) RawConnection(*server).Call("GET /healthz");
    }
    EXPECT_THAT(connection.Receive(), HasSubstr(expected));
  }
}

TEST_F(HttpServerTest, BodyWithAnUnknownTransferEncodingIsNotServedAsARequest) {
  for (const char* value : {"gzip", "chunked, identity", ""}) {
    RawConnection client(*server);
    client.Send(fmt::format(
        "GET /healthz HTTP/1.1\r\nTransfer-Encoding: {}\r\n\r\nPOST /v1/sessions HTTP/1.1\r\n\r\n",
        value));
    EXPECT_THAT(client.Receive(), AllOf(StartsWith("400"), HasSubstr("Transfer-Encoding")));
    EXPECT_EQ(client.Receive(), "end of stream");
  }
  EXPECT_EQ(api.GetState().session_count, 0);
}

TEST_F(HttpServerTest, HeadResponseHasNoBody) {
  for (const char* line : {"HEAD /v1/tree", "HEAD /v1/tree/links", "HEAD /v1/watch"}) {
    connection.SendRequest(line);
    EXPECT_EQ(connection.Receive(/*has_body=*/false), "200 ");
    EXPECT_THAT(Call("GET /healthz"), StartsWith("200 {\"ready\"")) << line;
  }
}

TEST_F(HttpServerTest, ForbidsCachingOfResponses) {
  for (const char* line : {"GET /v1/tree", "GET /v1/tree/links", "GET /v2", "GET /"}) {
    Call(line);
    EXPECT_EQ(connection.GetHeader("Cache-Control"), "no-store") << line;
  }
}

TEST_F(HttpServerTest, ErrorMessageIsValidUtf8) {
  EXPECT_THAT(Call("POST /v1/admin/nodes/set-role?nodes=1&role=%FF"),
              AllOf(StartsWith("400"), Not(HasSubstr("\xff"))));
}

TEST_F(HttpServerTest, FailedExportIsVisiblyIncomplete) {
  Call("POST /v1/updates", kGraph);
  api.FailCalls("Export", wire::UNAVAILABLE);
  EXPECT_THAT(Call("GET /v1/tree/links"), StartsWith("503"));
  api.FailCalls("Export", wire::UNAVAILABLE, 1);
  EXPECT_EQ(Call("GET /v1/tree/links"), "partial message");
  // The first two calls measure the length.
  api.FailCalls("Export", wire::UNAVAILABLE, 2);
  RawConnection unchunked(*server);
  unchunked.Send("GET /v1/tree/links HTTP/1.0\r\n\r\n");
  EXPECT_THAT(unchunked.Receive(), HasSubstr("reset"));
}

TEST_F(HttpServerTest, WatchRetriesAndEndsWithAnErrorLine) {
  for (int i = 0; i < 2; ++i) Call("POST /v1/updates", "op,link_id\ndelete,1\n");
  api.Modify([](FakeApi::State& state) {
    state.inject_error = [count = 0](std::string_view) mutable -> std::optional<Error> {
      if (++count == 2) return Error{wire::UNAVAILABLE};
      if (count >= 5) return Error{wire::HISTORY_TRUNCATED, "gone"};
      return std::nullopt;
    };
  });
  EXPECT_EQ(
      Call("GET /v1/watch?from_version=0"),
      R"(200 {"from_version":0,"version":1,"removed":[],"added":[],"entered_ids":[],"left_ids":[],"repriced_ids":[],"total_cost":"0"}
{"from_version":1,"version":2,"removed":[],"added":[],"entered_ids":[],"left_ids":[],"repriced_ids":[],"total_cost":"0"}
{"error":{"code":"history_truncated","message":"gone"}}
)");
  EXPECT_THAT(Call("GET /v1/watch?from_version=0"), StartsWith("410"));
}

TEST_F(HttpServerTest, WatchOfAHalfClosedConnectionEndsWithAnErrorLine) {
  const auto watch_server = api.StartServer();
  RawConnection watcher(*watch_server);
  watcher.SendRequest("GET /v1/watch");
  watcher.ShutDownWrites();
  EXPECT_THAT(watcher.Receive(), AllOf(StartsWith("200 {\"error\""), HasSubstr("half-closed")));
}

TEST_F(HttpServerTest, WatchStartsAtTheCurrentVersionAndStopsRetrying) {
  Call("POST /v1/updates", kGraph);
  api.FailCalls("ReadChanges", wire::UNAVAILABLE, 1);
  const auto watch_server = api.StartServer({.watch_retry_timeout = 0s});
  RawConnection watcher(*watch_server);
  EXPECT_THAT(watcher.Call("GET /v1/watch?heartbeat=true"), StartsWith("200 \n{\"error\""));
  EXPECT_EQ(watcher.GetHeader("Spantree-Version"), "3");
}

TEST_F(HttpServerTest, MetricsCoverThisNodeAndSurviveAnUnavailableCluster) {
  EXPECT_THAT(Call("GET /metrics"), HasSubstr("spantree_cluster_available 1\n"));
  api.FailCalls("GetStatus", wire::UNAVAILABLE);
  EXPECT_THAT(Call("GET /metrics"),
              AllOf(HasSubstr("spantree_http_responses_total{status=\"200\"} 1\n"),
                    HasSubstr("searches_total counter\nspantree_shard_searches_total 5\n"),
                    HasSubstr("spantree_cluster_reachable 0\n"), Not(HasSubstr("log_term"))));
}

TEST_F(HttpServerTest, DropsCallbacksThatArriveAfterDestruction) {
  std::promise<Task> posted_task;
  auto stopped_server = std::make_unique<HttpServer>(
      HttpServerOptions{}, api, [&](Task task) { posted_task.set_value(std::move(task)); },
      nullptr);
  RawConnection pending(*stopped_server);
  pending.SendRequest("POST /v1/updates", kGraph);
  const Task task = posted_task.get_future().get();
  stopped_server.reset();
  api.Modify([&](FakeApi::State&) { task(); });
  EXPECT_EQ(pending.Receive(), "end of stream");
  EXPECT_EQ(api.GetState().updates.size(), 3);
}

}  // namespace
}  // namespace spantree
