#include "cluster/query/query_service.h"

namespace spantree {

void QueryService::HandleMessage(Address sender, wire::Message message) {
  if (context_.rpc.HandleReply(message)) return;
  wire::ClusterMessage& body = *message.mutable_cluster();
  if (body.has_forest_request()) {
    HandleGatewayRequest({sender, message.request_id()}, std::move(*body.mutable_forest_request()));
  } else if (body.has_view_published()) {
    views_.HandleProgress();
  } else if (body.slot_request().hop() == wire::SlotRequest::TO_RELAY) {
    slot_relay_.HandleRequest(sender.node, std::move(*body.mutable_slot_request()));
  } else if (body.has_slot_request()) {
    const bool is_origin_local = slot_client_.HasCall(body.slot_request().call_id());
    slot_server_.HandleRequest(sender.node, std::move(*body.mutable_slot_request()),
                               is_origin_local);
  } else if (body.slot_reply().is_to_relay()) {
    slot_relay_.HandleReply(std::move(*body.mutable_slot_reply()));
  } else if (body.has_slot_reply()) {
    slot_client_.HandleReply(sender.node, std::move(*body.mutable_slot_reply()));
  }
}

bool QueryService::HandOverReads() {
  if (!std::exchange(context_.is_stopping, true)) tree_snapshot_server_.RestartPolling();
  return tree_snapshot_server_.IsAwaitingCopies() || read_server_.HasAwaitedExport() ||
         slot_server_.HasAwaitedExport();
}

void QueryService::HandleGatewayRequest(const Caller& caller, wire::ForestRequest request) {
  if (request.has_tree_snapshot()) {
    tree_snapshot_server_.HandleRequest(caller, request.tree_snapshot());
  } else if (request.has_link_export()) {
    link_export_server_.OpenExport(caller, request.link_export());
  } else if (link_export_server_.HasExport(request.export_cursor().export_id())) {
    link_export_server_.ContinueExport(caller, request.export_cursor());
  } else {
    read_server_.HandleRequest(caller, std::move(request));
  }
}

}  // namespace spantree
