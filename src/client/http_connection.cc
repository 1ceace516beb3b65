#include "client/http_connection.h"

#include <boost/asio/as_tuple.hpp>
#include <boost/asio/connect.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/asio/use_awaitable.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http/read.hpp>
#include <boost/beast/http/string_body.hpp>

#include "client/upload_progress.h"
#include "format/fields.h"
#include "security/host_lookup.h"
#include "security/socket_stream.h"

namespace spantree {
namespace {

namespace asio = boost::asio;
namespace http = boost::beast::http;
using asio::ip::tcp;
using boost::system::error_code;
using Clock = std::chrono::steady_clock;

constexpr auto kAwaitTuple = asio::as_tuple(asio::use_awaitable);
constexpr size_t kReadBufferBytes = 64 << 10;
// The kernel of a paused process acknowledges a smaller request at once.
constexpr size_t kMinUploadBytes = 16 << 10;
constexpr uint64_t kMaxBufferedBodyBytes = 1 << 30;
// Half the server's idle timeout: a write sent while the server closes has an unknown outcome.
constexpr auto kMaxIdleTime = std::chrono::seconds(30);

}  // namespace

class HttpConnection::Stream : public std::enable_shared_from_this<Stream> {
 public:
  Stream(asio::io_context& io_context, Endpoint endpoint)
      : endpoint_(std::move(endpoint)),
        authority_(endpoint_.ToString()),
        host_lookup_(io_context),
        stream_(tcp::socket(io_context)),
        timer_(io_context) {
    endpoint_.CheckTokenIsProtected();
    buffer_.reserve(kReadBufferBytes);
  }

  bool IsReusable() {
    return stream_.socket().is_open() && Clock::now() <= deadline_ + kMaxIdleTime;
  }

  std::optional<ConnectionPhase> GetTimedOutPhase() const {
    return has_timed_out_ ? std::optional(phase_) : std::nullopt;
  }

  asio::awaitable<std::optional<Error>> Open(Duration timeout) {
    StartTimer(timeout);
    const error_code error = co_await Connect();
    StopTimer();
    if (!error) co_return std::nullopt;
    Close();
    co_return DescribeFailure(error, /*is_sent=*/false);
  }

  asio::awaitable<Result<HttpResponse>> Send(const HttpRequest& request, Duration timeout,
                                             std::string_view min_generation) {
    if (!IsReusable()) Close();
    StartTimer(timeout);
    error_code error;
    if (!stream_.socket().is_open()) error = co_await Connect();
    const bool is_sent = !error;
    const Clock::time_point send_time = Clock::now();
    if (is_sent) {
      StartPhase(ConnectionPhase::kExchange);
      is_uploading_ = request.body.size() >= kMinUploadBytes;
      FormatHeader(request, min_generation);
      const std::array<asio::const_buffer, 2> buffers = {asio::buffer(std::string_view(header_)),
                                                         asio::buffer(request.body)};
      error = std::get<0>(co_await stream_.WriteAll(buffers, kAwaitTuple));
    }
    HttpResponse response;
    // A server that refuses a request may respond and close before it has read the body.
    const bool is_reset =
        error == asio::error::broken_pipe || error == asio::error::connection_reset;
    if (is_sent && (!error || is_reset)) error = co_await ReadResponse(request, timeout, response);
    if (is_reset) Close();
    StopTimer();
    response.latency = std::chrono::ceil<Duration>(Clock::now() - send_time);
    if (error) {
      Close();
      co_return DescribeFailure(error, is_sent);
    }
    if (response.status != 401 || !endpoint_.ReloadTokenFile()) co_return response;
    co_return co_await Send(request, timeout, min_generation);
  }

  void Close() {
    error_code ignored;
    host_lookup_.CancelWait();
    std::ignore = stream_.socket().close(ignored);
    ++close_count_;
  }

  void Expire(Duration silence) {
    RecordUploadProgress();
    if (is_streaming_ || (progress_time_ && Clock::now() < *progress_time_ + silence)) return;
    has_timed_out_ = true;
    timeout_ = silence;
    Close();
  }

 private:
  void StartTimer(Duration timeout) {
    has_timed_out_ = false;
    is_uploading_ = is_streaming_ = false;
    progress_time_.reset();
    SetTimeout(timeout);
    WatchDeadline();
  }

  void StopTimer() {
    ++timer_generation_;
    timer_.cancel();
  }

  void SetTimeout(Duration timeout) {
    timeout_ = timeout;
    deadline_ = Clock::now() + timeout;
  }

  void StartPhase(ConnectionPhase phase) {
    phase_ = phase;
    SetTimeout(timeout_);
  }

  void RecordUploadProgress() {
    if (!is_uploading_) return;
    const UploadProgress progress = GetUploadProgress(stream_.socket().native_handle());
    if (std::exchange(uploaded_bytes_, progress.byte_count) >= progress.byte_count) return;
    progress_time_ = Clock::now() - progress.acknowledgement_age;
    deadline_ = std::max(deadline_, *progress_time_ + timeout_);
  }

  void WatchDeadline() {
    timer_.expires_at(deadline_);
    timer_.async_wait([weak_self = weak_from_this(), generation = timer_generation_](error_code) {
      const auto self = weak_self.lock();
      if (!self || self->timer_generation_ != generation) return;
      self->RecordUploadProgress();
      if (Clock::now() < self->deadline_) return self->WatchDeadline();
      self->has_timed_out_ = true;
      self->Close();
    });
  }

  asio::awaitable<error_code> Connect() {
    stream_.ReleaseTls();
    const uint64_t initial_close_count = close_count_;
    uploaded_bytes_ = 0;
    StartPhase(ConnectionPhase::kLookup);
    const HostAddresses host = co_await host_lookup_.ResolveHost(endpoint_.host);
    // A wait that has already completed ignores its cancellation.
    if (close_count_ != initial_close_count) co_return asio::error::operation_aborted;
    if (host.error) co_return host.error;
    std::vector<tcp::endpoint> addresses;
    addresses.reserve(host.addresses.size());
    for (const auto& address : host.addresses) addresses.emplace_back(address, endpoint_.port);
    StartPhase(ConnectionPhase::kConnect);
    error_code error =
        std::get<0>(co_await asio::async_connect(stream_.socket(), addresses, kAwaitTuple));
    if (!error) std::ignore = stream_.socket().set_option(tcp::no_delay(true), error);
    if (!error && endpoint_.tls) {
      StartPhase(ConnectionPhase::kHandshake);
      // With a handle of its own, the session is not verified again after ReloadCaFile.
      auto tls = std::make_unique<TlsSession>(TlsContext(endpoint_.tls.GetValue()),
                                              TlsSession::Side::kClient, endpoint_.host);
      auto handshake = stream_.StartTls(std::move(tls), kAwaitTuple);
      error = std::get<0>(co_await std::move(handshake));
      if (error == boost::system::errc::protocol_error) endpoint_.ReloadCaFile();
    }
    buffer_.clear();
    co_return error;
  }

  void FormatHeader(const HttpRequest& request, std::string_view min_generation) {
    header_.assign(request.method).append(" ").append(request.target);
    header_.append(" HTTP/1.1\r\nHost: ").append(authority_);
    if (!endpoint_.token.empty()) {
      header_.append("\r\nAuthorization: Bearer ").append(endpoint_.token);
    }
    if (!min_generation.empty()) {
      header_.append("\r\nSpantree-Min-Generation: ").append(min_generation);
    }
    if (!request.content_type.empty()) {
      header_.append("\r\nContent-Type: ").append(request.content_type);
    }
    if (request.method != "GET") {
      header_.append("\r\nContent-Length: ").append(std::to_string(request.body.size()));
    }
    header_ += "\r\n\r\n";
  }

  asio::awaitable<error_code> ReadResponse(const HttpRequest& request, Duration timeout,
                                           HttpResponse& response) {
    http::response_parser<http::string_body> parser;
    parser.body_limit(request.consume_body ? UINT64_MAX : kMaxBufferedBodyBytes);
    parser.eager(!request.consume_body);
    while (!parser.is_done()) {
      const auto [error, byte_count] =
          co_await http::async_read_some(stream_, buffer_, parser, kAwaitTuple);
      if (error) co_return error;
      auto& message = parser.get();
      response.status = message.result_int();
      if (const std::string_view version = message["Spantree-Version"]; !version.empty()) {
        response.version = Version(ParseUnsigned("Spantree-Version", version));
      }
      if (const std::string_view count = message["Spantree-Link-Count"]; !count.empty()) {
        response.link_count = ParseUnsigned("Spantree-Link-Count", count);
      }
      if (const std::string_view count = message["Spantree-Site-Count"]; !count.empty()) {
        response.site_count = ParseUnsigned("Spantree-Site-Count", count);
      }
      if (const std::string_view id = message["Spantree-Cluster-Id"]; !id.empty()) {
        response.cluster_id = ParseUnsigned("Spantree-Cluster-Id", id);
      }
      if (const std::string_view id = message["Spantree-Generation-Id"]; !id.empty()) {
        response.generation_id = ParseUnsigned("Spantree-Generation-Id", id);
      }
      if (request.consume_body && response.status == 200) {
        is_streaming_ = true;
        response.body += message.body();
        message.body().clear();
        if (!request.consume_body(response)) break;
      }
      progress_time_ = Clock::now();
      SetTimeout(request.body_timeout.value_or(timeout));
    }
    if (response.body.empty()) response.body = std::move(parser.get().body());
    if (!parser.is_done() || !parser.keep_alive()) Close();
    co_return error_code();
  }

  Error DescribeFailure(error_code error, bool is_sent) const {
    const char* const source = phase_ == ConnectionPhase::kLookup ? " from the name server" : "";
    const std::string reason =
        has_timed_out_ ? fmt::format("no response{} for {} ms", source, timeout_.count() / 1000)
                       : stream_.DescribeError(error);
    if (!is_sent) {
      return {wire::UNAVAILABLE, fmt::format("cannot connect to {}: {}", authority_, reason)};
    }
    return {has_timed_out_ ? wire::TIMEOUT : wire::OUTCOME_UNKNOWN,
            fmt::format("the connection to {} failed: {}", authority_, reason)};
  }

  Endpoint endpoint_;
  std::string authority_;
  HostLookup host_lookup_;
  SocketStream stream_;
  boost::beast::flat_buffer buffer_;
  std::string header_;
  uint64_t close_count_ = 0;

  asio::steady_timer timer_;
  uint64_t timer_generation_ = 0;  // A timer that has already expired ignores cancel().
  Duration timeout_{};
  Clock::time_point deadline_;
  bool has_timed_out_ = false;
  ConnectionPhase phase_ = ConnectionPhase::kLookup;
  bool is_uploading_ = false;
  bool is_streaming_ = false;
  uint64_t uploaded_bytes_ = 0;                     // Of this socket, at the last check.
  std::optional<Clock::time_point> progress_time_;  // Of the current upload or response.
};

HttpConnection::HttpConnection(asio::io_context& io_context, Endpoint endpoint)
    : stream_(std::make_shared<Stream>(io_context, std::move(endpoint))) {}

HttpConnection::~HttpConnection() = default;

asio::awaitable<Result<HttpResponse>> HttpConnection::Send(const HttpRequest& request,
                                                           Duration timeout,
                                                           std::string_view min_generation) {
  return stream_->Send(request, timeout, min_generation);
}

asio::awaitable<std::optional<Error>> HttpConnection::Open(Duration timeout) {
  return stream_->Open(timeout);
}

bool HttpConnection::IsReusable() const { return stream_->IsReusable(); }

std::optional<ConnectionPhase> HttpConnection::GetTimedOutPhase() const {
  return stream_->GetTimedOutPhase();
}

void HttpConnection::Close() { stream_->Close(); }

void HttpConnection::Expire(Duration silence) { stream_->Expire(silence); }

}  // namespace spantree
