#include "client/endpoint.h"

#include <boost/algorithm/string.hpp>
#include <boost/url/parse.hpp>

#include "format/fields.h"
#include "format/file_streams.h"
#include "graph/check.h"
#include "security/hosts.h"
#include "security/tokens.h"

namespace spantree {
namespace {

constexpr uint16_t kDefaultHttpPort = 80;
constexpr uint16_t kDefaultHttpsPort = 443;

// Loads `tls` for the first HTTPS endpoint.
Endpoint ParseEndpoint(const std::string& text, const ClientCredentials& credentials,
                       TlsContext& tls) {
  const char* const default_prefix = credentials.ca_file.empty() ? "http://" : "https://";
  const std::string url_text = text.find("://") == text.npos ? default_prefix + text : text;
  const auto url = boost::urls::parse_uri(url_text);
  const bool is_https = url && url->scheme_id() == boost::urls::scheme::https;
  if (!url || (!is_https && url->scheme_id() != boost::urls::scheme::http) || url->host().empty() ||
      url->has_userinfo() || url->has_query() || url->path().size() > 1) {
    throw InputError(fmt::format("endpoint {} is not http[s]://HOST:PORT", QuoteValue(text)));
  }
  const uint16_t default_port = is_https ? kDefaultHttpsPort : kDefaultHttpPort;
  // In Boost 1.81, port_number() wraps some values above 65535.
  const uint64_t port = url->has_port() ? ParseUnsigned("port", url->port()) : default_port;
  if (port == 0 || port > UINT16_MAX) {
    throw InputError(fmt::format("endpoint {} has a port outside 1 to 65535", QuoteValue(text)));
  }
  if (is_https && !tls) tls = LoadClientTlsContext(credentials.ca_file);
  return {url->host_address(), static_cast<uint16_t>(port), is_https ? tls : TlsContext(),
          credentials.token,   credentials.ca_file,         credentials.token_file};
}

}  // namespace

std::string Endpoint::ToString() const {
  const bool is_ipv6 = host.find(':') != host.npos;
  return is_ipv6 ? fmt::format("[{}]:{}", host, port) : fmt::format("{}:{}", host, port);
}

void Endpoint::CheckTokenIsProtected() const {
  if (token.empty() || tls || IsLoopbackHost(host)) return;
  throw InputError(fmt::format(
      "endpoint {0} would receive the token in clear text; use https://{0}", ToString()));
}

void Endpoint::ReloadCaFile() try {
  // A second read of a pipe could block.
  if (is_regular_file(ca_file)) tls.SetValue(LoadClientTlsContext(ca_file).GetValue());
} catch (const std::runtime_error&) {
  return;
}

bool Endpoint::ReloadTokenFile() try {
  if (!is_regular_file(token_file)) return false;
  const std::string current_token = ParseToken(ReadTextFile(token_file), token_file.native());
  return std::exchange(token, current_token) != current_token;
} catch (const std::runtime_error&) {
  return false;
}

std::vector<Endpoint> ParseEndpoints(std::string_view list, const ClientCredentials& credentials) {
  TlsContext tls;
  std::vector<Endpoint> endpoints;
  for (size_t start = 0; start <= list.size();) {
    const std::string text(list.substr(start, list.find(',', start) - start));
    endpoints.push_back(ParseEndpoint(boost::trim_copy(text), credentials, tls));
    endpoints.back().CheckTokenIsProtected();
    start += text.size() + 1;
  }
  return endpoints;
}

}  // namespace spantree
