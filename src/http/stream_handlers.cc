// GET /v1/watch.
#include "format/json_responses.h"
#include "http/handlers.h"
#include "http/site_names.h"

namespace spantree {
namespace {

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

// Repeats `call`, which returns an Awaitable<Result<Value>>, while the cluster is unavailable.
template <class Value, class Call>
Awaitable<Result<Value>> CallWithRetries(Connection& connection, Call call) {
  boost::asio::steady_timer timer(co_await boost::asio::this_coro::executor);
  const auto deadline =
      std::chrono::steady_clock::now() + connection.context().options.watch_retry_timeout;
  for (;;) {
    if (const auto error = connection.CheckRunning()) co_return *error;
    if (const auto error = connection.RecheckToken()) co_return *error;
    Result<Value> result = co_await call();
    if (result) co_return result;
    const wire::ErrorCode code = ConvertToPublicError(result.error()).code;
    timer.expires_after(kWatchRetryInterval);
    if ((code != wire::UNAVAILABLE && code != wire::OVERLOADED) || timer.expiry() > deadline ||
        !connection.IsPeerConnected()) {
      co_return result;
    }
    co_await timer.async_wait(kAwaitTuple);
  }
}

Awaitable<Result<Version>> FindStartVersion(Connection& connection, const RequestTarget& target) {
  const ReadOptions options = ParseReadOptions(target);
  if (const auto version = target.FindUnsigned<Version>("from_version")) co_return *version;
  co_return co_await ReadVersion(connection, options);
}

// The names in `text`, and in the rest of its last line if that is a part of `unfinished_change`.
Awaitable<Result<SiteNameTable>> FetchChunkNames(Connection& connection, const std::string& text,
                                                 const TreeChange* unfinished_change) {
  const auto find_sites = [&] {
    std::vector<SiteId> ids = FindNamedSites(text);
    if (unfinished_change != nullptr) {
      std::ranges::copy(FindNamedSites(unfinished_change->removed), std::back_inserter(ids));
      std::ranges::copy(FindNamedSites(unfinished_change->added), std::back_inserter(ids));
    }
    std::ranges::sort(ids);
    ids.erase(std::ranges::unique(ids).begin(), ids.end());
    return ids;
  };
  const auto ids =
      co_await connection.RunWork<std::vector<SiteId>>(unfinished_change != nullptr, find_sites);
  const auto fetch_names = [&] { return FetchSiteNames(connection, *ids); };
  auto names = co_await CallWithRetries<SiteNameTable>(connection, fetch_names);
  if (!names) co_return names;
  // The lines and their index.
  if (const auto error = connection.ReserveBytes(2 * names->lines().size())) co_return *error;
  co_return names;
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
    const bool continues_line = formatter.has_value();
    std::string text;
    if (is_bulk) text.reserve(kWatchChunkBytes + kWatchChunkBytes / 64);
    while (index < changes.size() && text.size() < kWatchChunkBytes) {
      if (!formatter) formatter.emplace(*changes[index], max_link_count);
      if (!formatter->AppendPart(kWatchChunkBytes, text)) break;
      formatter.reset();
      ++index;
      if (continues_line) break;
    }
    return text;
  };
  for (Result<SiteNameTable> names = SiteNameTable(); index < changes.size();) {
    if (std::chrono::steady_clock::now() > deadline) {
      connection.SetResetOnClose(true);
      co_return false;
    }
    const bool is_inside_line = formatter.has_value();
    Result<std::string> text = co_await connection.RunWork<std::string>(is_bulk, format_chunk);
    // No error line could follow a lookup that fails inside a line.
    if (inserts_names && !is_inside_line) {
      names =
          co_await FetchChunkNames(connection, *text, formatter ? changes[index].get() : nullptr);
      if (!names) co_return names.error();
    }
    const auto insert_names = [&] { return InsertSiteNames(*text, *names); };
    if (inserts_names) text = co_await connection.RunWork<std::string>(is_bulk, insert_names);
    const bool is_written = co_await connection.WriteChunk(*text);
    if (!is_written) co_return false;
  }
  connection.ReserveBytes(0);
  co_return true;
}

}  // namespace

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
      connection.RaiseVersionFloor(changes->back()->version);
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
    if (is_open && !connection.IsPeerConnected()) {
      // TCP shows no difference between a client that has left and one that still reads.
      changes = Error{wire::INVALID_ARGUMENT,
                      "the client has half-closed the connection, which ends a watch"};
      break;
    }
    const auto read_changes = [&] { return ReadChanges(connection, version); };
    if (is_open) changes = co_await CallWithRetries<SharedChanges>(connection, read_changes);
  }
  if (is_open) {
    const std::string line = FormatError(ConvertToPublicError(changes.error()));
    co_await connection.WriteChunk(line);
    co_await connection.FinishStream();
  }
  co_return std::nullopt;
}

}  // namespace spantree
