// Resolves a host name without making its caller, or the lookup of another name, wait for a name
// server that does not answer. getaddrinfo cannot be cancelled, so it runs on a detached thread, of
// which the process has at most one per name.
#pragma once

// Asio 1.81 uses std::exchange without including <utility>.
#include <utility>

#include <boost/asio/awaitable.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/posix/stream_descriptor.hpp>

namespace spantree {

// `addresses` is not empty unless `error` is set.
struct HostAddresses {
  boost::system::error_code error;
  std::vector<boost::asio::ip::address> addresses;
};

class HostLookup {
 public:
  explicit HostLookup(boost::asio::io_context& io_context) : completion_event_(io_context) {}

  // `host` may be a numeric address. While a lookup is overdue, the previous addresses are used.
  boost::asio::awaitable<HostAddresses> ResolveHost(std::string host);
  // A pending ResolveHost fails. Its lookup continues for the next call.
  void CancelWait();

 private:
  boost::asio::posix::stream_descriptor completion_event_;
};

}  // namespace spantree
