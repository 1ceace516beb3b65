#include "client/streams.h"

#include <boost/asio/use_awaitable.hpp>

#include "format/csv_reader.h"
#include "format/csv_writer.h"
#include "format/json_analysis.h"
#include "format/json_responses.h"
#include "graph/check.h"

namespace spantree {
namespace {

// The server sends a watch a heartbeat about every 0.5 s.
constexpr Duration kStreamTimeout = std::chrono::seconds(2);
// It exceeds the time for which a node waits for the slots.
constexpr Duration kLinkExportStartTimeout = std::chrono::seconds(6);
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

}  // namespace

boost::asio::awaitable<Result<Version>> StreamExport(
    Transport& transport, std::optional<LinkSelection> selection,
    std::function<void(std::span<const Link>)> on_links) {
  if (const auto error = co_await transport.CheckVersionGaps()) co_return *error;
  size_t searched_bytes = 0;
  bool has_header = false;
  uint64_t link_count = 0;
  HttpRequest request{.target = selection ? "/v1/links" : "/v1/tree/links",
                      .body_timeout = kExportPageTimeout};
  std::string body;
  if (selection && selection->sites) {
    if (selection->sites->size() > kMaxSitesPerQuery)
      co_return Error{wire::TOO_LARGE, DescribeSiteLimit()};
    request.method = "POST";
    request.target = "/v1/sites/links";
    request.content_type = "application/json";
    request.body = body = FormatSites(*selection->sites);
  }
  request.target = AppendReadOptions(std::move(request.target), transport.GetReadOptions());
  request.consume_body = [&](HttpResponse& response) {
    transport.RaiseVersionFloor(GetStreamVersion(response));
    std::string lines = TakeCompleteLines(response.body, searched_bytes);
    if (lines.empty() || transport.is_closed()) return true;
    if (std::exchange(has_header, true)) lines.insert(0, kGraphCsvHeader);
    std::vector<Link> links;
    CsvReader reader(lines, {DecimalSeparator::kPoint});
    for (const Update& put : reader.ReadUpdates(SIZE_MAX)) links.push_back(put.link);
    link_count += links.size();
    if (!links.empty()) on_links(links);
    return true;
  };
  const std::function<bool(RetryState&)> can_retry = [&](RetryState&) {
    searched_bytes = 0;
    has_header = false;
    return link_count == 0;
  };
  const auto response = co_await transport.SendWithRetries(
      request, selection ? kLinkExportStartTimeout : kStreamTimeout, can_retry);
  if (response && !response->link_count) {
    co_return Error{wire::INTERNAL,
                    "the export has no Spantree-Link-Count header, so it may be incomplete; "
                    "upgrade the nodes first, or let the proxy forward that header"};
  }
  if (response && response->link_count != link_count) {
    // A proxy has turned a reset into an orderly end.
    co_return Error{
        wire::UNAVAILABLE,
        fmt::format(
            "the export is incomplete: it has {} links, and its Spantree-Link-Count header is {}",
            link_count, *response->link_count)};
  }
  if (response) co_return GetStreamVersion(*response);
  if (link_count == 0) co_return response.error();
  co_return Error{response.error().code, "the export is incomplete: " + response.error().message};
}

boost::asio::awaitable<Result<Version>> StreamChanges(
    Transport& transport, std::optional<Version> version,
    std::function<bool(const TreeChange&)> on_change) {
  if (const auto error = co_await transport.CheckVersionGaps()) co_return *error;
  ChangeFeed feed(transport, version, std::move(on_change));
  co_return co_await feed.Run();
}

}  // namespace spantree
