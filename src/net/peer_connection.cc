#include "net/peer_connection.h"

#include "io/logging.h"
#include "net/reactor.h"

namespace spantree {
namespace {

using boost::system::error_code;

constexpr size_t kMinReadBytes = 32 << 10;
// The buffer of a much larger message is freed after use.
constexpr size_t kMaxRetainedBytes = 1 << 20;
// Half of the log's heartbeat interval.
constexpr Duration kProgressInterval = std::chrono::milliseconds(25);

}  // namespace

PeerConnection::PeerConnection(SocketStream stream, LocalEndpoint& local, Address peer,
                               std::function<void(PeerConnection&)> on_failure)
    : stream_(std::move(stream)), local_(local), peer_(peer), on_failure_(std::move(on_failure)) {}

void PeerConnection::Start() {
  if (stream_.tls() == nullptr) return StartRead();
  // The session may hold records that arrived together with the handshake.
  boost::asio::post(stream_.get_executor(),
                    [self = shared_from_this()] { self->HandleRead({}, 0, 0); });
}

void PeerConnection::StartRead() {
  const boost::asio::mutable_buffer buffer = PrepareInput();
  socket().async_read_some(
      buffer, [self = shared_from_this(), buffer](error_code error, size_t byte_count) {
        self->HandleRead(error, byte_count, buffer.size());
      });
}

void PeerConnection::HandleRead(error_code error, size_t byte_count, size_t buffer_bytes) {
  if (!socket().is_open()) return;
  if (error) return on_failure_(*this);
  try {
    HandleBytes(byte_count, buffer_bytes);
    ReportProgress();
    if (socket().is_open()) StartRead();
  } catch (const ProtocolError& protocol_error) {
    WriteLogLine(
        Severity::kWarning, local_.address,
        fmt::format("closed the connection with node {}: {}", peer_.node, protocol_error.what()));
    on_failure_(*this);
  }
}

std::string_view PeerConnection::GetBufferedBytes() const {
  return {static_cast<const char*>(buffer_.data().data()), buffer_.size()};
}

boost::asio::mutable_buffer PeerConnection::PrepareBuffer() {
  const size_t frame_bytes = GetFrameBytes(GetBufferedBytes());
  if (frame_bytes <= kMaxRetainedBytes && buffer_.capacity() > 2 * kMaxRetainedBytes) {
    buffer_.shrink_to_fit();
  }
  buffer_.reserve(frame_bytes + kMinReadBytes);
  return buffer_.prepare(buffer_.capacity() - buffer_.size());
}

boost::asio::mutable_buffer PeerConnection::PrepareInput() {
  const boost::asio::mutable_buffer buffer = PrepareBuffer();
  return stream_.tls() == nullptr ? buffer : stream_.tls()->PrepareInput(buffer.size());
}

void PeerConnection::CommitInput(size_t byte_count) {
  has_received_data_ = has_received_data_ || byte_count > 0;
  TlsSession* const tls = stream_.tls();
  if (tls == nullptr) return DispatchMessages(byte_count);
  tls->CommitInput(byte_count);
  while (const size_t plaintext_bytes = tls->Decrypt(PrepareBuffer())) {
    DispatchMessages(plaintext_bytes);
  }
  if (tls->error()) throw ProtocolError(stream_.DescribeError(tls->error()));
}

void PeerConnection::HandleBytes(size_t byte_count, size_t buffer_bytes) {
  // Everything that has arrived is dispatched before any timer runs, but nothing that arrives
  // meanwhile, so that one connection cannot starve the others.
  error_code error;
  size_t unread_bytes = byte_count == buffer_bytes ? socket().available(error) : 0;
  while (true) {
    CommitInput(byte_count);
    if (unread_bytes == 0 || error) return;
    byte_count = socket().read_some(PrepareInput(), error);
    unread_bytes -= std::min(unread_bytes, byte_count);
  }
}

void PeerConnection::DispatchMessages(size_t new_byte_count) {
  buffer_.commit(new_byte_count);
  while (true) {
    const std::string_view bytes = GetBufferedBytes();
    const size_t frame_bytes = GetFrameBytes(bytes);
    if (bytes.size() < frame_bytes) return;
    local_.counters.received_bytes += frame_bytes;
    local_.service->HandleMessage(peer_, DecodeFrame(bytes.substr(0, frame_bytes)));
    buffer_.consume(frame_bytes);
  }
}

void PeerConnection::ReportProgress() {
  if (buffer_.size() == 0) return next_progress_time_.reset();
  const TimePoint now = GetMonotonicTime();
  if (next_progress_time_ && now < *next_progress_time_) return;
  if (!std::exchange(next_progress_time_, now + kProgressInterval)) return;
  wire::Message message;
  message.mutable_transfer_progress()->set_node(peer_.node);
  message.mutable_transfer_progress()->set_service(static_cast<uint32_t>(peer_.service));
  local_.service->HandleMessage(peer_, std::move(message));
}

}  // namespace spantree
