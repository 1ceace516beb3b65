// Decides from its header alone whether a request is permitted (docs/security.md).
#pragma once

#include "http/http_options.h"
#include "security/access.h"

namespace spantree {

// The values of these header fields; empty if absent.
struct AccessHeaders {
  std::string_view host;
  std::string_view origin;
  std::string_view sec_fetch_site;
  std::string_view x_requested_with;
  std::string_view authorization;
};

std::optional<Error> CheckAccess(const HttpServerOptions& options, Access required,
                                 const AccessHeaders& headers);

// Refuses a client that has used a generation which this node's does not continue. `min_generation`
// is empty or "CLUSTER_ID/GENERATION_ID". Throws InputError for any other text.
std::optional<Error> CheckGeneration(const HttpServerOptions& options,
                                     std::string_view min_generation);

}  // namespace spantree
