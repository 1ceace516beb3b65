#include "net/segment_count.h"

#include <linux/tcp.h>
#include <netinet/in.h>

namespace spantree {

uint32_t CountReceivedDataSegments(int socket) {
  tcp_info info = {};
  socklen_t info_bytes = sizeof(info);
  getsockopt(socket, IPPROTO_TCP, TCP_INFO, &info, &info_bytes);
  return info.tcpi_data_segs_in;
}

}  // namespace spantree
