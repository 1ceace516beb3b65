// One HTTP thread, and the means for its coroutines to wait for work on other threads.
#pragma once

#include <boost/asio/as_tuple.hpp>
#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/asio/use_awaitable.hpp>
#include <memory>
#include <mutex>
#include <optional>
#include <thread>

#include "graph/malloc_arenas.h"
#include "io/result.h"
#include "io/runtime.h"

namespace spantree {

template <class Value = void>
using Awaitable = boost::asio::awaitable<Value>;

// A completion token that returns the error code instead of throwing it.
inline constexpr auto kAwaitTuple = boost::asio::as_tuple(boost::asio::use_awaitable);

class EventLoop {
 public:
  EventLoop()
      : thread_([this] {
          RegisterMallocArena();
          io_context_.run();
        }) {}
  // Destroys the suspended coroutines.
  ~EventLoop() { Stop(); }

  // Joins the thread. Results that arrive later are dropped.
  void Stop() {
    {
      const std::lock_guard lock(inbox_->mutex);
      inbox_->io_context = nullptr;
    }
    io_context_.stop();
    if (thread_.joinable()) thread_.join();
  }

  // Calls `start` with a callback that any thread may invoke, and returns the callback's argument,
  // or TIMEOUT at `deadline`.
  template <class Value, class Start>
  Awaitable<Result<Value>> AwaitCallback(Start start,
                                         std::chrono::steady_clock::time_point deadline) {
    struct PendingCall {
      boost::asio::steady_timer timer;
      std::optional<Result<Value>> result;
    };
    // Only this coroutine owns the timer, which must not outlive `io_context_`.
    const auto call = std::make_shared<PendingCall>(
        boost::asio::steady_timer(io_context_, deadline), std::nullopt);
    start(Callback<Value>([inbox = inbox_, weak_call = std::weak_ptr(call)](Result<Value> result) {
      const std::lock_guard lock(inbox->mutex);
      if (inbox->io_context == nullptr) return;
      boost::asio::post(*inbox->io_context, [weak_call, result = std::move(result)]() mutable {
        if (const auto call = weak_call.lock()) {
          call->result = std::move(result);
          call->timer.cancel();
        }
      });
    }));
    co_await call->timer.async_wait(kAwaitTuple);
    if (!call->result)
      co_return Error{wire::TIMEOUT, "the node did not complete the request within its timeout"};
    co_return std::move(*call->result);
  }

  boost::asio::io_context& io_context() { return io_context_; }

 private:
  // Shared with callbacks, which may outlive the loop.
  struct Inbox {
    boost::asio::io_context* io_context;
    std::mutex mutex;
  };

  boost::asio::io_context io_context_{1};
  boost::asio::executor_work_guard<boost::asio::io_context::executor_type> work_guard_{
      io_context_.get_executor()};
  std::shared_ptr<Inbox> inbox_ = std::make_shared<Inbox>(&io_context_);
  std::thread thread_;
};

}  // namespace spantree
