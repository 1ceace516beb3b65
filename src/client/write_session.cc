#include "client/write_session.h"

#include <boost/json/parse.hpp>
#include <boost/url/encode.hpp>
#include <boost/url/rfc/unreserved_chars.hpp>
#include <ranges>

#include "client/blocking_call.h"
#include "format/json_responses.h"
#include "graph/check.h"

namespace spantree {
namespace {

// Repeating a large request at once would only make an overloaded node parse it again.
constexpr auto kRetryDelayPerBodyByte = std::chrono::nanoseconds(20);
// The time that a write takes follows its update count, whatever its encoding.
constexpr size_t kNominalBytesPerUpdate = 50;
// One binary request of kUpdatesPerBatch updates.
constexpr size_t kInitialWindowBytes = 4 << 20;
constexpr size_t kMaxWindowBytes = size_t{1} << 30;
constexpr size_t kMinLargeBodyBytes = 64 << 10;
// A node answers a write within 4.5 s, so a longer attempt has waited for the link.
constexpr Duration kMaxNodeLatency = std::chrono::seconds(5);

std::string FormatParameters(const WriteOptions& options) {
  std::string text;
  if (options.bulk_role != BulkRole::kNone) {
    text = options.bulk_role == BulkRole::kEnd ? "&bulk=stage_last" : "&bulk=stage";
  }
  if (!options.site_names.empty()) {
    text += fmt::format("&name_bytes={}", options.site_names.size());
    if (options.checks_site_names) text += "&check_appended_names=true";
  }
  if (options.job_checksum) text += fmt::format("&job_checksum={}", *options.job_checksum);
  if (options.source_offset) {
    text += "&offset=" + boost::urls::encode(*options.source_offset, boost::urls::unreserved_chars);
  }
  return text;
}

bool HasUnknownOutcome(wire::ErrorCode code) {
  return code == wire::OUTCOME_UNKNOWN || code == wire::TIMEOUT || code == wire::INTERNAL;
}

uint64_t ParseJobUpdateCount(std::string_view json) {
  return boost::json::parse(json).at("update_count").to_number<uint64_t>();
}

HttpRequest MakeCloseRequest(SessionId session) {
  return {.method = "DELETE", .target = fmt::format("/v1/sessions/{}", session)};
}

}  // namespace

WriteSession::WriteSession(std::shared_ptr<Transport> transport)
    : transport_(std::move(transport)),
      window_bytes_(kInitialWindowBytes),
      retry_timer_(transport_->io_context()) {
  const size_t window = transport_->options().max_pipelined_writes;
  SPANTREE_CHECK(window >= 1 && window <= kMaxPipelinedWrites, "max_pipelined_writes={}", window);
}

void WriteSession::Write(std::string body, size_t update_count, const WriteOptions& options,
                         Callback<VersionRange> callback) {
  const Duration timeout = transport_->GetAttemptTimeout(update_count * kNominalBytesPerUpdate +
                                                         options.site_names.size());
  body += options.site_names;
  writes_.push_back({std::move(body), std::move(callback), timeout, FormatParameters(options),
                     update_count, options.bulk_role != BulkRole::kNone, options.is_divisible});
  Advance();
}

void WriteSession::UseOnlySession(SessionId session) {
  SPANTREE_CHECK(writes_.empty(), "pending_write_count={}", writes_.size());
  const bool has_failed_write = last_session_ && !session_;
  if (has_failed_write) {
    next_session_ = session;
  } else {
    last_session_ = session_ = session;
  }
  first_sequence_ = 1;
  renews_session_ = false;
  job_.reset();
}

void WriteSession::CancelWrites() {
  is_cancelled_ = true;
  Advance();
}

void WriteSession::CloseLastSession() {
  if (!last_session_) return;
  const HttpRequest request = MakeCloseRequest(*last_session_);
  Duration timeout = transport_->GetAttemptTimeout(0);
  boost::asio::io_context io_context(1);
  const auto transport = std::make_shared<Transport>(
      io_context, ClientOptions{.endpoints = {transport_->GetHealthiestEndpoint()}});
  std::ignore = RunUntilComplete<HttpResponse>(io_context, [&](Callback<HttpResponse> callback) {
    transport->Spawn(
        [&] { return transport->SendAttempt(request, Routing::kFirstEndpoint, timeout); },
        std::move(callback));
  });
  transport->Close();
}

void WriteSession::Advance() {
  for (; !writes_.empty() && writes_.front().state == State::kAcknowledged; ++first_sequence_) {
    writes_.pop_front();
  }
  if (writes_.empty() || is_retry_scheduled_ || transport_->is_closed()) return;
  if (!session_ && !failure_) {
    if (running_call_count_ == 0) OpenSession();
    return;
  }
  const size_t window = std::min(writes_.size(), transport_->options().max_pipelined_writes);
  for (size_t index = 0, byte_count = 0; index < window; ++index) {
    byte_count += writes_[index].body.size();
    if (index > 0 && byte_count > window_bytes_) break;
    const uint64_t sequence = first_sequence_ + index;
    if (failure_ && sequence >= failure_->sequence) break;
    if (writes_[index].state == State::kWaiting) {
      if (is_cancelled_ && !writes_[index].may_be_applied) {
        failure_ = Failure{sequence, {wire::UNAVAILABLE, "the write was cancelled"}};
        break;
      }
      StartAttempt(writes_[index], sequence);
    }
    if (writes_[index].awaits_next_run || writes_[index].blocks_later_writes) break;
  }
  if (failure_ && running_call_count_ == 0) ResolveFailure();
}

// A delayed request of the previous session would otherwise apply after the writes of the new one.
boost::asio::awaitable<Result<SessionId>> WriteSession::ReplaceSession() {
  const std::optional<SessionId> next_session = std::exchange(next_session_, std::nullopt);
  if (!renews_session_ && !next_session) {
    co_return Error{wire::SESSION_EXPIRED,
                    "an earlier write has failed, which ends the session of its job or source"};
  }
  const Duration timeout = transport_->GetAttemptTimeout(0);
  if (last_session_) {
    const HttpRequest request = MakeCloseRequest(*last_session_);
    const auto response = co_await transport_->SendWithRetries(request, timeout, nullptr);
    if (!response) co_return response.error();
    last_session_.reset();
  }
  if (next_session) co_return *next_session;
  const HttpRequest request{.method = "POST", .target = "/v1/sessions"};
  const auto response = co_await transport_->SendWithRetries(request, timeout, nullptr);
  // A restore ends every session. If it has lost this client's writes, a later write would raise
  // the version floor beyond them, and no read could notice.
  if (response && has_written_) {
    const HttpRequest read{.target = FormatLocalTotalTarget(*transport_->version_floor())};
    const auto tree = co_await transport_->SendWithRetries(read, timeout, nullptr);
    if (!tree) co_return tree.error();
  }
  co_return ParseResponse(response, ParseSession);
}

void WriteSession::OpenSession() {
  ++running_call_count_;
  transport_->Spawn<SessionId>([this] { return ReplaceSession(); },
                               [this, self = shared_from_this()](Result<SessionId> session) {
                                 --running_call_count_;
                                 if (session) {
                                   last_session_ = session_ = *session;
                                 } else {
                                   failure_ = Failure{first_sequence_, session.error()};
                                 }
                                 Advance();
                               });
}

void WriteSession::StartAttempt(PendingWrite& write, uint64_t sequence) {
  write.state = State::kInFlight;
  ++running_call_count_;
  transport_->Spawn<VersionRange>(
      [this, &write, sequence] { return SendWrite(write, sequence); },
      [this, self = shared_from_this(), &write, sequence](Result<VersionRange> range) {
        --running_call_count_;
        if (range) {
          write.state = State::kAcknowledged;
          if (job_) job_->update_count += write.update_count;
          // The retry timeout restarts, even if it has expired while this write was in flight.
          retry_state_ = {};
          for (PendingWrite& later_write : writes_ | std::views::take(kMaxPipelinedWrites))
            later_write.size_refusals = {};
          if (failure_ && sequence < failure_->sequence && IsRetryable(failure_->error.code))
            failure_.reset();
          if (write.update_count > 0) {
            transport_->RaiseVersionFloor(range->last);
            has_written_ = true;
          }
          std::exchange(write.callback, nullptr)(range);
        } else {
          HandleAttemptError(write, sequence, range.error());
        }
        Advance();
      });
}

boost::asio::awaitable<Result<VersionRange>> WriteSession::SendWrite(PendingWrite& write,
                                                                     uint64_t sequence) {
  HttpRequest request{.method = "POST",
                      .target = fmt::format("/v1/updates?session={}&sequence={}{}", *session_,
                                            sequence, write.parameters),
                      .content_type = GetContentType(transport_->options().update_encoding),
                      .body = write.body};
  const Routing routing =
      transport_->options().distribute_writes ? Routing::kFewestPending : Routing::kFirstEndpoint;
  // A proxy or a tunnel that buffers an upload hides its progress.
  if (write.body.size() >= kMinLargeBodyBytes) {
    write.timeout = std::max(write.timeout, std::min(3 * large_write_latency_,
                                                     transport_->options().max_attempt_timeout));
  }
  const auto start_time = std::chrono::steady_clock::now();
  const auto response = co_await transport_->SendAttempt(request, routing, write.timeout);
  const auto latency = std::chrono::ceil<Duration>(std::chrono::steady_clock::now() - start_time);
  AdjustWindow(write.body.size(), latency, response.has_value());
  if (response && write.update_count == 0) co_return VersionRange();
  co_return ParseResponse(response, ParseVersionRange);
}

// On a slow link, concurrent uploads gain nothing, and one that overtakes its predecessor is
// refused and has to be repeated.
void WriteSession::AdjustWindow(size_t body_bytes, Duration latency, bool has_succeeded) {
  if (has_succeeded && body_bytes >= kMinLargeBodyBytes) large_write_latency_ = latency;
  if (latency > kMaxNodeLatency) {
    window_bytes_ /= 2;
  } else if (has_succeeded) {
    window_bytes_ = std::min(window_bytes_ + body_bytes, kMaxWindowBytes);
  }
}

void WriteSession::HandleAttemptError(PendingWrite& write, uint64_t sequence, const Error& error) {
  write.state = State::kWaiting;
  write.awaits_next_run = error.code == wire::OVERLOADED && write.is_bulk;
  write.may_be_applied |= HasUnknownOutcome(error.code);
  write.has_been_refused |= error.code == wire::OVERLOADED || error.code == wire::MEMORY_FULL;
  if (error.code == wire::UNAVAILABLE) {
    for (PendingWrite& earlier : writes_ | std::views::take(sequence - first_sequence_))
      earlier.blocks_later_writes = earlier.has_been_refused;
  }
  if (failure_ && sequence >= failure_->sequence) return;
  const bool is_retryable = IsRetryable(error.code) && write.size_refusals.RecordError(error);
  if (is_retryable && is_retry_scheduled_) return;

  const auto delay = is_retryable ? transport_->ScheduleRetry(retry_state_) : std::nullopt;
  if (!delay) {
    failure_ = Failure{sequence, error};
    return;
  }
  is_retry_scheduled_ = true;
  retry_timer_.expires_after(*delay + write.body.size() * kRetryDelayPerBodyByte);
  retry_timer_.async_wait([this, self = shared_from_this()](boost::system::error_code) {
    is_retry_scheduled_ = false;
    Advance();
  });
}

// Returns the job's new session, unless the previous one has stored an unacknowledged write.
boost::asio::awaitable<Result<SessionId>> WriteSession::TakeOverJob() {
  const Duration timeout = transport_->GetAttemptTimeout(0);
  HttpRequest request{.method = "POST", .target = "/v1/sessions"};
  const Result<SessionId> session =
      ParseResponse(co_await transport_->SendWithRetries(request, timeout, nullptr), ParseSession);
  if (!session) co_return session;
  request.target = fmt::format("/v1/jobs?key={}&session={}", job_->key, *session);
  const Result<uint64_t> update_count = ParseResponse(
      co_await transport_->SendWithRetries(request, timeout, nullptr), ParseJobUpdateCount);
  if (!update_count) co_return update_count.error();
  if (*update_count == job_->update_count) co_return session;
  co_return Error{wire::CONFLICT, fmt::format("the job has update_count={}, not {}", *update_count,
                                              job_->update_count)};
}

// `failure_` remains, and is resolved afterwards.
void WriteSession::StartJobTakeover() {
  ++running_call_count_;
  transport_->Spawn<SessionId>([this] { return TakeOverJob(); },
                               [this, self = shared_from_this()](Result<SessionId> session) {
                                 --running_call_count_;
                                 if (session) {
                                   last_session_ = session_ = *session;
                                   failure_->sequence = first_sequence_ = 1;
                                   for (PendingWrite& write : writes_) write.may_be_applied = false;
                                   job_->on_new_session(*session);
                                 } else {
                                   job_.reset();
                                 }
                                 Advance();
                               });
}

void WriteSession::ResolveFailure() {
  // An acknowledged later write shows that the refused one has been applied.
  const bool is_divisible =
      IsSizeRefusal(failure_->error) && writes_.front().is_divisible &&
      std::ranges::count(writes_, State::kAcknowledged, &PendingWrite::state) == 0;
  const bool has_unknown_outcome = std::ranges::any_of(writes_, &PendingWrite::may_be_applied);
  if (is_divisible && has_unknown_outcome && job_ && !is_cancelled_) return StartJobTakeover();
  Error error = std::exchange(failure_, std::nullopt)->error;
  const bool has_expired_while_idle =
      error.code == wire::SESSION_EXPIRED && first_sequence_ > 1 && !writes_.front().may_be_applied;
  // Every attempt has then been refused, so other updates can have the same sequences.
  const bool keeps_session = is_divisible && !has_unknown_outcome;
  // A job cannot continue in another session, so its caller must not send smaller writes.
  if (!keeps_session && !renews_session_ && writes_.front().is_divisible)
    error.is_size_refusal = false;
  if (!keeps_session) {
    session_.reset();
    first_sequence_ = 1;
  }
  retry_state_ = {};
  if (has_expired_while_idle && renews_session_) {
    for (PendingWrite& write : writes_) write.may_be_applied = false;
    OpenSession();
    return;
  }

  if (HasUnknownOutcome(error.code)) error.code = wire::UNAVAILABLE;
  bool may_be_applied = true;
  for (PendingWrite& write : std::exchange(writes_, {})) {
    if (write.state == State::kAcknowledged || transport_->is_closed()) continue;
    may_be_applied = may_be_applied && write.may_be_applied;
    write.callback(may_be_applied ? Error{wire::OUTCOME_UNKNOWN, error.message} : error);
  }
}

}  // namespace spantree
