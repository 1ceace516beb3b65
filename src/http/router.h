#pragma once

#include "http/event_loop.h"
#include "http/messages.h"
#include "security/access.h"

namespace spantree {

class Connection;

// A handler returns its response, or nullopt if it has streamed one. Before it starts a stream it
// may throw InputError.
using HandlerResult = Awaitable<std::optional<Response>>;

// Of the route that RouteRequest selects; kRead if there is none.
Access GetRequiredAccess(std::string_view method, const RequestTarget& target);

HandlerResult RouteRequest(Connection& connection, std::string_view method, Request& request);

}  // namespace spantree
