// Site names and jobs.
#include <boost/json/serialize.hpp>
#include <ranges>

#include "format/fields.h"
#include "format/json_table.h"
#include "format/text_builder.h"
#include "http/handlers.h"
#include "http/site_names.h"

namespace spantree {
namespace {

Awaitable<Result<wire::CatalogReply>> CallCatalog(Connection& connection,
                                                  wire::CatalogRequest request) {
  return connection.CallApi<wire::CatalogReply>(
      [request = std::move(request)](Api& api, Callback<wire::CatalogReply> callback) mutable {
        api.CallCatalog(std::move(request), std::move(callback));
      });
}

Response FormatSites(std::string_view lines) {
  std::string body = R"({"sites":)";
  AppendJsonArray(SplitSiteNames(lines), body, [](std::string_view name, std::string& text) {
    AppendText(text, R"({"site_id":")", HashSiteName(name), R"(","name":)");
    text.append(boost::json::serialize(boost::json::string_view(name))) += '}';
  });
  return {body + "}\n"};
}

SiteNameTable ParseSitesRequest(std::string_view body) {
  constexpr std::array<std::string_view, 1> kFieldNames = {"name"};
  SiteNameTable names;
  ParseJsonTable(body, {{}, "sites", kFieldNames, SIZE_MAX}, [&](auto fields) {
    CheckSiteName("name", fields[0]);
    names.AddName(fields[0]);
  });
  return names;
}

}  // namespace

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

Awaitable<Result<wire::CatalogReply>> StoreSiteNames(Connection& connection,
                                                     const SiteNameTable& names) {
  wire::CatalogRequest call;
  call.set_add_site_names(names.lines());
  return CallCatalog(connection, std::move(call));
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

Awaitable<Result<std::string>> InsertStoredNames(Connection& connection, std::string json) {
  const auto names = co_await FetchSiteNames(connection, FindNamedSites(json));
  if (!names) co_return names.error();
  co_return co_await connection.RunWork<std::string>(json.size() >= kMinBulkBodyBytes,
                                                     [&] { return InsertSiteNames(json, *names); });
}

HandlerResult InsertNamesInResponse(Connection& connection, HandlerResult handler) {
  std::optional<Response> response = co_await std::move(handler);
  if (!response) co_return response;
  auto body = co_await InsertStoredNames(connection, std::move(response->body));
  if (!body) co_return MakeErrorResponse(body.error());
  response->body = std::move(*body);
  co_return response;
}

HandlerResult HandleGetSites(Connection& connection, Request& request) {
  wire::CatalogRequest call;
  wire::SiteIds& sites = *call.mutable_find_site_names();
  const std::string_view site_ids = request.target.FindParameter("site_ids").value_or("");
  for (const auto id : std::views::split(site_ids, ',')) {
    sites.add_ids(ParseUnsigned("site_ids", {id.begin(), id.end()}));
  }
  if (sites.ids().empty()) {
    const auto error = connection.ReserveBytes(4 * kMaxSiteNameTableBytes);
    if (error) co_return MakeErrorResponse(*error);
  }
  const auto reply = co_await CallCatalog(connection, std::move(call));
  if (!reply) co_return MakeErrorResponse(reply.error());
  const std::string& lines = reply->site_names();
  co_return *co_await connection.RunWork<Response>(lines.size() >= kMinBulkBodyBytes,
                                                   [&] { return FormatSites(lines); });
}

HandlerResult HandleAddSites(Connection& connection, Request& request) {
  const bool is_bulk = request.body.size() >= kMinBulkBodyBytes;
  const auto names = co_await connection.RunWork<SiteNameTable>(
      is_bulk, [&] { return ParseSitesRequest(request.body); });
  if (!names) co_return MakeErrorResponse(names.error());
  const auto reply = co_await StoreSiteNames(connection, *names);
  if (!reply) co_return MakeErrorResponse(reply.error());
  co_return *co_await connection.RunWork<Response>(is_bulk,
                                                   [&] { return FormatSites(names->lines()); });
}

HandlerResult HandleStartJob(Connection& connection, Request& request) {
  wire::CatalogRequest call;
  wire::Job& job = *call.mutable_start_job();
  job.set_key(request.target.GetUnsigned("key"));
  job.set_session(request.target.GetUnsigned("session"));
  const auto reply = co_await CallCatalog(connection, std::move(call));
  if (!reply) co_return MakeErrorResponse(reply.error());
  co_return Response{fmt::format("{{\"update_count\":{},\"other_update_count\":{}}}\n",
                                 reply->update_count(), reply->other_update_count())};
}

HandlerResult HandleFinishJob(Connection& connection, Request& request) {
  wire::CatalogRequest call;
  call.set_finish_job_of_session(request.target.GetUnsigned("session"));
  const auto reply = co_await CallCatalog(connection, std::move(call));
  if (!reply) co_return MakeErrorResponse(reply.error());
  co_return Response{"{}\n"};
}

}  // namespace spantree
