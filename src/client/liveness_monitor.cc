#include "client/liveness_monitor.h"

#include <boost/asio/co_spawn.hpp>
#include <boost/asio/detached.hpp>

namespace spantree {
namespace {

namespace asio = boost::asio;
using namespace std::chrono_literals;

constexpr Duration kTickInterval = 25ms;
constexpr Duration kProbeDelay = 50ms;
constexpr Duration kProbeTimeout = 2s;
// The next tick is at 250 ms.
constexpr Duration kMinSilenceLimit = 225ms;
// A probe on a new TLS connection takes three round trips.
constexpr int kAllowedRoundTrips = 4;
// A probe shares the network with the pending bodies.
constexpr auto kAllowancePerBodyByte = 100ns;

}  // namespace

void LivenessMonitor::AddRequest(size_t body_bytes) {
  if (pending_request_count_++ == 0) silence_ = {};
  pending_body_bytes_ += body_bytes;
  if (!std::exchange(is_tick_scheduled_, true)) ScheduleTick();
}

void LivenessMonitor::RemoveRequest(size_t body_bytes) {
  --pending_request_count_;
  pending_body_bytes_ -= body_bytes;
}

void LivenessMonitor::RecordResponse(Duration latency) {
  silence_ = {};
  latency_ = std::min(latency_.value_or(latency), latency);
}

void LivenessMonitor::Close() {
  on_silence_ = nullptr;
  connection_.Close();
}

void LivenessMonitor::ScheduleTick() {
  timer_.expires_after(kTickInterval);
  timer_.async_wait([self = shared_from_this()](boost::system::error_code) { self->HandleTick(); });
}

void LivenessMonitor::HandleTick() {
  is_tick_scheduled_ = pending_request_count_ > 0 && on_silence_;
  if (!is_tick_scheduled_) return;
  ScheduleTick();
  silence_ += kTickInterval;
  if (silence_ == kProbeDelay) probe_backlog_bytes_ = pending_body_bytes_;
  if (silence_ >= kProbeDelay && !std::exchange(is_probing_, true)) {
    asio::co_spawn(
        timer_.get_executor(), [self = shared_from_this()] { return self->SendProbe(); },
        asio::detached);
  }
  const Duration probe_limit =
      latency_ ? kMinSilenceLimit + kAllowedRoundTrips * *latency_ : initial_limit_;
  const auto limit =
      std::chrono::ceil<Duration>(probe_limit + probe_backlog_bytes_ * kAllowancePerBodyByte);
  if (silence_ > limit) on_silence_(limit);
}

// Any status is a sign of life.
asio::awaitable<void> LivenessMonitor::SendProbe() {
  static const HttpRequest request{.target = "/livez"};
  const Result<HttpResponse> response = co_await connection_.Send(request, kProbeTimeout);
  is_probing_ = false;
  if (!response) co_return;
  silence_ = {};
  latency_ = response->latency;
}

}  // namespace spantree
