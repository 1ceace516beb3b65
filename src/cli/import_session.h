// The one session of an import that has a job or a link id guard, both of which end with it. It is
// renewed, so that it outlasts a slow input and the checks before the first write.
#pragma once

#include "cli/client_command.h"
#include "client/session_renewer.h"
#include "format/fields.h"

namespace spantree {

class ImportSession {
 public:
  // Creates the session, which the client of `command` then uses for all writes.
  explicit ImportSession(ClientCommand& command) : command_(command) {
    SetSession(CreateSession(command));
    command.client().UseOnlySession(id());
  }

  SessionId id() const { return renewer_->session(); }
  void SetSession(SessionId session) { renewer_.emplace(command_.options(), session); }

 private:
  static SessionId CreateSession(ClientCommand& command) {
    const boost::json::value response = command.SendRequest("POST", "/v1/sessions");
    return SessionId(ParseUnsigned("session", response.at("session").as_string()));
  }

  ClientCommand& command_;
  std::optional<SessionRenewer> renewer_;
};

}  // namespace spantree
