#include "security/socket_stream.h"

#include <netinet/tcp.h>
#include <poll.h>
#include <sys/socket.h>

#include <boost/beast/core/flat_static_buffer.hpp>
#include <cstring>

namespace spantree {
namespace {

namespace asio = boost::asio;

SocketStream::Clock::duration GetLastSegmentAge(int socket_descriptor) {
  tcp_info info{};  // A failure leaves it zero.
  socklen_t info_bytes = sizeof(info);
  ::getsockopt(socket_descriptor, IPPROTO_TCP, TCP_INFO, &info, &info_bytes);
  return std::chrono::milliseconds(info.tcpi_last_data_recv);
}

// Of the unread segments. Returns zero if it has no timestamp.
SocketStream::Clock::duration GetFirstSegmentAge(int socket_descriptor) {
  char first_byte = 0;
  iovec destination{&first_byte, 1};
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(timeval))> control{};
  msghdr message{};
  message.msg_iov = &destination;
  message.msg_iovlen = 1;
  message.msg_control = control.data();
  message.msg_controllen = control.size();
  if (::recvmsg(socket_descriptor, &message, MSG_PEEK | MSG_DONTWAIT) <= 0) return {};
  const cmsghdr* const header = CMSG_FIRSTHDR(&message);
  if (header == nullptr || header->cmsg_level != SOL_SOCKET || header->cmsg_type != SCM_TIMESTAMP) {
    return {};
  }
  timeval timestamp{};
  std::memcpy(&timestamp, CMSG_DATA(header), sizeof(timestamp));
  return std::chrono::system_clock::now().time_since_epoch() -
         std::chrono::seconds(timestamp.tv_sec) - std::chrono::microseconds(timestamp.tv_usec);
}

}  // namespace

size_t SocketStream::EncryptBatch(std::span<asio::const_buffer> buffers) {
  // Small buffers share a record, because copying them costs less than a record does.
  boost::beast::flat_static_buffer<8 << 10> record;
  size_t total_bytes = 0;
  for (asio::const_buffer& buffer : buffers) {
    const asio::const_buffer part = asio::buffer(buffer, TlsSession::kMaxBatchBytes - total_bytes);
    buffer += part.size();
    total_bytes += part.size();
    if (record.size() + part.size() > record.max_size()) {
      tls_->Encrypt(record.data());
      record.clear();
    }
    if (part.size() > record.max_size()) {
      tls_->Encrypt(part);
    } else {
      record.commit(asio::buffer_copy(record.prepare(part.size()), part));
    }
  }
  tls_->Encrypt(record.data());
  return total_bytes;
}

size_t SocketStream::WriteSome(std::span<asio::const_buffer> buffers, ErrorCode& error) {
  if (!tls_) return socket_.write_some(buffers, error);
  const size_t byte_count = HasUnsentBytes() ? 0 : EncryptBatch(buffers);
  error = tls_->GetWriteError();
  if (!error) tls_->ConsumeOutput(socket_.write_some(tls_->GetOutput(), error));
  return byte_count;
}

size_t SocketStream::ReadWaitingPlaintext(asio::mutable_buffer buffer) {
  size_t plaintext_bytes = 0;
  while ((plaintext_bytes = tls_->Decrypt(buffer)) == 0 && !tls_->error()) {
    if (tracks_arrival_time_ && !arrival_time_) arrival_time_ = GetFirstByteArrivalTime();
    const asio::mutable_buffer input = tls_->PrepareInput(0);
    const ssize_t byte_count =
        ::recv(socket_.native_handle(), input.data(), input.size(), MSG_DONTWAIT);
    if (byte_count <= 0) break;
    tls_->CommitInput(byte_count);
  }
  if (tls_->error()) ::shutdown(socket_.native_handle(), SHUT_RD);
  return plaintext_bytes;
}

void SocketStream::ShutDownWrites() {
  ErrorCode error;
  if (tls_ && !socket_.non_blocking(true, error)) {
    tls_->EndOutput();
    WriteSome({}, error);
  }
  std::ignore = socket_.shutdown(Socket::shutdown_send, error);
}

void SocketStream::EnableReceiveTimestamps(asio::ip::tcp::acceptor& acceptor) {
  const int is_enabled = 1;
  ::setsockopt(acceptor.native_handle(), SOL_SOCKET, SO_TIMESTAMP, &is_enabled, sizeof(is_enabled));
}

// The peer's kernel fills the remainder of the window up to 300 ms later, so the last segment can
// be much newer than the first. Its age is the fallback for a missing timestamp or a clock step.
SocketStream::Clock::time_point SocketStream::GetFirstByteArrivalTime() {
  const Clock::time_point now = Clock::now();  // First, so that a pause cannot shorten the age.
  const int descriptor = socket_.native_handle();
  return now - std::max(GetFirstSegmentAge(descriptor), GetLastSegmentAge(descriptor));
}

void SocketStream::ResetArrivalTimeIfDrained() {
  if (!arrival_time_ || (tls_ && tls_->HasBufferedInput())) return;
  pollfd descriptor{.fd = socket_.native_handle(), .events = POLLIN};
  if (::poll(&descriptor, 1, 0) == 0) arrival_time_.reset();
}

std::string SocketStream::DescribeError(ErrorCode error) const {
  return tls_ && !tls_->failure_reason().empty() ? tls_->failure_reason() : error.message();
}

}  // namespace spantree
