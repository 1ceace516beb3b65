#include "net/peer_listener.h"

#include <array>
#include <boost/asio/read.hpp>

#include "io/descriptor_limit.h"
#include "io/logging.h"
#include "security/acceptor.h"
#include "security/socket_stream.h"

namespace spantree {
namespace {

using boost::asio::ip::tcp;
using boost::system::error_code;

constexpr Duration kHandshakeTimeout = std::chrono::seconds(10);
constexpr Duration kAcceptRetryDelay = std::chrono::milliseconds(100);
constexpr char kTlsHandshakeRecordType = 22;
// A misconfigured peer reconnects many times a second.
constexpr Duration kMinReportInterval = std::chrono::seconds(5);

}  // namespace

struct PeerListener::PendingConnection {
  SocketStream stream;
  uint64_t id = 0;
  tcp::endpoint peer;
  TimePoint deadline;
  std::array<char, Handshake::kEncodedBytes> bytes = {};
};

PeerListener::PeerListener(NodeId node, const HostPort& address, TlsContext tls, Handler handler)
    : node_(node),
      tls_(std::move(tls)),
      max_pending_count_(std::min(kMaxPendingHandshakes, GetDescriptorLimit() / 8)),
      max_descriptor_count_(GetPeerDescriptorLimit()),
      handler_(std::move(handler)),
      acceptor_(OpenAcceptor(reactor_.io_context(), "peers", address.host, address.port)) {}

void PeerListener::Start() {
  AcceptConnection();
  reactor_.Start("listener");
}

void PeerListener::AcceptConnection() {
  const auto connection = std::make_shared<PendingConnection>(
      SocketStream(tcp::socket(reactor_.io_context())), ++accepted_count_);
  acceptor_.async_accept(connection->stream.socket(), connection->peer,
                         [this, connection](error_code error) {
                           if (error) {
                             ReportError("cannot accept a connection: " + error.message());
                             reactor_.Schedule(kAcceptRetryDelay, [this] { AcceptConnection(); });
                             return;
                           }
                           StartHandshake(connection);
                           AcceptConnection();
                         });
}

void PeerListener::StartHandshake(const std::shared_ptr<PendingConnection>& connection) {
  if (pending_connections_.size() >= max_pending_count_) {
    CloseOldestConnection(fmt::format("{} newer handshakes are pending", max_pending_count_));
  }
  if (std::cmp_greater_equal(connection->stream.socket().native_handle(), max_descriptor_count_)) {
    // The next attempt of a peer gets its descriptor.
    if (!pending_connections_.empty()) CloseOldestConnection("its file descriptor is needed");
    return ReportRefusal(*connection, fmt::format("{} file descriptors are in use; raise the limit",
                                                  max_descriptor_count_));
  }
  connection->deadline = GetMonotonicTime() + kHandshakeTimeout;
  pending_connections_[connection->id] = connection;
  ScheduleExpiry();
  if (!tls_) return ReadHandshake(connection);
  connection->stream.StartTls(std::make_unique<TlsSession>(tls_, TlsSession::Side::kServer),
                              [this, connection](error_code error) {
                                if (error) return FinishHandshake(*connection, error);
                                ReadHandshake(connection);
                              });
}

void PeerListener::ReadHandshake(const std::shared_ptr<PendingConnection>& connection) {
  boost::asio::async_read(
      connection->stream, boost::asio::buffer(connection->bytes),
      [this, connection](error_code error, size_t) { FinishHandshake(*connection, error); });
}

void PeerListener::FinishHandshake(PendingConnection& connection, error_code error) {
  if (pending_connections_.erase(connection.id) == 0) return;
  SocketStream& stream = connection.stream;
  if (error) {
    if (tls_ && stream.tls()->error()) ReportRefusal(connection, stream.DescribeError(error));
    return;
  }
  if (!tls_ && connection.bytes[0] == kTlsHandshakeRecordType) {
    return ReportRefusal(connection, "it uses TLS, but this node has no --security-dir");
  }
  try {
    const Handshake handshake = DecodeHandshake({connection.bytes.data(), connection.bytes.size()});
    handler_({connection.peer.protocol(), FileDescriptor(stream.socket().release()), handshake,
              stream.ReleaseTls()});
  } catch (const ProtocolError& protocol_error) {
    ReportRefusal(connection, protocol_error.what());
  }
}

void PeerListener::CloseOldestConnection(std::string_view reason) {
  const auto entry = pending_connections_.extract(pending_connections_.begin());
  entry.mapped()->stream.socket().close();
  ReportRefusal(*entry.mapped(), reason);
}

void PeerListener::ScheduleExpiry() {
  if (pending_connections_.empty() || std::exchange(is_expiry_scheduled_, true)) return;
  const PendingConnection& oldest = *pending_connections_.begin()->second;
  reactor_.Schedule(oldest.deadline - GetMonotonicTime(), [this, id = oldest.id] {
    is_expiry_scheduled_ = false;
    if (pending_connections_.contains(id)) CloseOldestConnection("its handshake timed out");
    ScheduleExpiry();
  });
}

void PeerListener::ReportRefusal(const PendingConnection& connection, std::string_view reason) {
  ReportError(fmt::format("refused a connection from {}: {}", connection.peer.address().to_string(),
                          reason));
}

void PeerListener::ReportError(std::string_view text) {
  if (GetMonotonicTime() < next_report_time_) return;
  next_report_time_ = GetMonotonicTime() + kMinReportInterval;
  WriteLogLine(Severity::kWarning, {node_, ServiceKind::kGateway}, text);
}

}  // namespace spantree
