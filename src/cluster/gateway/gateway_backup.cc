// The gateway's part in backup and restore. It keeps no state, so each request may use another
// node.
#include "cluster/gateway/gateway.h"
#include "cluster/member/checkpointer.h"

namespace spantree {
namespace {

// Returns a callback that passes errors on to `callback`, and values through fill(value, reply).
template <class Value, class Fill>
Callback<Value> FillReply(Callback<wire::BackupReply> callback, Fill fill) {
  return [callback = std::move(callback), fill](Result<Value> value) {
    if (!value) return callback(value.error());
    wire::BackupReply reply;
    fill(*value, reply);
    callback(std::move(reply));
  };
}

void ReadLayout(ServiceContext& service, Callback<wire::BackupReply> callback) {
  const auto fill = [&service](const LogBounds& bounds, wire::BackupReply& reply) {
    wire::BackupReply::Layout& layout = *reply.mutable_layout();
    layout.set_base_version(bounds.base_version.value);
    layout.set_truncated_version(bounds.truncated_version.value);
    layout.set_forced_recovery_count(bounds.forced_recovery_count);
    *layout.mutable_lost_versions() = bounds.lost_versions.EncodeRanges();
    layout.mutable_lost_versions()->set_clock_offset(bounds.lost_versions.clock_offset());
    *layout.mutable_slots() = service.placement().slots();
    layout.set_founding_slot_count(service.placement().founding_slot_count());
  };
  service.log().ReadBounds(FillReply<LogBounds>(std::move(callback), fill));
}

// After the restore of a backup that lacks its offset, a feed would repeat all its records.
void ReadLayoutWithoutSources(ServiceContext& service, Callback<wire::BackupReply> callback) {
  wire::CatalogRequest request;
  request.mutable_find_sources();
  service.log().CallCatalog(
      request, [&service, callback = std::move(callback)](const Result<wire::CatalogReply>& reply) {
        if (!reply) return callback(reply.error());
        if (reply->sources().empty()) return ReadLayout(service, callback);
        callback(Error{wire::INVALID_ARGUMENT,
                       "the cluster has source offsets, which this client cannot store; take the "
                       "backup with the program of the nodes"});
      });
}

Callback<wire::BackupReply> RefuseVersionGap(Version after_version,
                                             Callback<wire::BackupReply> callback) {
  return [after_version, callback = std::move(callback)](Result<wire::BackupReply> reply) {
    if (reply && reply->updates().encoded_updates().empty() &&
        Version(reply->updates().version()) > after_version) {
      return callback(Error{wire::INVALID_ARGUMENT,
                            fmt::format("the log has the version gap of a forced recovery after "
                                        "version {}, which this client cannot store; take the "
                                        "backup with the program of the nodes",
                                        after_version)});
    }
    callback(std::move(reply));
  };
}

void ReadUpdates(ServiceContext& service, const wire::BackupRequest& request,
                 Callback<wire::BackupReply> callback) {
  const Version after_version(request.updates_after_version());
  if (!request.accepts_version_gap())
    callback = RefuseVersionGap(after_version, std::move(callback));
  const auto fill = [after_version](const ReadResult& records, wire::BackupReply& reply) {
    wire::UpdateRecord& updates = *reply.mutable_updates();
    updates.set_version(after_version.value);
    for (const UpdateRecord& record : records.updates) {
      // A version gap goes alone, so that the caller can tell where it is.
      const bool is_gap = record.encoded_updates.empty();
      if (is_gap && !updates.encoded_updates().empty()) return;
      updates.set_version(record.version.value);
      updates.mutable_encoded_updates()->append(record.encoded_updates);
      if (is_gap) return;
    }
  };
  service.log().Read({after_version}, FillReply<ReadResult>(std::move(callback), fill));
}

wire::CatalogRequest MarkAsFromBackup(wire::CatalogRequest request) {
  request.set_is_from_backup(true);
  return request;
}

void ForwardTransfer(ServiceContext& service, const wire::BackupRequest::Transfer& transfer,
                     const Callback<wire::BackupReply>& callback) {
  const auto handle_reply = [callback](Result<wire::Message> result) {
    wire::BackupReply reply;
    if (result) {
      *reply.mutable_transfer() = std::move(*result->mutable_checkpoint());
    } else {
      reply.mutable_transfer_error()->set_code(result.error().code);
      reply.mutable_transfer_error()->set_message(result.error().message);
    }
    callback(std::move(reply));
  };
  if (FindNode(service.placement(), transfer.node()) == nullptr) {
    return handle_reply(Error{wire::NOT_FOUND, fmt::format("node {} is unknown", transfer.node())});
  }
  // Even if the count is the founding one again, the client's layout may have another.
  if (transfer.slot_count() == 0 && service.placement().founding_slot_count() > 0) {
    return callback(Error{wire::INVALID_ARGUMENT,
                          "the cluster splits and merges its slots, which the backup command of "
                          "this release does not support; use that of the nodes' release"});
  }
  const uint32_t slot_count =
      transfer.slot_count() > 0 ? transfer.slot_count() : service.slot_count();
  const std::string name =
      GetSlotCheckpointName(service.placement(), Slot(transfer.slot_index(), slot_count));
  const Address source{transfer.node(), ServiceKind::kShard};
  wire::Message message;
  wire::CheckpointMessage& request = *message.mutable_checkpoint() = transfer.message();
  if (request.has_open()) request.mutable_open()->set_name(name);
  if (!request.has_close()) {
    return service.rpc().Call(source, std::move(message),
                              service.timeouts().GetBackupBlockTimeout(), handle_reply);
  }
  service.runtime().Send(source, std::move(message));
  handle_reply(wire::Message());
}

}  // namespace

void Gateway::CallBackup(const wire::BackupRequest& request, Callback<wire::BackupReply> callback) {
  callback = [this, callback, cluster_id = witness().cluster_id(),
              generation_id = witness().generation_id()](Result<wire::BackupReply> reply) {
    if (reply) {
      reply->set_cluster_id(cluster_id);
      reply->set_generation_id(generation_id);
      reply->set_protocol_version(protocol().active_version());
    }
    callback(std::move(reply));
  };
  switch (request.body_case()) {
    case wire::BackupRequest::kLayout:
      if (!request.accepts_sources()) return ReadLayoutWithoutSources(*this, std::move(callback));
      return ReadLayout(*this, std::move(callback));
    case wire::BackupRequest::kUpdatesAfterVersion:
      return ReadUpdates(*this, request, std::move(callback));
    case wire::BackupRequest::kTransfer:
      return ForwardTransfer(*this, request.transfer(), callback);
    case wire::BackupRequest::kCatalog:
      return CallCatalog(
          MarkAsFromBackup(request.catalog()),
          FillReply<wire::CatalogReply>(callback, [](const auto& catalog, auto& reply) {
            *reply.mutable_catalog() = catalog;
          }));
    case wire::BackupRequest::kRestore:
      return log().StartRestore(
          request.restore(),
          FillReply<wire::Restore>(callback, [](const auto& restore, auto& reply) {
            *reply.mutable_restore() = restore;
          }));
    case wire::BackupRequest::BODY_NOT_SET:
      return callback(Error{wire::INVALID_ARGUMENT, "the BackupRequest has no body"});
  }
}

}  // namespace spantree
