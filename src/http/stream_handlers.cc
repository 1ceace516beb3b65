#include "format/csv_writer.h"
#include "format/json_responses.h"
#include "http/handlers.h"
#include "http/site_names.h"

namespace spantree {
namespace {

using Changes = std::vector<TreeChange>;

constexpr size_t kMinBulkLinkCount = 2048;
// A Link and its text.
constexpr size_t kBytesPerLink = 160;
constexpr auto kWatchRetryInterval = std::chrono::milliseconds(100);

size_t CountLinks(const Changes& changes) {
  size_t link_count = 0;
  for (const TreeChange& change : changes) {
    link_count += change.added.size() + change.removed.size();
  }
  return link_count;
}

Awaitable<Result<Changes>> ReadChanges(Connection& connection, Version from_version) {
  connection.ReserveBytes(0);
  Result<Changes> changes = co_await connection.CallApi<Changes>(&Api::ReadChanges, from_version);
  const size_t link_count = changes ? CountLinks(*changes) + changes->size() : 0;
  if (const auto error = connection.ReserveBytes(link_count * kBytesPerLink)) co_return *error;
  co_return changes;
}

Awaitable<Result<Changes>> ReadChangesWithRetries(Connection& connection, Version from_version) {
  boost::asio::steady_timer timer(co_await boost::asio::this_coro::executor);
  const auto deadline =
      std::chrono::steady_clock::now() + connection.context().options.watch_retry_timeout;
  for (;;) {
    if (const auto error = connection.CheckRunning()) co_return *error;
    if (const auto error = connection.RecheckToken()) co_return *error;
    Result<Changes> changes = co_await ReadChanges(connection, from_version);
    if (changes) co_return changes;
    const wire::ErrorCode code = ConvertToPublicError(changes.error()).code;
    timer.expires_after(kWatchRetryInterval);
    if ((code != wire::UNAVAILABLE && code != wire::OVERLOADED) || timer.expiry() > deadline ||
        !connection.IsPeerConnected()) {
      co_return changes;
    }
    co_await timer.async_wait(kAwaitTuple);
  }
}

Awaitable<Result<Version>> FindStartVersion(Connection& connection, const RequestTarget& target) {
  if (const auto version = target.FindUnsigned<Version>("from_version")) co_return *version;
  const auto min_version = target.FindUnsigned<Version>("min_version");
  std::vector<Query> queries = {TotalQuery{}};
  const auto results = co_await connection.CallApi<QueryResults>(&Api::AnswerQueries,
                                                                 std::move(queries), min_version);
  if (!results) co_return results.error();
  co_return results->version;
}

Awaitable<Result<std::string>> FormatChanges(Connection& connection, const Changes& changes,
                                             std::optional<size_t> max_link_count) {
  return connection.RunWork<std::string>(
      CountLinks(changes) >= kMinBulkLinkCount, [&changes, max_link_count] {
        std::string lines;
        for (const TreeChange& change : changes) {
          lines += max_link_count ? FormatTreeChangeSample(change, *max_link_count)
                                  : FormatTreeChange(change);
        }
        return lines;
      });
}

}  // namespace

HandlerResult HandleExport(Connection& connection, Request& request) {
  if (const auto error = connection.ReserveStream()) co_return MakeErrorResponse(*error);
  const auto min_version = request.target.FindUnsigned<Version>("min_version");
  auto page = co_await connection.CallApi<ExportPage>(&Api::StartExport, min_version);
  if (!page) co_return MakeErrorResponse(page.error());

  bool is_open = co_await connection.StartStream("text/csv", page->version);
  std::string text(kGraphCsvHeader);
  while (is_open && page) {
    std::vector<SiteId> named_sites;
    if (request.target.GetFlag("names")) named_sites = FindNamedSites(page->links);
    const auto names = co_await FetchSiteNames(connection, std::move(named_sites));
    if (!names) break;
    co_await connection.RunWork<bool>(page->links.size() >= kMinBulkLinkCount, [&] {
      AppendNamedCsvRows(page->links, *names, text);
      return true;
    });
    is_open = co_await connection.WriteChunk(text);
    text.clear();
    if (!page->next) {
      co_await connection.FinishStream();
      break;
    }
    page = co_await connection.CallApi<ExportPage>(&Api::ContinueExport, *page->next);
  }
  co_return std::nullopt;
}

HandlerResult HandleWatch(Connection& connection, Request& request) {
  if (const auto error = connection.ReserveStream()) co_return MakeErrorResponse(*error);
  const bool has_heartbeat = request.target.GetFlag("heartbeat");
  const auto max_link_count = request.target.FindUnsigned<size_t>("max_links");
  const Result<Version> start_version = co_await FindStartVersion(connection, request.target);
  if (!start_version) co_return MakeErrorResponse(start_version.error());
  Version version = *start_version;
  Result<Changes> changes = co_await ReadChanges(connection, version);
  if (!changes) co_return MakeErrorResponse(changes.error());

  bool is_open = co_await connection.StartStream("application/x-ndjson", version);
  while (is_open && changes) {
    Result<std::string> lines = co_await FormatChanges(connection, *changes, max_link_count);
    if (request.target.GetFlag("names")) lines = co_await InsertStoredNames(connection, *lines);
    if (!lines) {
      changes = lines.error();
      break;
    }
    if (!changes->empty()) {
      version = changes->back().version;
    } else if (has_heartbeat) {
      *lines = "\n";
    }
    is_open = co_await connection.WriteChunk(*lines);
    is_open = is_open && connection.IsPeerConnected();
    // The next read releases their reservation.
    changes->clear();
    std::string().swap(*lines);
    if (is_open) changes = co_await ReadChangesWithRetries(connection, version);
  }
  if (is_open) {
    const std::string line = FormatError(ConvertToPublicError(changes.error()));
    co_await connection.WriteChunk(line);
    co_await connection.FinishStream();
  }
  co_return std::nullopt;
}

}  // namespace spantree
