// One TCP connection between two services, after its handshake. It reads frames on the thread of
// the local service. Its pending read keeps it alive until it is closed or the reactor is
// destroyed.
//
// A large message on a slow link delays all later ones, including heartbeats. While its bytes
// arrive, the service receives a wire::TransferProgress at regular intervals.
#pragma once

#include <optional>
#include <utility>

#include <boost/asio/ip/tcp.hpp>
#include <boost/beast/core/flat_buffer.hpp>

#include "net/frame.h"
#include "security/socket_stream.h"

namespace spantree {

// The local service of a connection. It outlives the reactor's thread.
struct LocalEndpoint {
  Address address;
  TlsContext tls;  // Null for plaintext connections.
  std::function<uint64_t()> get_generation_id;
  std::unique_ptr<Service> service;
  NetworkCounters counters;
};

class PeerConnection : public std::enable_shared_from_this<PeerConnection> {
 public:
  // `on_failure` runs when a read fails or is malformed, unless Close was called before.
  PeerConnection(SocketStream stream, LocalEndpoint& local, Address peer,
                 std::function<void(PeerConnection&)> on_failure);

  void Start();
  // Discards unsent data.
  void Close() { socket().close(); }

  boost::asio::ip::tcp::socket& socket() { return stream_.socket(); }
  SocketStream& stream() { return stream_; }
  bool has_received_data() const { return has_received_data_; }

 private:
  std::string_view GetBufferedBytes() const;
  boost::asio::mutable_buffer PrepareBuffer();
  // Space for bytes from the socket.
  boost::asio::mutable_buffer PrepareInput();
  void CommitInput(size_t byte_count);
  void StartRead();
  void HandleRead(boost::system::error_code error, size_t byte_count, size_t buffer_bytes);
  void HandleBytes(size_t byte_count, size_t buffer_bytes);
  void DispatchMessages(size_t new_byte_count);
  void ReportProgress();

  SocketStream stream_;
  LocalEndpoint& local_;
  const Address peer_;
  const std::function<void(PeerConnection&)> on_failure_;
  boost::beast::flat_buffer buffer_;  // Between handlers, less than one frame.
  bool has_received_data_ = false;
  std::optional<TimePoint> next_progress_time_;  // Set while every read ends inside a frame.
};

}  // namespace spantree
