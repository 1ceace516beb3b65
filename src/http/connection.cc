#include "http/connection.h"

#include <boost/algorithm/string/predicate.hpp>
#include <boost/asio/co_spawn.hpp>
#include <boost/beast/http/read.hpp>
#include <ranges>

#include "format/fields.h"
#include "graph/malloc_arenas.h"
#include "graph/thread_priority.h"
#include "http/access_control.h"

namespace spantree {
namespace {

namespace asio = boost::asio;
namespace http = boost::beast::http;
using asio::ip::tcp;
using boost::system::error_code;

constexpr uint32_t kMaxHeaderBytes = 16 << 10;
constexpr size_t kHeaderReadBytes = 4 << 10;
constexpr size_t kBodyReadBytes = 64 << 10;
// A smaller response fits into the socket's buffers.
constexpr size_t kMinRefusableResponseBytes = 64 << 10;
// Connections above the limit that get an error response. Further ones are closed at once.
constexpr size_t kMaxExcessConnections = 64;
constexpr auto kLingerTimeout = std::chrono::seconds(2);
constexpr auto kApiCallTimeout = std::chrono::minutes(1);

bool IsMalformedRequest(error_code error) {
  return error.category() == make_error_code(http::error::bad_method).category() &&
         error != http::error::end_of_stream;
}

Error DescribeLimit(size_t limit, std::string_view unit) {
  return {wire::OVERLOADED,
          fmt::format("the node allows a maximum of {} {}, and three quarters of that per client "
                      "address",
                      limit, unit)};
}

UpdateEncoding FindEncoding(std::string_view content_type) {
  for (const UpdateEncoding encoding : {UpdateEncoding::kBinary, UpdateEncoding::kCsv}) {
    const std::string_view name = GetContentType(encoding);
    if (boost::beast::iequals(content_type.substr(0, name.size()), name)) return encoding;
  }
  return UpdateEncoding::kJson;
}

// True if `Via` shows that a proxy has received the request in HTTP/1.0. That proxy would remove
// the chunks of the response, and with them the evidence of a truncation.
bool HasHttp10Sender(const http::fields& fields) {
  for (auto [field, end] = fields.equal_range(http::field::via); field != end; ++field) {
    const std::string_view value = field->value();
    for (const auto part : std::views::split(value, ',')) {
      std::string_view hop(part.begin(), part.end());
      hop.remove_prefix(std::min(hop.find_first_not_of(" \t"), hop.size()));
      const std::string_view protocol = hop.substr(0, hop.find_first_of(" \t"));
      if (protocol == "1.0" || protocol == "HTTP/1.0") return true;
    }
  }
  return false;
}

}  // namespace

Connection::Connection(ServerContext& context, EventLoop& event_loop, tcp::socket socket,
                       std::shared_ptr<ResourceGauges> client_gauges)
    : context_(context),
      event_loop_(event_loop),
      client_gauges_(std::move(client_gauges)),
      stream_(std::move(socket)),
      // Its limit also bounds chunk extensions and trailers, which Beast does not.
      read_buffer_(kBodyReadBytes),
      deadline_timer_(event_loop.io_context()) {}

Connection::~Connection() { EndAnonymity(); }

std::optional<AnonymousConnections::Entry> Connection::TakeConnectionToEvict() {
  if (connection_reservation_.TryResize(1)) return std::nullopt;
  const bool is_node_full = context_.counters.connection_count >= context_.options.max_connections;
  return context_.anonymous_connections.TakeOldestConnection(is_node_full ? nullptr
                                                                          : client_gauges_.get());
}

void Connection::CloseIfAnonymous() {
  if (anonymous_id_ == 0) return;
  CloseSocket();
  connection_reservation_.TryResize(0);
}

void Connection::EndAnonymity() {
  if (anonymous_id_ == 0) return;
  context_.anonymous_connections.RemoveConnection(client_gauges_.get(),
                                                  std::exchange(anonymous_id_, 0));
}

void Connection::Start() {
  if (connection_reservation_.TryResize(1)) {
    anonymous_id_ = context_.anonymous_connections.AddConnection(client_gauges_.get(),
                                                                 {weak_from_this(), &event_loop_});
  } else {
    if (context_.counters.excess_connection_count >= kMaxExcessConnections) return;
    excess_connection_.emplace(context_.counters.excess_connection_count);
  }
  asio::co_spawn(
      event_loop_.io_context(), [self = shared_from_this()] { return self->ServeRequests(); },
      [](const std::exception_ptr& exception) {
        if (exception) std::rethrow_exception(exception);
      });
}

std::optional<Error> Connection::ReserveBytes(size_t byte_count) {
  if (is_excess_reader_ && byte_count >= kMinRefusableResponseBytes) return DescribeReaderLimit();
  const size_t limit = GetMaxBufferedBytes();
  // A result of any size has to succeed on an idle node.
  const size_t excess_body_bytes =
      std::max(body_reservation_->amount(), context_.options.max_body_bytes) -
      context_.options.max_body_bytes;
  const size_t max_bytes = limit / 2 - excess_body_bytes;
  if (!result_reservation_->TryResize(std::min(byte_count, max_bytes))) {
    return DescribeLimit(limit, "buffered bytes");
  }
  return ReserveWorkingMemory(byte_count);
}

std::optional<Error> Connection::ReserveWorkingMemory(size_t byte_count) {
  return memory_reservation_->TryResize(body_bytes_ + byte_count);
}

// Any body within its route's limit has to succeed on an idle node.
std::optional<Error> Connection::ReserveBufferedBody(size_t byte_count) {
  const size_t limit = GetMaxBufferedBytes();
  const size_t max_bytes = std::max(limit / 2, context_.options.max_body_bytes);
  if (body_reservation_->TryResize(std::min(byte_count, max_bytes))) return std::nullopt;
  return DescribeLimit(limit, "buffered bytes");
}

std::optional<Error> Connection::ReserveStream() {
  if (is_excess_reader_) return DescribeReaderLimit();
  if (stream_reservation_.TryResize(1)) return std::nullopt;
  return DescribeLimit(context_.options.max_streams, "watches and exports");
}

std::optional<Error> Connection::ReserveExport() {
  active_export_.emplace(context_.counters.active_export_count);
  return ReserveStream();
}

void Connection::StartReservations(RequestClass request_class) {
  request_class_ = request_class;
  const auto index = static_cast<size_t>(request_class);
  for (std::optional<Reservation>* reservation : {&body_reservation_, &result_reservation_}) {
    reservation->emplace(context_.counters.buffered_bytes[index],
                         client_gauges_->buffered_bytes[index], GetMaxBufferedBytes());
  }
  memory_reservation_.emplace(context_.options.memory_account, request_class == RequestClass::kWrite
                                                                   ? MemoryUse::kWrite
                                                                   : MemoryUse::kRead);
  body_bytes_ = 0;
  // An anonymous connection cannot keep a writer out, and must not take the share of a reader.
  const bool is_reader = request_class != RequestClass::kWrite && anonymous_id_ == 0;
  is_excess_reader_ = !reader_reservation_.TryResize(is_reader ? 1 : 0);
  keep_alive_ = keep_alive_ && !is_excess_reader_;
}

size_t Connection::GetMaxBufferedBytes() const {
  return request_class_ == RequestClass::kWrite ? context_.options.max_buffered_bytes
                                                : context_.options.max_buffered_read_bytes;
}

Error Connection::DescribeReaderLimit() const {
  return DescribeLimit(max_reader_connections_, "connections of readers");
}

// The Api limits the time of each call, but not their sum.
Connection::Clock::time_point Connection::StartApiCall() {
  if (first_call_time_ && request_class_ != RequestClass::kStream) {
    return *first_call_time_ + context_.options.call_sequence_timeout + call_allowance_;
  }
  first_call_time_ = Clock::now();
  return *first_call_time_ + kApiCallTimeout;
}

void Connection::PostBulkWork(Task task) {
  asio::post(context_.bulk_pools[static_cast<size_t>(request_class_)],
             [task = std::move(task), is_read = request_class_ != RequestClass::kWrite] {
               RegisterMallocArena();
               if (is_read && !GetBackgroundThreadFlag()) MoveThreadToBackground();
               task();
             });
}

std::optional<Error> Connection::CheckRunning() const {
  if (!context_.is_draining) return std::nullopt;
  return Error{wire::UNAVAILABLE, "the node is shutting down"};
}

std::optional<Error> Connection::RecheckToken() const {
  return CheckAccess(context_.options, Access::kRead, {.authorization = authorization_});
}

// A partition or a recovery can make the floor unreadable for good, and behind a proxy it
// may be that of another client. So the retry gets a new connection, which has no floor.
void Connection::HandleRefusalAtVersionFloor(Response& response) {
  if (response.status == 410) {
    response = MakeErrorResponse(
        {wire::UNAVAILABLE,
         fmt::format("the cluster has lost version {}, which this connection has returned; retry "
                     "on a new connection",
                     version_floor_.connection_floor())});
  }
  keep_alive_ = keep_alive_ && response.status != 503;
}

void Connection::SetResetOnClose(bool sends_reset) {
  error_code ignored;
  std::ignore = stream_.socket().set_option(tcp::socket::linger(sends_reset, 0), ignored);
}

void Connection::CloseSocket() {
  error_code ignored;
  std::ignore = stream_.socket().close(ignored);  // The destructor would clear SO_LINGER.
}

void Connection::WatchDeadline() {
  const auto now = Clock::now();
  if (now >= deadline_) {
    SetResetOnClose(is_streaming_);
    return CloseSocket();
  }
  deadline_timer_.expires_at(std::min(deadline_, now + std::chrono::seconds(1)));
  deadline_timer_.async_wait([weak_self = weak_from_this()](error_code) {
    if (const auto self = weak_self.lock()) self->WatchDeadline();
  });
}

Awaitable<> Connection::ServeRequests() {
  error_code ignored;
  std::ignore = stream_.socket().set_option(tcp::no_delay(true), ignored);
  std::ignore = stream_.socket().set_option(tcp::socket::keep_alive(true), ignored);
  deadline_ = Clock::now() + context_.options.header_timeout;
  WatchDeadline();
  stream_.EnableArrivalTime();
  bool is_open = true;
  if (context_.options.tls) is_open = co_await AcceptTls();
  if (is_open && excess_connection_) {
    is_open =
        co_await RejectRequest(DescribeLimit(context_.options.max_connections, "connections"));
  }
  while (is_open) {
    is_open = co_await ServeRequest();
    if (anonymous_id_ != 0 && !awaits_token_)
      context_.anonymous_connections.MarkServed(client_gauges_.get(), anonymous_id_);
    body_reservation_.reset();
    result_reservation_.reset();
    memory_reservation_.reset();
    stream_reservation_.TryResize(0);
    active_request_.reset();
    active_export_.reset();
    first_call_time_.reset();
    call_allowance_ = {};
    reads_at_version_floor_ = false;
    deadline_ = Clock::now() + context_.options.idle_timeout;
  }
  stream_.ShutDownWrites();
}

Awaitable<bool> Connection::AcceptTls() {
  auto handshake = stream_.StartTls(
      std::make_unique<TlsSession>(context_.options.tls, TlsSession::Side::kServer), kAwaitTuple);
  const error_code error = std::get<0>(co_await std::move(handshake));
  if (!stream_.tls()->has_received_plain_http()) co_return !error;
  stream_.ReleaseTls();
  const Error refusal{wire::INVALID_ARGUMENT, "this node serves only HTTPS; use https://"};
  co_return co_await RejectRequest(refusal);
}

Awaitable<bool> Connection::ServeRequest() {
  Parser parser;
  parser.header_limit(kMaxHeaderBytes);
  parser.body_limit(boost::none);  // AdmitRequest sets that of the route.
  is_head_request_ = false;
  error_code error;
  while ((error = ParseHeader(parser)) == http::error::need_more) {
    const auto [read_error, byte_count] = co_await stream_.async_read_some(
        read_buffer_.prepare(
            std::max(kHeaderReadBytes, read_buffer_.capacity() - read_buffer_.size())),
        kAwaitTuple);
    if (read_error) co_return false;
    read_buffer_.commit(byte_count);
  }
  // CloseIfAnonymous may have run after the header was read.
  if (!stream_.socket().is_open()) co_return false;
  if (error) co_return co_await RejectRequest(DescribeReadError(error));

  // Counted before AdmitRequest reads is_draining, so that Drain cannot miss this request.
  active_request_.emplace(context_.counters.active_request_count);
  Parser::value_type& message = parser.get();
  keep_alive_ = message.keep_alive();
  supports_chunks_ = message.version() >= 11 && !HasHttp10Sender(message);
  is_head_request_ = message.method() == http::verb::head;
  awaits_token_ = message.target() == "/v1/cluster-id";
  Result<RequestTarget> target = AdmitRequest(parser);
  if (!target) co_return co_await RejectRequest(target.error());
  // The duration of a read must not count for a write that arrives while its handler runs.
  if (request_class_ != RequestClass::kWrite && parser.is_done()) ResetArrivalTimeIfDrained();
  if (!parser.is_done()) {
    const Result<error_code> result = co_await ReadBody(parser);
    if (!result) {
      std::string().swap(message.body());
      co_return co_await RejectRequest(result.error());
    }
    error = *result;
  }
  if (IsMalformedRequest(error)) co_return co_await RejectRequest(DescribeReadError(error));
  if (error) co_return false;
  body_reservation_->TryResize(std::min(message.body().size(), body_reservation_->amount()));

  deadline_ = Clock::time_point::max();
  std::optional<Response> response = co_await RunHandler(message, std::move(*target));
  ResetArrivalTimeIfDrained();
  co_return co_await FinishRequest(std::move(response));
}

HandlerResult Connection::RunHandler(Parser::value_type& message, RequestTarget target) {
  Request request{std::move(target), FindEncoding(message[http::field::content_type]),
                  std::move(message.body())};
  const Clock::time_point start_time = Clock::now();
  version_floor_.StartRequest();
  try {
    auto response = co_await RouteRequest(*this, message.method_string(), request);
    if (response && request.route_index) {
      context_.counters.request_durations[*request.route_index].RecordDuration(
          std::chrono::ceil<Duration>(Clock::now() - start_time));
    }
    co_return response;
  } catch (const InputError& error) {
    co_return MakeErrorResponse({wire::INVALID_ARGUMENT, error.what()});
  }
}

// Beast 1.81 applies header_limit to each call of put, so it must get the header in one piece.
error_code Connection::ParseHeader(Parser& parser) {
  const std::string_view bytes(static_cast<const char*>(read_buffer_.data().data()),
                               std::min<size_t>(read_buffer_.size(), kMaxHeaderBytes));
  if (bytes.find("\r\n\r\n") == bytes.npos) {
    if (!bytes.empty()) {
      deadline_ = std::min(deadline_, Clock::now() + context_.options.header_timeout);
    }
    // A TLS client would otherwise wait for the timeout.
    if (bytes.find('\0') != bytes.npos) return http::error::bad_method;
    return bytes.size() < kMaxHeaderBytes ? http::error::need_more : http::error::header_limit;
  }
  error_code error;
  read_buffer_.consume(parser.put(asio::buffer(bytes), error));
  return error == http::error::need_more ? http::error::bad_field : error;
}

Result<RequestTarget> Connection::AdmitRequest(Parser& parser) try {
  if (const auto error = CheckRunning()) return *error;
  const HttpServerOptions& options = context_.options;
  const http::request_header<>& header = parser.get();
  RequestTarget target(header.target());
  const AccessHeaders access_headers{header[http::field::host], header[http::field::origin],
                                     header["Sec-Fetch-Site"], header["X-Requested-With"],
                                     header[http::field::authorization]};
  const auto [access, request_class, takes_updates] =
      GetRoutePolicy(header.method_string(), target);
  max_body_bytes_ = takes_updates ? options.max_updates_body_bytes : options.max_body_bytes;
  if (parser.content_length().value_or(0) > max_body_bytes_)
    return DescribeReadError(http::error::body_limit);
  parser.body_limit(max_body_bytes_);
  if (const auto error = CheckAccess(options, access, access_headers)) return *error;
  if (access != Access::kPublic) EndAnonymity();
  if (const auto error = CheckGeneration(options, header["Spantree-Min-Generation"])) return *error;
  authorization_ = access_headers.authorization;
  // Beast ignores other encodings, and would parse the body as the next request.
  if (!parser.chunked() && header.count(http::field::transfer_encoding) > 0) {
    throw InputError(fmt::format("Transfer-Encoding {} is not supported; expected chunked",
                                 QuoteValue(header[http::field::transfer_encoding])));
  }
  StartReservations(request_class);
  if (parser.is_done()) return target;
  // Otherwise a client without a token could occupy the buffers.
  if (access == Access::kPublic) return Error{wire::INVALID_ARGUMENT, "this path takes no body"};
  if (auto error = ReserveBufferedBody(parser.content_length().value_or(options.max_body_bytes)))
    return *std::move(error);
  return target;
} catch (const InputError& error) {
  return Error{wire::INVALID_ARGUMENT, error.what()};
}

// Memory is reserved as the body arrives, so a slow upload holds only what it has sent.
Awaitable<Result<error_code>> Connection::ReadBody(Parser& parser) {
  // An HTTP/1.0 client would take it for the final response.
  if (parser.get().version() >= 11 &&
      boost::iequals(parser.get()[http::field::expect], "100-continue")) {
    const std::array<std::string_view, 3> buffers = {"HTTP/1.1 100 Continue\r\n\r\n"};
    co_await WriteBuffers(buffers);
  }
  const size_t max_body_bytes = parser.content_length().value_or(max_body_bytes_);
  const size_t buffer_bytes = std::min(kBodyReadBytes, max_body_bytes);
  parser.eager(true);
  error_code error;
  for (size_t next_part_offset = 0; !error && !parser.is_done();) {
    if (const size_t offset = parser.get().body().size(); offset >= next_part_offset) {
      next_part_offset = offset + kTransferPartBytes;
      deadline_ = Clock::now() + context_.options.transfer_timeout;
      // The last read of a part can pass its end by the size of the buffer.
      body_bytes_ = std::min(next_part_offset + buffer_bytes, max_body_bytes) + buffer_bytes;
      // Only a chunked body grows beyond its first reservation.
      if (offset > body_reservation_->amount()) {
        if (const auto refusal = ReserveBufferedBody(offset)) co_return *refusal;
      }
      memory_reservation_->MarkAllocated();
      if (const auto refusal = memory_reservation_->TryResize(body_bytes_)) co_return *refusal;
      // Beast reads no more than the buffer's spare capacity, or 512 bytes, at a time.
      read_buffer_.reserve(buffer_bytes);
    }
    error = std::get<0>(co_await http::async_read_some(stream_, read_buffer_, parser, kAwaitTuple));
  }
  memory_reservation_->MarkAllocated();
  // An idle connection has no reservation.
  if (read_buffer_.capacity() > kMaxHeaderBytes) read_buffer_.shrink_to_fit();
  co_return error;
}

Error Connection::DescribeReadError(error_code error) const {
  const auto describe = [](std::string_view part, size_t limit) {
    return Error{wire::TOO_LARGE, fmt::format("{} exceeds {} bytes", part, limit)};
  };
  if (error == http::error::body_limit) {
    return describe("the request body", max_body_bytes_);
  }
  if (error == http::error::header_limit) return describe("the request header", kMaxHeaderBytes);
  if (error == http::error::buffer_overflow) {
    return describe("a chunk header or the trailer", kBodyReadBytes);
  }
  return {wire::INVALID_ARGUMENT, "malformed HTTP request: " + error.message()};
}

Awaitable<bool> Connection::FinishRequest(std::optional<Response> response) {
  if (is_streaming_) {
    CloseSocket();
    co_return false;
  }
  keep_alive_ = keep_alive_ && !context_.is_draining;
  if (!response) co_return keep_alive_;
  if (reads_at_version_floor_) HandleRefusalAtVersionFloor(*response);
  // A write has taken effect, so it cannot be refused any more.
  if (request_class_ != RequestClass::kWrite &&
      response->body.size() >= kMinRefusableResponseBytes) {
    if (const auto error = ReserveBytes(response->body.size()))
      response = MakeErrorResponse(*error);
    memory_reservation_->MarkAllocated();
  }
  const bool is_written = co_await WriteResponse(*response);
  co_return (is_written && keep_alive_);
}

// Closing a socket with unread data resets it, and the peer may then lose the response.
Awaitable<bool> Connection::RejectRequest(Error error) {
  keep_alive_ = false;
  const Response response = MakeErrorResponse(error);
  co_await WriteResponse(response);
  active_request_.reset();
  stream_.ShutDownWrites();
  deadline_ = Clock::now() + kLingerTimeout;
  memory_reservation_.reset();
  read_buffer_.clear();
  read_buffer_.shrink_to_fit();
  // The connections of a thread share it, so that a refused request holds no memory.
  thread_local std::vector<char> discarded_bytes(kBodyReadBytes);
  for (error_code read_error; !read_error;) {
    read_error = std::get<0>(
        co_await stream_.socket().async_read_some(asio::buffer(discarded_bytes), kAwaitTuple));
  }
  co_return false;
}

}  // namespace spantree
