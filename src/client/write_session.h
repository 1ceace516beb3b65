// Exactly-once writes in call order over one server session at a time.
//
// `writes_` starts with the lowest unacknowledged sequence, and only its first
// max_pipelined_writes elements are ever sent, so the server still remembers every retried one.
// The server applies a session's requests in sequence order: nothing after a write that was
// certainly not applied can have been applied.
#pragma once

#include <boost/asio/steady_timer.hpp>
#include <deque>

#include "client/client.h"
#include "client/transport.h"
#include "graph/update.h"

namespace spantree {

class WriteSession : public std::enable_shared_from_this<WriteSession> {
 public:
  explicit WriteSession(std::shared_ptr<Transport> transport);

  void Write(std::string body, size_t update_count, const WriteOptions& options,
             Callback<VersionRange> callback);
  void UseOnlySession(SessionId session);
  void AllowJobTakeover(JobTakeover job) { job_ = std::move(job); }
  void CancelWrites();
  // Blocks for one attempt, without running the transport's io_context. If that fails, the session
  // expires.
  void CloseLastSession();

 private:
  enum class State : uint8_t { kWaiting, kInFlight, kAcknowledged };

  struct PendingWrite {
    std::string body;
    Callback<VersionRange> callback;
    Duration timeout;
    std::string parameters;  // Of the URL, after session and sequence.
    size_t update_count = 0;
    bool is_bulk = false;
    bool is_divisible = false;
    State state = State::kWaiting;
    bool may_be_applied = false;
    // Between two bulk runs, repeating the later writes would send at full rate for seconds.
    bool awaits_next_run = false;
    bool has_been_refused = false;  // With OVERLOADED or MEMORY_FULL.
    // A later write that waits for this one in a node can hold the memory that this one needs.
    bool blocks_later_writes = false;
    SizeRefusalTimer size_refusals;
  };

  struct Failure {
    uint64_t sequence;  // Lower sequences are still retried.
    Error error;
  };

  // Starts whatever the current state allows.
  void Advance();
  boost::asio::awaitable<Result<SessionId>> ReplaceSession();
  void OpenSession();
  void StartAttempt(PendingWrite& write, uint64_t sequence);
  boost::asio::awaitable<Result<VersionRange>> SendWrite(PendingWrite& write, uint64_t sequence);
  void AdjustWindow(size_t body_bytes, Duration latency, bool has_succeeded);
  void HandleAttemptError(PendingWrite& write, uint64_t sequence, const Error& error);
  boost::asio::awaitable<Result<SessionId>> TakeOverJob();
  void StartJobTakeover();
  void ResolveFailure();

  std::shared_ptr<Transport> transport_;
  std::deque<PendingWrite> writes_;
  std::optional<SessionId> session_;
  std::optional<SessionId> last_session_;  // Outlasts a failure, which resets session_.
  // Of UseOnlySession. It replaces `last_session_` once that is closed.
  std::optional<SessionId> next_session_;
  std::optional<JobTakeover> job_;  // Its update_count includes the acknowledged writes.
  bool renews_session_ = true;
  bool is_cancelled_ = false;
  bool has_written_ = false;
  uint64_t first_sequence_ = 1;  // Of writes_.front().
  size_t running_call_count_ = 0;
  std::optional<Failure> failure_;
  // Limits the bodies of the pipelined writes, but never excludes the first.
  size_t window_bytes_;
  Duration large_write_latency_{};  // Of the last one that has succeeded.

  // One timer for all writes, so that they are repeated in sequence order.
  boost::asio::steady_timer retry_timer_;
  RetryState retry_state_;
  bool is_retry_scheduled_ = false;
};

}  // namespace spantree
