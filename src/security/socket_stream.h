// A TCP socket with optional TLS, and an AsyncReadStream for Beast. Without TLS, each operation is
// the socket's own. With TLS, a write of up to TlsSession::kMaxBatchBytes is one system call. It
// must not move or be destroyed while an operation is pending.
#pragma once

#include "security/tls_session.h"

#include <boost/asio/compose.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/write.hpp>
#include <chrono>
#include <optional>
#include <span>

namespace spantree {

class SocketStream {
 public:
  using Socket = boost::asio::ip::tcp::socket;
  using ErrorCode = boost::system::error_code;
  using Clock = std::chrono::steady_clock;
  using executor_type = Socket::executor_type;

  explicit SocketStream(Socket socket, std::unique_ptr<TlsSession> tls = nullptr)
      : socket_(std::move(socket)), tls_(std::move(tls)) {}

  // Starts a new session, and completes with void(ErrorCode) after its handshake.
  template <class Token>
  auto StartTls(std::unique_ptr<TlsSession> tls, Token&& token) {
    tls_ = std::move(tls);
    auto step = [this, is_writing = false](auto& self, ErrorCode error = {},
                                           size_t byte_count = 0) mutable -> void {
      is_writing ? tls_->ConsumeOutput(byte_count) : tls_->CommitInput(byte_count);
      if (error) return self.complete(error);
      const bool is_complete = tls_->AdvanceHandshake();
      ResetArrivalTimeIfDrained();
      is_writing = HasUnsentBytes();  // After a failure, the alert.
      if (is_writing) return socket_.async_write_some(tls_->GetOutput(), std::move(self));
      if (is_complete || tls_->error()) return self.complete(tls_->error());
      ReadSocket(tls_->PrepareInput(0), std::move(self));
    };
    return boost::asio::async_compose<Token, void(ErrorCode)>(step, token, socket_);
  }

  // Writes all of `buffers`, and completes with void(ErrorCode, size_t). Ignore the count.
  template <size_t kCount, class Token>
  auto WriteAll(const std::array<boost::asio::const_buffer, kCount>& buffers, Token&& token) {
    auto start = [this](auto handler, auto buffers) {
      if (!tls_) return boost::asio::async_write(socket_, buffers, std::move(handler));
      auto step = [this, buffers, is_first = true](auto& self, ErrorCode error = {},
                                                   size_t byte_count = 0) mutable -> void {
        tls_->ConsumeOutput(byte_count);
        if (!HasUnsentBytes()) EncryptBatch(buffers);
        if (std::exchange(is_first, false) || (!error && HasUnsentBytes())) {
          return socket_.async_write_some(tls_->GetOutput(), std::move(self));
        }
        self.complete(error ? error : tls_->GetWriteError(), 0);
      };
      boost::asio::async_compose<decltype(handler), Transfer>(step, handler, socket_);
    };
    return boost::asio::async_initiate<Token, Transfer>(start, token, buffers);
  }

  template <class Buffers, class Token>
  auto async_read_some(const Buffers& buffers, Token&& token)
      -> BOOST_ASIO_INITFN_RESULT_TYPE(Token, void(ErrorCode, size_t)) {
    auto start = [this, buffer = boost::asio::mutable_buffer(buffers)](auto handler) -> void {
      if (!tls_) return ReadSocket(buffer, std::move(handler));
      boost::asio::async_compose<decltype(handler), Transfer>(TlsRead{*this, buffer}, handler,
                                                              socket_);
    };
    return boost::asio::async_initiate<Token, Transfer>(start, token);
  }

  // For a non-blocking socket. Returns the number of bytes taken from `buffers`, which it may
  // modify, also together with would_block. Call it again while HasUnsentBytes().
  size_t WriteSome(std::span<boost::asio::const_buffer> buffers, ErrorCode& error);
  bool HasUnsentBytes() const { return tls_ && tls_->GetOutput().size() > 0; }
  // For TLS, while no read is pending. Returns the waiting plaintext without blocking, or 0. After
  // close_notify the socket reports POLLRDHUP, as it does after a FIN.
  size_t ReadWaitingPlaintext(boost::asio::mutable_buffer buffer);
  // Tells the peer that the data is complete, without blocking.
  void ShutDownWrites();
  std::string DescribeError(ErrorCode error) const;

  // Sets SO_TIMESTAMP, which accepted sockets inherit. Without it, arrival_time() can be too late.
  static void EnableReceiveTimestamps(boost::asio::ip::tcp::acceptor& acceptor);
  // From now on, a read of the socket sets arrival_time() unless that has a value.
  void EnableArrivalTime() { tracks_arrival_time_ = true; }
  // When the kernel received the first byte that was read since the reset.
  std::optional<Clock::time_point> arrival_time() const { return arrival_time_; }
  // Keeps arrival_time() if the TLS session or the socket has more bytes, or the end of the stream.
  void ResetArrivalTimeIfDrained();

  executor_type get_executor() { return socket_.get_executor(); }
  Socket& socket() { return socket_; }
  TlsSession* tls() { return tls_.get(); }
  // Leaves a stream without TLS.
  std::unique_ptr<TlsSession> ReleaseTls() { return std::move(tls_); }

 private:
  using Transfer = void(ErrorCode, size_t);

  struct TlsRead {
    template <class Self>
    void operator()(Self& self, ErrorCode error = {}, size_t byte_count = 0) {
      TlsSession& tls = *stream.tls_;
      tls.CommitInput(byte_count);
      if (plaintext_bytes == 0) plaintext_bytes = tls.Decrypt(buffer);
      if (plaintext_bytes == 0 && !error) error = tls.error();
      const bool may_complete = std::exchange(has_suspended, true);
      if (plaintext_bytes == 0 && buffer.size() > 0 && !error) {
        stream.ReadSocket(tls.PrepareInput(buffer.size()), std::move(self));
      } else if (may_complete) {
        self.complete(error, size_t{plaintext_bytes});
      } else {
        boost::asio::post(stream.get_executor(), std::move(self));
      }
    }

    SocketStream& stream;
    boost::asio::mutable_buffer buffer;
    size_t plaintext_bytes = 0;
    bool has_suspended = false;
  };

  // Every read of the socket. A read can reopen the receive window, after which the peer's kernel
  // sends more. So this waits with MSG_PEEK, and samples the arrival time before it reads.
  template <class Handler>
  void ReadSocket(boost::asio::mutable_buffer buffer, Handler handler) {
    if (!tracks_arrival_time_ || arrival_time_) {
      return socket_.async_read_some(buffer, std::move(handler));
    }
    auto step = [this, buffer, has_peeked = false](auto& self, ErrorCode error = {},
                                                   size_t = 0) mutable -> void {
      if (!std::exchange(has_peeked, true)) {
        return socket_.async_receive(boost::asio::buffer(buffer, 1), Socket::message_peek,
                                     std::move(self));
      }
      if (error) return self.complete(error, 0);
      arrival_time_ = GetFirstByteArrivalTime();
      const size_t byte_count = socket_.read_some(buffer, error);  // Input is waiting.
      self.complete(error, byte_count);
    };
    boost::asio::async_compose<Handler, Transfer>(step, handler, socket_);
  }

  Clock::time_point GetFirstByteArrivalTime();
  // Advances `buffers` past the bytes that it encrypts, and returns their number.
  size_t EncryptBatch(std::span<boost::asio::const_buffer> buffers);

  Socket socket_;
  std::unique_ptr<TlsSession> tls_;
  bool tracks_arrival_time_ = false;
  std::optional<Clock::time_point> arrival_time_;
};

}  // namespace spantree
