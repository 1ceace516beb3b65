// Blocking calls to a cluster, for one thread. They retry like Client, and throw CallError.
#pragma once

#include "client/call_error.h"
#include "client/client.h"
#include "io/protocol_version.h"
#include "wire/backup.pb.h"

namespace spantree {

struct ClusterGeneration {
  uint64_t cluster_id = 0;
  uint64_t generation_id = 0;
};

class BackupClient {
 public:
  // All replies must be from `source`, or else from that of the first.
  explicit BackupClient(const ClientOptions& options, std::optional<ClusterGeneration> source = {})
      : options_(options), client_(io_context_, options), source_(source) {}

  wire::BackupReply Call(const wire::BackupRequest& request);
  boost::json::object FetchObject(const std::string& method, const std::string& target);

  boost::asio::io_context& io_context() { return io_context_; }
  std::optional<ClusterGeneration> source() const { return source_; }
  // The highest of all replies. Call throws InputError for one that this program does not support.
  uint32_t protocol_version() const { return protocol_version_; }
  const ClientOptions& options() const { return options_; }
  Client& client() { return client_; }

 private:
  boost::asio::io_context io_context_{1};
  ClientOptions options_;
  Client client_;
  std::optional<ClusterGeneration> source_;
  uint32_t protocol_version_ = kFirstNegotiatedProtocol;
};

}  // namespace spantree
