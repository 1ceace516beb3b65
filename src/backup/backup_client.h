// Blocking calls to a cluster, for one thread. They retry like Client, and throw CallError.
#pragma once

#include "client/client.h"
#include "wire/backup.pb.h"

namespace spantree {

class CallError : public std::runtime_error {
 public:
  explicit CallError(const Error& error);

  wire::ErrorCode code() const { return code_; }

 private:
  wire::ErrorCode code_;
};

class BackupClient {
 public:
  explicit BackupClient(const ClientOptions& options) : client_(io_context_, options) {}

  wire::BackupReply Call(const wire::BackupRequest& request);
  boost::json::object FetchObject(const std::string& method, const std::string& target);

  boost::asio::io_context& io_context() { return io_context_; }
  Client& client() { return client_; }

 private:
  boost::asio::io_context io_context_{1};
  Client client_;
};

}  // namespace spantree
