// The exports of the tree, its heaviest links and its components, of the graph, and of the links of
// sites.
#include <algorithm>

#include "format/csv_writer.h"
#include "format/fields.h"
#include "http/analysis_handlers.h"
#include "http/site_names.h"

namespace spantree {
namespace {

// A Link and its text.
constexpr size_t kBytesPerLink = 160;

// The CSV form of an export.
struct RowFormat {
  std::string_view header;
  std::string_view count_header_name;
};
constexpr RowFormat kLinkRows = {kGraphCsvHeader, "Spantree-Link-Count"};
constexpr RowFormat kComponentRows = {kComponentsCsvHeader, "Spantree-Site-Count"};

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
  ExportReader(Connection& connection, ExportPage first_page, RowFormat format, bool has_names)
      : connection_(connection),
        page_(std::move(first_page)),
        format_(format),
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
      text = format_.header;
    }
    std::vector<SiteId> named_sites;
    if (has_names_) {
      named_sites =
          page_.links.empty() ? FindNamedSites(page_.components) : FindNamedSites(page_.links);
    }
    const auto names = co_await FetchSiteNames(connection_, std::move(named_sites));
    if (!names) co_return names.error();
    const size_t row_count = page_.links.size() + page_.components.size();
    co_await connection_.RunWork<bool>(row_count >= kMinBulkLinkCount, [&] {
      writer_.AppendRows(page_.links, *names, text);
      AppendComponentCsvRows(page_.components, *names, text);
      return true;
    });
    co_return text;
  }

 private:
  Connection& connection_;
  ExportPage page_;
  RowFormat format_;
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
Awaitable<Result<bool>> SendExport(Connection& connection, ExportPage page, RowFormat format,
                                   bool has_names) {
  // No later page is larger.
  const size_t row_count = page.links.size() + page.components.size();
  if (const auto error = connection.ReserveBytes(row_count * kBytesPerLink)) co_return *error;
  // A proxy or a tunnel may turn a reset into an orderly end, so without chunks only a length
  // reveals a truncated body.
  std::optional<size_t> content_length;
  if (!connection.supports_chunks()) {
    ExportReader first_pass(connection, page, format, has_names);
    const Result<size_t> byte_count = co_await MeasureExport(std::move(first_pass));
    if (!byte_count) co_return byte_count.error();
    content_length = *byte_count;
  }

  std::string count_header = fmt::format("{}: {}\r\n", format.count_header_name, page.link_count);
  bool is_open = co_await connection.StartStream("text/csv; charset=utf-8", page.version,
                                                 std::move(count_header), content_length);
  ExportReader reader(connection, std::move(page), format, has_names);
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

// Calls the Api's method `start` with `arguments` and the read point, and skips empty pages: the
// reserved bytes, the header and the CSV markers depend on the first rows. The slots may still be
// scanning for those, or the replica computing them.
template <class Start, class... Arguments>
Awaitable<Result<ExportPage>> ReadFirstPage(Connection& connection, ReadOptions options,
                                            Start start, Arguments... arguments) {
  const auto point = co_await ResolveLocalVersion(connection, options);
  if (!point) co_return point.error();
  auto page = co_await connection.CallApi<ExportPage>(start, std::move(arguments)..., *point);
  while (page && page->links.empty() && page->components.empty() && page->next) {
    const ExportCursor cursor = *page->next;
    page = co_await connection.CallApi<ExportPage>(&Api::ContinueExport, cursor);
    if (!page) CancelExport(connection.context(), cursor);
  }
  co_return page;
}

Awaitable<Result<ExportPage>> ReadHeaviestLinks(Connection& connection, ReadOptions options,
                                                uint64_t limit) {
  if (limit > kMaxHeaviestLinkCount) {
    co_return Error{wire::TOO_LARGE,
                    fmt::format("limit {} is more than {}; export the tree instead", limit,
                                kMaxHeaviestLinkCount)};
  }
  auto result = co_await RunAnalysis(connection, HeaviestLinksQuery{limit}, options);
  if (!result) co_return result.error();
  const size_t link_count = result->heaviest_links.size();
  co_return ExportPage{result->version, std::move(result->heaviest_links), std::nullopt,
                       link_count};
}

HandlerResult ExportRows(Connection& connection, const Request& request, RowFormat format,
                         Awaitable<Result<ExportPage>> read_first_page) {
  if (const auto error = connection.ReserveExport()) co_return MakeErrorResponse(*error);
  const bool has_names = request.target.GetFlag("names");
  Result<ExportPage> page = co_await std::move(read_first_page);
  if (!page) co_return MakeErrorResponse(page.error());
  connection.RaiseVersionFloor(page->version);
  const std::optional<ExportCursor> cursor = page->next;
  const Result<bool> is_complete =
      co_await SendExport(connection, std::move(*page), format, has_names);
  if (cursor && !(is_complete && *is_complete)) CancelExport(connection.context(), *cursor);
  if (!is_complete) co_return MakeErrorResponse(is_complete.error());
  co_return std::nullopt;
}

HandlerResult ExportCandidateLinks(Connection& connection, const Request& request,
                                   LinkSelection selection) {
  return ExportRows(connection, request, kLinkRows,
                    ReadFirstPage(connection, ParseReadOptions(request.target),
                                  &Api::StartLinkExport, std::move(selection)));
}

}  // namespace

void CancelExport(ServerContext& context, ExportCursor cursor) {
  cursor.cancels = true;
  context.post_to_api([&api = context.api, cursor] {
    api.ContinueExport(cursor, [](const Result<ExportPage>&) {});
  });
}

HandlerResult HandleExport(Connection& connection, Request& request) {
  const ReadOptions options = ParseReadOptions(request.target);
  const auto order = request.target.FindParameter("order");
  const auto limit = request.target.FindUnsigned<uint64_t>("limit");
  if (order && *order != "cost_desc") {
    throw InputError(fmt::format("order {} is not cost_desc", QuoteValue(*order)));
  }
  if (order.has_value() != limit.has_value()) {
    throw InputError(order ? "order needs a limit" : "limit needs order=cost_desc");
  }
  return ExportRows(connection, request, kLinkRows,
                    limit ? ReadHeaviestLinks(connection, options, *limit)
                          : ReadFirstPage(connection, options, &Api::StartExport));
}

HandlerResult HandleComponents(Connection& connection, Request& request) {
  std::optional<Cost> max_cost;
  try {
    if (const auto text = request.target.FindParameter("max_cost")) max_cost = Cost::Parse(*text);
  } catch (const InputError& error) {
    throw InputError(fmt::format("max_cost: {}", error.what()));
  }
  return ExportRows(connection, request, kComponentRows,
                    ReadFirstPage(connection, ParseReadOptions(request.target),
                                  &Api::StartComponentExport, max_cost));
}

HandlerResult HandleGraphExport(Connection& connection, Request& request) {
  return ExportCandidateLinks(connection, request, LinkSelection());
}

HandlerResult HandleSiteLinks(Connection& connection, Request& request) {
  auto sites = co_await ParseSitesBody(connection, request);
  if (!sites) co_return MakeErrorResponse(sites.error());
  HandlerResult answer = ExportCandidateLinks(connection, request, {std::move(*sites)});
  co_return co_await std::move(answer);
}

}  // namespace spantree
