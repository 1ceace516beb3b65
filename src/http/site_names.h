// Site names in requests and responses. The Api knows sites only by id.
#pragma once

#include "format/site_fields.h"
#include "http/handlers.h"

namespace spantree {

// The stored names of `ids`. Without ids it calls nothing.
Awaitable<Result<SiteNameTable>> FetchSiteNames(Connection& connection, std::vector<SiteId> ids);
// The parameters site_a and site_b.
Awaitable<Result<std::array<SiteId, 2>>> ResolveSiteParameters(Connection& connection,
                                                               const RequestTarget& target);
// A body {"sites": [{"site"}]} with at most kMaxSitesPerQuery sites.
Awaitable<Result<std::vector<SiteId>>> ParseSitesBody(Connection& connection,
                                                      const Request& request);
// Replaces the site ids in the JSON response of `handler` by their names.
HandlerResult InsertNamesInResponse(Connection& connection, HandlerResult handler);

struct StoredVariants {
  SiteResolver::Variants variants;
  std::optional<uint64_t> compared_byte_count;  // As in wire::LookAlikeKeys.
};

// For those of `names` that are not stored. Without names it calls nothing.
Awaitable<Result<StoredVariants>> FetchStoredVariants(Connection& connection,
                                                      std::vector<SiteResolver::KeyedName> names);
wire::LookAlikeKeys ComputeLookAlikeKeys(const SiteNameTable& names);

// The peak memory for parsing, checking and looking up at most `name_count` names, which are part
// of a text of `text_bytes`.
size_t EstimateSiteNameMemory(size_t name_count, size_t text_bytes);
// Ensures that the request has reserved the memory for the lookups of `resolver`.
std::optional<Error> ReserveLookupMemory(Connection& connection, const SiteResolver& resolver);

// For the new names of a request, within ParseWithSiteNames.
SiteNameCollector MakeSiteNameCollector(const RequestTarget& target, SiteResolver& resolver);

// Like Connection::RunWork for parse(resolver), with the second pass that names need. A value with
// `look_alike_keys` gets their compared_byte_count. If `parse` collects the new names of a large
// body, the caller first reserves EstimateSiteNameMemory.
template <class Value, class Parse>
Awaitable<Result<Value>> ParseWithSiteNames(Connection& connection, bool is_bulk, Parse parse) {
  SiteResolver resolver;
  const auto run_pass = [&] { return parse(resolver); };
  auto value = co_await connection.RunWork<Value>(is_bulk, run_pass);
  if (!value || (resolver.name_ids.empty() && resolver.keyed_names.empty())) co_return value;
  if (const auto error = ReserveLookupMemory(connection, resolver)) co_return *error;
  auto stored = co_await FetchStoredVariants(connection, std::move(resolver.keyed_names));
  if (!stored) co_return stored.error();
  if (!resolver.name_ids.empty() || !stored->variants.empty()) {
    resolver.stored_variants = std::move(stored->variants);
    auto names = co_await FetchSiteNames(connection, std::move(resolver.name_ids));
    if (!names) co_return names.error();
    resolver.stored_names = std::move(*names);
    value = co_await connection.RunWork<Value>(is_bulk, run_pass);
  }
  if constexpr (requires { value->look_alike_keys; }) {
    if (value && stored->compared_byte_count)
      value->look_alike_keys.set_compared_byte_count(*stored->compared_byte_count);
  }
  co_return value;
}

}  // namespace spantree
