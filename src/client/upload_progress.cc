#include "client/upload_progress.h"

// Asio's <netinet/tcp.h> lacks tcpi_bytes_acked, and conflicts with this header.
#include <linux/tcp.h>
#include <netinet/in.h>

namespace spantree {

UploadProgress GetUploadProgress(int socket) {
  tcp_info info = {};
  socklen_t info_bytes = sizeof(info);
  ::getsockopt(socket, IPPROTO_TCP, TCP_INFO, &info, &info_bytes);
  return {info.tcpi_bytes_acked, std::chrono::milliseconds(info.tcpi_last_ack_recv)};
}

}  // namespace spantree
