#pragma once

#include "io/result.h"
#include "io/runtime.h"

namespace spantree {

// Runs `work` on `lane` and passes its value to `callback`. A CorruptionError becomes
// NOT_FOUND, since there is no usable file, and any other IoError becomes `io_error_code`.
template <class Value>
void RunDiskTask(Runtime& runtime, wire::ErrorCode io_error_code, std::function<Value()> work,
                 Callback<Value> callback, Lane lane = Lane::kBulkDisk) {
  auto result = std::make_shared<Result<Value>>(Error{});
  runtime.RunInBackground(
      lane,
      [result, io_error_code, work = std::move(work)] {
        try {
          *result = work();
        } catch (const CorruptionError& error) {
          *result = Error{wire::NOT_FOUND, error.what()};
        } catch (const IoError& error) {
          *result = Error{io_error_code, error.what()};
        }
      },
      [result, callback = std::move(callback)] { callback(std::move(*result)); });
}

}  // namespace spantree
