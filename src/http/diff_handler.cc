// GET /v1/tree/diff (docs/queries.md).
#include "format/json_responses.h"
#include "http/handlers.h"
#include "http/site_names.h"

namespace spantree {
namespace {

// A Link and its text, without and with the names of its sites.
constexpr size_t kBytesPerLink = 400;

Awaitable<Result<std::string>> FormatPage(Connection& connection, const TreeDiffPart& part,
                                          bool has_names) {
  // A client can tell a slow comparison from a failed node by these empty lines.
  if (part.CountLinks() == 0) co_return "\n";
  if (const auto error = connection.ReserveBytes(part.CountLinks() * kBytesPerLink))
    co_return *error;
  std::vector<SiteId> named_sites;
  if (has_names) named_sites = FindNamedSites(part);
  const auto names = co_await FetchSiteNames(connection, std::move(named_sites));
  if (!names) co_return names.error();
  co_return co_await connection.RunWork<std::string>(part.CountLinks() >= kMinBulkLinkCount, [&] {
    std::string line = FormatDiffPart(part);
    return names->lines().empty() ? std::move(line) : InsertSiteNames(line, *names);
  });
}

// Returns whether the stream is still open. `page` is the last one that it has read.
Awaitable<Result<bool>> SendPages(Connection& connection, ExportPage& page, bool has_names) {
  TreeDiffCounts counts;
  for (std::string text = FormatDiffHeader(page.diff_header);; text.clear()) {
    const Result<std::string> line = co_await FormatPage(connection, page.diff, has_names);
    if (!line) co_return line.error();
    counts.AddPart(page.diff);
    text += *line;
    if (!page.next) text += FormatDiffCounts(counts);
    const bool is_open = co_await connection.WriteChunk(text);
    if (!is_open || !page.next) co_return is_open;
    if (const auto error = connection.RecheckToken()) co_return *error;
    auto next_page = co_await connection.CallApi<ExportPage>(&Api::ContinueExport, *page.next);
    if (!next_page) co_return next_page.error();
    page = std::move(*next_page);
  }
}

}  // namespace

HandlerResult HandleDiff(Connection& connection, Request& request) {
  const Version from_version(request.target.GetUnsigned("from_version"));
  const bool has_names = request.target.GetFlag("names");
  if (const auto error = connection.ReserveExport()) co_return MakeErrorResponse(*error);
  const auto point = co_await ResolveLocalVersion(connection, ParseReadOptions(request.target));
  if (!point) co_return MakeErrorResponse(point.error());
  auto page = co_await connection.CallApi<ExportPage>(&Api::StartDiff, from_version, *point);
  if (!page) co_return MakeErrorResponse(page.error());
  connection.RaiseVersionFloor(page->version);

  Result<bool> is_open = co_await connection.StartStream("application/x-ndjson", page->version);
  if (*is_open) is_open = co_await SendPages(connection, *page, has_names);
  if (page->next) CancelExport(connection.context(), *page->next);
  if (!is_open) {
    const std::string line = FormatError(ConvertToPublicError(is_open.error()));
    is_open = co_await connection.WriteChunk(line);
  }
  if (*is_open) co_await connection.FinishStream();
  co_return std::nullopt;
}

}  // namespace spantree
