// The writing half of Connection.
#include <poll.h>

#include <boost/beast/http/status.hpp>

#include "format/text_builder.h"
#include "http/connection.h"

namespace spantree {
namespace {

constexpr size_t kReadAheadBytes = 4 << 10;

// An AbandonmentCheck blocks the gateway's thread for at most this long.
constexpr auto kReadAheadTimeout = std::chrono::milliseconds(20);

bool HasSocketEvent(int socket_descriptor, int16_t event) {
  pollfd descriptor{.fd = socket_descriptor, .events = event};
  return ::poll(&descriptor, 1, 0) > 0;
}

bool IsSocketConnected(int socket_descriptor) {
  return !HasSocketEvent(socket_descriptor, POLLRDHUP);
}

}  // namespace

namespace asio = boost::asio;
namespace http = boost::beast::http;

void Connection::FormatHeader(const Response& response, std::optional<size_t> content_length) {
  ++context_.counters.response_counts[response.status];
  header_text_.clear();
  const std::string_view reason = http::obsolete_reason(http::int_to_status(response.status));
  AppendText(header_text_, "HTTP/1.1 ", uint64_t{response.status}, " ");
  header_text_.append(reason).append("\r\nContent-Type: ").append(response.content_type);
  if (content_length) {
    AppendText(header_text_, "\r\nContent-Length: ", *content_length);
  } else if (supports_chunks_) {
    header_text_ += "\r\nTransfer-Encoding: chunked";
  }
  // A client detects a restore or a recovery by a change of these headers.
  if (context_.options.cluster_id != 0) {
    AppendText(header_text_, "\r\nSpantree-Cluster-Id: ", context_.options.cluster_id,
               "\r\nSpantree-Generation-Id: ", context_.options.get_generation_id());
  }
  // A cached response would not be linearizable.
  header_text_ += "\r\nCache-Control: no-store";
  header_text_ += keep_alive_ ? "\r\nConnection: keep-alive\r\n" : "\r\nConnection: close\r\n";
  header_text_.append(response.extra_headers).append("\r\n");
}

Awaitable<bool> Connection::WriteResponse(const Response& response) {
  FormatHeader(response, response.body.size());
  const std::string_view body = is_head_request_ ? std::string_view() : response.body;
  return body.size() > kTransferPartBytes ? WriteLargeBody(body)
                                          : WriteBuffers({header_text_, body});
}

Awaitable<bool> Connection::WriteLargeBody(std::string_view body) {
  bool is_written = true;
  for (size_t offset = 0; is_written && offset < body.size(); offset += kTransferPartBytes) {
    const std::array<std::string_view, 3> buffers = {
        offset == 0 ? header_text_ : std::string_view(), body.substr(offset, kTransferPartBytes)};
    is_written = co_await WriteBuffers(buffers);
  }
  co_return is_written;
}

Awaitable<bool> Connection::WriteBuffers(std::array<std::string_view, 3> buffers) {
  const std::array<asio::const_buffer, 3> sequence = {
      asio::buffer(buffers[0]), asio::buffer(buffers[1]), asio::buffer(buffers[2])};
  const HttpServerOptions& options = context_.options;
  deadline_ = Clock::now() + (is_streaming_ ? options.chunk_timeout : options.transfer_timeout);
  const bool is_written = !std::get<0>(co_await stream_.WriteAll(sequence, kAwaitTuple));
  deadline_ = Clock::time_point::max();
  co_return is_written;
}

Awaitable<bool> Connection::StartStream(std::string_view content_type, Version version,
                                        std::string extra_headers,
                                        std::optional<size_t> content_length) {
  is_streaming_ = !is_head_request_;
  if (!supports_chunks_) {
    keep_alive_ = false;
    // A reset marks the body as truncated. The kernel also sends it if the process dies.
    SetResetOnClose(is_streaming_);
  }
  // Without X-Accel-Buffering, nginx holds a line back until its buffer is full.
  extra_headers += fmt::format("Spantree-Version: {}\r\nX-Accel-Buffering: no\r\n", version);
  FormatHeader({.content_type = content_type, .extra_headers = extra_headers}, content_length);
  const std::array<std::string_view, 3> buffers = {header_text_};
  const bool is_written = co_await WriteBuffers(buffers);
  co_return (is_written && is_streaming_);
}

Awaitable<bool> Connection::WriteChunk(std::string_view data) {
  // An empty chunk would end the body.
  if (data.empty() || !supports_chunks_) return WriteBuffers({data});
  header_text_ = fmt::format("{:x}\r\n", data.size());
  return WriteBuffers({header_text_, data, "\r\n"});
}

Awaitable<> Connection::FinishStream() {
  const std::array<std::string_view, 3> buffers = {supports_chunks_ ? "0\r\n\r\n" : ""};
  co_await WriteBuffers(buffers);
  is_streaming_ = false;
  SetResetOnClose(false);
}

// Only decryption reveals a close_notify, so the pipelined requests before it go to read_buffer_.
bool Connection::IsPeerConnected() {
  if (stream_.tls() == nullptr) return IsSocketConnected(stream_.socket().native_handle());
  if (!read_ahead_) read_ahead_ = std::make_shared<ReadAheadState>();
  const std::scoped_lock lock(read_ahead_->mutex);
  while (read_buffer_.size() < read_buffer_.max_size()) {
    const size_t byte_count = stream_.ReadWaitingPlaintext(read_buffer_.prepare(
        std::min(kReadAheadBytes, read_buffer_.max_size() - read_buffer_.size())));
    if (byte_count == 0) break;
    read_buffer_.commit(byte_count);
  }
  read_ahead_->is_buffer_full = read_buffer_.size() == read_buffer_.max_size();
  read_ahead_->input_read.notify_all();
  return IsSocketConnected(stream_.socket().native_handle());
}

// The wait outlasts the request, and then serves the next one.
void Connection::WatchForCloseNotify(std::weak_ptr<void> owner) {
  if (owner.expired() || !IsPeerConnected() || read_buffer_.size() == read_buffer_.max_size())
    return;
  if (std::exchange(close_notify_owner_, std::move(owner))) return;
  stream_.socket().async_wait(
      SocketStream::Socket::wait_read, [weak_self = weak_from_this()](boost::system::error_code) {
        const auto self = weak_self.lock();
        if (self && self->stream_.socket().is_open())
          self->WatchForCloseNotify(*std::exchange(self->close_notify_owner_, std::nullopt));
      });
}

void Connection::ResetArrivalTimeIfDrained() {
  if (read_buffer_.size() == 0) stream_.ResetArrivalTimeIfDrained();
}

AbandonmentCheck Connection::MakeAbandonmentCheck(std::weak_ptr<void> owner) {
  if (stream_.tls() != nullptr) WatchForCloseNotify(owner);
  return [owner = std::move(owner), socket_descriptor = stream_.socket().native_handle(),
          read_ahead = read_ahead_,
          arrival_time = stream_.arrival_time().value_or(Clock::now())](Duration min_delay) {
    if (Clock::now() - arrival_time < min_delay) return false;
    if (owner.expired()) return true;
    if (!read_ahead) return !IsSocketConnected(socket_descriptor);
    // After a pause, this can run before the connection's thread has decrypted a close_notify.
    // Input that stays unread counts as one.
    std::unique_lock lock(read_ahead->mutex);
    const bool is_input_read = read_ahead->input_read.wait_for(lock, kReadAheadTimeout, [&] {
      return read_ahead->is_buffer_full || !HasSocketEvent(socket_descriptor, POLLIN) ||
             !IsSocketConnected(socket_descriptor);
    });
    return !is_input_read || !IsSocketConnected(socket_descriptor);
  };
}

}  // namespace spantree
