#include "backup/backup_client.h"

#include "client/blocking_call.h"

namespace spantree {

wire::BackupReply BackupClient::Call(const wire::BackupRequest& request) {
  const Result<std::string> body =
      RunUntilComplete<std::string>(io_context_, [&](const auto& callback) {
        client_.PostBytes("/v1/admin/backup", request.SerializeAsString(), callback);
      });
  if (!body) throw CallError(body.error());
  wire::BackupReply reply;
  if (!reply.ParseFromString(*body)) throw CallError({wire::INTERNAL, "malformed BackupReply"});
  if (reply.protocol_version() > 0) CheckProtocolSupport("the cluster", reply.protocol_version());
  protocol_version_ = std::max(protocol_version_, reply.protocol_version());
  if (!source_ && reply.has_cluster_id()) source_ = {reply.cluster_id(), reply.generation_id()};
  if (source_ && source_->cluster_id != reply.cluster_id()) {
    throw CallError(
        {wire::INVALID_ARGUMENT,
         fmt::format("--endpoints lead to different clusters, with the ids {:016x} and {:016x}",
                     source_->cluster_id, reply.cluster_id())});
  }
  if (source_ && source_->generation_id != reply.generation_id()) {
    throw CallError(
        {wire::INVALID_ARGUMENT,
         fmt::format("--endpoints lead to different generations, with the ids {} and {}",
                     source_->generation_id, reply.generation_id())});
  }
  return reply;
}

boost::json::object BackupClient::FetchObject(const std::string& method,
                                              const std::string& target) {
  const auto value = RunUntilComplete<boost::json::value>(io_context_, [&](const auto& callback) {
    client_.SendRequest(method, target, "", callback);
  });
  if (!value) throw CallError(value.error());
  return value->as_object();
}

}  // namespace spantree
