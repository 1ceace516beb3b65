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

struct ServiceClient {
  explicit ServiceClient(const ClientOptions& options) : client(io_context, options) {}

  // Runs start(callback) to completion.
  template <class Value, class Start>
  Value Await(Start start) {
    return GetValueOrThrow(RunUntilComplete<Value>(io_context, std::move(start)));
  }

  boost::asio::io_context io_context{1};
  Client client;
};

}  // namespace spantree::postgres
