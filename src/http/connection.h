// One accepted connection: HTTP/1.1 framing, limits and timeouts. It lives on one event loop and
// serves its requests one at a time.
#pragma once

#include <boost/asio/ip/tcp.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http/parser.hpp>
#include <boost/beast/http/string_body.hpp>
#include <condition_variable>
#include <mutex>

#include "graph/check.h"
#include "http/router.h"
#include "http/server_context.h"
#include "http/version_floor.h"
#include "security/socket_stream.h"

namespace spantree {

// Formatting fewer links takes less time than passing them to another thread.
inline constexpr size_t kMinBulkLinkCount = 128;

class Connection : public std::enable_shared_from_this<Connection> {
 public:
  // All connections from one IP address share `client_gauges`.
  Connection(ServerContext& context, EventLoop& event_loop, boost::asio::ip::tcp::socket socket,
             std::shared_ptr<ResourceGauges> client_gauges);

  ~Connection();

  // Precedes Start. If the node or the client's address is at a connection limit, returns an
  // anonymous connection whose closing makes room. The caller closes it, and calls this again.
  std::optional<AnonymousConnections::Entry> TakeConnectionToEvict();
  // Serves requests until the connection closes.
  void Start();
  // For the connection's own thread. Releases its share of the connection limit at once.
  void CloseIfAnonymous();

  // Declares the memory that the handler now holds besides the request body, in place of the amount
  // declared before. A response replaces it. Returns the refusal if the node cannot afford it.
  std::optional<Error> ReserveBytes(size_t byte_count);
  // The same for memory that no slow client can make it keep. It does not count as buffered bytes.
  std::optional<Error> ReserveWorkingMemory(size_t byte_count);
  uint64_t GetReservedMemoryBytes() const { return memory_reservation_->byte_count(); }
  // The part of that reservation which is for the request body.
  uint64_t body_bytes() const { return body_bytes_; }
  // Adds `allowance` to the time for all Api calls of the request.
  void ExtendCallTimeout(Duration allowance) { call_allowance_ = allowance; }
  // A handler calls this before the work for a streamed response.
  std::optional<Error> ReserveStream();
  // The same for an export or a diff. Unlike a watch, it cannot resume, so a planned exit waits.
  std::optional<Error> ReserveExport();
  // Returns UNAVAILABLE once the node is shutting down.
  std::optional<Error> CheckRunning() const;
  // Returns an error once a reload has removed the token of the current request.
  std::optional<Error> RecheckToken() const;

  VersionFloor& version_floor() { return version_floor_; }
  void RaiseVersionFloor(Version version) { version_floor_.RecordVersion(version); }
  // The error of the current request then concerns the connection's floor, not its min_version.
  void RecordReadAtVersionFloor() { reads_at_version_floor_ = true; }

  // A streamed response. A write returns false once the peer is gone or has exceeded chunk_timeout.
  // Unless the handler calls FinishStream, the peer sees a truncated response.
  // Each of `extra_headers` ends with CRLF. A `content_length` is only for a peer without chunks.
  Awaitable<bool> StartStream(std::string_view content_type, Version version,
                              std::string extra_headers = "",
                              std::optional<size_t> content_length = std::nullopt);
  Awaitable<bool> WriteChunk(std::string_view data);
  Awaitable<> FinishStream();
  // False once the peer has closed or half-closed the connection, also by close_notify.
  bool IsPeerConnected();
  // For any thread, and the current write. Nobody waits once the peer has disconnected or `owner`
  // has expired, which must precede the destruction of this connection.
  AbandonmentCheck MakeAbandonmentCheck(std::weak_ptr<void> owner);
  void SetResetOnClose(bool sends_reset);

  // Calls `method` of the Api on its thread, with `arguments` and a callback for the result.
  template <class Value, class Method, class... Arguments>
  Awaitable<Result<Value>> CallApi(Method method, Arguments... arguments) {
    auto call = std::bind_front(std::move(method), &context_.api, std::move(arguments)...);
    return event_loop_.AwaitCallback<Value>(
        [this, call = std::move(call)](Callback<Value> callback) mutable {
          context_.post_to_api([call = std::move(call), callback = std::move(callback)]() mutable {
            std::move(call)(std::move(callback));
          });
        },
        StartApiCall());
  }

  // Returns work(), or its InputError as INVALID_ARGUMENT. If `is_bulk`, it runs on a bulk pool.
  // It may capture by reference: the pool stops before a coroutine is destroyed.
  template <class Value, class Work>
  Awaitable<Result<Value>> RunWork(bool is_bulk, Work work) {
    auto run = [work = std::move(work)]() mutable -> Result<Value> {
      try {
        return work();
      } catch (const InputError& error) {
        return Error{wire::INVALID_ARGUMENT, error.what()};
      }
    };
    if (!is_bulk) co_return run();
    auto start = [&](Callback<Value> callback) {
      PostBulkWork([&run, callback = std::move(callback)] { callback(run()); });
    };
    co_return co_await event_loop_.AwaitCallback<Value>(start, Clock::time_point::max());
  }

  ServerContext& context() { return context_; }
  EventLoop& event_loop() { return event_loop_; }
  bool supports_chunks() const { return supports_chunks_; }

 private:
  using Clock = std::chrono::steady_clock;
  using Parser = boost::beast::http::request_parser<boost::beast::http::string_body>;

  // Shared with the thread that runs an AbandonmentCheck.
  struct ReadAheadState {
    std::mutex mutex;  // Held from the read of an alert until the socket shows the close.
    std::condition_variable input_read;
    bool is_buffer_full = false;
  };

  // HttpServerOptions::transfer_timeout applies to each part of this size.
  static constexpr size_t kTransferPartBytes = 256 << 10;

  // Returns the deadline of the call.
  Clock::time_point StartApiCall();
  void PostBulkWork(Task task);
  void EndAnonymity();
  void StartReservations(RequestClass request_class);
  size_t GetMaxBufferedBytes() const;
  std::optional<Error> ReserveBufferedBody(size_t byte_count);
  Error DescribeReaderLimit() const;

  Awaitable<> ServeRequests();
  // These return whether the connection can serve another request.
  Awaitable<bool> ServeRequest();
  Awaitable<bool> FinishRequest(std::optional<Response> response);
  Awaitable<bool> RejectRequest(Error error);

  Awaitable<bool> AcceptTls();
  // Returns need_more until the read buffer holds the whole header.
  boost::system::error_code ParseHeader(Parser& parser);
  // Decides before the body is read.
  Result<RequestTarget> AdmitRequest(Parser& parser);
  // Returns the refusal of the request, or the connection's error code.
  Awaitable<Result<boost::system::error_code>> ReadBody(Parser& parser);
  Error DescribeReadError(boost::system::error_code error) const;
  HandlerResult RunHandler(Parser::value_type& message, RequestTarget target);
  void HandleRefusalAtVersionFloor(Response& response);
  Awaitable<bool> WriteResponse(const Response& response);
  Awaitable<bool> WriteLargeBody(std::string_view body);
  Awaitable<bool> WriteBuffers(std::array<std::string_view, 3> buffers);
  // A pipelined request keeps the arrival time of its predecessor.
  void ResetArrivalTimeIfDrained();
  // Calls IsPeerConnected whenever input arrives, until `owner` expires.
  void WatchForCloseNotify(std::weak_ptr<void> owner);
  void FormatHeader(const Response& response, std::optional<size_t> content_length);
  void WatchDeadline();
  void CloseSocket();

  ServerContext& context_;
  EventLoop& event_loop_;
  const std::shared_ptr<ResourceGauges> client_gauges_;
  Reservation connection_reservation_{context_.counters.connection_count,
                                      client_gauges_->connection_count,
                                      context_.options.max_connections};
  // Readers leave a quarter of the connections to writers.
  const size_t max_reader_connections_ =
      context_.options.max_connections - context_.options.max_connections / 4;
  Reservation reader_reservation_{context_.counters.reader_connection_count,
                                  client_gauges_->reader_connection_count, max_reader_connections_};
  std::optional<ScopedCount> excess_connection_;
  uint64_t anonymous_id_ = 0;  // In AnonymousConnections. 0 unless the connection is anonymous.
  // The last request was the one with which a client checks a node before it sends its token.
  bool awaits_token_ = false;
  SocketStream stream_;
  boost::beast::flat_buffer read_buffer_;
  // The owner for WatchForCloseNotify. It has a value while that waits for the socket.
  std::optional<std::weak_ptr<void>> close_notify_owner_;
  std::shared_ptr<ReadAheadState> read_ahead_;  // Null until IsPeerConnected runs over TLS.
  std::string header_text_;
  // One timer checks the deadline, so that moving it costs nothing per request.
  boost::asio::steady_timer deadline_timer_;
  Clock::time_point deadline_ = Clock::time_point::max();
  VersionFloor version_floor_{context_.version_floor};

  // Of the current request.
  bool reads_at_version_floor_ = false;  // After a read at its own, lower min_version.
  RequestClass request_class_ = RequestClass::kQuery;
  // Above the readers' limit. It gets only a small response, after which the connection closes.
  bool is_excess_reader_ = false;
  std::optional<Reservation> body_reservation_;
  std::optional<Reservation> result_reservation_;
  std::optional<MemoryReservation> memory_reservation_;  // For the body and the result.
  uint64_t body_bytes_ = 0;
  size_t max_body_bytes_ = 0;  // Of the request's route.
  Reservation stream_reservation_{context_.counters.stream_count, client_gauges_->stream_count,
                                  context_.options.max_streams};
  std::optional<ScopedCount> active_request_;
  std::optional<ScopedCount> active_export_;
  std::optional<Clock::time_point> first_call_time_;
  Duration call_allowance_{};
  std::string authorization_;
  bool keep_alive_ = false;
  bool is_head_request_ = false;
  bool supports_chunks_ = true;
  bool is_streaming_ = false;
};

}  // namespace spantree
