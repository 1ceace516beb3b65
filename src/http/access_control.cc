#include "http/access_control.h"

#include <algorithm>
#include <boost/beast/core/string.hpp>

#include "format/fields.h"
#include "graph/check.h"
#include "security/hosts.h"

namespace spantree {
namespace {

using boost::beast::iequals;

// "[::1]:80" gives "::1".
std::string GetHostName(std::string_view authority) {
  if (authority.starts_with('[')) return std::string(authority.substr(1, authority.find(']') - 1));
  return std::string(authority.substr(0, authority.find(':')));
}

// After DNS rebinding, a page's requests are same-origin and name its own domain, which has a dot.
bool IsAllowedHost(const HttpServerOptions& options, std::string_view authority) {
  const std::string name = GetHostName(authority);
  return name.find('.') == name.npos || IsIpAddress(name) ||
         std::ranges::any_of(options.allowed_hosts,
                             [&](const std::string& allowed) { return iequals(name, allowed); });
}

// A proxy may change the scheme, and by default nginx also replaces Host.
bool IsOwnOrigin(const HttpServerOptions& options, const AccessHeaders& headers) {
  const size_t scheme_end = headers.origin.find("://");
  if (scheme_end == std::string_view::npos) return false;
  const std::string_view authority = headers.origin.substr(scheme_end + 3);
  if (authority == headers.host) return true;
  if (!headers.sec_fetch_site.empty()) return headers.sec_fetch_site == "same-origin";
  // Browsers omit Sec-Fetch-Site over plain HTTP. Another origin's page can add a header only after
  // a preflight request, which is always refused.
  return !headers.x_requested_with.empty() && (options.tokens || IsAllowedHost(options, authority));
}

bool IsCrossOrigin(const HttpServerOptions& options, Access required,
                   const AccessHeaders& headers) {
  // A link to the console has to work, and so do its module scripts, whose requests have an Origin.
  if (required == Access::kPublic) return false;
  if (!headers.origin.empty()) return !IsOwnOrigin(options, headers);
  // Elements such as <script> send no Origin.
  return headers.sec_fetch_site == "cross-site" || headers.sec_fetch_site == "same-site";
}

std::optional<Error> CheckToken(const TokenTable& tokens, Access required,
                                std::string_view authorization) {
  constexpr std::string_view kScheme = "Bearer ";
  if (!iequals(authorization.substr(0, kScheme.size()), kScheme)) {
    return Error{wire::UNAUTHENTICATED,
                 fmt::format("the request needs the {} token, from --token-file or in the header "
                             "Authorization: Bearer TOKEN",
                             GetAccessName(required))};
  }
  const Access granted = tokens.FindAccess(authorization.substr(kScheme.size()));
  if (granted >= required) return std::nullopt;
  if (granted == Access::kPublic) return Error{wire::UNAUTHENTICATED, "the token is unknown"};
  return Error{wire::FORBIDDEN, fmt::format("the request needs the {} token, not the {} token",
                                            GetAccessName(required), GetAccessName(granted))};
}

}  // namespace

std::optional<Error> CheckAccess(const HttpServerOptions& options, Access required,
                                 const AccessHeaders& headers) {
  // With TLS, the browser checks the name against the certificate.
  if (!options.tls && !IsAllowedHost(options, headers.host)) {
    return Error{wire::FORBIDDEN,
                 fmt::format("Host {} is not a known name of this node; add it with --allowed-host",
                             QuoteValue(headers.host))};
  }
  if (IsCrossOrigin(options, required, headers)) {
    return Error{wire::FORBIDDEN,
                 "cross-origin requests from web pages are refused; behind a proxy, forward the "
                 "Host header or add its name with --allowed-host"};
  }
  if (!options.tokens || required == Access::kPublic) return std::nullopt;
  return CheckToken(*options.tokens.GetValue(), required, headers.authorization);
}

std::optional<Error> CheckGeneration(const HttpServerOptions& options,
                                     std::string_view min_generation) {
  if (min_generation.empty()) return std::nullopt;
  const size_t index = min_generation.find('/');
  if (index == min_generation.npos) {
    throw InputError(fmt::format("Spantree-Min-Generation {} is not CLUSTER_ID/GENERATION_ID",
                                 QuoteValue(min_generation)));
  }
  const uint64_t cluster_id =
      ParseUnsigned("Spantree-Min-Generation", min_generation.substr(0, index));
  const uint64_t generation_id =
      ParseUnsigned("Spantree-Min-Generation", min_generation.substr(index + 1));
  // A cluster that was restored from a backup has another id, and knows only the lost versions.
  if (cluster_id != options.cluster_id || options.continues_generation(generation_id))
    return std::nullopt;
  return Error{wire::UNAVAILABLE,
               fmt::format("the client has used generation {} of this cluster, whose writes this "
                           "node of generation {} lacks; use the nodes of one generation",
                           generation_id, options.get_generation_id())};
}

}  // namespace spantree
