// The one session of an import that has a job or a link id guard, both of which end with it.
// A thread renews it, so that it outlasts a slow input and the checks before the first write.
#pragma once

#include <boost/asio/steady_timer.hpp>
#include <thread>

#include "cli/client_command.h"

namespace spantree {

class ImportSession {
 public:
  // Creates the session, which the client of `command` then uses for all writes.
  explicit ImportSession(ClientCommand& command);
  ~ImportSession() { renewal_command_.io_context().stop(); }

  SessionId id() const { return id_; }

 private:
  void RenewSession();

  SessionId id_;
  ClientCommand renewal_command_;
  boost::asio::steady_timer renewal_timer_{renewal_command_.io_context()};
  std::jthread renewal_thread_;
};

}  // namespace spantree
