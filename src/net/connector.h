// Establishes TCP or TLS connections to one peer. Used on one reactor's thread, and destroyed after
// the reactor has stopped.
#pragma once

#include <boost/asio/ip/tcp.hpp>
#include <optional>

#include "io/lifetime.h"
#include "net/host_port.h"
#include "net/reactor.h"
#include "security/host_lookup.h"
#include "security/socket_stream.h"

namespace spantree {

class Connector {
 public:
  using Socket = boost::asio::ip::tcp::socket;

  // `source` labels log lines. Attempts do nothing until `find_peer` returns the address. `tls` is
  // null for plaintext connections.
  Connector(Reactor& reactor, Address source, std::function<std::optional<HostPort>()> find_peer,
            TlsContext tls, std::function<void(SocketStream)> on_connected);

  // Starts an attempt without blocking. The owner repeats the call at short intervals until
  // `on_connected` runs, because the kernel repeats a lost SYN only after a second.
  void StartAttempt();
  void CancelAttempts();

 private:
  struct Attempt {
    Socket socket;
    Lifetime lifetime;
  };

  void ResolveHost();
  void HandleAddresses(const HostAddresses& result);
  void ConnectSocket();
  void StartHandshake(Socket socket);

  const Address source_;
  const std::function<std::optional<HostPort>()> find_peer_;
  std::optional<HostPort> peer_;
  const TlsContext tls_;
  const std::function<void(SocketStream)> on_connected_;
  HostLookup host_lookup_;
  TimePoint next_resolution_time_;
  bool has_reported_resolution_error_ = false;
  std::vector<boost::asio::ip::tcp::endpoint> endpoints_;
  size_t attempt_count_ = 0;

  // One attempt is replaced by every call. The other is kept for seconds, so that a round trip
  // longer than the interval between calls can complete.
  Attempt short_attempt_;
  Attempt long_attempt_;
  TimePoint long_attempt_deadline_;

  // No attempt starts during a TLS handshake, so that a busy peer is not sent more of them.
  std::shared_ptr<SocketStream> handshaking_stream_;
  TimePoint next_attempt_time_;
  bool has_reported_tls_error_ = false;
};

}  // namespace spantree
