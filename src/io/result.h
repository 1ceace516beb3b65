// Operating errors are values; see wire/error.proto for the catalogue.
#pragma once

#include <boost/system/result.hpp>
#include <cstdint>
#include <functional>
#include <optional>
#include <string>

#include "wire/error.pb.h"

namespace spantree {

struct Error {
  wire::ErrorCode code = wire::INTERNAL;
  std::string message;
  // For MEMORY_FULL: true if a node lacks the memory for a request of this size, so that a smaller
  // one helps, and false if it is full. Release 0.2.0 does not send it.
  std::optional<bool> is_size_refusal;
  // For OUTCOME_UNKNOWN: the last version of a write that the log has committed, but whose epoch
  // was not awaited. It stays within the gateway's node.
  std::optional<uint64_t> committed_version;
};

// Test it as a bool, then use `*result` or `result.error()`.
template <class Value>
using Result = boost::system::result<Value, Error>;

// Called exactly once, unless the service stops first.
template <class Value>
using Callback = std::function<void(Result<Value>)>;

}  // namespace spantree
