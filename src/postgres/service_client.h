// Blocking calls of the service. One thread at a time may use a client.
#pragma once

#include "client/blocking_call.h"
#include "client/client.h"

namespace spantree::postgres {

// Throws TransientError, or std::runtime_error if the service refuses the request itself.
[[noreturn]] void ThrowServiceError(const Error& error);

template <class Value>
Value GetValueOrThrow(Result<Value> result) {
  if (!result) ThrowServiceError(result.error());
  return std::move(*result);
}

// Empty if the source is absent or has no offset.
std::string FindOffset(std::span<const SourceState> sources, std::string_view name);

struct ServiceClient {
  explicit ServiceClient(const ClientOptions& options) : client(io_context, options) {}

  // Runs start(callback) to completion.
  template <class Value, class Start>
  Value Await(Start start) {
    return GetValueOrThrow(RunUntilComplete<Value>(io_context, std::move(start)));
  }

  std::vector<SourceState> ListSources();
  // Throws if the token does not permit writes. Fences no writer.
  void CheckWriteAccess();
  // Linearizable.
  Version ReadVersion();
  // Whether the cluster has ever been restored from a backup, or recovered.
  bool IsRestoredOrRecovered();
  // Of the first response.
  uint64_t GetClusterId() const { return client.GetFirstClusterId().value_or(0); }

  boost::asio::io_context io_context{1};
  Client client;
};

}  // namespace spantree::postgres
