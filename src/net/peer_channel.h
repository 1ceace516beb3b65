// Carries the messages between the local service and one other. It connects on demand, never
// blocks, and drops messages when the peer is unreachable or does not read. Used on one reactor's
// thread, and destroyed after the reactor has stopped.
//
// Both directions share the connection that the higher address opened, so that TCP acknowledgements
// travel with messages. The lower address uses a connection of its own only while it has no such
// connection.
//
// No frame starts on a connection that has a certificate which this node has replaced, so the peer
// may stop trusting that certificate without losing a message.
#pragma once

#include <deque>
#include <optional>

#include "net/address_book.h"
#include "net/connector.h"
#include "net/peer_connection.h"

namespace spantree {

// While this much is queued for one destination, further messages to it are dropped.
inline constexpr size_t kMaxQueuedBytes = 128 << 20;

class PeerChannel {
 public:
  // `handshake` leads from `local` to the peer.
  PeerChannel(Reactor& reactor, LocalEndpoint& local, const AddressBook& peers,
              const Handshake& handshake);

  void Send(const wire::Message& message);
  // Takes a connection that the peer opened in its boot `boot_id`.
  void AdoptConnection(SocketStream stream, uint64_t boot_id);
  // The time since data was last sent or received, or the maximum if there is no connection.
  Duration GetIdleDuration() const;
  void CloseConnections();

 private:
  struct QueuedFrame {
    Frame frame;
    TimePoint enqueue_time;
  };

  bool PrefersAcceptedConnection() const {
    return handshake_.source < handshake_.destination ||
           handshake_.destination.node >= kFirstTemporaryId;
  }
  // Such a channel makes one connection attempt per message: all joining nodes contact one seed.
  bool IsToAlias() const { return handshake_.destination.node >= kFirstAliasId; }
  std::shared_ptr<PeerConnection> StartConnection(SocketStream stream);
  void HandleConnected(SocketStream stream);
  // Also drops the message that is partly written to it. Queued messages use another connection.
  void CloseConnection(PeerConnection* connection);
  // No further frame starts on it, but those in transit in both directions arrive.
  void RetireConnection(std::shared_ptr<PeerConnection> connection);
  void CloseWhenDrained(const std::weak_ptr<PeerConnection>& weak_connection);
  // Retires or closes it if a reload has replaced one of its certificates. Null is ignored.
  void CheckCertificates(const std::shared_ptr<PeerConnection>& connection);
  // Whether the writer holds encrypted frames that its socket has not taken.
  bool HasUnsentBytes() const { return writer_ != nullptr && writer_->stream().HasUnsentBytes(); }
  bool IsWriterRetired() const {
    return writer_ != nullptr && writer_ != initiated_.get() && writer_ != accepted_.get();
  }
  // Null if there is no connection.
  PeerConnection* SelectWriter();
  void WriteFrames();
  void ConsumeBytes(size_t byte_count);
  void PopFrame();
  void ScheduleCheck();
  void CheckConnection();

  Reactor& reactor_;
  LocalEndpoint& local_;
  const Handshake handshake_;
  Connector connector_;
  std::shared_ptr<PeerConnection> initiated_;
  std::shared_ptr<PeerConnection> accepted_;
  std::vector<std::shared_ptr<PeerConnection>> retired_connections_;
  std::optional<uint64_t> peer_boot_id_;
  PeerConnection* writer_ = nullptr;  // One of these. It changes only between frames.
  Lifetime writer_lifetime_;

  std::deque<QueuedFrame> queue_;
  size_t queued_bytes_ = 0;
  size_t written_bytes_ = 0;  // Of the first queued frame.
  bool is_batching_ = false;  // A write will follow the current handler.
  bool is_socket_full_ = false;
  bool is_check_scheduled_ = false;
};

}  // namespace spantree
