#pragma once

#include <stdexcept>

#include "format/json_responses.h"
#include "io/result.h"

namespace spantree {

// The failure of a blocking call to a cluster.
class CallError : public std::runtime_error {
 public:
  explicit CallError(const Error& error)
      : std::runtime_error(fmt::format("{}: {}", GetErrorCodeName(error.code), error.message)),
        code_(error.code) {}

  wire::ErrorCode code() const { return code_; }

 private:
  wire::ErrorCode code_;
};

}  // namespace spantree
