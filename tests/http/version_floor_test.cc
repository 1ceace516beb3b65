// A connection returns no version below one that it has returned. Nor does its node, while a
// replica can answer at that version.
#include <gmock/gmock.h>

#include "http/fake_api.h"
#include "http/raw_connection.h"

namespace spantree {
namespace {

using testing::HasSubstr;
using testing::StartsWith;

constexpr std::string_view kWriteBody = R"({"updates": [{"op": "delete", "link_id": 1}]})";

// Its replica lags: a read gets its min_version, and a linearizable read kCommittedVersion.
class LaggingApi : public FakeApi {
 public:
  static constexpr Version kCommittedVersion{1};

  void AnswerQueries(std::vector<Query> queries, ReadPoint point,
                     Callback<QueryResults> callback) override {
    QueryResults results{.results = std::vector<QueryResult>(queries.size(), TreeSummary())};
    AnswerRead(std::move(results), point.local_version, callback);
  }
  void AnswerAnalysis(const AnalysisQuery&, ReadPoint point,
                      Callback<AnalysisResult> callback) override {
    AnalysisResult result{.links = {LinkDetails()}};
    result.what_if.change.version = point.local_version.value_or(kCommittedVersion);
    AnswerRead(std::move(result), point.local_version, callback);
  }
  void StartExport(ReadPoint point, Callback<ExportPage> callback) override {
    AnswerRead(ExportPage(), point.local_version, callback);
  }
  void StartLinkExport(const LinkSelection&, ReadPoint point,
                       Callback<ExportPage> callback) override {
    AnswerRead(ExportPage(), point.local_version, callback);
  }
  void ReadChanges(Version from_version, Callback<std::vector<TreeChange>> callback) override {
    const bool has_no_change = from_version >= kCommittedVersion || error_code.load();
    if (has_no_change && watch_call_count_++ % 2 == 0) return callback(std::vector<TreeChange>());
    if (has_no_change) return callback(Error{wire::HISTORY_TRUNCATED});
    callback(std::vector{TreeChange{.version = kCommittedVersion}});
  }
  void GetStatus(StatusDetail, Callback<ClusterStatus> callback) override {
    callback(ClusterStatus{.bounds = {.last_epoch_version = kCommittedVersion}});
  }
  void CheckReadiness(Callback<Version> callback) override { callback(kCommittedVersion); }

  // The error of a read with kCommittedVersion as its min_version.
  std::atomic<std::optional<wire::ErrorCode>> error_code;
  std::atomic<int> error_count = 0;

 private:
  template <class Value>
  void AnswerRead(Value value, std::optional<Version> min_version,
                  const Callback<Value>& callback) {
    const std::optional<wire::ErrorCode> code = error_code;
    if (code && min_version == kCommittedVersion) {
      ++error_count;
      return callback(Error{*code});
    }
    value.version = min_version.value_or(kCommittedVersion);
    callback(std::move(value));
  }

  int watch_call_count_ = 0;
};

struct Read {
  std::string_view request_line;  // Another parameter can be appended.
  std::string_view body;
};

constexpr auto kReads =
    std::to_array<Read>({{"GET /v1/tree?"},
                         {"GET /v1/tree/links/1?"},
                         {"GET /v1/tree/path-max?site_a=1&site_b=2&"},
                         {"POST /v1/queries?", R"({"queries": [{"type": "total"}]})"},
                         {"GET /v1/tree/links?"},
                         {"GET /v1/links?"},
                         {"POST /v1/sites/links?", R"({"sites": [{"site": 1}]})"},
                         {"POST /v1/what-if?", kWriteBody},
                         {"GET /v1/watch?"},
                         {"GET /v1/tree/path?site_a=1&site_b=2&"},
                         {"GET /v1/links/1?"},
                         {"GET /v1/links/1/tolerance?"},
                         {"POST /v1/link-queries?", R"({"links": [{"link_id": 1}]})"}});

// Returns the version of the response, or else its status and body.
std::string ReadVersion(RawConnection& connection, const Read& read = kReads[0],
                        std::string_view parameter = "consistency=local&min_version=0") {
  constexpr std::string_view kPrefix = R"(200 {"version":)";
  const std::string response =
      connection.Call(fmt::format("{}{}", read.request_line, parameter), read.body);
  if (response.starts_with(kPrefix)) return response.substr(kPrefix.size(), 1);
  return response.starts_with("200") ? connection.GetHeader("Spantree-Version") : response;
}

// Only a connection's own floor then applies to answers at version 0.
void WaiveNodeFloor(LaggingApi& api, const HttpServer& server) {
  ASSERT_THAT(RawConnection(server).Call("GET /healthz"), StartsWith("200"));
  api.error_code = wire::UNAVAILABLE;
  RawConnection connection(server);
  ASSERT_EQ(ReadVersion(connection), "0");
  api.error_code = std::nullopt;
}

TEST(VersionFloorTest, EveryReadIncludesTheWriteOfItsConnection) {
  for (const Read& read : kReads) {
    SCOPED_TRACE(read.request_line);
    LaggingApi api;
    const auto server = api.StartServer();
    WaiveNodeFloor(api, *server);
    RawConnection writer(*server);
    ASSERT_THAT(writer.Call("POST /v1/updates", kWriteBody), StartsWith("200"));
    EXPECT_EQ(ReadVersion(writer, read), "1");
    RawConnection other_connection(*server);
    EXPECT_EQ(ReadVersion(other_connection, read), "0");
  }
}

TEST(VersionFloorTest, EveryReadIncludesTheWriteOfAnotherConnection) {
  for (const Read& read : kReads) {
    SCOPED_TRACE(read.request_line);
    LaggingApi api;
    const auto server = api.StartServer();
    RawConnection reader(*server);
    ASSERT_EQ(ReadVersion(reader, read), "0");
    ASSERT_THAT(RawConnection(*server).Call("POST /v1/updates", kWriteBody), StartsWith("200"));
    EXPECT_EQ(ReadVersion(reader, read), "1");
  }
}

// A partition gives the first error, and a forced recovery the second.
TEST(VersionFloorTest, UnreadableFloorOfAnotherConnectionFailsNoRead) {
  for (const wire::ErrorCode code : {wire::UNAVAILABLE, wire::HISTORY_TRUNCATED}) {
    for (const Read& read : kReads) {
      SCOPED_TRACE(read.request_line);
      LaggingApi api;
      const auto server = api.StartServer();
      ASSERT_THAT(RawConnection(*server).Call("POST /v1/updates", kWriteBody), StartsWith("200"));
      api.error_code = code;
      for (int index = 0; index < 3; ++index) {
        RawConnection reader(*server);
        EXPECT_EQ(ReadVersion(reader, read), "0");
        ASSERT_THAT(RawConnection(*server).Call("GET /healthz"), StartsWith("200"));
      }
      // In a partition, each of these errors takes the timeout of a read.
      EXPECT_EQ(api.error_count, 1);
    }
  }
}

TEST(VersionFloorTest, FloorOfAnotherConnectionAppliesAgainOnceTheReplicaAdvances) {
  LaggingApi api;
  const auto server = api.StartServer();
  ASSERT_THAT(RawConnection(*server).Call("POST /v1/updates", kWriteBody), StartsWith("200"));
  api.error_code = wire::UNAVAILABLE;
  RawConnection reader(*server);
  ASSERT_EQ(ReadVersion(reader), "0");
  api.error_code = std::nullopt;
  ASSERT_THAT(RawConnection(*server).Call("POST /v1/updates", kWriteBody), StartsWith("200"));
  EXPECT_EQ(ReadVersion(reader, kReads[0], "consistency=local&min_version=1"), "2");
}

TEST(VersionFloorTest, OverloadKeepsTheFloorOfAnotherConnection) {
  LaggingApi api;
  const auto server = api.StartServer();
  ASSERT_THAT(RawConnection(*server).Call("POST /v1/updates", kWriteBody), StartsWith("200"));
  RawConnection reader(*server);
  api.error_code = wire::OVERLOADED;
  EXPECT_THAT(ReadVersion(reader), StartsWith("429"));
  api.error_code = std::nullopt;
  EXPECT_EQ(ReadVersion(reader), "1");
}

TEST(VersionFloorTest, EveryResponseWithAVisibleVersionRaisesIt) {
  std::vector<Read> reads(kReads.begin(), kReads.end());
  reads.insert(reads.end(),
               {{"GET /v1/status"}, {"GET /healthz"}, {"GET /v1/watch?from_version=0"}});
  for (const Read& read : reads) {
    SCOPED_TRACE(read.request_line);
    LaggingApi api;
    const auto server = api.StartServer();
    RawConnection connection(*server);
    ASSERT_THAT(connection.Call(read.request_line, read.body), StartsWith("200"));
    RawConnection other_connection(*server);
    EXPECT_EQ(ReadVersion(other_connection), "1");
    WaiveNodeFloor(api, *server);
    EXPECT_EQ(ReadVersion(connection), "1");
    EXPECT_EQ(ReadVersion(connection, kReads[0], "consistency=local&min_version=2"), "2");
    EXPECT_EQ(ReadVersion(connection), "2");
  }
}

TEST(VersionFloorTest, LocalReplicaRaisesAndObeysIt) {
  LaggingApi api;
  std::atomic<uint64_t> local_version = 3;
  const auto server = api.StartServer({}, [&](std::span<const Query>, ReadPoint point) {
    const QueryResults results{Version(local_version), {TreeSummary()}};
    return point.local_version <= results.version ? std::optional(results) : std::nullopt;
  });
  RawConnection connection(*server);
  EXPECT_EQ(ReadVersion(connection), "3");
  local_version = 2;
  EXPECT_EQ(ReadVersion(connection), "3");
}

TEST(VersionFloorTest, StagedVersionAndStartOfAWatchDoNotRaiseIt) {
  LaggingApi api;
  const auto server = api.StartServer();
  RawConnection connection(*server);
  ASSERT_THAT(connection.Call("POST /v1/updates?bulk=stage", "id,from,to,cost\n1,2,3,4\n"),
              StartsWith("202"));
  ASSERT_THAT(connection.Call("GET /v1/watch?from_version=7"), StartsWith("200"));
  EXPECT_EQ(ReadVersion(connection), "0");
}

TEST(VersionFloorTest, LostMinVersionBelowItIsRefused) {
  LaggingApi api;
  api.error_code = wire::HISTORY_TRUNCATED;
  const auto server = api.StartServer();
  RawConnection connection(*server);
  ASSERT_EQ(ReadVersion(connection, kReads[0], "consistency=local&min_version=2"), "2");
  for (const Read& read : kReads)
    EXPECT_THAT(ReadVersion(connection, read, "consistency=local&min_version=1"), StartsWith("410"))
        << read.request_line;
}

TEST(ConsistencyTest, OnlyALocalReadMayMissACommittedVersion) {
  for (const Read& read : kReads) {
    for (const auto& [parameters, expected_version] :
         {std::pair{"min_version=0", "1"},
          {"min_version=2", "2"},
          {"consistency=linearizable&min_version=0", "1"},
          {"consistency=local", "0"}}) {
      LaggingApi api;
      const auto server = api.StartServer();
      RawConnection connection(*server);
      EXPECT_EQ(ReadVersion(connection, read, parameters), expected_version)
          << read.request_line << parameters;
    }
  }
}

TEST(ConsistencyTest, UnknownValueIsRefused) {
  LaggingApi api;
  const auto server = api.StartServer();
  std::vector<Read> reads(kReads.begin(), kReads.end());
  reads.push_back({"GET /v1/watch?from_version=0&"});
  for (const Read& read : reads) {
    for (const char* parameter : {"consistency=stale", "consistency=", "consistency=LOCAL"}) {
      RawConnection connection(*server);
      EXPECT_THAT(ReadVersion(connection, read, parameter),
                  testing::AllOf(StartsWith("400"), HasSubstr("is not linearizable or local")))
          << read.request_line << parameter;
    }
  }
}

TEST(ConsistencyTest, BatchOfAnySizeTakesItsOptionsFromTheBody) {
  for (const size_t query_count : {1, 1024}) {
    const std::vector<std::string> queries(query_count, R"({"type":"total"})");
    const auto read_version = [&](std::string_view field, std::string_view parameter) {
      LaggingApi api;
      const auto server = api.StartServer();
      RawConnection connection(*server);
      const std::string body =
          fmt::format(R"({{{},"queries":[{}]}})", field, fmt::join(queries, ","));
      return ReadVersion(connection, {"POST /v1/queries", body}, parameter);
    };
    EXPECT_EQ(read_version(R"("min_version":0)", ""), "1");
    EXPECT_EQ(read_version(R"("min_version":0)", "?consistency=local"), "0");
    EXPECT_EQ(read_version(R"("consistency":"local")", ""), "0");
    EXPECT_THAT(read_version(R"("consistency":"stale")", ""), StartsWith("400"));
    EXPECT_THAT(read_version(R"("consistency":"local")", "?consistency=linearizable"),
                StartsWith("400"));
  }
}

// It would hold one of the replica's four exports.
TEST(VersionFloorTest, NoExportStartsBelowIt) {
  class RecordingApi : public LaggingApi {
   public:
    void StartExport(ReadPoint point, Callback<ExportPage> callback) override {
      export_versions.push_back(*point.local_version);
      LaggingApi::StartExport(point.local_version, std::move(callback));
    }

    std::vector<Version> export_versions;
  };
  RecordingApi api;
  const auto server = api.StartServer();
  RawConnection connection(*server);
  ASSERT_THAT(connection.Call("POST /v1/updates", kWriteBody), StartsWith("200"));
  EXPECT_EQ(ReadVersion(connection, {"GET /v1/tree/links?"}), "1");
  EXPECT_THAT(api.Modify([&](FakeApi::State&) { return api.export_versions; }),
              testing::ElementsAre(Version(1)));
}

// A partition gives the first error, and a forced recovery the second.
TEST(VersionFloorTest, UnreadableFloorEndsTheConnectionWithARetryableError) {
  for (const wire::ErrorCode code : {wire::UNAVAILABLE, wire::HISTORY_TRUNCATED}) {
    LaggingApi api;
    const auto server = api.StartServer();
    RawConnection connection(*server);
    ASSERT_THAT(connection.Call("POST /v1/updates", kWriteBody), StartsWith("200"));
    api.error_code = code;
    // The error of the client's own min_version is unchanged.
    EXPECT_THAT(ReadVersion(connection, kReads[0], "consistency=local&min_version=1"),
                StartsWith(code == wire::UNAVAILABLE ? "503" : "410"));
    ASSERT_EQ(connection.GetHeader("Connection"), "keep-alive");

    EXPECT_THAT(ReadVersion(connection),
                testing::AllOf(StartsWith("503"), HasSubstr("unavailable")));
    ASSERT_EQ(connection.GetHeader("Connection"), "close");
    EXPECT_EQ(connection.Receive(), "end of stream");
    RawConnection new_connection(*server);
    EXPECT_EQ(ReadVersion(new_connection), "0");
  }
}

}  // namespace
}  // namespace spantree
