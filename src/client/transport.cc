#include "client/transport.h"

#include <boost/asio/as_tuple.hpp>
#include <boost/asio/use_awaitable.hpp>

#include "format/fields.h"
#include "format/json_responses.h"
#include "graph/check.h"

namespace spantree {
namespace {

namespace asio = boost::asio;
using Clock = std::chrono::steady_clock;
using namespace std::chrono_literals;

constexpr Duration kMinRetryDelay = 1ms;
constexpr Duration kMaxRetryDelay = 100ms;
// Covers several memory reports, since one from during an epoch understates the free memory.
constexpr Duration kSizeRefusalTimeout = 5s;
constexpr Duration kTimeoutPerBodyByte = 1us;
constexpr Duration kProbeInterval = 200ms;
constexpr Duration kProbeTimeout = 2s;
constexpr size_t kMaxUnknownProbes = 128;
constexpr Duration kHandshakeDelayPerConnection = 500us;

// For a status that a proxy returns instead of a node.
wire::ErrorCode ClassifyStatus(unsigned status) {
  if (status == 401) return wire::UNAUTHENTICATED;
  if (status == 403) return wire::FORBIDDEN;
  if (status == 404) return wire::NOT_FOUND;
  if (status == 413) return wire::TOO_LARGE;
  if (status == 429) return wire::OVERLOADED;
  // These do not say whether the request was forwarded.
  if (status == 408 || status >= 500) return wire::OUTCOME_UNKNOWN;
  return status >= 400 ? wire::INVALID_ARGUMENT : wire::INTERNAL;
}

// Nullopt unless a node could have sent it. A proxy's own errors may have the same JSON shape.
std::optional<Error> ParseNodeError(const HttpResponse& response) try {
  Error error = ParseError(response.body);
  const wire::ErrorCode code = error.code;
  // An unknown code is parsed as INTERNAL too.
  if (response.status == 500 && code == wire::INTERNAL && response.body == FormatError(error))
    return error;
  const bool is_refusal =
      code == wire::UNAVAILABLE || code == wire::DISK_FULL || code == wire::MEMORY_FULL;
  const wire::ErrorCode status_code = ClassifyStatus(response.status);
  const bool matches_status = IsRetryable(status_code)
                                  ? code == status_code || (is_refusal && response.status == 503)
                                  : code != wire::INTERNAL && !IsRetryable(code);
  return matches_status ? std::optional(error) : std::nullopt;
} catch (const std::exception&) {
  return std::nullopt;
}

// The client, not its user, chooses paths, the names of parameters and the value of `bulk`.
Error ExplainUnsupportedRequest(Error error) {
  const bool is_unsupported = std::ranges::any_of(
      std::array{"path \"", "parameter \"", "bulk \""},
      [&](std::string_view prefix) { return error.message.starts_with(prefix); });
  if (is_unsupported)
    error.message.insert(0, "the node may be older than this client; upgrade the nodes first: ");
  return error;
}

Error ConvertToError(const HttpResponse& response, const Endpoint& endpoint, size_t request_bytes) {
  if (const std::optional<Error> error = ParseNodeError(response))
    return ExplainUnsupportedRequest(*error);
  const wire::ErrorCode code = ClassifyStatus(response.status);
  const std::string details = code == wire::TOO_LARGE
                                  ? fmt::format(
                                        "for a body of {} bytes; raise the proxy's limit, or "
                                        "send smaller requests (--batch-rows)",
                                        request_bytes)
                                  : "with the body " + QuoteValue(response.body);
  return {code, fmt::format("{} returned HTTP status {} {}", endpoint.ToString(), response.status,
                            details)};
}

// If `request` is a stream, returns a copy that consumes its body only while `guard` returns true.
template <class Guard>
std::optional<HttpRequest> GuardStream(const HttpRequest& request, Guard guard) {
  if (!request.consume_body) return std::nullopt;
  HttpRequest copy = request;
  copy.consume_body = [&request, guard](HttpResponse& response) {
    return guard(response) && request.consume_body(response);
  };
  return copy;
}

}  // namespace

// The other cause of MEMORY_FULL is a full node, which refuses puts until a replica has moved or
// an operator has added memory. That can take minutes, and smaller requests do not help.
bool IsSizeRefusal(const Error& error) {
  if (error.code != wire::MEMORY_FULL) return false;
  // Nodes of release 0.2.0 say it only in the message.
  return error.is_size_refusal.value_or(error.message.find("smaller request") != std::string::npos);
}

bool SizeRefusalTimer::RecordError(const Error& error) {
  const auto now = std::chrono::steady_clock::now();
  const auto retry_duration = now - std::exchange(last_error_time_, now).value_or(now);
  if (!IsSizeRefusal(error)) return true;
  refused_duration_ += retry_duration;
  return refused_duration_ < kSizeRefusalTimeout;
}

bool IsRetryable(wire::ErrorCode code) {
  return code == wire::OVERLOADED || code == wire::UNAVAILABLE || code == wire::DISK_FULL ||
         code == wire::MEMORY_FULL || code == wire::OUTCOME_UNKNOWN || code == wire::TIMEOUT;
}

Transport::Transport(asio::io_context& io_context, ClientOptions options)
    : io_context_(io_context), options_(std::move(options)), floor_(options_.min_version) {
  SPANTREE_CHECK(!options_.endpoints.empty() && options_.max_concurrent_reads > 0,
                 "endpoint_count={} max_concurrent_reads={}", options_.endpoints.size(),
                 options_.max_concurrent_reads);
  for (const Endpoint& endpoint : options_.endpoints) {
    pools_.push_back({endpoint, asio::steady_timer(io_context, Clock::time_point::max())});
    pools_.back().monitor = std::make_shared<LivenessMonitor>(
        io_context, endpoint, options_.attempt_timeout,
        std::bind_front(&Transport::HandleSilence, this, std::ref(pools_.back())));
  }
}

Transport::Pool& Transport::SelectPool(Routing routing) {
  const size_t preferred_count =
      std::clamp<size_t>(options_.preferred_endpoint_count, 1, pools_.size());
  const size_t rotation = rotation_++ % preferred_count;
  const auto get_rank = [&](size_t index) {
    const Pool& pool = pools_[index];
    if (routing == Routing::kFirstEndpoint && pool.health == Health::kHealthy) {
      return std::tuple(pool.health, false, index);
    }
    return std::tuple(pool.health, index >= preferred_count, pool.busy_connections.size());
  };
  size_t best_index = rotation;
  for (size_t offset = 1; offset < pools_.size(); ++offset) {
    const size_t index = (rotation + offset) % pools_.size();
    if (get_rank(index) < get_rank(best_index)) best_index = index;
  }
  // An unknown endpoint that is not preferred matters only while no endpoint is healthy.
  const size_t needed_count =
      pools_[best_index].health == Health::kHealthy ? preferred_count : pools_.size();
  for (size_t index = 0; index < pools_.size(); ++index) {
    Pool& pool = pools_[index];
    const bool is_deferred = pool.health == Health::kUnknown &&
                             (index >= needed_count || unknown_probe_count_ >= kMaxUnknownProbes);
    if (index != best_index && !is_deferred) ProbeIfDue(pool);
  }
  return pools_[best_index];
}

// A failed endpoint gets requests again only after a probe, so that no call waits for it twice.
void Transport::ProbeIfDue(Pool& pool) {
  if (pool.health == Health::kHealthy || Clock::now() < pool.next_probe_time) return;
  const size_t unknown_count = pool.health == Health::kUnknown ? 1 : 0;
  unknown_probe_count_ += unknown_count;
  pool.next_probe_time = Clock::time_point::max();
  Spawn<HttpResponse>(
      [this, &pool] {
        static const HttpRequest request{.target = "/healthz"};
        return SendToPool(pool, request, kProbeTimeout);
      },
      [this, &pool, unknown_count](const Result<HttpResponse>&) {
        unknown_probe_count_ -= unknown_count;
        pool.next_probe_time = Clock::now() + kProbeInterval;
      });
}

// Fails the pending attempts. If their retries would find no other endpoint, they continue until
// the retry timeout.
void Transport::HandleSilence(Pool& pool, Duration silence) {
  const auto is_alternative = [&](const Pool& other) {
    return &other != &pool && other.health != Health::kUnresponsive;
  };
  if (std::ranges::none_of(pools_, is_alternative)) {
    silence = std::max({silence, options_.attempt_timeout, options_.retry_timeout});
    if (pool.monitor->silence() <= silence) return;
    ++silence_timeout_count_;
  }
  for (HttpConnection& connection : pool.busy_connections) connection.Expire(silence);
}

void Transport::ReportFailure(Pool& pool, const HttpConnection& connection, const Error& error) {
  pool.timed_out_phase = connection.GetTimedOutPhase();
  pool.is_tried |= pool.timed_out_phase != ConnectionPhase::kLookup;
  if (error.code != wire::UNAVAILABLE || pool.timed_out_phase == ConnectionPhase::kHandshake) {
    *options_.has_connected = true;
  }
  // The others may be silent too. Probes find that out concurrently, and attempts only in turn.
  for (Pool& other : pools_) {
    if (pool.timed_out_phase && !other.is_tried && other.health == Health::kHealthy) {
      other.health = Health::kUnknown;
    }
  }
  pool.health = Health::kUnresponsive;
  // They are probably broken too, and each would cost an attempt.
  pool.idle_connections.clear();
  ++pool.failure_count;
  pool.last_failure = error.message;
  pool.connection_signal.cancel();
}

// A handshake costs as much as dozens of requests, so a connection for each request of a backlog
// would increase the backlog (journal/tls.md). The pool grows ever more slowly instead.
asio::awaitable<Result<bool>> Transport::OpenTlsConnections(Pool& pool, Duration timeout) {
  auto& busy = pool.busy_connections;
  asio::steady_timer timer(io_context_);
  while (pool.waiting_request_count > 0) {
    timer.expires_after(std::ssize(busy) * kHandshakeDelayPerConnection);
    co_await timer.async_wait(asio::use_awaitable);
    if (pool.waiting_request_count == 0 || is_closed_) break;
    const auto connection = busy.emplace(busy.begin(), io_context_, pool.endpoint);
    const std::optional<Error> error = co_await connection->Open(timeout);
    ReleaseConnection(pool, connection);
    if (!error) continue;
    ReportFailure(pool, *connection, *error);
    break;  // The retries may have a longer timeout.
  }
  pool.is_opening_connections = false;
  co_return true;
}

asio::awaitable<std::optional<Error>> Transport::AwaitTlsConnection(Pool& pool, Duration timeout) {
  auto& idle = pool.idle_connections;
  // Overtaking them would let later writes occupy all connections while they await an earlier one.
  size_t earlier_request_count = pool.waiting_request_count;
  for (const uint64_t failure_count = pool.failure_count; pool.failure_count == failure_count;) {
    while (!idle.empty() && !idle.front().IsReusable()) idle.pop_front();
    if (idle.size() > std::exchange(earlier_request_count, 0) || is_closed_) co_return std::nullopt;
    ++pool.waiting_request_count;
    if (!std::exchange(pool.is_opening_connections, true)) {
      Spawn<bool>([this, &pool, timeout] { return OpenTlsConnections(pool, timeout); },
                  [](const Result<bool>&) {});
    }
    co_await pool.connection_signal.async_wait(asio::as_tuple(asio::use_awaitable));
    --pool.waiting_request_count;
  }
  co_return Error{wire::UNAVAILABLE, pool.last_failure};
}

void Transport::ReleaseConnection(Pool& pool, std::list<HttpConnection>::iterator connection) {
  pool.idle_connections.splice(pool.idle_connections.begin(), pool.busy_connections, connection);
  if (pool.waiting_request_count > 0) pool.connection_signal.cancel_one();
}

asio::awaitable<Result<HttpResponse>> Transport::SendToPool(Pool& pool, const HttpRequest& request,
                                                            Duration timeout) {
  if (pool.endpoint.tls && !is_closed_) {
    const std::optional<Error> error = co_await AwaitTlsConnection(pool, timeout);
    if (error) co_return *error;
  }
  if (is_closed_) co_return Error{wire::INTERNAL, "the client is closed"};
  if (*options_.is_aborted) co_return Error{wire::UNAVAILABLE, "the call was aborted"};
  auto& idle = pool.idle_connections;
  auto& busy = pool.busy_connections;
  if (idle.empty()) idle.emplace_front(io_context_, pool.endpoint);
  const auto connection = idle.begin();
  busy.splice(busy.begin(), idle, connection);
  const std::string sent_generation = generation_;
  Result<HttpResponse> response = co_await connection->Send(request, timeout, sent_generation);
  ReleaseConnection(pool, connection);

  if (!response) {
    ReportFailure(pool, *connection, response.error());
    co_return response;
  }
  *options_.has_connected = pool.is_tried = true;
  pool.timed_out_phase.reset();
  if (!first_cluster_id_) first_cluster_id_ = response->cluster_id;
  // An endpoint that has never responded is assumed to be as distant as the first that has.
  if (!std::exchange(has_response_, true)) {
    for (const Pool& other : pools_) other.monitor->RecordResponse(response->latency);
  }
  pool.monitor->RecordResponse(response->latency);
  pool.health = response->status >= 500 ? Health::kUnavailable : Health::kHealthy;
  if (response->status != 200 && response->status != 202)
    co_return ConvertToError(*response, pool.endpoint, request.body.size());
  if (!RecordGeneration(*response, sent_generation)) {
    co_return Error{
        wire::OUTCOME_UNKNOWN,
        fmt::format("{} has answered from generation {}, but the client now uses another",
                    pool.endpoint.ToString(), response->generation_id)};
  }
  co_return response;
}

bool Transport::RecordGeneration(const HttpResponse& response, std::string_view sent_generation) {
  if (!response.cluster_id) return true;
  const std::string generation =
      response.generation_id == 0
          ? ""
          : fmt::format("{}/{}", *response.cluster_id, response.generation_id);
  // The node has only checked that its generation continues `sent_generation`.
  if (generation_ == sent_generation) {
    generation_ = generation;
    generation_id_ = response.generation_id;
  }
  return generation_ == generation;
}

asio::awaitable<Result<HttpResponse>> Transport::SendAttempt(const HttpRequest& request,
                                                             Routing routing, Duration& timeout) {
  Pool& pool = SelectPool(routing);
  bool is_monitored =
      pools_.size() > 1 || timeout > std::max(options_.attempt_timeout, options_.retry_timeout);
  if (is_monitored) pool.monitor->AddRequest(request.body.size());
  const auto stop_monitoring = [&] {
    if (std::exchange(is_monitored, false)) pool.monitor->RemoveRequest(request.body.size());
  };
  const std::optional<HttpRequest> stream_request = GuardStream(request, [&](const HttpResponse&) {
    stop_monitoring();
    return true;
  });
  const HttpRequest& sent_request = stream_request ? *stream_request : request;
  Result<HttpResponse> response = co_await SendToPool(pool, sent_request, timeout);
  stop_monitoring();
  if (!response && !is_closed_ && options_.on_attempt_error) {
    options_.on_attempt_error(response.error());
  }
  if (!response && pool.timed_out_phase) {
    timeout = std::max(timeout, std::min(timeout * 3 / 2, options_.max_attempt_timeout));
  }
  co_return response;
}

asio::awaitable<Result<HttpResponse>> Transport::SendWithRetries(
    const HttpRequest& request, Duration timeout, std::function<bool(RetryState&)> can_retry) {
  SizeRefusalTimer size_refusals;
  for (RetryState state;;) {
    // Decided once, so that no stream restarts after its first rows.
    std::optional<bool> is_accepted;
    const auto accept_sender = [&](const HttpResponse& response) {
      if (!is_accepted) is_accepted = !request.verifies_floor || AcceptSender(response);
      return *is_accepted;
    };
    const std::optional<HttpRequest> stream_request = GuardStream(request, accept_sender);
    const uint64_t silence_timeout_count = silence_timeout_count_;
    const HttpRequest& sent_request = stream_request ? *stream_request : request;
    Result<HttpResponse> response =
        co_await SendAttempt(sent_request, Routing::kFewestPending, timeout);
    if (response && !accept_sender(*response)) {
      if (const auto error = co_await VerifySender(*response)) co_return *error;
      if (stream_request) continue;
    }
    if (response || !IsRetryable(response.error().code)) co_return response;
    const bool may_retry = size_refusals.RecordError(response.error()) &&
                           silence_timeout_count == silence_timeout_count_ &&
                           (!can_retry || can_retry(state));
    const auto delay = may_retry ? ScheduleRetry(state) : std::nullopt;
    if (!delay && IsSizeRefusal(response.error())) co_return response;
    if (!delay) co_return Error{wire::UNAVAILABLE, response.error().message};
    asio::steady_timer timer(io_context_, *delay);
    co_await timer.async_wait(asio::use_awaitable);
  }
}

std::optional<Duration> Transport::ScheduleRetry(RetryState& state) {
  const auto now = Clock::now();
  if (!state.first_failure_time) state.first_failure_time = now;
  const Duration limit = *options_.has_connected || !std::ranges::all_of(pools_, &Pool::is_tried)
                             ? options_.retry_timeout
                             : std::min(options_.retry_timeout, options_.connect_timeout);
  if (is_closed_ || *options_.is_aborted || now - *state.first_failure_time >= limit)
    return std::nullopt;
  ++retry_count_;
  state.delay = std::clamp(2 * state.delay, kMinRetryDelay, kMaxRetryDelay);
  return state.delay;
}

Duration Transport::GetAttemptTimeout(size_t body_bytes) const {
  return options_.attempt_timeout + static_cast<int64_t>(body_bytes) * kTimeoutPerBodyByte;
}

const Endpoint& Transport::GetHealthiestEndpoint() const {
  return std::ranges::min_element(pools_, {}, &Pool::health)->endpoint;
}

void Transport::AdmitRead(Task start) {
  if (running_read_count_ == options_.max_concurrent_reads) {
    waiting_reads_.push_back(std::move(start));
    return;
  }
  ++running_read_count_;
  start();
}

void Transport::FinishRead() {
  --running_read_count_;
  if (waiting_reads_.empty()) return;
  Task start = std::move(waiting_reads_.front());
  waiting_reads_.pop_front();
  AdmitRead(std::move(start));
}

void Transport::AbortCalls() {
  *options_.is_aborted = true;
  for (Pool& pool : pools_) {
    for (HttpConnection& connection : pool.busy_connections) connection.Close();
  }
}

void Transport::Close() {
  is_closed_ = true;
  waiting_reads_.clear();
  for (Pool& pool : pools_) {
    pool.idle_connections.clear();
    pool.connection_signal.cancel();
    pool.monitor->Close();
    for (HttpConnection& connection : pool.busy_connections) connection.Close();
  }
}

}  // namespace spantree
