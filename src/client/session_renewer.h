// Renews a session on a thread of its own, so that the session outlasts its client's long waits.
#pragma once

#include <boost/asio/steady_timer.hpp>
#include <thread>

#include "client/client.h"

namespace spantree {

class SessionRenewer {
 public:
  SessionRenewer(const ClientOptions& options, SessionId session);
  ~SessionRenewer() { io_context_.stop(); }

  SessionId session() const { return session_; }

 private:
  void RenewSession();

  const SessionId session_;
  boost::asio::io_context io_context_{1};
  Client client_;
  boost::asio::steady_timer timer_{io_context_};
  std::jthread thread_;
};

}  // namespace spantree
