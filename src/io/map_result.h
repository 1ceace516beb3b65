#pragma once

#include "io/result.h"

namespace spantree {

// Returns a callback that passes errors on to `callback`, and values through `convert`.
template <class Input, class Output, class Convert>
Callback<Input> MapResult(Callback<Output> callback, Convert convert) {
  return [callback = std::move(callback), convert](Result<Input> input) {
    if (!input) return callback(input.error());
    callback(convert(*input));
  };
}

}  // namespace spantree
