// Accepts the connections of all services of a node on one port, on a thread of its own. After the
// handshake it hands the socket over, so that messages never pass through this thread.
#pragma once

#include "io/file_descriptor.h"
#include "net/frame.h"
#include "net/host_port.h"
#include "net/reactor.h"
#include "security/tls_session.h"

#include <boost/asio/ip/tcp.hpp>
#include <map>

namespace spantree {

struct AcceptedConnection {
  boost::asio::ip::tcp protocol;
  FileDescriptor descriptor;
  Handshake handshake;
  std::unique_ptr<TlsSession> tls;  // Null for a plaintext connection.
};

// Connections that have not completed their handshake. A further one replaces the oldest, so that
// silent connections cannot keep a node out.
inline constexpr size_t kMaxPendingHandshakes = 1024;

class PeerListener {
 public:
  // Runs on the listener's thread. It refuses a connection by throwing ProtocolError.
  using Handler = std::function<void(AcceptedConnection)>;

  // Throws std::runtime_error if it cannot listen on `address`. `node` labels log lines.
  PeerListener(NodeId node, const HostPort& address, TlsContext tls, Handler handler);
  ~PeerListener() { Stop(); }

  void Start();
  void Stop() { reactor_.Stop(); }

 private:
  struct PendingConnection;

  void AcceptConnection();
  void StartHandshake(const std::shared_ptr<PendingConnection>& connection);
  void ReadHandshake(const std::shared_ptr<PendingConnection>& connection);
  void FinishHandshake(PendingConnection& connection, boost::system::error_code error);
  void CloseOldestConnection(std::string_view reason);
  void ScheduleExpiry();
  void ReportRefusal(const PendingConnection& connection, std::string_view reason);
  void ReportError(std::string_view text);

  const NodeId node_;
  const TlsContext tls_;
  const size_t max_pending_count_;
  const size_t max_descriptor_count_;  // Leaves descriptors for files.
  const Handler handler_;
  Reactor reactor_;
  boost::asio::ip::tcp::acceptor acceptor_;
  std::map<uint64_t, std::shared_ptr<PendingConnection>> pending_connections_;  // By arrival.
  uint64_t accepted_count_ = 0;
  bool is_expiry_scheduled_ = false;
  TimePoint next_report_time_;
};

}  // namespace spantree
