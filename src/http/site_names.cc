#include "http/site_names.h"

#include "format/json_analysis.h"
#include "format/look_alike_index.h"
#include "format/unicode_text.h"

namespace spantree {
namespace {

// A name's entries in the hash tables of its collector and of the stored names, its look-alike key,
// and its id in the lookup requests.
constexpr size_t kWorkingBytesPerName = 128;
// The collector's table, the reply to the lookup, and the table of the stored names.
constexpr size_t kNameCopyCount = 3;
// Less than a connection's own buffers, which have no reservation either.
constexpr size_t kMaxUnreservedLookupBytes = 4 << 10;

}  // namespace

size_t EstimateSiteNameMemory(size_t name_count, size_t text_bytes) {
  // A SiteNameTable refuses more.
  name_count = std::min(name_count, kMaxSiteNameCount);
  const size_t name_bytes =
      std::min({text_bytes, name_count * (kMaxSiteNameBytes + 1), kMaxSiteNameTableBytes});
  return name_count * kWorkingBytesPerName + name_bytes * kNameCopyCount;
}

std::optional<Error> ReserveLookupMemory(Connection& connection, const SiteResolver& resolver) {
  const size_t name_count = std::max(resolver.name_ids.size(), resolver.keyed_names.size());
  const size_t byte_count = EstimateSiteNameMemory(name_count, connection.body_bytes());
  const bool is_reserved =
      connection.body_bytes() + byte_count <= connection.GetReservedMemoryBytes();
  if (is_reserved || byte_count <= kMaxUnreservedLookupBytes) return std::nullopt;
  return connection.ReserveWorkingMemory(byte_count);
}

Awaitable<Result<SiteNameTable>> FetchSiteNames(Connection& connection, std::vector<SiteId> ids) {
  SiteNameTable names;
  if (ids.empty()) co_return names;
  std::ranges::sort(ids);
  ids.erase(std::ranges::unique(ids).begin(), ids.end());
  wire::CatalogRequest call;
  for (const SiteId id : ids) call.mutable_find_site_names()->add_ids(id.value);
  const auto reply = co_await CallCatalog(connection, std::move(call));
  if (!reply) co_return reply.error();
  names.AddLines(reply->site_names());
  co_return names;
}

Awaitable<Result<std::array<SiteId, 2>>> ResolveSiteParameters(Connection& connection,
                                                               const RequestTarget& target) {
  return ParseWithSiteNames<std::array<SiteId, 2>>(
      connection, false, [&target](SiteResolver& resolver) {
        return std::array{
            resolver.ResolveSite("site_a", target.FindParameter("site_a").value_or("")),
            resolver.ResolveSite("site_b", target.FindParameter("site_b").value_or(""))};
      });
}

Awaitable<Result<std::vector<SiteId>>> ParseSitesBody(Connection& connection,
                                                      const Request& request) {
  return ParseWithSiteNames<std::vector<SiteId>>(
      connection, request.body.size() >= kMinBulkBodyBytes,
      [&request](SiteResolver& resolver) -> Result<std::vector<SiteId>> {
        std::vector<SiteId> sites = ParseSites(request.body, resolver);
        if (sites.size() <= kMaxSitesPerQuery) return sites;
        return Error{wire::TOO_LARGE, DescribeSiteLimit()};
      });
}

Awaitable<Result<StoredVariants>> FetchStoredVariants(Connection& connection,
                                                      std::vector<SiteResolver::KeyedName> names) {
  std::vector<SiteId> ids(names.size());
  std::ranges::transform(names, ids.begin(), &SiteResolver::KeyedName::id);
  const auto stored_names = co_await FetchSiteNames(connection, std::move(ids));
  if (!stored_names) co_return stored_names.error();
  std::erase_if(names, [&](const auto& name) { return !stored_names->FindName(name.id).empty(); });
  if (names.empty()) co_return StoredVariants();

  LookAlikeCache& cache = connection.context().look_alike_cache;
  for (;;) {
    // Another request may hold the cache's lock while it folds a page.
    const auto request = co_await connection.RunWork<wire::SiteIds>(
        /*is_bulk=*/true, [&] { return cache.MakePageRequest(); });
    wire::CatalogRequest call;
    *call.mutable_find_site_names() = *request;
    const auto page = co_await CallCatalog(connection, std::move(call));
    if (!page) co_return page.error();
    auto variants = co_await connection.RunWork<std::optional<SiteResolver::Variants>>(
        /*is_bulk=*/true, [&] { return cache.FindVariants(*request, *page, names); });
    if (!*variants) continue;
    co_return StoredVariants{std::move(**variants),
                             page->site_name_offset() + page->site_names().size()};
  }
}

wire::LookAlikeKeys ComputeLookAlikeKeys(const SiteNameTable& names) {
  wire::LookAlikeKeys keys;
  for (const std::string_view name : SplitSiteNames(names.lines()))
    keys.add_keys(ComputeLookAlikeKey(FoldLookAlikes(name)));
  return keys;
}

SiteNameCollector MakeSiteNameCollector(const RequestTarget& target, SiteResolver& resolver) {
  return SiteNameCollector(target.GetFlag("literal_names"),
                           std::bind_front(&SiteResolver::LookUpName, &resolver),
                           std::bind_front(&SiteResolver::LookUpVariant, &resolver));
}

HandlerResult InsertNamesInResponse(Connection& connection, HandlerResult handler) {
  std::optional<Response> response = co_await std::move(handler);
  if (!response) co_return response;
  const std::string& json = response->body;
  const bool is_bulk = json.size() >= kMinBulkBodyBytes;
  auto ids = co_await connection.RunWork<std::vector<SiteId>>(is_bulk,
                                                              [&] { return FindNamedSites(json); });
  if (ids->empty()) co_return response;
  const auto names = co_await FetchSiteNames(connection, std::move(*ids));
  if (!names) co_return MakeErrorResponse(names.error());
  auto body = co_await connection.RunWork<std::string>(
      is_bulk, [&] { return InsertSiteNames(json, *names); });
  if (!body) co_return MakeErrorResponse(body.error());
  response->body = std::move(*body);
  co_return response;
}

}  // namespace spantree
