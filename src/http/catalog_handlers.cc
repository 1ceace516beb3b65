// Site names, jobs and link id guards.
#include <boost/json/object.hpp>
#include <boost/json/serialize.hpp>
#include <ranges>

#include "format/fields.h"
#include "format/json_table.h"
#include "format/text_builder.h"
#include "http/handlers.h"
#include "http/site_names.h"

namespace spantree {
namespace {

Response FormatSites(std::string_view lines) {
  std::string body = R"({"sites":)";
  AppendJsonArray(SplitSiteNames(lines), body, [](std::string_view name, std::string& text) {
    AppendText(text, R"({"site_id":")", HashSiteName(name), R"(","name":)");
    text.append(boost::json::serialize(boost::json::string_view(name))) += '}';
  });
  return {body + "}\n"};
}

struct SitesRequest {
  std::string lines;
  wire::LookAlikeKeys look_alike_keys;
};

SitesRequest ParseSitesRequest(std::string_view body, bool is_dry_run, SiteNameCollector names) {
  constexpr std::array<std::string_view, 1> kFieldNames = {"name"};
  ParseJsonTable(body, {{}, "sites", kFieldNames, SIZE_MAX},
                 [&](auto fields) { names.AddName("name", fields[0]); });
  if (is_dry_run) return {names.table().lines()};
  return {names.table().lines(), ComputeLookAlikeKeys(names.table())};
}

}  // namespace

HandlerResult HandleGetSites(Connection& connection, Request& request) {
  wire::CatalogRequest call;
  wire::SiteIds& sites = *call.mutable_find_site_names();
  sites.set_is_local(ParseReadOptions(request.target).consistency == Consistency::kLocal);
  const std::optional<std::string_view> site_ids = request.target.FindParameter("site_ids");
  // The log would take an empty list for a request of all names.
  if (site_ids && site_ids->empty()) co_return FormatSites("");
  for (const auto id : std::views::split(site_ids.value_or(""), ',')) {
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
  const bool is_dry_run = request.target.GetFlag("dry_run");
  if (is_bulk) {
    const auto byte_count = co_await connection.RunWork<size_t>(is_bulk, [&] {
      return EstimateSiteNameMemory(std::ranges::count(request.body, '{'), request.body.size());
    });
    if (const auto error = connection.ReserveWorkingMemory(*byte_count))
      co_return MakeErrorResponse(*error);
  }
  const auto names =
      co_await ParseWithSiteNames<SitesRequest>(connection, is_bulk, [&](SiteResolver& resolver) {
        return ParseSitesRequest(request.body, is_dry_run,
                                 MakeSiteNameCollector(request.target, resolver));
      });
  if (!names) co_return MakeErrorResponse(names.error());
  wire::CatalogRequest call;
  call.set_add_site_names(names->lines);
  *call.mutable_look_alike_keys() = names->look_alike_keys;
  call.set_is_dry_run(is_dry_run);
  const auto reply = co_await CallCatalog(connection, std::move(call));
  if (!reply) co_return MakeWriteErrorResponse(reply.error());
  co_return *co_await connection.RunWork<Response>(is_bulk,
                                                   [&] { return FormatSites(names->lines); });
}

HandlerResult HandleStartJob(Connection& connection, Request& request) {
  wire::CatalogRequest call;
  wire::Job& job = *call.mutable_start_job();
  job.set_key(request.target.GetUnsigned("key"));
  job.set_session(request.target.GetUnsigned("session"));
  call.set_restarts_job(request.target.GetFlag("restart"));
  const auto reply = co_await CallCatalog(connection, std::move(call));
  if (!reply) co_return MakeWriteErrorResponse(reply.error());
  boost::json::object job_state = {{"update_count", reply->update_count()},
                                   {"other_update_count", reply->other_update_count()}};
  if (reply->has_job_checksum()) job_state["job_checksum"] = std::to_string(reply->job_checksum());
  co_return Response{boost::json::serialize(job_state) + '\n'};
}

HandlerResult HandleFinishJob(Connection& connection, Request& request) {
  wire::CatalogRequest call;
  call.set_finish_job_of_session(request.target.GetUnsigned("session"));
  const auto reply = co_await CallCatalog(connection, std::move(call));
  if (!reply) co_return MakeWriteErrorResponse(reply.error());
  co_return Response{"{}\n"};
}

HandlerResult HandleGuardLinkIds(Connection& connection, Request& request) {
  wire::CatalogRequest call;
  wire::LinkIdGuard& guard = *call.mutable_guard_link_ids();
  guard.set_session(request.target.GetUnsigned("session"));
  guard.set_first_link_id(request.target.GetUnsigned("first_link_id"));
  const auto reply = co_await CallCatalog(connection, std::move(call));
  if (!reply) co_return MakeWriteErrorResponse(reply.error());
  co_return Response{fmt::format("{{\"version\":{}}}\n", reply->version())};
}

}  // namespace spantree
