// Blocking calls to a cluster, for one thread. They retry like Client, and throw CallError.
#pragma once

#include "client/call_error.h"
#include "client/client.h"
#include "wire/backup.pb.h"

namespace spantree {

class BackupClient {
 public:
  // All replies must be from the cluster `cluster_id`, or else from that of the first.
  explicit BackupClient(const ClientOptions& options, std::optional<uint64_t> cluster_id = {})
      : options_(options), client_(io_context_, options), cluster_id_(cluster_id) {}

  wire::BackupReply Call(const wire::BackupRequest& request);
  boost::json::object FetchObject(const std::string& method, const std::string& target);

  boost::asio::io_context& io_context() { return io_context_; }
  std::optional<uint64_t> cluster_id() const { return cluster_id_; }
  const ClientOptions& options() const { return options_; }
  Client& client() { return client_; }

 private:
  boost::asio::io_context io_context_{1};
  ClientOptions options_;
  Client client_;
  std::optional<uint64_t> cluster_id_;
};

}  // namespace spantree
