#include "client/client.h"

#include <boost/json/parse.hpp>

#include "client/read_group.h"
#include "client/streams.h"
#include "client/write_session.h"
#include "format/csv_writer.h"
#include "format/json_analysis.h"
#include "format/json_requests.h"
#include "format/json_responses.h"
#include "graph/check.h"

namespace spantree {
namespace {

using boost::asio::awaitable;

// A node waits up to this long for the shards.
constexpr Duration kAnalysisAllowance = std::chrono::seconds(1);

// A node answers or refuses a what-if or a connecting subtree within this time. An earlier retry
// would repeat its work.
constexpr Duration kWhatIfAllowance = std::chrono::seconds(6);
constexpr Duration kWhatIfAllowancePerUpdate = std::chrono::microseconds(20);  // Beyond a batch.

std::string FormatSingleQueryTarget(const Query& query) {
  if (const auto* in_tree = std::get_if<InTreeQuery>(&query)) {
    return fmt::format("/v1/tree/links/{}", in_tree->link_id);
  }
  if (const auto* path_max = std::get_if<PathMaxQuery>(&query)) {
    return fmt::format("/v1/tree/path-max?site_a={}&site_b={}", path_max->site_a, path_max->site_b);
  }
  return "/v1/tree";
}

awaitable<Result<QueryResults>> SendQueries(Transport& transport, std::span<const Query> queries,
                                            ReadOptions options) {
  HttpRequest request;
  std::string body;
  if (queries.size() == 1) {
    request.target = FormatSingleQueryTarget(queries[0]);
  } else {
    body = FormatQueriesRequest(queries);
    request = {"POST", "/v1/queries", "application/json", body};
  }
  request.target = AppendReadOptions(std::move(request.target), options);
  const auto response = co_await transport.SendWithRetries(
      request, transport.GetAttemptTimeout(body.size()), nullptr);
  Result<QueryResults> results = ParseResponse(response, ParseQueryResults);
  if (results) {
    transport.RaiseVersionFloor(results->version);
    if (const auto error = co_await transport.CheckVersionGaps()) results = *error;
  }
  transport.FinishRead();
  co_return results;
}

awaitable<Result<boost::json::value>> FetchAnalysis(Transport& transport,
                                                    const AnalysisQuery& query) {
  if (const auto error = co_await transport.CheckVersionGaps()) co_return *error;
  HttpRequest request;
  std::string body;
  ReadOptions options = transport.GetReadOptions();
  Duration allowance = kAnalysisAllowance;
  if (const auto* path = std::get_if<PathQuery>(&query)) {
    request.target = fmt::format("/v1/tree/path?site_a={}&site_b={}", path->site_a, path->site_b);
  } else if (const auto* links = std::get_if<LinksQuery>(&query)) {
    body = FormatLinkIds(links->link_ids);
    request = {"POST", fmt::format("/v1/link-queries?tolerance={}", links->needs_tolerance),
               "application/json", body};
  } else if (const auto* subtrees = std::get_if<SubtreesQuery>(&query)) {
    body = FormatLinkIds(subtrees->link_ids);
    request = {"POST", fmt::format("/v1/tree/subtrees?root_site={}", subtrees->root_site),
               "application/json", body};
  } else if (const auto* connecting = std::get_if<ConnectingSubtreeQuery>(&query)) {
    body = FormatSites(connecting->sites);
    request = {"POST", "/v1/tree/connecting-subtree", "application/json", body};
    allowance = kWhatIfAllowance;
  } else if (const auto* no_ops = std::get_if<NoOpsQuery>(&query)) {
    const auto [first, last] = no_ops->versions;
    request.target = fmt::format("/v1/no-ops?first_version={}&version={}", first, last);
    options = {};
  } else {
    co_return Error{wire::INVALID_ARGUMENT, "query needs RunWhatIf or ExportHeaviestLinks"};
  }
  request.target = AppendReadOptions(std::move(request.target), options);
  const auto response = co_await transport.SendWithRetries(
      request, transport.GetAttemptTimeout(body.size()) + allowance, nullptr);
  co_return ParseResponse(response, [&](std::string_view text) {
    boost::json::value answer = boost::json::parse(text);
    transport.RaiseVersionFloor(Version(answer.at("version").to_number<uint64_t>()));
    return answer;
  });
}

awaitable<Result<WhatIfResult>> FetchWhatIf(Transport& transport, std::string_view body,
                                            size_t update_count) {
  if (const auto error = co_await transport.CheckVersionGaps()) co_return *error;
  const HttpRequest request{"POST", AppendReadOptions("/v1/what-if", transport.GetReadOptions()),
                            GetContentType(transport.options().update_encoding), body};
  const Duration allowance =
      kWhatIfAllowance + CountUpdatesBeyondBatch(update_count) * kWhatIfAllowancePerUpdate;
  const auto response = co_await transport.SendWithRetries(
      request, transport.GetAttemptTimeout(body.size()) + allowance, nullptr);
  Result<WhatIfResult> result = ParseResponse(response, ParseWhatIf);
  if (result) transport.RaiseVersionFloor(result->change.version);
  co_return result;
}

template <class Value>
awaitable<Result<Value>> FetchBody(Transport& transport, HttpRequest request,
                                   Value (*parse)(std::string_view)) {
  const auto response = co_await transport.SendWithRetries(
      request, transport.GetAttemptTimeout(request.body.size()), nullptr);
  co_return ParseResponse(response, parse);
}

std::string FormatWriteBody(std::span<const Update> updates, UpdateEncoding encoding) {
  SPANTREE_CHECK(updates.size() <= kMaxUpdatesPerRequest, "update_count={}", updates.size());
  if (encoding == UpdateEncoding::kBinary) return EncodeUpdates(updates);
  if (encoding == UpdateEncoding::kJson) {
    return FormatUpdatesRequest({.updates = {updates.begin(), updates.end()}});
  }
  std::string body(kUpdatesCsvHeader);
  body.reserve(updates.size() * 80);
  AppendUpdatesCsvRows(updates, body);
  return body;
}

}  // namespace

Client::Client(boost::asio::io_context& io_context, ClientOptions options)
    : transport_(std::make_shared<Transport>(io_context, std::move(options))),
      write_session_(std::make_shared<WriteSession>(transport_)) {}

Client::~Client() {
  transport_->Close();
  write_session_->CloseLastSession();
}

void Client::Write(std::span<const Update> updates, Callback<VersionRange> callback) {
  WriteInBulk(updates, {}, std::move(callback));
}

void Client::WriteInBulk(std::span<const Update> updates, const WriteOptions& options,
                         Callback<VersionRange> callback) {
  SPANTREE_CHECK(!updates.empty() || options.source_offset, "update_count={}", updates.size());
  write_session_->Write(FormatWriteBody(updates, transport_->options().update_encoding),
                        updates.size(), options, std::move(callback));
}

void Client::UseOnlySession(SessionId session) { write_session_->UseOnlySession(session); }

void Client::AllowJobTakeover(JobTakeover job) { write_session_->AllowJobTakeover(std::move(job)); }

void Client::CancelWrites() { write_session_->CancelWrites(); }

void Client::AbortCalls() { transport_->AbortCalls(); }

void Client::AnswerQueries(std::vector<Query> queries, Callback<QueryResults> callback) {
  AnswerQueries(std::move(queries), transport_->GetReadOptions(), std::move(callback));
}

void Client::AnswerQueries(std::vector<Query> queries, const ReadOptions& options,
                           Callback<QueryResults> callback) {
  if (last_read_group_ && last_read_group_->CanAdd(queries, options)) {
    last_read_group_->Add(std::move(queries), std::move(callback));
    return;
  }
  const auto group = std::make_shared<ReadGroup>(options);
  group->Add(std::move(queries), std::move(callback));
  if (transport_->options().coalesces_reads) last_read_group_ = group;
  transport_->AdmitRead([&transport = *transport_, group] {
    group->Close();
    transport.Spawn<QueryResults>(
        [&transport, group] { return SendQueries(transport, group->queries(), group->options()); },
        [&transport, group](Result<QueryResults> results) {
          group->Complete(std::move(results), transport);
        });
  });
}

void Client::AnswerAnalysis(AnalysisQuery query, Callback<boost::json::value> callback) {
  transport_->Spawn([&transport = *transport_,
                     query = std::move(query)] { return FetchAnalysis(transport, query); },
                    std::move(callback));
}

void Client::RunWhatIf(std::span<const Update> updates, Callback<WhatIfResult> callback) {
  std::string body = FormatWriteBody(updates, transport_->options().update_encoding);
  transport_->Spawn([&transport = *transport_, body = std::move(body),
                     count = updates.size()] { return FetchWhatIf(transport, body, count); },
                    std::move(callback));
}

void Client::Export(std::function<void(std::span<const Link>)> on_links,
                    Callback<Version> callback) {
  transport_->Spawn(
      [&transport = *transport_, on_links = std::move(on_links)] {
        return StreamExport(transport, std::nullopt, on_links);
      },
      std::move(callback));
}

void Client::ExportLinks(LinkSelection selection,
                         std::function<void(std::span<const Link>)> on_links,
                         Callback<Version> callback) {
  transport_->Spawn(
      [&transport = *transport_, selection = std::move(selection), on_links = std::move(on_links)] {
        return StreamExport(transport, selection, on_links);
      },
      std::move(callback));
}

void Client::ExportHeaviestLinks(uint64_t limit,
                                 std::function<void(std::span<const Link>)> on_links,
                                 Callback<Version> callback) {
  transport_->Spawn(
      [&transport = *transport_, limit, on_links = std::move(on_links)] {
        return StreamHeaviestLinks(transport, limit, on_links);
      },
      std::move(callback));
}

void Client::ExportComponents(std::optional<Cost> max_cost,
                              std::function<void(std::span<const SiteComponent>)> on_rows,
                              Callback<Version> callback) {
  transport_->Spawn(
      [&transport = *transport_, max_cost, on_rows = std::move(on_rows)] {
        return StreamComponents(transport, max_cost, on_rows);
      },
      std::move(callback));
}

void Client::Watch(std::optional<Version> from_version,
                   std::function<bool(const TreeChange&)> on_change, Callback<Version> callback) {
  transport_->Spawn(
      [&transport = *transport_, from_version, on_change = std::move(on_change)] {
        return StreamChanges(transport, from_version, on_change);
      },
      std::move(callback));
}

void Client::GetStatus(std::string_view detail, Callback<boost::json::value> callback) {
  SendRequest("GET", fmt::format("/v1/status?detail={}", detail), "", std::move(callback));
}

void Client::SendRequest(std::string method, std::string target, std::string body,
                         Callback<boost::json::value> callback) {
  transport_->Spawn(
      [&transport = *transport_, method = std::move(method), target = std::move(target),
       body = std::move(body)] {
        return FetchBody(
            transport, {method, target, body.empty() ? "" : "application/json", body},
            +[](std::string_view text) { return boost::json::parse(text); });
      },
      std::move(callback));
}

void Client::PostBytes(std::string target, std::string body, Callback<std::string> callback) {
  transport_->Spawn(
      [&transport = *transport_, target = std::move(target), body = std::move(body)] {
        return FetchBody(
            transport, {"POST", target, kBytesContentType, body},
            +[](std::string_view bytes) { return std::string(bytes); });
      },
      std::move(callback));
}

std::optional<Version> Client::GetVersionFloor() const { return transport_->version_floor(); }

std::optional<uint64_t> Client::GetFirstClusterId() const { return transport_->first_cluster_id(); }

uint64_t Client::GetGenerationId() const { return transport_->generation_id(); }

uint64_t Client::GetRetryCount() const { return transport_->retry_count(); }

}  // namespace spantree
