// The exports of the tree, of the graph and of the links of sites.
#include <algorithm>

#include "format/csv_writer.h"
#include "format/json_analysis.h"
#include "http/handlers.h"
#include "http/site_names.h"

namespace spantree {
namespace {

// A Link and its text.
constexpr size_t kBytesPerLink = 160;

// A later page may have an integer cost.
GraphCsvWriter::PointMarker SelectPointMarker(const ExportPage& first_page) {
  const auto has_integer_cost = [](const Link& link) {
    return link.cost.ToString().find('.') == std::string::npos;
  };
  return first_page.next || std::ranges::any_of(first_page.links, has_integer_cost)
             ? GraphCsvWriter::PointMarker::kLeadingZero
             : GraphCsvWriter::PointMarker::kNone;
}

// One pass over the pages of an export, as CSV.
class ExportReader {
 public:
  ExportReader(Connection& connection, ExportPage first_page, bool has_names)
      : connection_(connection),
        page_(std::move(first_page)),
        has_names_(has_names),
        writer_(SelectPointMarker(page_)) {}

  bool IsAtEnd() const { return has_read_page_ && !page_.next; }

  // With `keeps_view`, the replica continues the export after the last page.
  Awaitable<Result<std::string>> ReadNextPage(bool keeps_view) {
    std::string text;
    if (std::exchange(has_read_page_, true)) {
      if (const auto error = connection_.RecheckToken()) co_return *error;
      page_.next->keeps_view = keeps_view;
      auto page = co_await connection_.CallApi<ExportPage>(&Api::ContinueExport, *page_.next);
      if (!page) co_return page.error();
      page_ = std::move(*page);
    } else {
      text = kGraphCsvHeader;
    }
    std::vector<SiteId> named_sites;
    if (has_names_) named_sites = FindNamedSites(page_.links);
    const auto names = co_await FetchSiteNames(connection_, std::move(named_sites));
    if (!names) co_return names.error();
    co_await connection_.RunWork<bool>(page_.links.size() >= kMinBulkLinkCount, [&] {
      writer_.AppendRows(page_.links, *names, text);
      return true;
    });
    co_return text;
  }

 private:
  Connection& connection_;
  ExportPage page_;
  bool has_names_;
  bool has_read_page_ = false;
  GraphCsvWriter writer_;
};

Awaitable<Result<size_t>> MeasureExport(ExportReader reader) {
  size_t byte_count = 0;
  while (!reader.IsAtEnd()) {
    const Result<std::string> text = co_await reader.ReadNextPage(/*keeps_view=*/true);
    if (!text) co_return text.error();
    byte_count += text->size();
  }
  co_return byte_count;
}

// Returns whether the export is complete, or an error that precedes the response header.
Awaitable<Result<bool>> SendExport(Connection& connection, ExportPage page, bool has_names) {
  // No later page is larger.
  if (const auto error = connection.ReserveBytes(page.links.size() * kBytesPerLink))
    co_return *error;
  // A proxy or a tunnel may turn a reset into an orderly end, so without chunks only a length
  // reveals a truncated body.
  std::optional<size_t> content_length;
  if (!connection.supports_chunks()) {
    ExportReader first_pass(connection, page, has_names);
    const Result<size_t> byte_count = co_await MeasureExport(std::move(first_pass));
    if (!byte_count) co_return byte_count.error();
    content_length = *byte_count;
  }

  std::string count_header = fmt::format("Spantree-Link-Count: {}\r\n", page.link_count);
  bool is_open = co_await connection.StartStream("text/csv; charset=utf-8", page.version,
                                                 std::move(count_header), content_length);
  ExportReader reader(connection, std::move(page), has_names);
  for (size_t byte_count = 0; is_open && !reader.IsAtEnd();) {
    const Result<std::string> text = co_await reader.ReadNextPage(/*keeps_view=*/false);
    if (!text) co_return false;
    byte_count += text->size();
    // A site has got its name since the first pass.
    if (byte_count > content_length.value_or(SIZE_MAX)) co_return false;
    is_open = co_await connection.WriteChunk(*text);
  }
  if (is_open) co_await connection.FinishStream();
  co_return is_open;
}

void CancelExport(ServerContext& context, ExportCursor cursor) {
  cursor.cancels = true;
  context.post_to_api([&api = context.api, cursor] {
    api.ContinueExport(cursor, [](const Result<ExportPage>&) {});
  });
}

// The header and the CSV markers depend on the first links, which the slots may still be scanning
// for.
Awaitable<Result<ExportPage>> StartLinkExport(Connection& connection, LinkSelection selection,
                                              ReadPoint point) {
  auto page =
      co_await connection.CallApi<ExportPage>(&Api::StartLinkExport, std::move(selection), point);
  while (page && page->links.empty() && page->next) {
    const ExportCursor cursor = *page->next;
    page = co_await connection.CallApi<ExportPage>(&Api::ContinueExport, cursor);
    if (!page) CancelExport(connection.context(), cursor);
  }
  co_return page;
}

// Without `selection` it exports the tree.
HandlerResult ExportLinks(Connection& connection, const Request& request,
                          std::optional<LinkSelection> selection) {
  if (const auto error = connection.ReserveStream()) co_return MakeErrorResponse(*error);
  const bool has_names = request.target.GetFlag("names");
  const auto local_version =
      co_await ResolveLocalVersion(connection, ParseReadOptions(request.target));
  if (!local_version) co_return MakeErrorResponse(local_version.error());
  auto start = selection ? StartLinkExport(connection, std::move(*selection), *local_version)
                         : connection.CallApi<ExportPage>(&Api::StartExport, *local_version);
  Result<ExportPage> page = co_await std::move(start);
  if (!page) co_return MakeErrorResponse(page.error());
  connection.RaiseVersionFloor(page->version);
  const std::optional<ExportCursor> cursor = page->next;
  const Result<bool> is_complete = co_await SendExport(connection, std::move(*page), has_names);
  if (cursor && !(is_complete && *is_complete)) CancelExport(connection.context(), *cursor);
  if (!is_complete) co_return MakeErrorResponse(is_complete.error());
  co_return std::nullopt;
}

}  // namespace

HandlerResult HandleExport(Connection& connection, Request& request) {
  return ExportLinks(connection, request, std::nullopt);
}

HandlerResult HandleGraphExport(Connection& connection, Request& request) {
  return ExportLinks(connection, request, LinkSelection());
}

HandlerResult HandleSiteLinks(Connection& connection, Request& request) {
  const auto parse_sites = [&](SiteResolver& resolver) -> Result<LinkSelection> {
    std::vector<SiteId> sites = ParseSites(request.body, resolver);
    if (sites.size() <= kMaxSitesPerQuery) return LinkSelection{std::move(sites)};
    return Error{wire::TOO_LARGE, DescribeSiteLimit()};
  };
  auto selection = co_await ParseWithSiteNames<LinkSelection>(
      connection, request.body.size() >= kMinBulkBodyBytes, parse_sites);
  if (!selection) co_return MakeErrorResponse(selection.error());
  HandlerResult answer = ExportLinks(connection, request, std::move(*selection));
  co_return co_await std::move(answer);
}

}  // namespace spantree
