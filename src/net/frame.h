// The byte format of a connection between two services: one Handshake from the side that
// connected, then frames in both directions.
#pragma once

#include <memory>
#include <stdexcept>

#include "io/protocol_version.h"
#include "io/runtime.h"

namespace spantree {

inline constexpr size_t kMaxMessageBytes = 256 << 20;

// The received bytes are malformed or not meant for this node. The connection is closed.
class ProtocolError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

struct Handshake {
  static constexpr size_t kEncodedBytes = 56;

  uint64_t cluster_id = 0;  // On a connection, XORed with the generation id.
  uint64_t boot_id = 0;     // Of the source; different after every restart.
  Address source;
  Address destination;
  ProtocolRange protocols;  // Those that the source supports.

  friend bool operator==(const Handshake&, const Handshake&) = default;
};

std::string EncodeHandshake(const Handshake& handshake);
// Throws ProtocolError.
Handshake DecodeHandshake(std::string_view bytes);

// Not a std::string, which would be zero-filled before it is written.
struct Frame {
  std::unique_ptr<char[]> bytes;
  size_t byte_count = 0;
};

// Requires message.ByteSizeLong() to have been called and to be at most kMaxMessageBytes.
Frame EncodeFrame(const wire::Message& message);
// The size of the frame that `bytes` starts with, or of a frame header if `bytes` is shorter than
// that. Throws ProtocolError.
size_t GetFrameBytes(std::string_view bytes);
// Throws ProtocolError.
wire::Message DecodeFrame(std::string_view frame);

}  // namespace spantree
