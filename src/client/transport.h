// Sends single attempts to the endpoints: connection pools, endpoint health and the retry policy.
// Coroutines share ownership of it with the Client, so that they can end after the client has.
#pragma once

#include <boost/asio/co_spawn.hpp>
#include <boost/asio/steady_timer.hpp>
#include <deque>
#include <list>
#include <memory>
#include <set>

#include "client/client_options.h"
#include "client/liveness_monitor.h"

namespace spantree {

enum class Routing : uint8_t { kFirstEndpoint, kFewestPending };

// Ends the retries of one request long before the retry timeout, once those that have got a size
// refusal have taken 5 s in all. A small node that is busy alternates between them and OVERLOADED.
class SizeRefusalTimer {
 public:
  // Call it for each failed attempt. Returns false if the request must not be repeated.
  bool RecordError(const Error& error);

 private:
  std::optional<std::chrono::steady_clock::time_point> last_error_time_;
  std::chrono::steady_clock::duration refused_duration_{};
};

// The state of a run of consecutive failures.
struct RetryState {
  std::optional<std::chrono::steady_clock::time_point> first_failure_time;
  Duration delay{};
};

bool IsRetryable(wire::ErrorCode code);
// True if a node lacks the memory for a request of this size, so that only a smaller one helps.
bool IsSizeRefusal(const Error& error);

class Transport : public std::enable_shared_from_this<Transport> {
 public:
  Transport(boost::asio::io_context& io_context, ClientOptions options);

  // One attempt. A status other than 200 is returned as its error. If `timeout` expires, it is
  // increased for the next attempt.
  boost::asio::awaitable<Result<HttpResponse>> SendAttempt(const HttpRequest& request,
                                                           Routing routing, Duration& timeout);
  // Repeats the attempt while `can_retry`, which may be empty, allows it. `can_retry` may modify
  // the request, and reset the state after progress. No response of a cluster that may lack the
  // version floor is returned or consumed: that is HISTORY_TRUNCATED.
  boost::asio::awaitable<Result<HttpResponse>> SendWithRetries(
      const HttpRequest& request, Duration timeout, std::function<bool(RetryState&)> can_retry);

  // The delay before the attempt that follows a failed one, or nullopt if the call has to fail.
  std::optional<Duration> ScheduleRetry(RetryState& state);
  Duration GetAttemptTimeout(size_t body_bytes) const;
  const Endpoint& GetHealthiestEndpoint() const;

  // Runs the coroutine that `operation` returns, and passes its result to `callback` unless the
  // transport is closed. An exception from the coroutine or the callback leaves io_context::run.
  template <class Value, class Operation>
  void Spawn(Operation operation, Callback<Value> callback) {
    boost::asio::co_spawn(io_context_, std::move(operation),
                          [self = shared_from_this(), callback = std::move(callback)](
                              const std::exception_ptr& exception, Result<Value> result) {
                            if (exception) std::rethrow_exception(exception);
                            if (!self->is_closed_) callback(std::move(result));
                          });
  }

  // Runs `start` once fewer than max_concurrent_reads reads have started and not finished.
  void AdmitRead(Task start);
  void FinishRead();

  void RaiseVersionFloor(Version version);
  // Those of a read at the version floor.
  ReadOptions GetReadOptions() const;
  // Returns HISTORY_TRUNCATED if the floor has jumped out of a range of lost versions, which a
  // request with the new floor cannot notice. It reads once for each large jump.
  boost::asio::awaitable<std::optional<Error>> CheckVersionGaps();
  void AbortCalls();
  // Fails all attempts, now and later.
  void Close();

  boost::asio::io_context& io_context() { return io_context_; }
  const ClientOptions& options() const { return options_; }
  std::optional<Version> version_floor() const { return floor_; }
  std::optional<uint64_t> first_cluster_id() const { return first_cluster_id_; }
  uint64_t generation_id() const { return generation_id_; }
  uint64_t retry_count() const { return retry_count_; }
  bool is_closed() const { return is_closed_; }

 private:
  // In order of preference. An untried endpoint counts as healthy until another one times out.
  enum class Health : uint8_t { kHealthy, kUnknown, kUnavailable, kUnresponsive };

  struct Pool {
    Endpoint endpoint;
    // Never expires. Cancelling it wakes the requests that wait for a TLS connection.
    boost::asio::steady_timer connection_signal;
    size_t waiting_request_count = 0;
    uint64_t failure_count = 0;  // A failure also ends the wait of those requests.
    std::string last_failure;
    std::optional<ConnectionPhase> timed_out_phase;  // Of the last failure, until a response.
    bool is_tried = false;  // It has responded or failed, other than by a pending name lookup.
    bool is_opening_connections = false;
    std::list<HttpConnection> idle_connections;
    std::list<HttpConnection> busy_connections;
    std::shared_ptr<LivenessMonitor> monitor;
    Health health = Health::kHealthy;
    std::chrono::steady_clock::time_point next_probe_time;
  };

  Pool& SelectPool(Routing routing);
  void ProbeIfDue(Pool& pool);
  void HandleSilence(Pool& pool, Duration silence);
  boost::asio::awaitable<Result<bool>> OpenTlsConnections(Pool& pool, Duration timeout);
  static void ReleaseConnection(Pool& pool, std::list<HttpConnection>::iterator connection);
  void ReportFailure(Pool& pool, const HttpConnection& connection, const Error& error);
  // Returns false if `response` may be from a generation that the client has left.
  bool RecordGeneration(const HttpResponse& response, std::string_view sent_generation);
  // Returns whether the sender of `response` is known to have the version floor.
  bool AcceptSender(const HttpResponse& response);
  // Makes AcceptSender accept it, or returns the reason against that.
  boost::asio::awaitable<std::optional<Error>> VerifySender(const HttpResponse& response);
  // Unless it fails or the transport closes, the first idle connection is then open.
  boost::asio::awaitable<std::optional<Error>> AwaitTlsConnection(Pool& pool, Duration timeout);
  boost::asio::awaitable<Result<HttpResponse>> SendToPool(Pool& pool, const HttpRequest& request,
                                                          Duration timeout);

  boost::asio::io_context& io_context_;
  ClientOptions options_;
  std::deque<Pool> pools_;
  size_t rotation_ = 0;
  size_t unknown_probe_count_ = 0;  // The pending probes of unknown endpoints.
  std::deque<Task> waiting_reads_;
  size_t running_read_count_ = 0;
  std::optional<Version> floor_;
  std::set<Version> unverified_floors_;  // The floor before each large jump.
  // The ids of the last cluster and generation that are known to have `floor_`. A higher version of
  // any other proves nothing.
  std::optional<std::pair<uint64_t, uint64_t>> floor_generation_;
  std::optional<uint64_t> first_cluster_id_;
  // The value of Spantree-Min-Generation. Empty for generation 0, which all others continue.
  std::string generation_;
  uint64_t generation_id_ = 0;  // Of `generation_`.
  uint64_t retry_count_ = 0;
  // Increases when the last responsive endpoint has been silent for the retry timeout.
  uint64_t silence_timeout_count_ = 0;
  bool has_response_ = false;
  bool is_closed_ = false;
};

// Returns parse(body) of a successful response, and a malformed body as an error.
template <class Parse>
auto ParseResponse(const Result<HttpResponse>& response, Parse parse)
    -> Result<decltype(parse(std::string_view()))> {
  if (!response) return response.error();
  try {
    return parse(response->body);
  } catch (const std::exception& error) {
    return Error{wire::INTERNAL, fmt::format("malformed response body: {}", error.what())};
  }
}

}  // namespace spantree
