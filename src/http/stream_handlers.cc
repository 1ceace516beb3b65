#include "format/csv_writer.h"
#include "format/json_responses.h"
#include "http/handlers.h"
#include "http/site_names.h"

namespace spantree {
namespace {

// Formatting fewer links takes less time than passing them to another thread.
constexpr size_t kMinBulkLinkCount = 128;
// A Link and its text.
constexpr size_t kBytesPerLink = 160;
// The text that a watch holds while it waits for its client.
constexpr size_t kWatchChunkBytes = 128 << 10;
constexpr auto kWatchRetryInterval = std::chrono::milliseconds(100);

size_t CountLinks(const SharedChanges& changes) {
  size_t link_count = 0;
  for (const SharedChange& change : changes) {
    link_count += change->added.size() + change->removed.size();
  }
  return link_count;
}

Awaitable<Result<SharedChanges>> ReadChanges(Connection& connection, Version from_version) {
  return connection.CallApi<SharedChanges>(
      std::bind_front(&ChangeCache::ReadChanges, connection.context().change_cache), from_version);
}

Awaitable<Result<SharedChanges>> ReadChangesWithRetries(Connection& connection,
                                                        Version from_version) {
  boost::asio::steady_timer timer(co_await boost::asio::this_coro::executor);
  const auto deadline =
      std::chrono::steady_clock::now() + connection.context().options.watch_retry_timeout;
  for (;;) {
    if (const auto error = connection.CheckRunning()) co_return *error;
    if (const auto error = connection.RecheckToken()) co_return *error;
    Result<SharedChanges> changes = co_await ReadChanges(connection, from_version);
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

// Returns whether the stream is still open, or an error that occurred between two lines.
Awaitable<Result<bool>> WriteChanges(Connection& connection, const SharedChanges& changes,
                                     std::optional<size_t> max_link_count, bool inserts_names) {
  // Bounds the time for which a slow client keeps `changes` in memory.
  const auto deadline =
      std::chrono::steady_clock::now() + connection.context().options.chunk_timeout;
  const bool is_bulk = CountLinks(changes) + changes.size() >= kMinBulkLinkCount;
  size_t index = 0;
  std::optional<TreeChangeFormatter> formatter;
  const auto format_chunk = [&] {
    std::string text;
    if (is_bulk) text.reserve(kWatchChunkBytes + kWatchChunkBytes / 64);
    while (index < changes.size() && text.size() < kWatchChunkBytes) {
      if (!formatter) formatter.emplace(*changes[index], max_link_count);
      if (!formatter->AppendPart(kWatchChunkBytes, text)) break;
      formatter.reset();
      ++index;
    }
    return text;
  };
  while (index < changes.size()) {
    if (std::chrono::steady_clock::now() > deadline) {
      connection.SetResetOnClose(true);
      co_return false;
    }
    const bool is_inside_line = formatter.has_value();
    Result<std::string> text = co_await connection.RunWork<std::string>(is_bulk, format_chunk);
    if (inserts_names) text = co_await InsertStoredNames(connection, std::move(*text));
    if (!text) co_return is_inside_line ? Result<bool>(false) : text.error();
    const bool is_written = co_await connection.WriteChunk(*text);
    if (!is_written) co_return false;
  }
  co_return true;
}

}  // namespace

HandlerResult HandleExport(Connection& connection, Request& request) {
  if (const auto error = connection.ReserveStream()) co_return MakeErrorResponse(*error);
  const auto min_version = request.target.FindUnsigned<Version>("min_version");
  auto page = co_await connection.CallApi<ExportPage>(&Api::StartExport, min_version);
  if (!page) co_return MakeErrorResponse(page.error());
  // No later page is larger.
  if (const auto error = connection.ReserveBytes(page->links.size() * kBytesPerLink)) {
    co_return MakeErrorResponse(*error);
  }

  bool is_open = co_await connection.StartStream("text/csv; charset=utf-8", page->version);
  std::string text(kGraphCsvHeader);
  GraphCsvWriter writer;
  while (is_open && page) {
    std::vector<SiteId> named_sites;
    if (request.target.GetFlag("names")) named_sites = FindNamedSites(page->links);
    const auto names = co_await FetchSiteNames(connection, std::move(named_sites));
    if (!names) break;
    co_await connection.RunWork<bool>(page->links.size() >= kMinBulkLinkCount, [&] {
      writer.AppendRows(page->links, *names, text);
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
  Result<SharedChanges> changes = co_await ReadChanges(connection, version);
  if (!changes) co_return MakeErrorResponse(changes.error());

  bool is_open = co_await connection.StartStream("application/x-ndjson", version);
  while (is_open && changes) {
    if (!changes->empty()) {
      const Result<bool> outcome = co_await WriteChanges(connection, *changes, max_link_count,
                                                         request.target.GetFlag("names"));
      if (!outcome) {
        changes = outcome.error();
        break;
      }
      is_open = *outcome;
      version = changes->back()->version;
      changes->clear();
    } else if (has_heartbeat) {
      is_open = co_await connection.WriteChunk("\n");
    }
    is_open = is_open && connection.IsPeerConnected();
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
