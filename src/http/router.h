// Maps a method and a path to a handler and to the access that it requires. Thread-safe.
#pragma once

#include "http/event_loop.h"
#include "http/messages.h"
#include "http/reservation.h"
#include "security/access.h"

namespace spantree {

class Connection;

// A handler returns its response, or nullopt if it has streamed one. Before it starts a stream it
// may throw InputError.
using HandlerResult = Awaitable<std::optional<Response>>;

// For a handler that is not a coroutine itself.
HandlerResult ReturnResponse(Response response);

struct RoutePolicy {
  Access access = Access::kRead;
  RequestClass request_class = RequestClass::kQuery;
  bool takes_updates = false;
};

// Of the route that RouteRequest selects; the default if there is none.
RoutePolicy GetRoutePolicy(std::string_view method, const RequestTarget& target);

HandlerResult RouteRequest(Connection& connection, std::string_view method, Request& request);

}  // namespace spantree
