#include "net/connector.h"

#include <boost/asio/co_spawn.hpp>

#include "io/logging.h"

namespace spantree {
namespace {

using boost::asio::ip::tcp;
using boost::system::error_code;

constexpr Duration kLongAttemptTimeout = std::chrono::seconds(3);
constexpr Duration kHandshakeTimeout = std::chrono::seconds(3);
constexpr Duration kMinResolutionInterval = std::chrono::seconds(1);

}  // namespace

Connector::Connector(Reactor& reactor, Address source,
                     std::function<std::optional<HostPort>()> find_peer, TlsContext tls,
                     std::function<void(SocketStream)> on_connected)
    : source_(source),
      find_peer_(std::move(find_peer)),
      tls_(std::move(tls)),
      on_connected_(std::move(on_connected)),
      host_lookup_(reactor.io_context()),
      short_attempt_{Socket(reactor.io_context())},
      long_attempt_{Socket(reactor.io_context())} {}

void Connector::StartAttempt() {
  if (GetMonotonicTime() < next_attempt_time_) return;
  if (!peer_) peer_ = find_peer_();
  if (!peer_) return;
  // The previous addresses stay in use meanwhile: a partition may include the name server.
  if (GetMonotonicTime() >= next_resolution_time_) ResolveHost();
  if (!endpoints_.empty()) ConnectSocket();
}

void Connector::CancelAttempts() {
  for (Attempt* attempt : {&short_attempt_, &long_attempt_}) {
    attempt->lifetime.Renew();
    attempt->socket.close();
  }
  long_attempt_deadline_ = {};
  next_attempt_time_ = {};
  if (handshaking_stream_) std::exchange(handshaking_stream_, nullptr)->socket().close();
}

void Connector::ResolveHost() {
  next_resolution_time_ = TimePoint::max();
  error_code parse_error;
  const auto address = boost::asio::ip::make_address(peer_->host, parse_error);
  if (!parse_error) {
    endpoints_ = {{address, peer_->port}};
    return;
  }
  boost::asio::co_spawn(short_attempt_.socket.get_executor(), host_lookup_.ResolveHost(peer_->host),
                        [this](const std::exception_ptr& exception, const HostAddresses& result) {
                          if (exception) std::rethrow_exception(exception);
                          HandleAddresses(result);
                        });
}

void Connector::HandleAddresses(const HostAddresses& result) {
  next_resolution_time_ = GetMonotonicTime() + kMinResolutionInterval;
  if (!result.error) {
    const bool is_first_result = std::exchange(endpoints_, {}).empty();
    for (const auto& address : result.addresses) endpoints_.emplace_back(address, peer_->port);
    if (is_first_result) ConnectSocket();
  } else if (!std::exchange(has_reported_resolution_error_, true)) {
    WriteLogLine(Severity::kWarning, source_,
                 fmt::format("cannot resolve host {}: {}", peer_->host, result.error.message()));
  }
}

void Connector::ConnectSocket() {
  const TimePoint now = GetMonotonicTime();
  const bool is_long = now >= long_attempt_deadline_;
  if (is_long) long_attempt_deadline_ = now + kLongAttemptTimeout;
  Attempt& attempt = is_long ? long_attempt_ : short_attempt_;
  attempt.lifetime.Renew();
  attempt.socket.close();
  // A name may have several addresses, of which only some are reachable.
  const tcp::endpoint endpoint = endpoints_[attempt_count_++ % endpoints_.size()];
  error_code open_error;
  if (attempt.socket.open(endpoint.protocol(), open_error)) return;
  // The kernel may pick the port of a stopped node on this host, which must still be able to start.
  attempt.socket.set_option(Socket::reuse_address(true));
  attempt.socket.async_connect(endpoint, attempt.lifetime.Guard([this, &attempt](error_code error) {
    if (error) {
      if (&attempt == &long_attempt_) long_attempt_deadline_ = {};
      return;
    }
    Socket socket = std::move(attempt.socket);
    CancelAttempts();
    tls_ ? StartHandshake(std::move(socket)) : on_connected_(SocketStream(std::move(socket)));
  }));
}

void Connector::StartHandshake(Socket socket) {
  handshaking_stream_ = std::make_shared<SocketStream>(std::move(socket));
  next_attempt_time_ = GetMonotonicTime() + kHandshakeTimeout;
  handshaking_stream_->StartTls(
      std::make_unique<TlsSession>(tls_, TlsSession::Side::kClient),
      [this, stream = handshaking_stream_](error_code error) {
        if (stream != handshaking_stream_) return;
        handshaking_stream_.reset();
        CancelAttempts();
        if (!error) return on_connected_(std::move(*stream));
        if (std::exchange(has_reported_tls_error_, true)) return;
        WriteLogLine(Severity::kWarning, source_,
                     fmt::format("the TLS handshake with {} port {} failed: {}", peer_->host,
                                 peer_->port, stream->DescribeError(error)));
      });
}

}  // namespace spantree
