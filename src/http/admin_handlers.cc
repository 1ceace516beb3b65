#include <boost/json.hpp>
#include <ranges>

#include "cluster/topology/node_table.h"
#include "cluster/topology/protocol_upgrade.h"
#include "format/fields.h"
#include "http/handlers.h"

namespace spantree {
namespace {

namespace json = boost::json;

constexpr size_t kMaxBackupReplyBytes = 6 << 20;

const char* GetStateName(const wire::NodeList::Entry& entry) {
  if (entry.node().state() == wire::NodeInfo::ACTIVE) return "active";
  if (entry.node().state() == wire::NodeInfo::REMOVING) return "removing";
  return entry.is_log_member() || entry.has_forest() || entry.slot_count() > 0 ? "draining"
                                                                               : "drained";
}

std::string FormatNodeList(const wire::NodeList& list, const HttpServerOptions& options) {
  json::array nodes;
  for (const wire::NodeList::Entry& entry : list.entries()) {
    const wire::NodeInfo& node = entry.node();
    nodes.push_back(json::object{
        {"id", node.id()},
        {"address", FormatAddress(node.address())},
        {"http", GetCurrentUrl(options.url_replacements, {node.id(), node.http_url()})},
        {"zone", node.zone()},
        {"cores", node.core_count()},
        {"memory_bytes", node.memory_bytes()},
        {"software_version", node.software_version()},
        {"min_protocol_version", GetProtocols(node).min_version},
        {"max_protocol_version", GetProtocols(node).max_version},
        {"roles", json::value_from(GetRoleNames(GetRoles(node)))},
        {"fixed_roles", node.has_fixed_roles()},
        {"state", GetStateName(entry)},
        {"healthy", entry.has_is_healthy() ? json::value(entry.is_healthy()) : json::value()},
        {"log_member", entry.is_log_member()},
        {"forest_replica", entry.has_forest()},
        {"slots", entry.slot_count()},
        {"primary_slots", entry.primary_count()}});
  }
  json::array removed_nodes;
  for (const wire::NodeInfo& node : list.removed_nodes()) {
    removed_nodes.push_back(
        json::object{{"id", node.id()}, {"address", FormatAddress(node.address())}});
  }
  json::object document = {{"revision", list.revision()},
                           {"settled", list.is_settled()},
                           {"protocol_version", list.protocol_version()},
                           {"nodes", std::move(nodes)},
                           {"removed_nodes", std::move(removed_nodes)}};
  if (!list.warning().empty()) document["warning"] = list.warning();
  return json::serialize(document) + '\n';
}

wire::AdminRequest ParseAdminRequest(const RequestTarget& target,
                                     wire::AdminRequest::Action action) {
  wire::AdminRequest request;
  request.set_action(action);
  for (const auto part : std::views::split(target.FindParameter("nodes").value_or(""), ',')) {
    const uint64_t node = ParseUnsigned("nodes", std::string_view(part.begin(), part.end()));
    if (node >= kFirstAliasId) throw InputError(fmt::format("nodes: {} is not a node id", node));
    request.add_nodes(node);
  }
  if (request.nodes().empty()) throw InputError("nodes is missing; expected ids such as 8,9");
  if (const auto revision = target.FindUnsigned<uint64_t>("revision")) {
    request.set_base_revision(*revision);
  }
  return request;
}

auto FetchNodeList(Connection& connection) {
  return connection.CallApi<wire::NodeList>(&Api::AdministerNodes, wire::AdminRequest());
}

// A paused process may read a request long after the command that sent it has ended.
Response MakeClosedConnectionResponse() {
  return MakeErrorResponse({wire::UNAVAILABLE, "the client has closed its connection"});
}

HandlerResult SendAdminRequest(Connection& connection, wire::AdminRequest request) {
  if (!request.has_base_revision()) {
    const auto base = co_await FetchNodeList(connection);
    if (!base) co_return MakeErrorResponse(base.error());
    request.set_base_revision(base->revision());
  }
  // If the client still waits, that revision precedes its next request.
  if (!connection.IsPeerConnected()) co_return MakeClosedConnectionResponse();
  const auto list =
      co_await connection.CallApi<wire::NodeList>(&Api::AdministerNodes, std::move(request));
  if (!list) co_return MakeWriteErrorResponse(list.error());
  co_return Response{FormatNodeList(*list, connection.context().options)};
}

}  // namespace

HandlerResult HandleInit(Connection& connection, Request& request) {
  const uint64_t request_id = request.target.GetUnsigned("request_id");
  if (request_id > UINT32_MAX) {
    throw InputError(fmt::format("request_id={} is above {}", request_id, UINT32_MAX));
  }
  if (!connection.IsPeerConnected()) co_return MakeClosedConnectionResponse();
  const auto cluster_id = co_await connection.CallApi<uint64_t>(&Api::FoundCluster, request_id);
  if (!cluster_id) co_return MakeErrorResponse(cluster_id.error());
  co_return Response{fmt::format("{{\"cluster_id\":\"{}\"}}\n", *cluster_id)};
}

HandlerResult HandleListNodes(Connection& connection, Request&) {
  const auto list = co_await FetchNodeList(connection);
  co_return list ? Response{FormatNodeList(*list, connection.context().options)}
                 : MakeErrorResponse(list.error());
}

HandlerResult HandleDrainNodes(Connection& connection, Request& request) {
  return SendAdminRequest(connection, ParseAdminRequest(request.target, wire::AdminRequest::DRAIN));
}

HandlerResult HandleRemoveNodes(Connection& connection, Request& request) {
  return SendAdminRequest(connection,
                          ParseAdminRequest(request.target, wire::AdminRequest::REMOVE));
}

HandlerResult HandleSetRole(Connection& connection, Request& request) {
  wire::AdminRequest change = ParseAdminRequest(request.target, wire::AdminRequest::SET_ROLES);
  const std::string_view role = request.target.FindParameter("role").value_or("");
  if (role.empty()) throw InputError("role is missing; expected auto, or roles such as log+shard");
  if (role != "auto") {
    wire::NodeInfo node;
    SetRoles(node, ParseRoles(role));
    change.set_role_mask(node.role_mask());
  }
  return SendAdminRequest(connection, std::move(change));
}

HandlerResult HandleFinalizeUpgrade(Connection& connection, Request& request) {
  const uint64_t version = request.target.GetUnsigned("protocol_version");
  if (version > UINT32_MAX) {
    throw InputError(fmt::format("protocol_version={} is above {}", version, UINT32_MAX));
  }
  wire::AdminRequest change;
  change.set_action(wire::AdminRequest::FINALIZE_UPGRADE);
  change.set_protocol_version(version);
  return SendAdminRequest(connection, std::move(change));
}

HandlerResult HandleBackup(Connection& connection, Request& request) {
  wire::BackupRequest call;
  if (!call.ParseFromString(request.body)) throw InputError("the body is not a BackupRequest");
  if (const auto error = connection.ReserveBytes(kMaxBackupReplyBytes)) {
    co_return MakeErrorResponse(*error);
  }
  const auto reply =
      co_await connection.CallApi<wire::BackupReply>(&Api::CallBackup, std::move(call));
  if (!reply) co_return MakeWriteErrorResponse(reply.error());
  co_return Response{.body = reply->SerializeAsString(), .content_type = kBytesContentType};
}

}  // namespace spantree
