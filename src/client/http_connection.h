// One keep-alive HTTP/1.1 connection. It connects on demand, carries one request at a time and is
// used on its io_context's single thread. It must outlive a pending Send.
#pragma once

#include <boost/asio/awaitable.hpp>
#include <boost/asio/io_context.hpp>
#include <memory>
#include <optional>
#include <string>

#include "client/endpoint.h"
#include "graph/ids.h"
#include "io/result.h"
#include "io/runtime.h"

namespace spantree {

struct HttpResponse {
  unsigned status = 0;
  std::optional<Version> version;      // The Spantree-Version header.
  std::optional<uint64_t> link_count;  // The Spantree-Link-Count header.
  std::optional<uint64_t> site_count;  // The Spantree-Site-Count header.
  std::optional<uint64_t> cluster_id;  // The Spantree-Cluster-Id header.
  uint64_t generation_id = 0;          // The Spantree-Generation-Id header.
  std::string body;
  Duration latency{};  // Without the time to connect.
};

struct HttpRequest {
  std::string_view method = "GET";
  std::string target;
  std::string_view content_type;
  std::string_view body;
  // If set, it is called after the header of a 200 response and as the body arrives, and erases
  // what it has consumed from `body`. Returning false ends the response early, without an error.
  std::function<bool(HttpResponse&)> consume_body;
  // If set, it replaces the timeout of Send once the response header has arrived.
  std::optional<Duration> body_timeout;
  // False for the requests by which Transport verifies its version floor.
  bool verifies_floor = true;
};

enum class ConnectionPhase : uint8_t { kLookup, kConnect, kHandshake, kExchange };

class HttpConnection {
 public:
  HttpConnection(boost::asio::io_context& io_context, Endpoint endpoint);
  ~HttpConnection();

  // Fails if the peer makes no progress for `timeout`. The error is UNAVAILABLE if the request was
  // not sent; otherwise it is TIMEOUT, or OUTCOME_UNKNOWN for a broken connection. Unless
  // `min_generation` is empty, it is sent as Spantree-Min-Generation.
  boost::asio::awaitable<Result<HttpResponse>> Send(const HttpRequest& request, Duration timeout,
                                                    std::string_view min_generation = {});

  // Connects ahead of Send, and returns the error with which that would fail.
  boost::asio::awaitable<std::optional<Error>> Open(Duration timeout);
  // Whether Send would not have to connect.
  bool IsReusable() const;
  // If the last Open or Send has failed by a timeout, the phase that it had reached.
  std::optional<ConnectionPhase> GetTimedOutPhase() const;

  // A pending Open or Send fails. The next call reconnects.
  void Close();
  // Like Close, but the error is that of a timeout after `silence`. It has no effect on a large
  // request or a response that has made progress within that time, nor once `consume_body`
  // has been called, since an export cannot resume.
  void Expire(Duration silence);

 private:
  class Stream;
  std::shared_ptr<Stream> stream_;
};

}  // namespace spantree
