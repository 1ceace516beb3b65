#include "client/streams.h"

#include <boost/asio/use_awaitable.hpp>

#include "format/csv_reader.h"
#include "format/csv_writer.h"
#include "format/fields.h"
#include "format/json_analysis.h"
#include "format/json_responses.h"
#include "graph/check.h"

namespace spantree {
namespace {

// The server sends a watch a heartbeat about every 0.5 s.
constexpr Duration kStreamTimeout = std::chrono::seconds(2);
// It exceeds the time for which a node waits for the slots.
constexpr Duration kLinkExportStartTimeout = std::chrono::seconds(6);
// A node sends the header of an export of components once it has computed them.
constexpr Duration kComponentsStartTimeout = std::chrono::seconds(30);
constexpr Duration kExportPageTimeout = std::chrono::seconds(30);

// Removes and returns the complete lines of `text`, whose first `searched_bytes` have no newline.
std::string TakeCompleteLines(std::string& text, size_t& searched_bytes) {
  const size_t index = std::string_view(text).substr(searched_bytes).rfind('\n');
  const size_t length = index == text.npos ? 0 : searched_bytes + index + 1;
  std::string lines = text.substr(0, length);
  text.erase(0, length);
  searched_bytes = text.size();
  return lines;
}

Version GetStreamVersion(const HttpResponse& response) {
  if (!response.version) throw InputError("the response has no Spantree-Version header");
  return *response.version;
}

// Follows the feed across connections.
class ChangeFeed {
 public:
  ChangeFeed(Transport& transport, std::optional<Version> version,
             std::function<bool(const TreeChange&)> on_change)
      : transport_(transport), version_(version), on_change_(std::move(on_change)) {
    request_.consume_body = [this](HttpResponse& response) { return ConsumeBody(response); };
    request_.body_timeout = kStreamTimeout;
  }

  boost::asio::awaitable<Result<Version>> Run() {
    const std::function<bool(RetryState&)> can_retry = [this](RetryState& state) {
      if (has_received_line_) state = {};
      PrepareRequest();
      return true;
    };
    boost::asio::steady_timer timer(transport_.io_context());
    for (RetryState state;;) {
      PrepareRequest();
      const auto response =
          co_await transport_.SendWithRetries(request_, kStreamTimeout, can_retry);
      if (!response) co_return response.error();
      if (is_stopped_) co_return *version_;
      if (has_received_line_) state = {};
      // The next request has the token that has replaced a removed one, or is refused.
      const bool is_retryable =
          IsRetryable(stream_error_.code) || stream_error_.code == wire::UNAUTHENTICATED;
      const auto delay = is_retryable ? transport_.ScheduleRetry(state) : std::nullopt;
      if (!delay) co_return stream_error_;
      timer.expires_after(*delay);
      co_await timer.async_wait(boost::asio::use_awaitable);
    }
  }

 private:
  void PrepareRequest() {
    const std::string target = "/v1/watch?heartbeat=true";
    request_.target = version_ ? fmt::format("{}&from_version={}", target, *version_)
                               : AppendReadOptions(target, transport_.GetReadOptions());
    searched_bytes_ = 0;
    has_received_line_ = false;
    // A proxy may turn a reset into an orderly end.
    stream_error_ = {wire::UNAVAILABLE, "the watch ended without an error line"};
  }

  bool ConsumeBody(HttpResponse& response) {
    if (!cluster_id_) cluster_id_ = response.cluster_id;
    if (response.cluster_id && response.cluster_id != cluster_id_) {
      stream_error_ = {wire::HISTORY_TRUNCATED,
                       fmt::format("the watch began in the cluster with id {}, but the endpoint "
                                   "now belongs to cluster {}; export its tree and watch again",
                                   *cluster_id_, *response.cluster_id)};
      return false;
    }
    if (!version_) version_ = GetStreamVersion(response);
    const std::string lines = TakeCompleteLines(response.body, searched_bytes_);
    for (std::string_view rest = lines; !rest.empty() && !transport_.is_closed();) {
      const std::string_view line = rest.substr(0, rest.find('\n'));
      rest.remove_prefix(line.size() + 1);
      has_received_line_ = true;
      if (!line.empty() && !ConsumeLine(line)) return false;
    }
    return true;
  }

  bool ConsumeLine(std::string_view line) {
    const Result<TreeChange> change = ParseWatchLine(line);
    if (!change) {
      stream_error_ = change.error();
      return false;
    }
    // The caller's from_version may lie inside the first epoch.
    if (change->from_version > *version_ || (has_change_ && change->from_version < *version_)) {
      stream_error_ = {wire::INTERNAL, fmt::format("the watch is at version {}, but received "
                                                   "from_version {}",
                                                   *version_, change->from_version)};
      return false;
    }
    has_change_ = true;
    version_ = change->version;
    transport_.RaiseVersionFloor(change->version);
    is_stopped_ = !on_change_(*change);
    return !is_stopped_;
  }

  Transport& transport_;
  std::optional<Version> version_;
  std::function<bool(const TreeChange&)> on_change_;
  std::optional<uint64_t> cluster_id_;
  bool has_change_ = false;
  bool is_stopped_ = false;

  // Of the current connection.
  HttpRequest request_;
  size_t searched_bytes_ = 0;
  bool has_received_line_ = false;
  Error stream_error_;
};

// The rows of an export.
struct RowFormat {
  std::string_view plural_name;
  std::string_view count_header_name;
  std::optional<uint64_t> HttpResponse::* count_header;
};
constexpr RowFormat kLinkRows = {"links", "Spantree-Link-Count", &HttpResponse::link_count};
constexpr RowFormat kComponentRows = {"sites", "Spantree-Site-Count", &HttpResponse::site_count};

// Receives whole lines without the CSV header, at least one, and returns their number.
using RowConsumer = std::function<size_t(std::string)>;

boost::asio::awaitable<Result<Version>> StreamRows(Transport& transport, HttpRequest request,
                                                   Duration start_timeout, RowFormat format,
                                                   RowConsumer consume_rows) {
  if (const auto error = co_await transport.CheckVersionGaps()) co_return *error;
  size_t searched_bytes = 0;
  bool has_header = false;
  uint64_t row_count = 0;
  request.body_timeout = kExportPageTimeout;
  request.target = AppendReadOptions(std::move(request.target), transport.GetReadOptions());
  request.consume_body = [&](HttpResponse& response) {
    transport.RaiseVersionFloor(GetStreamVersion(response));
    std::string lines = TakeCompleteLines(response.body, searched_bytes);
    if (lines.empty() || transport.is_closed()) return true;
    if (!std::exchange(has_header, true)) lines.erase(0, lines.find('\n') + 1);
    if (!lines.empty()) row_count += consume_rows(std::move(lines));
    return true;
  };
  const std::function<bool(RetryState&)> can_retry = [&](RetryState&) {
    searched_bytes = 0;
    has_header = false;
    return row_count == 0;
  };
  const auto response = co_await transport.SendWithRetries(request, start_timeout, can_retry);
  if (!response && row_count == 0) co_return response.error();
  if (!response) {
    co_return Error{response.error().code, "the export is incomplete: " + response.error().message};
  }
  const std::optional<uint64_t> expected_count = (*response).*format.count_header;
  if (!expected_count) {
    co_return Error{wire::INTERNAL,
                    fmt::format("the export has no {} header, so it may be incomplete; upgrade the "
                                "nodes first, or let the proxy forward that header",
                                format.count_header_name)};
  }
  if (expected_count != row_count) {
    // A proxy has turned a reset into an orderly end.
    co_return Error{
        wire::UNAVAILABLE,
        fmt::format("the export is incomplete: it has {} {}, and its {} header is {}", row_count,
                    format.plural_name, format.count_header_name, *expected_count)};
  }
  co_return GetStreamVersion(*response);
}

boost::asio::awaitable<Result<Version>> StreamLinks(
    Transport& transport, HttpRequest request, Duration start_timeout,
    std::function<void(std::span<const Link>)> on_links) {
  const auto parse_links = [on_links = std::move(on_links)](std::string lines) {
    lines.insert(0, kGraphCsvHeader);
    std::vector<Link> links;
    CsvReader reader(lines, {DecimalSeparator::kPoint});
    for (const Update& put : reader.ReadUpdates(SIZE_MAX)) links.push_back(put.link);
    if (!links.empty()) on_links(links);
    return links.size();
  };
  return StreamRows(transport, std::move(request), start_timeout, kLinkRows, parse_links);
}

}  // namespace

boost::asio::awaitable<Result<Version>> StreamExport(
    Transport& transport, std::optional<LinkSelection> selection,
    std::function<void(std::span<const Link>)> on_links) {
  HttpRequest request{.target = selection ? "/v1/links" : "/v1/tree/links"};
  std::string body;
  if (selection && selection->sites) {
    if (selection->sites->size() > kMaxSitesPerQuery)
      co_return Error{wire::TOO_LARGE, DescribeSiteLimit()};
    body = FormatSites(*selection->sites);
    request = {"POST", "/v1/sites/links", "application/json", body};
  }
  co_return co_await StreamLinks(transport, std::move(request),
                                 selection ? kLinkExportStartTimeout : kStreamTimeout,
                                 std::move(on_links));
}

boost::asio::awaitable<Result<Version>> StreamHeaviestLinks(
    Transport& transport, uint64_t limit, std::function<void(std::span<const Link>)> on_links) {
  return StreamLinks(transport,
                     {.target = fmt::format("/v1/tree/links?order=cost_desc&limit={}", limit)},
                     kLinkExportStartTimeout, std::move(on_links));
}

boost::asio::awaitable<Result<Version>> StreamComponents(
    Transport& transport, std::optional<Cost> max_cost,
    std::function<void(std::span<const SiteComponent>)> on_rows) {
  HttpRequest request{.target = "/v1/tree/components"};
  if (max_cost) request.target += "?max_cost=" + max_cost->ToString();
  const auto parse_rows = [on_rows = std::move(on_rows)](const std::string& lines) {
    std::vector<SiteComponent> rows;
    for (std::string_view rest = lines; !rest.empty();) {
      const std::string_view line = rest.substr(0, rest.find('\n'));
      rest.remove_prefix(line.size() + 1);
      const size_t comma = line.find(',');
      if (comma == line.npos)
        throw InputError(fmt::format("row {} has no comma", QuoteValue(line)));
      rows.push_back({SiteId(ParseUnsigned("site", line.substr(0, comma))),
                      SiteId(ParseUnsigned("component", line.substr(comma + 1)))});
    }
    on_rows(rows);
    return rows.size();
  };
  return StreamRows(transport, std::move(request), kComponentsStartTimeout, kComponentRows,
                    parse_rows);
}

boost::asio::awaitable<Result<TreeDiffHeader>> StreamDiff(
    Transport& transport, Version from_version,
    std::function<void(const TreeDiffHeader&, const TreeDiffPart&)> on_part) {
  if (const auto error = co_await transport.CheckVersionGaps()) co_return *error;
  size_t searched_bytes = 0;
  TreeDiffHeader header;
  TreeDiffCounts counts;
  // A proxy may turn a reset into an orderly end.
  std::optional<Error> stream_error = Error{wire::UNAVAILABLE, "no last line has its counts"};
  const auto consume_line = [&](std::string_view line) {
    const auto content = ParseDiffLine(line);
    if (const auto* part = std::get_if<TreeDiffPart>(&content)) {
      counts.AddPart(*part);
      on_part(header, *part);
    } else if (const auto* first_line = std::get_if<TreeDiffHeader>(&content)) {
      header = *first_line;
      transport.RaiseVersionFloor(header.version);
    } else if (const auto* error = std::get_if<Error>(&content)) {
      stream_error = *error;
    } else if (std::get<TreeDiffCounts>(content) == counts) {
      stream_error.reset();
    }
  };
  HttpRequest request{
      .target = AppendReadOptions(fmt::format("/v1/tree/diff?from_version={}", from_version),
                                  transport.GetReadOptions()),
      .body_timeout = kExportPageTimeout};
  request.consume_body = [&](HttpResponse& response) {
    const std::string lines = TakeCompleteLines(response.body, searched_bytes);
    for (std::string_view rest = lines; !rest.empty() && !transport.is_closed();) {
      const std::string_view line = rest.substr(0, rest.find('\n'));
      rest.remove_prefix(line.size() + 1);
      if (!line.empty()) consume_line(line);
    }
    return true;
  };
  const std::function<bool(RetryState&)> can_retry = [&](RetryState&) {
    searched_bytes = 0;
    return counts == TreeDiffCounts();
  };
  const auto response = co_await transport.SendWithRetries(request, kStreamTimeout, can_retry);
  if (!response && counts == TreeDiffCounts()) co_return response.error();
  if (!response) stream_error = response.error();
  if (!stream_error) co_return header;
  co_return Error{stream_error->code, "the diff is incomplete: " + stream_error->message};
}

boost::asio::awaitable<Result<Version>> StreamChanges(
    Transport& transport, std::optional<Version> version,
    std::function<bool(const TreeChange&)> on_change) {
  if (const auto error = co_await transport.CheckVersionGaps()) co_return *error;
  ChangeFeed feed(transport, version, std::move(on_change));
  co_return co_await feed.Run();
}

}  // namespace spantree
