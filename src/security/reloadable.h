#pragma once

#include <atomic>
#include <cstdint>
#include <memory>
#include <mutex>

namespace spantree {

// A handle to a credential that can be replaced while other threads use it. All copies of a handle
// see the replacement. A default-constructed handle is null, and supports only the test for that.
template <class Value>
class Reloadable {
 public:
  Reloadable() = default;
  explicit Reloadable(std::shared_ptr<Value> value) : state_(std::make_shared<State>()) {
    state_->value = std::move(value);
  }

  explicit operator bool() const { return state_ != nullptr; }

  std::shared_ptr<Value> GetValue() const {
    const std::scoped_lock lock(state_->mutex);
    return state_->value;
  }

  void SetValue(std::shared_ptr<Value> value) {
    const std::scoped_lock lock(state_->mutex);
    state_->value.swap(value);
    ++state_->generation;
  }

  // The number of SetValue calls. Takes no lock.
  uint64_t GetGeneration() const { return state_->generation; }

 private:
  struct State {
    std::mutex mutex;
    std::shared_ptr<Value> value;
    std::atomic<uint64_t> generation = 0;
  };

  std::shared_ptr<State> state_;
};

}  // namespace spantree
