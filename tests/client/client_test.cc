#include "client/client.h"

#include <gmock/gmock.h>

#include <boost/asio/ip/tcp.hpp>

#include "client/blocking_call.h"
#include "client/bulk_writer.h"
#include "client/session_renewer.h"
#include "format/csv_writer.h"
#include "format/random_updates.h"
#include "http/fake_api.h"
#include "io/temporary_directory.h"
#include "security/authority_directory.h"

namespace spantree {
namespace {

namespace asio = boost::asio;
using asio::ip::tcp;
using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::HasSubstr;

template <class Value>
Value GetValue(const Result<Value>& result) {
  if (!result) throw std::runtime_error(result.error().message);
  return *result;
}

class ClientTest : public testing::Test {
 protected:
  // Appends the two servers to `options.endpoints`.
  void StartClient(ClientOptions options = {}) {
    for (const auto& server : servers) options.endpoints.push_back(GetEndpoint(*server));
    client.emplace(io_context, std::move(options));
  }
  void SetUp() override { StartClient(); }

  Result<VersionRange> Write(const std::vector<Update>& updates) {
    return RunUntilComplete<VersionRange>(
        io_context, [&](auto callback) { client->Write(updates, std::move(callback)); });
  }
  Result<QueryResults> Read(const std::vector<Query>& queries) {
    return RunUntilComplete<QueryResults>(
        io_context, [&](auto callback) { client->AnswerQueries(queries, std::move(callback)); });
  }
  Result<Version> Export(std::vector<Link>& links) {
    return RunUntilComplete<Version>(io_context, [&](auto callback) {
      client->Export([&](auto page) { links.insert(links.end(), page.begin(), page.end()); },
                     std::move(callback));
    });
  }
  void OpenSource() {
    GetValue(RunUntilComplete<SourceState>(
        io_context, [&](auto callback) { client->OpenSource("feed", std::move(callback)); }));
  }
  Result<VersionRange> StoreOffset(const std::string& offset) {
    return RunUntilComplete<VersionRange>(io_context, [&](auto callback) {
      client->WriteInBulk({}, {.source_offset = offset}, std::move(callback));
    });
  }
  BulkWriteReport WriteRows(const std::vector<Update>& updates, const std::string& suffix = "") {
    std::string text(kUpdatesCsvHeader);
    AppendUpdatesCsvRows(updates, text);
    text += suffix;
    CsvReader reader(text);
    return WriteAllRows(io_context, *client, reader, {.rows_per_request = 10});
  }

  FakeApi api;
  std::array<std::unique_ptr<HttpServer>, 2> servers = {api.StartServer(), api.StartServer()};
  asio::io_context io_context;
  std::optional<Client> client;
};

TEST_F(ClientTest, PipelinedWritesApplyExactlyOnceInOrderThroughFaults) {
  api.Modify([](FakeApi::State& state) {
    state.inject_error = [random = std::mt19937(1)](std::string_view method) mutable {
      const Error error{method == "Acknowledge" ? wire::OUTCOME_UNKNOWN : wire::UNAVAILABLE};
      return random() % 20 == 0 ? std::optional(error) : std::nullopt;
    };
  });
  const std::vector<Update> updates = GenerateUpdates(600, 1);
  size_t acknowledged_count = 0;
  for (size_t index = 0; index < updates.size(); index += 3) {
    client->Write(std::span(updates).subspan(index, 3), [&, index](Result<VersionRange> range) {
      ASSERT_TRUE(range) << range.error().message;
      EXPECT_EQ(*range, (VersionRange{Version(index + 1), Version(index + 3)}));
      if (++acknowledged_count == 50) servers[0].reset();
    });
  }
  io_context.run();
  EXPECT_EQ(acknowledged_count, 200);
  EXPECT_GT(client->GetRetryCount(), 0);
  EXPECT_TRUE(api.GetState().updates == updates);
}

TEST_F(ClientTest, ReadsWithAFloorAreLocalOnlyOnRequest) {
  const auto read_total = [&] {
    // Only a linearizable read with min_version makes a second call.
    api.FailCalls("AnswerQueries", wire::INVALID_ARGUMENT, /*success_count=*/1,
                  /*failure_count=*/1);
    return Read({TotalQuery{}});
  };
  StartClient({.min_version = Version(0), .consistency = Consistency::kLocal});
  EXPECT_TRUE(read_total());
  EXPECT_EQ(api.GetState().last_min_version, Version(0));
  StartClient({.min_version = Version(0)});
  EXPECT_FALSE(read_total());
}

TEST_F(ClientTest, SourceWriterSendsOffsetsInOrder) {
  for (const auto encoding :
       {UpdateEncoding::kBinary, UpdateEncoding::kJson, UpdateEncoding::kCsv}) {
    api.Modify([](FakeApi::State& state) { state.source_offsets.clear(); });
    StartClient({.update_encoding = encoding});
    OpenSource();
    EXPECT_EQ(GetValue(StoreOffset("a+b &%41")), VersionRange());
    EXPECT_EQ(client->GetVersionFloor(), std::nullopt);

    std::string text(kUpdatesCsvHeader);
    AppendUpdatesCsvRows(GenerateUpdates(20, 1), text);
    CsvReader reader(text);
    const BulkWriteOptions options{
        .rows_per_request = 10,
        .get_source_offset = [](auto, bool is_last) { return is_last ? "end" : "part"; }};
    EXPECT_EQ(WriteAllRows(io_context, *client, reader, options).error, std::nullopt);
    EXPECT_THAT(api.GetState().source_offsets, ElementsAre("a+b &%41", "part", "end"));
  }
}

TEST_F(ClientTest, SourceWriterSendsNothingAfterAFailureUntilItIsReopened) {
  OpenSource();
  api.FailCalls("Write", wire::INVALID_ARGUMENT, /*success_count=*/0, /*failure_count=*/1);
  EXPECT_EQ(StoreOffset("a").error().code, wire::INVALID_ARGUMENT);
  EXPECT_EQ(Write(GenerateUpdates(1, 1)).error().code, wire::SESSION_EXPIRED);
  OpenSource();
  EXPECT_TRUE(StoreOffset("b"));
  EXPECT_TRUE(api.GetState().updates.empty());
}

TEST_F(ClientTest, SessionRenewalContinuesAfterAnError) {
  for (const wire::ErrorCode code : {wire::DISK_FULL, wire::INTERNAL}) {
    const auto request_count = std::make_shared<std::atomic<int>>(0);
    api.Modify([&](FakeApi::State& state) {
      state.inject_error = [=](std::string_view method) -> std::optional<Error> {
        if (method != "CallCatalog") return std::nullopt;
        ++*request_count;
        return Error{code};
      };
    });
    const SessionRenewer renewer({.endpoints = {GetEndpoint(*servers[0])}}, SessionId(1));
    const auto deadline = std::chrono::steady_clock::now() + 10s;
    while (*request_count < 3 && std::chrono::steady_clock::now() < deadline)
      std::this_thread::sleep_for(10ms);
    EXPECT_GE(request_count->load(), 3) << code;
  }
}

TEST_F(ClientTest, PointInACsvBodyIsDecimal) {
  StartClient({.update_encoding = UpdateEncoding::kCsv});
  EXPECT_TRUE(Write({Update::MakeReprice(LinkId(1), Cost::Parse("1.251"))}));
}

TEST_F(ClientTest, DestructionClosesTheSessionAtALiveEndpoint) {
  ASSERT_TRUE(Write(GenerateUpdates(1, 1)));
  servers[0].reset();
  ASSERT_TRUE(Write(GenerateUpdates(1, 2)));
  ASSERT_EQ(api.GetState().sessions.size(), 1);
  client.reset();
  EXPECT_EQ(api.GetState().sessions.size(), 0);
}

TEST_F(ClientTest, AvoidsAnEndpointThatAcceptsButNeverResponds) {
  const tcp::acceptor silent(io_context, {asio::ip::address_v4::loopback(), 0});
  StartClient({.endpoints = {{"127.0.0.1", silent.local_endpoint().port()}},
               .update_encoding = UpdateEncoding::kJson});
  for (int i = 0; i < 30; ++i) {
    ASSERT_TRUE(Write(GenerateUpdates(1, i)));
    ASSERT_TRUE(Read({TotalQuery{}}));
  }
  EXPECT_THAT(client->GetRetryCount(), testing::AllOf(testing::Ge(1), testing::Lt(10)));
}

TEST_F(ClientTest, LeavesADeadEndpointBeforeTheAttemptTimeout) {
  const tcp::acceptor silent(io_context, {asio::ip::address_v4::loopback(), 0});
  std::vector<std::string> errors;
  StartClient(
      {.endpoints = {GetEndpoint(*servers[0]), {"127.0.0.1", silent.local_endpoint().port()}},
       .distribute_writes = true,
       .attempt_timeout = 20s,
       .on_attempt_error = [&](const Error& error) { errors.push_back(error.message); }});
  // The session is created at the first endpoint, and the write goes to the second.
  ASSERT_TRUE(Write(GenerateUpdates(1, 1)));
  EXPECT_THAT(errors.at(0), testing::ContainsRegex("no response for [0-9]{3,4} ms"));
  EXPECT_EQ(api.GetState().updates.size(), 1);
}

TEST_F(ClientTest, WaitsForALiveEndpointThatWithholdsAnAcknowledgement) {
  StartClient({.attempt_timeout = 20s});
  ASSERT_TRUE(Write(GenerateUpdates(1, 1)));
  api.Modify([](FakeApi::State& state) {
    state.inject_error = [](std::string_view method) {
      if (method == "Acknowledge") std::this_thread::sleep_for(500ms);
      return std::optional<Error>();
    };
  });
  ASSERT_TRUE(Write(GenerateUpdates(1, 2)));
  EXPECT_EQ(client->GetRetryCount(), 0);
}

TEST_F(ClientTest, ReadsLeaveThePreferredEndpointOnlyWhenItFails) {
  FakeApi preferred_api;
  auto preferred_server = preferred_api.StartServer();
  StartClient({.endpoints = {GetEndpoint(*preferred_server)}, .preferred_endpoint_count = 1});
  for (int i = 0; i < 10; ++i) ASSERT_TRUE(Read({TotalQuery{}}));
  EXPECT_EQ(api.GetState().last_min_version, std::nullopt);
  preferred_server.reset();
  ASSERT_TRUE(Read({TotalQuery{}}));
  EXPECT_EQ(api.GetState().last_min_version, Version(0));
}

TEST_F(ClientTest, CoalescedReadsGetTheirOwnResults) {
  StartClient({.max_concurrent_reads = 1, .coalesces_reads = true});
  std::vector<Update> puts;
  for (uint64_t id = 0; id < 60; id += 3)
    puts.push_back(Update::MakePut({LinkId(id), SiteId(id), SiteId(id + 1)}));
  ASSERT_TRUE(Write(puts));
  int answered_count = 0;
  for (uint64_t id = 0; id < 60; ++id) {
    const size_t query_count = 1 + id % 2;
    client->AnswerQueries(std::vector<Query>(query_count, InTreeQuery{LinkId(id)}),
                          {Version(id / 30), Consistency::kLocal},
                          [&answered_count, id, query_count](const Result<QueryResults>& results) {
                            EXPECT_EQ(
                                GetValue(results).results,
                                std::vector<QueryResult>(query_count, InTreeResult{id % 3 == 0}));
                            ++answered_count;
                          });
  }
  // The first read starts alone, and the others form one request per min_version.
  api.FailCalls("AnswerQueries", wire::INVALID_ARGUMENT, /*success_count=*/3, /*failure_count=*/1);
  io_context.restart();
  io_context.run();
  EXPECT_EQ(answered_count, 60);
  EXPECT_EQ(api.GetState().last_min_version, Version(1));
  EXPECT_FALSE(Read({TotalQuery{}}));
}

TEST_F(ClientTest, ReadsCarryTheVersionFloor) {
  StartClient({.consistency = Consistency::kLocal});
  ASSERT_TRUE(Read({TotalQuery{}}));
  EXPECT_EQ(api.GetState().last_min_version, Version(0));
  const Link link = MakeLink(1, 2, 3, "4");
  ASSERT_TRUE(Write({Update::MakePut(link)}));
  EXPECT_THAT(Read({InTreeQuery{link.id}, PathMaxQuery{link.site_a, link.site_b}})->results,
              ElementsAre(InTreeResult{true}, PathMaxResult{true, link}));
  EXPECT_EQ(api.GetState().last_min_version, Version(1));
}

TEST_F(ClientTest, QueuesReadsAboveTheConcurrencyLimit) {
  StartClient({.max_concurrent_reads = 2});
  int answer_count = 0;
  for (int i = 0; i < 50; ++i) {
    client->AnswerQueries({TotalQuery{}}, [&](const auto& results) { answer_count += !!results; });
  }
  io_context.run();
  EXPECT_EQ(answer_count, 50);
}

TEST_F(ClientTest, RenewsAnExpiredSessionOnlyIfNothingMayHaveBeenApplied) {
  ASSERT_TRUE(Write(GenerateUpdates(1, 1)));
  api.Modify([](FakeApi::State& state) { state.sessions.clear(); });
  EXPECT_EQ(GetValue(Write(GenerateUpdates(1, 2))).last, Version(2));

  api.Modify([](FakeApi::State& state) {
    state.inject_error = [&state](std::string_view method) -> std::optional<Error> {
      if (method != "Acknowledge" || state.sessions.empty()) return std::nullopt;
      state.sessions.clear();
      return Error{wire::OUTCOME_UNKNOWN};
    };
  });
  EXPECT_EQ(Write(GenerateUpdates(1, 3)).error().code, wire::OUTCOME_UNKNOWN);
  EXPECT_EQ(api.GetState().updates.size(), 3);
}

TEST_F(ClientTest, EndsTheSessionOfAFailedWriteBeforeTheNextWrite) {
  StartClient({.retry_timeout = 10ms});
  ASSERT_TRUE(Write(GenerateUpdates(1, 1)));
  const SessionId first_session = api.GetState().sessions.begin()->first;
  api.FailCalls("Write", wire::OUTCOME_UNKNOWN);
  ASSERT_EQ(Write(GenerateUpdates(1, 2)).error().code, wire::OUTCOME_UNKNOWN);

  api.FailCalls("CallCatalog", wire::OUTCOME_UNKNOWN);
  const Result<VersionRange> refusal = Write(GenerateUpdates(1, 3));
  ASSERT_FALSE(refusal);
  EXPECT_EQ(refusal.error().code, wire::UNAVAILABLE);
  EXPECT_EQ(api.GetState().updates.size(), 1);

  api.Modify([](FakeApi::State& state) { state.inject_error = nullptr; });
  EXPECT_EQ(GetValue(Write(GenerateUpdates(1, 3))).last, Version(2));
  EXPECT_FALSE(api.GetState().sessions.contains(first_session));
}

TEST_F(ClientTest, DoesNotContinueAfterARestoreThatHasLostItsWrites) {
  ASSERT_TRUE(Write(GenerateUpdates(1, 1)));
  api.Modify([](FakeApi::State& state) { state.sessions.clear(); });
  api.FailCalls("AnswerQueries", wire::HISTORY_TRUNCATED);
  for (int attempt = 0; attempt < 2; ++attempt) {
    const Result<VersionRange> refusal = Write(GenerateUpdates(1, 2));
    ASSERT_FALSE(refusal);
    EXPECT_EQ(refusal.error().code, wire::HISTORY_TRUNCATED);
  }
  EXPECT_EQ(api.GetState().updates.size(), 1);
}

TEST_F(ClientTest, ReadsReportAFloorThatAForcedRecoveryHasLost) {
  const auto recover_log = [&](bool loses_floor) {
    api.Modify([&](FakeApi::State& state) {
      state.skipped_version_count += 8'000'000;
      if (loses_floor) state.lost_version = client->GetVersionFloor();
    });
  };
  for (const bool is_raised_by_write : {true, false}) {
    StartClient();
    ASSERT_TRUE(Read({TotalQuery{}}));
    recover_log(/*loses_floor=*/false);
    ASSERT_TRUE(Write(GenerateUpdates(1, 1)));
    ASSERT_TRUE(Read({TotalQuery{}}));

    recover_log(/*loses_floor=*/true);
    if (is_raised_by_write) {
      ASSERT_TRUE(Write(GenerateUpdates(1, 2)));
    } else {
      EXPECT_FALSE(RunUntilComplete<QueryResults>(io_context, [&](auto callback) {
        client->AnswerQueries({TotalQuery{}}, ReadOptions(), std::move(callback));
      }));
    }
    const Result<QueryResults> refusal = Read({TotalQuery{}});
    ASSERT_FALSE(refusal);
    EXPECT_EQ(refusal.error().code, wire::HISTORY_TRUNCATED);
    std::vector<Link> links;
    EXPECT_FALSE(Export(links));
  }
}

TEST_F(ClientTest, ReportsUnreachableEndpoints) {
  tcp::socket unlistened(io_context, {asio::ip::address_v4::loopback(), 0});
  client.emplace(io_context,
                 ClientOptions{.endpoints = {{"127.0.0.1", unlistened.local_endpoint().port()}},
                               .connect_timeout = 10ms});
  const Error error = Write(GenerateUpdates(1, 1)).error();
  EXPECT_EQ(error.code, wire::UNAVAILABLE);
  EXPECT_THAT(error.message, HasSubstr("cannot connect to 127.0.0.1"));
}

TEST_F(ClientTest, ConcurrentReadsShareOneHandshakeAndLeaveASilentEndpoint) {
  const TemporaryDirectory directory;
  const auto host_directory = InitializeAuthority(directory.path(), {"localhost"})[0];
  const TlsContext tls = LoadClientTlsContext(host_directory / kCaCertificateFileName);
  const auto server = api.StartServer({.tls = LoadHttpsTlsContext(host_directory)});
  tcp::acceptor silent(io_context, {asio::ip::address_v4::loopback(), 0});
  client.emplace(io_context,
                 ClientOptions{.endpoints = {{"127.0.0.1", silent.local_endpoint().port(), tls},
                                             {"127.0.0.1", server->GetPort(), tls}}});
  int answer_count = 0;
  for (int index = 0; index < 200; ++index) {
    client->AnswerQueries({TotalQuery{}}, [&](const Result<QueryResults>& results) {
      EXPECT_TRUE(results);
      ++answer_count;
    });
  }
  while (answer_count < 200) io_context.run_one();

  silent.non_blocking(true);
  int connection_count = 0;
  for (boost::system::error_code error; silent.accept(error).is_open();) ++connection_count;
  // Half of the reads chose this endpoint. Its further connections are health probes.
  EXPECT_THAT(connection_count, testing::AllOf(testing::Ge(1), testing::Le(20)));
}

TEST_F(ClientTest, NoCallbackRunsAfterDestruction) {
  client->Write(GenerateUpdates(1, 1), [](const auto&) { ADD_FAILURE(); });
  client->AnswerQueries({TotalQuery{}}, [](const auto&) { ADD_FAILURE(); });
  io_context.run_one();
  client.reset();
  io_context.run();
}

TEST_F(ClientTest, ExportIsCompleteOrFails) {
  ASSERT_TRUE(Write(GenerateUpdates(20'000, 1)));
  api.Modify([](FakeApi::State& state) { state.links_per_page = 3'000; });
  std::vector<Link> expected;
  for (const auto& [id, link] : api.GetState().links) expected.push_back(link);

  std::vector<Link> links;
  api.FailCalls("Export", wire::UNAVAILABLE, 0, 1);
  EXPECT_EQ(GetValue(Export(links)), Version(20'000));
  EXPECT_TRUE(links == expected);
  api.FailCalls("Export", wire::UNAVAILABLE, 1, 1);
  EXPECT_THAT(Export(links).error().message, HasSubstr("incomplete"));
}

TEST_F(ClientTest, LinkExportSendsItsSitesAndIsCancelledAfterAFailure) {
  ASSERT_TRUE(Write(GenerateUpdates(100, 1)));
  size_t link_count = 0;
  const auto export_links = [&](const LinkSelection& selection) {
    return RunUntilComplete<Version>(io_context, [&](auto callback) {
      client->ExportLinks(
          selection, [&](auto page) { link_count += page.size(); }, std::move(callback));
    });
  };
  for (const LinkSelection& selection :
       {LinkSelection{{{SiteId(7), SiteId(UINT64_MAX)}}}, LinkSelection()}) {
    EXPECT_EQ(GetValue(export_links(selection)), Version(100));
    EXPECT_EQ(api.GetState().last_selection.sites, selection.sites);
    EXPECT_EQ(std::exchange(link_count, 0), api.GetState().links.size());
  }
  EXPECT_EQ(export_links({std::vector<SiteId>(kMaxSitesPerQuery + 1)}).error().code,
            wire::TOO_LARGE);
  api.FailCalls("Export", wire::UNAVAILABLE, 1, 1);
  EXPECT_THAT(export_links({}).error().message, HasSubstr("incomplete"));
  EXPECT_EQ(api.GetState().cancelled_export_count, 1);
}

TEST_F(ClientTest, WatchResumesWithoutGapsOrRepetitions) {
  for (int i = 0; i < 20; ++i) ASSERT_TRUE(Write(GenerateUpdates(2, i)));
  StartClient();
  // The first server ends its stream with an error line after five changes.
  api.FailCalls("ReadChanges", wire::DISK_FULL, 5, 1);
  Version version;
  const auto on_change = [&](const TreeChange& change) {
    EXPECT_EQ(change.from_version, version);
    version = change.version;
    if (version == Version(20)) {
      servers[1].reset();
    } else if (version == Version(40)) {
      client->Write(GenerateUpdates(2, 0), [](const auto&) {});
    }
    return version < Version(42);
  };
  const auto last_version = RunUntilComplete<Version>(
      io_context, [&](auto callback) { client->Watch(version, on_change, std::move(callback)); });
  EXPECT_EQ(GetValue(last_version), Version(42));
}

TEST_F(ClientTest, BulkWriteStopsAtAMalformedRow) {
  const std::vector<Update> updates = GenerateUpdates(205, 1);
  const BulkWriteReport report = WriteRows(updates, "put,x,,,\n");
  EXPECT_THAT(report.error.value(), HasSubstr("line 207"));
  EXPECT_EQ(report.stored_row_count, 200);
  EXPECT_TRUE(api.GetState().updates == std::vector(updates.begin(), updates.begin() + 200));
}

TEST_F(ClientTest, BulkWriteFillsTheSessionWindowWithSmallRequests) {
  const std::vector<Update> updates = GenerateUpdates(10 * kMaxPipelinedWrites, 1);
  api.Modify([](FakeApi::State& state) {
    state.inject_error = [&state](std::string_view method) {
      const bool fails = method == "Acknowledge" && state.updates.size() < 10 * kMaxPipelinedWrites;
      return fails ? std::optional(Error{wire::OUTCOME_UNKNOWN}) : std::nullopt;
    };
  });
  EXPECT_EQ(WriteRows(updates).stored_row_count, updates.size());
  EXPECT_TRUE(api.GetState().updates == updates);
}

TEST_F(ClientTest, RepeatsOnlyTheFirstBulkRequestWhileItIsRefused) {
  constexpr int kRequestCount = 10;
  api.FailCalls("Write", wire::OVERLOADED, 0, 2 * kRequestCount);
  for (int index = 0; index < kRequestCount; ++index) {
    client->WriteInBulk(GenerateUpdates(1, index), {.bulk_role = BulkRole::kContinuation},
                        [](const Result<VersionRange>& range) { EXPECT_TRUE(range); });
  }
  io_context.run();
  EXPECT_EQ(api.GetState().updates.size(), kRequestCount);
  const std::vector<uint64_t> sequences = api.GetState().attempted_sequences;
  EXPECT_GT(std::count(sequences.begin(), sequences.begin() + 2L * kRequestCount, 1),
            kRequestCount);
}

TEST_F(ClientTest, BulkWriteReportsExactlyTheStoredRows) {
  api.FailCalls("Write", wire::TOO_LARGE, 30);
  const BulkWriteReport report = WriteRows(GenerateUpdates(1'000, 1));
  EXPECT_EQ(report.error, "injected");
  EXPECT_EQ(report.stored_row_count, api.GetState().updates.size());
  EXPECT_EQ(report.unknown_row_count, 0);
}

TEST_F(ClientTest, BulkWriteReportsRowsWithAnUnknownOutcome) {
  ASSERT_TRUE(Write(GenerateUpdates(1, 1)));
  api.FailCalls("Acknowledge", wire::INTERNAL);
  const BulkWriteReport report = WriteRows(GenerateUpdates(1'000, 1));
  EXPECT_EQ(report.stored_row_count, 0);
  EXPECT_GE(report.unknown_row_count, api.GetState().updates.size() - 1);
  EXPECT_GE(report.unknown_row_count, 10);
}

TEST(EndpointTest, TokenNeedsHttpsOrLoopback) {
  const ClientCredentials credentials{.token = "secret"};
  const auto endpoints = ParseEndpoints("https://a,localhost:1,127.0.0.2:1,[::1]:1", credentials);
  EXPECT_EQ(endpoints[0].port, 443);
  EXPECT_TRUE(endpoints[0].tls && !endpoints[1].tls);
  for (const char* list : {"a:1", "https://a:1,http://10.0.0.1:1", "localhost.example.com:1"}) {
    EXPECT_THROW(ParseEndpoints(list, credentials), InputError) << list;
  }
}

TEST(EndpointTest, ParsesListsAndRejectsOtherUrls) {
  std::vector<std::string> authorities;
  for (const Endpoint& endpoint : ParseEndpoints("http://a:1/, b:2,http://[::1]:3,c")) {
    authorities.push_back(endpoint.ToString());
  }
  EXPECT_THAT(authorities, ElementsAre("a:1", "b:2", "[::1]:3", "c:80"));
  for (const char* list : {"", "a:1,", "ftp://a:1", "a:65536", "a:99999", "a:x", "a:1/v1"}) {
    EXPECT_THROW(ParseEndpoints(list), InputError) << list;
  }
}

}  // namespace
}  // namespace spantree
