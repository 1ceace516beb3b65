// The HTTP API of docs/api.md. Parsing and encoding run on the server's own threads.
//
// Methods of `api` are called only inside tasks given to `post_to_api`. Their callbacks may run on
// any thread, also after the server is destroyed, or never.
#pragma once

#include <memory>

#include "http/http_options.h"

namespace spantree {

class HttpServer {
 public:
  // Listens on return. Throws std::runtime_error if it cannot.
  HttpServer(HttpServerOptions options, Api& api, std::function<void(Task)> post_to_api,
             LocalQueryFunction try_answer_locally);
  // Closes all connections and joins the threads.
  ~HttpServer();

  uint16_t GetPort() const;
  // Stops accepting connections, refuses further requests with status 503 and ends the watches.
  // Waits up to `timeout` for the requests in progress, and returns the number that remain.
  size_t Drain(Duration timeout);
  // The exports and diffs in progress.
  size_t CountExports() const;

 private:
  class Listener;
  std::unique_ptr<Listener> listener_;
};

}  // namespace spantree
