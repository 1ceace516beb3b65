// The routes under /v1/sources (docs/updates.md).
#include <boost/json/serialize.hpp>

#include "format/json_sources.h"
#include "http/handlers.h"
#include "log/job_table.h"

namespace spantree {
namespace {

std::string GetSourceName(const Request& request) {
  CheckSourceName(request.path_argument);
  return std::string(request.path_argument);
}

wire::Job ParseSourceAndSession(const Request& request) {
  wire::Job source;
  source.set_source_name(GetSourceName(request));
  source.set_session(request.target.GetUnsigned("session"));
  return source;
}

Response MakeSourceResponse(const wire::CatalogReply& reply) {
  return {serialize(FormatSource(DecodeSources(reply).at(0))) + '\n'};
}

}  // namespace

HandlerResult HandleListSources(Connection& connection, Request&) {
  // The reply, its JSON value and its text.
  const auto error = connection.ReserveBytes(4 * kMaxSourceCount * kMaxSourceOffsetBytes);
  if (error) co_return MakeErrorResponse(*error);
  wire::CatalogRequest call;
  call.mutable_find_sources();
  const auto reply = co_await CallCatalog(connection, std::move(call));
  if (!reply) co_return MakeErrorResponse(reply.error());
  boost::json::object body;
  body["sources"] = FormatSources(DecodeSources(*reply));
  co_return Response{serialize(body) + '\n'};
}

HandlerResult HandleGetSource(Connection& connection, Request& request) {
  const std::string name = GetSourceName(request);
  wire::CatalogRequest call;
  call.mutable_find_sources()->set_source_name(name);
  const auto reply = co_await CallCatalog(connection, std::move(call));
  if (!reply) co_return MakeErrorResponse(reply.error());
  if (reply->sources().empty()) {
    co_return MakeErrorResponse(
        {wire::NOT_FOUND, fmt::format("the source {:?} does not exist", name)});
  }
  co_return MakeSourceResponse(*reply);
}

HandlerResult HandleOpenSource(Connection& connection, Request& request) {
  wire::CatalogRequest call;
  *call.mutable_start_job() = ParseSourceAndSession(request);
  const auto reply = co_await CallCatalog(connection, std::move(call));
  co_return reply ? MakeSourceResponse(*reply) : MakeWriteErrorResponse(reply.error());
}

HandlerResult HandleDeleteSource(Connection& connection, Request& request) {
  wire::CatalogRequest call;
  *call.mutable_delete_source() = ParseSourceAndSession(request);
  const auto reply = co_await CallCatalog(connection, std::move(call));
  co_return reply ? Response{"{}\n"} : MakeWriteErrorResponse(reply.error());
}

}  // namespace spantree
