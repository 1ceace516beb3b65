#include "security/hosts.h"

#include <arpa/inet.h>
#include <strings.h>

namespace spantree {

bool IsIpAddress(const std::string& host) {
  in6_addr address = {};
  return inet_pton(AF_INET, host.c_str(), &address) == 1 ||
         inet_pton(AF_INET6, host.c_str(), &address) == 1;
}

bool IsLoopbackHost(const std::string& host) {
  if (in_addr address = {}; inet_pton(AF_INET, host.c_str(), &address) == 1) {
    return ntohl(address.s_addr) >> IN_CLASSA_NSHIFT == IN_LOOPBACKNET;
  }
  return host == "::1" || strcasecmp(host.c_str(), "localhost") == 0;
}

}  // namespace spantree
