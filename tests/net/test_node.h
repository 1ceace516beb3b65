#pragma once

#include <gtest/gtest.h>

#include <condition_variable>
#include <future>

#include "net/node_runtime.h"

namespace spantree {

inline constexpr Duration kTestTimeout = std::chrono::seconds(60);

inline wire::Message CreateMessage(uint64_t id, size_t payload_bytes = 0) {
  wire::Message message;
  message.set_request_id(id);
  message.mutable_checkpoint()->mutable_chunk()->assign(payload_bytes, static_cast<char>(id));
  return message;
}

// A node with a log and a shard service, which record the ids of the messages that they receive.
class TestNode {
 public:
  explicit TestNode(NodeRuntimeOptions options)
      : runtime_(std::move(options), {ServiceKind::kLog, ServiceKind::kShard},
                 [this](Runtime& runtime) { return std::make_unique<Recorder>(*this, runtime); }) {}

  // Runs `task` on the thread of the log service.
  void Post(std::function<void(Runtime&)> task) {
    runtime_.Post(ServiceKind::kLog, [this, task = std::move(task)] { task(*log_runtime_); });
  }

  void RunAndWait(const std::function<void(Runtime&)>& task) {
    const auto done = std::make_shared<std::promise<void>>();
    Post([&task, done](Runtime& runtime) {
      task(runtime);
      done->set_value();
    });
    done->get_future().wait();
  }

  void Send(Address destination, uint64_t id, size_t payload_bytes = 0) {
    RunAndWait(
        [=](Runtime& runtime) { runtime.Send(destination, CreateMessage(id, payload_bytes)); });
  }

  // Blocks the log service until the result is fulfilled or destroyed.
  std::promise<void> BlockThread() {
    std::promise<void> release;
    Post([future = release.get_future().share()](Runtime&) { future.wait(); });
    return release;
  }

  void RecordId(uint64_t id) {
    const std::lock_guard lock(mutex_);
    ids_.push_back(id);
    condition_.notify_all();
  }

  // Removes and returns the recorded ids once `last_id` is among them, or after `timeout`.
  std::vector<uint64_t> WaitForId(uint64_t last_id, Duration timeout = kTestTimeout) {
    std::unique_lock lock(mutex_);
    condition_.wait_for(lock, timeout, [&] { return std::ranges::count(ids_, last_id) > 0; });
    return std::exchange(ids_, {});
  }

 private:
  class Recorder : public Service {
   public:
    Recorder(TestNode& node, Runtime& runtime) : node_(node) {
      if (runtime.GetAddress().service == ServiceKind::kLog) node.log_runtime_ = &runtime;
    }

    void HandleMessage(Address sender, wire::Message message) override {
      EXPECT_EQ(sender.service, ServiceKind::kLog);
      if (message.has_transfer_progress()) return;
      EXPECT_EQ(
          message.checkpoint().chunk().find_first_not_of(static_cast<char>(message.request_id())),
          std::string::npos);
      node_.RecordId(message.request_id());
    }

   private:
    TestNode& node_;
  };

  std::mutex mutex_;
  std::condition_variable condition_;
  std::vector<uint64_t> ids_;
  Runtime* log_runtime_ = nullptr;
  NodeRuntime runtime_;
};

}  // namespace spantree
