// Notices within about 250 ms that an endpoint with pending requests is dead, paused or cut off,
// whatever their timeouts are.
//
// A slow response proves nothing, since an overloaded log withholds acknowledgements. So a silent
// endpoint gets GET /livez, which involves no other node. Ticks are counted instead of time, so
// that a stall of this thread is not attributed to the endpoint.
#pragma once

#include <boost/asio/steady_timer.hpp>

#include "client/http_connection.h"

namespace spantree {

class LivenessMonitor : public std::enable_shared_from_this<LivenessMonitor> {
 public:
  // `on_silence` gets the limit for a silence, at every tick while the silence exceeds it. That
  // limit is `initial_limit` until the round trip is known.
  LivenessMonitor(boost::asio::io_context& io_context, const Endpoint& endpoint,
                  Duration initial_limit, std::function<void(Duration)> on_silence)
      : timer_(io_context),
        connection_(io_context, endpoint),
        initial_limit_(initial_limit),
        on_silence_(std::move(on_silence)) {}

  void AddRequest(size_t body_bytes);
  void RemoveRequest(size_t body_bytes);
  void RecordResponse(Duration latency);
  // `on_silence` does not run afterwards.
  void Close();

  Duration silence() const { return silence_; }

 private:
  void ScheduleTick();
  void HandleTick();
  boost::asio::awaitable<void> SendProbe();

  boost::asio::steady_timer timer_;
  HttpConnection connection_;
  Duration initial_limit_;
  std::function<void(Duration)> on_silence_;
  size_t pending_request_count_ = 0;
  size_t pending_body_bytes_ = 0;
  size_t probe_backlog_bytes_ = 0;  // Of the bodies that were sent before the probe.
  Duration silence_{};
  // Of the last probe, or of a faster response since. It extends the limit for a distant endpoint,
  // and for an overloaded one that has been mistaken for dead.
  std::optional<Duration> latency_;
  bool is_tick_scheduled_ = false;
  bool is_probing_ = false;
};

}  // namespace spantree
