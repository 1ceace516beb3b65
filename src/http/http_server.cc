#include "http/http_server.h"

#include <deque>
#include <future>
#include <map>

#include "http/connection.h"
#include "security/acceptor.h"

namespace spantree {

using boost::asio::ip::tcp;

namespace {

using Clock = std::chrono::steady_clock;

// A TLS handshake holds about 70 KiB, so anonymous connections take at most 7% of the memory limit.
constexpr uint64_t kLimitBytesPerAnonymousTlsConnection = 1 << 20;

// Clients soon show their tokens, so for this long further connections wait in the kernel's queue
// while that limit is reached. A flood lasts longer and would fill the queue, so it is evicted.
constexpr auto kMaxBurstDuration = std::chrono::seconds(5);

}  // namespace

// Accepts on the first event loop and assigns connections to the loops in turn.
class HttpServer::Listener {
 public:
  Listener(HttpServerOptions options, Api& api, std::function<void(Task)> post_to_api,
           LocalQueryFunction try_answer_locally)
      : context_{std::move(options), api, std::move(post_to_api), std::move(try_answer_locally)},
        event_loops_(context_.options.thread_count - 1),
        acceptor_(OpenAcceptor(accepting_loop_.io_context(), "HTTP",
                               context_.options.listen_address, context_.options.port)),
        port_(acceptor_.local_endpoint().port()),
        retry_timer_(accepting_loop_.io_context()) {
    SocketStream::EnableReceiveTimestamps(acceptor_);
    boost::asio::post(accepting_loop_.io_context(), [this] { AcceptConnection(); });
  }

  // Bulk work refers to coroutine frames, so every thread ends before a frame is destroyed.
  ~Listener() {
    accepting_loop_.Stop();
    for (EventLoop& event_loop : event_loops_) event_loop.Stop();
    for (boost::asio::thread_pool& pool : context_.bulk_pools) {
      pool.stop();
      pool.join();
    }
  }

  uint16_t port() const { return port_; }

  size_t Drain(Duration timeout) {
    const auto deadline = std::chrono::steady_clock::now() + timeout;
    context_.is_draining = true;
    const auto closed = std::make_shared<std::promise<void>>();
    boost::asio::post(accepting_loop_.io_context(), [this, closed] {
      acceptor_.close();
      closed->set_value();
    });
    closed->get_future().wait_until(deadline);
    const std::atomic<uint64_t>& active_count = context_.counters.active_request_count;
    while (active_count > 0 && std::chrono::steady_clock::now() < deadline) {
      std::this_thread::sleep_for(std::chrono::milliseconds(1));
    }
    return active_count;
  }

  size_t CountExports() const { return context_.counters.active_export_count; }

 private:
  std::shared_ptr<ResourceGauges> GetClientGauges(const boost::asio::ip::address& address) {
    if (client_gauges_.size() >= 2 * context_.options.max_connections) {
      std::erase_if(client_gauges_, [](const auto& entry) { return entry.second.expired(); });
    }
    std::shared_ptr<ResourceGauges> gauges = client_gauges_[address].lock();
    if (!gauges) client_gauges_[address] = gauges = std::make_shared<ResourceGauges>();
    return gauges;
  }

  // A burst starts at the limit of anonymous TLS connections, and ends below half of it. Returns
  // true at the limit.
  bool UpdateBurst() {
    if (!context_.options.tls) return false;
    const size_t count = context_.anonymous_connections.GetConnectionCount();
    const size_t limit =
        context_.options.memory_account->limit_bytes() / kLimitBytesPerAnonymousTlsConnection;
    if (count < limit / 2) burst_start_time_ = Clock::time_point::max();
    if (count >= limit) burst_start_time_ = std::min(burst_start_time_, Clock::now());
    return count >= limit;
  }

  std::optional<AnonymousConnections::Entry> TakeConnectionAtTlsLimit() {
    auto served = context_.anonymous_connections.TakeServedConnection();
    if (served || Clock::now() - burst_start_time_ < kMaxBurstDuration) return served;
    return context_.anonymous_connections.TakeOldestConnection(nullptr);
  }

  // Accepting waits for an evicted connection to close, so that a flood cannot exhaust descriptors.
  void StartPendingConnection() {
    const bool is_at_tls_limit = UpdateBurst();
    const auto evicted =
        is_at_tls_limit ? TakeConnectionAtTlsLimit() : pending_connection_->TakeConnectionToEvict();
    if (is_at_tls_limit && !evicted) {
      retry_timer_.expires_after(std::chrono::milliseconds(2));
      retry_timer_.async_wait([this](boost::system::error_code) { StartPendingConnection(); });
      return;
    }
    if (!evicted) {
      std::exchange(pending_connection_, nullptr)->Start();
      return AcceptConnection();
    }
    boost::asio::post(evicted->event_loop->io_context(), [this, weak = evicted->connection] {
      if (const auto connection = weak.lock()) connection->CloseIfAnonymous();
      boost::asio::post(accepting_loop_.io_context(), [this] { StartPendingConnection(); });
    });
  }

  void AcceptConnection() {
    if (!acceptor_.is_open()) return;
    const size_t index = accepted_count_++ % (event_loops_.size() + 1);
    EventLoop& event_loop = index == 0 ? accepting_loop_ : event_loops_[index - 1];
    acceptor_.async_accept(
        event_loop.io_context(), client_endpoint_,
        [&](boost::system::error_code error, tcp::socket socket) {
          if (!error) {
            if (!std::cmp_less(socket.native_handle(), descriptor_limit_))
              return AcceptConnection();
            pending_connection_ =
                std::make_shared<Connection>(context_, event_loop, std::move(socket),
                                             GetClientGauges(client_endpoint_.address()));
            return StartPendingConnection();
          }
          // Without a free file descriptor, accepting again at once would spin.
          retry_timer_.expires_after(std::chrono::milliseconds(20));
          retry_timer_.async_wait([this](boost::system::error_code) { AcceptConnection(); });
        });
  }

  ServerContext context_;
  std::deque<EventLoop> event_loops_;
  // Destroyed first, because a pending accept holds a socket of any loop.
  EventLoop accepting_loop_;
  tcp::acceptor acceptor_;
  uint16_t port_;
  boost::asio::steady_timer retry_timer_;
  const size_t descriptor_limit_ = GetClientDescriptorLimit();
  size_t accepted_count_ = 0;
  Clock::time_point burst_start_time_ = Clock::time_point::max();  // The maximum between bursts.
  tcp::endpoint client_endpoint_;                                  // Of the pending accept.
  std::shared_ptr<Connection> pending_connection_;                 // Accepted, but not started.
  std::map<boost::asio::ip::address, std::weak_ptr<ResourceGauges>> client_gauges_;
};

HttpServer::HttpServer(HttpServerOptions options, Api& api, std::function<void(Task)> post_to_api,
                       LocalQueryFunction try_answer_locally) {
  SPANTREE_CHECK(options.thread_count > 0, "thread_count={}", options.thread_count);
  listener_ = std::make_unique<Listener>(std::move(options), api, std::move(post_to_api),
                                         std::move(try_answer_locally));
}

HttpServer::~HttpServer() = default;

uint16_t HttpServer::GetPort() const { return listener_->port(); }

size_t HttpServer::Drain(Duration timeout) { return listener_->Drain(timeout); }

size_t HttpServer::CountExports() const { return listener_->CountExports(); }

}  // namespace spantree
