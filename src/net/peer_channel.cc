#include "net/peer_channel.h"

#include <netinet/tcp.h>

#include <boost/container/static_vector.hpp>

#include "io/logging.h"

namespace spantree {
namespace {

using boost::asio::ip::tcp;
using boost::system::error_code;

// Between connection attempts, and between checks of a connection with unacknowledged data.
constexpr Duration kCheckInterval = std::chrono::milliseconds(100);
// A message that has waited this long for a connection is dropped.
constexpr Duration kConnectTimeout = std::chrono::seconds(2);
// A connection is replaced once it has reached both limits (0.6 to 1.2 s on a LAN), because TCP's
// exponential backoff would otherwise extend a partition far beyond its end.
constexpr int kMaxRetransmissions = 2;
constexpr uint32_t kMaxRetransmissionTimeoutUs = 600'000;
// TCP_USER_TIMEOUT also expires while the peer's window is zero, so it must exceed the time for
// which a healthy service can be busy. It frees the queue of a paused peer.
constexpr int kUserTimeoutMs = 10'000;
// A retired connection is closed after this long without data.
constexpr auto kDrainTimeout = std::chrono::seconds(2);
constexpr size_t kMaxRetiredConnections = 4;
constexpr size_t kMaxBatchBytes = 64 << 10;
constexpr size_t kMaxFramesPerWrite = 64;  // Asio's limit.

void ConfigureSocket(tcp::socket& socket) {
  socket.non_blocking(true);
  socket.set_option(tcp::no_delay(true));
  // Closing discards unsent data instead of leaving it to the kernel's backoff.
  socket.set_option(tcp::socket::linger(true, 0));
  setsockopt(socket.native_handle(), IPPROTO_TCP, TCP_USER_TIMEOUT, &kUserTimeoutMs,
             sizeof(kUserTimeoutMs));
}

tcp_info GetTcpInfo(tcp::socket& socket) {
  tcp_info info = {};
  socklen_t info_bytes = sizeof(info);
  getsockopt(socket.native_handle(), IPPROTO_TCP, TCP_INFO, &info, &info_bytes);
  return info;
}

Duration GetSocketIdleDuration(tcp::socket& socket) {
  const tcp_info info = GetTcpInfo(socket);
  return std::chrono::milliseconds(std::min(info.tcpi_last_data_sent, info.tcpi_last_data_recv));
}

}  // namespace

PeerChannel::PeerChannel(Reactor& reactor, LocalEndpoint& local, const AddressBook& peers,
                         const Handshake& handshake)
    : reactor_(reactor),
      local_(local),
      handshake_(handshake),
      connector_(
          reactor, handshake.source,
          [&peers, node = handshake.destination.node] { return peers.FindAddress(node); },
          local.tls, [this](SocketStream stream) { HandleConnected(std::move(stream)); }) {}

void PeerChannel::Send(const wire::Message& message) {
  if (queued_bytes_ >= kMaxQueuedBytes) return;
  if (const size_t message_bytes = message.ByteSizeLong(); message_bytes > kMaxMessageBytes) {
    WriteLogLine(Severity::kError, handshake_.source,
                 fmt::format("dropped a message of {} bytes to node {}: the limit is {}",
                             message_bytes, handshake_.destination.node, kMaxMessageBytes));
    return;
  }
  queue_.push_back({EncodeFrame(message), GetMonotonicTime()});
  queued_bytes_ += queue_.back().frame.byte_count;
  local_.counters.sent_bytes += queue_.back().frame.byte_count;
  ++local_.counters.sent_messages;

  if (SelectWriter() == nullptr && (!is_check_scheduled_ || IsToAlias())) connector_.StartAttempt();
  ScheduleCheck();
  // A handler's first message leaves at once, since a long computation may follow it. Its further
  // small messages share one system call.
  if (!is_batching_ || queued_bytes_ >= kMaxBatchBytes) WriteFrames();
  if (!std::exchange(is_batching_, true)) {
    reactor_.Defer([this] {
      is_batching_ = false;
      WriteFrames();
    });
  }
}

void PeerChannel::AdoptConnection(SocketStream stream, uint64_t boot_id) {
  // The peer has lost our connection without closing it, as after a power loss or a partition, if
  // it restarted or no longer writes to it. A reply on that connection would be lost.
  const bool has_restarted = std::exchange(peer_boot_id_, boot_id).value_or(boot_id) != boot_id;
  const auto replace_connection = [&](const std::shared_ptr<PeerConnection>& connection) {
    // With TLS, the peer may have retired it instead.
    local_.tls && !has_restarted ? RetireConnection(connection) : CloseConnection(connection.get());
  };
  replace_connection(accepted_);
  if (has_restarted ||
      (!PrefersAcceptedConnection() && initiated_ && initiated_->has_received_data())) {
    replace_connection(initiated_);
  }
  accepted_ = StartConnection(std::move(stream));
  if (PrefersAcceptedConnection()) connector_.CancelAttempts();
  WriteFrames();
}

Duration PeerChannel::GetIdleDuration() const {
  Duration duration = Duration::max();
  const auto include_connection = [&](const std::shared_ptr<PeerConnection>& connection) {
    if (connection) duration = std::min(duration, GetSocketIdleDuration(connection->socket()));
  };
  include_connection(initiated_);
  include_connection(accepted_);
  std::ranges::for_each(retired_connections_, include_connection);
  return duration;
}

void PeerChannel::CloseConnections() {
  while (!retired_connections_.empty()) CloseConnection(retired_connections_.back().get());
  CloseConnection(accepted_.get());
  CloseConnection(initiated_.get());
}

std::shared_ptr<PeerConnection> PeerChannel::StartConnection(SocketStream stream) {
  ConfigureSocket(stream.socket());
  auto connection = std::make_shared<PeerConnection>(
      std::move(stream), local_, handshake_.destination,
      [this](PeerConnection& failed) { CloseConnection(&failed); });
  connection->Start();
  return connection;
}

void PeerChannel::HandleConnected(SocketStream stream) {
  CloseConnection(initiated_.get());
  initiated_ = StartConnection(std::move(stream));
  error_code error;
  Handshake current = handshake_;
  current.cluster_id ^= local_.get_generation_id();
  const std::string handshake = EncodeHandshake(current);
  boost::asio::const_buffer buffer = boost::asio::buffer(handshake);
  if (initiated_->stream().WriteSome({&buffer, 1}, error) != handshake.size() ||
      initiated_->stream().HasUnsentBytes()) {
    return CloseConnection(initiated_.get());
  }
  WriteFrames();
}

void PeerChannel::CloseConnection(PeerConnection* connection) {
  if (connection == nullptr) return;
  connection->Close();
  if (connection == writer_) {
    writer_ = nullptr;
    writer_lifetime_.Renew();
    is_socket_full_ = false;
    if (written_bytes_ > 0) PopFrame();
  }
  if (connection == initiated_.get()) initiated_.reset();
  if (connection == accepted_.get()) accepted_.reset();
  std::erase_if(retired_connections_,
                [&](const auto& retired) { return retired.get() == connection; });
}

void PeerChannel::RetireConnection(std::shared_ptr<PeerConnection> connection) {
  if (!connection) return;
  // It may be broken, and a partly written frame would delay all others.
  if (GetTcpInfo(connection->socket()).tcpi_retransmits > 0)
    return CloseConnection(connection.get());
  if (retired_connections_.size() == kMaxRetiredConnections)
    CloseConnection(retired_connections_.front().get());
  (connection == initiated_ ? initiated_ : accepted_).reset();
  CloseWhenDrained(connection);
  retired_connections_.push_back(std::move(connection));
}

void PeerChannel::CloseWhenDrained(const std::weak_ptr<PeerConnection>& weak_connection) {
  reactor_.Schedule(kDrainTimeout, [this, weak_connection] {
    const std::shared_ptr<PeerConnection> connection = weak_connection.lock();
    if (!connection || !connection->socket().is_open()) return;
    const bool is_writing = connection.get() == writer_ && is_socket_full_;
    if (is_writing || GetSocketIdleDuration(connection->socket()) < kDrainTimeout)
      return CloseWhenDrained(connection);
    CloseConnection(connection.get());
  });
}

void PeerChannel::CheckCertificates(const std::shared_ptr<PeerConnection>& connection) {
  TlsSession* const tls = connection ? connection->stream().tls() : nullptr;
  if (tls == nullptr) return;
  tls->VerifyPeerAfterReload();
  if (tls->GetWriteError()) {
    WriteLogLine(Severity::kWarning, handshake_.source,
                 fmt::format("closed the connection with node {}: {}", handshake_.destination.node,
                             tls->failure_reason()));
    CloseConnection(connection.get());
  } else if (tls->has_replaced_certificate()) {
    RetireConnection(connection);
  }
}

PeerConnection* PeerChannel::SelectWriter() {
  CheckCertificates(accepted_);
  CheckCertificates(initiated_);
  if (written_bytes_ == 0 && !is_socket_full_ && !HasUnsentBytes()) {
    if (IsWriterRetired()) {  // The backlog starts to wait for a connection only now.
      for (QueuedFrame& queued : queue_) queued.enqueue_time = GetMonotonicTime();
    }
    writer_ = (PrefersAcceptedConnection() && accepted_ ? accepted_ : initiated_).get();
  }
  return writer_;
}

void PeerChannel::WriteFrames() {
  while ((!queue_.empty() || HasUnsentBytes()) && !is_socket_full_ && SelectWriter() != nullptr) {
    boost::container::static_vector<boost::asio::const_buffer, kMaxFramesPerWrite> buffers;
    const size_t max_frame_count = IsWriterRetired() ? 1 : kMaxFramesPerWrite;
    for (size_t index = 0; index < std::min(queue_.size(), max_frame_count); ++index) {
      buffers.emplace_back(queue_[index].frame.bytes.get(), queue_[index].frame.byte_count);
    }
    if (!buffers.empty()) buffers.front() += written_bytes_;
    error_code error;
    ConsumeBytes(writer_->stream().WriteSome({buffers.data(), buffers.size()}, error));
    if (error == boost::asio::error::would_block) {
      is_socket_full_ = true;
      writer_->socket().async_wait(tcp::socket::wait_write,
                                   writer_lifetime_.Guard([this](error_code) {
                                     is_socket_full_ = false;
                                     WriteFrames();
                                   }));
    } else if (error) {
      CloseConnection(writer_);
    }
  }
}

void PeerChannel::ConsumeBytes(size_t byte_count) {
  while (!queue_.empty() && written_bytes_ + byte_count >= queue_.front().frame.byte_count) {
    byte_count -= queue_.front().frame.byte_count - written_bytes_;
    PopFrame();
  }
  written_bytes_ += byte_count;
}

void PeerChannel::PopFrame() {
  queued_bytes_ -= queue_.front().frame.byte_count;
  written_bytes_ = 0;
  queue_.pop_front();
}

void PeerChannel::ScheduleCheck() {
  if (std::exchange(is_check_scheduled_, true)) return;
  reactor_.Schedule(kCheckInterval, [this] {
    is_check_scheduled_ = false;
    CheckConnection();
  });
}

void PeerChannel::CheckConnection() {
  if (SelectWriter() != nullptr) {
    const tcp_info info = GetTcpInfo(writer_->socket());
    if (info.tcpi_retransmits < kMaxRetransmissions ||
        info.tcpi_rto < kMaxRetransmissionTimeoutUs) {
      if (info.tcpi_unacked > 0 || !queue_.empty()) ScheduleCheck();
      return WriteFrames();  // The previous connection may have failed since the last write.
    }
    CloseConnections();
  }
  const TimePoint min_enqueue_time = GetMonotonicTime() - kConnectTimeout;
  while (!queue_.empty() && queue_.front().enqueue_time < min_enqueue_time) PopFrame();
  if (queue_.empty()) {
    connector_.CancelAttempts();
  } else {
    if (!IsToAlias()) connector_.StartAttempt();
    ScheduleCheck();
  }
}

}  // namespace spantree
