#include "net/frame.h"

#include "io/checksum.h"
#include "io/struct_codec.h"

namespace spantree {
namespace {

constexpr uint64_t kMagic = 0x455249574e415053;  // "SPANWIRE"

struct EncodedAddress {
  uint32_t node = 0;
  uint32_t service = 0;
};

// Every release has this layout. To those before 0.2.0, the two protocol fields are one version.
struct EncodedHandshake {
  uint64_t magic = kMagic;
  uint32_t min_protocol_version = 0;
  uint32_t later_protocol_count = 0;
  uint64_t cluster_id = 0;
  uint64_t boot_id = 0;
  EncodedAddress source;
  EncodedAddress destination;
  uint64_t checksum = 0;
};
static_assert(sizeof(EncodedHandshake) == Handshake::kEncodedBytes);

struct FrameHeader {
  uint32_t message_bytes = 0;
  // Validates the length at once. A damaged one would leave the receiver waiting for more data.
  uint32_t inverted_message_bytes = 0;
  uint64_t checksum = 0;
};

uint64_t ComputeHandshakeChecksum(const EncodedHandshake& encoded) {
  return ComputeChecksum(GetStructBytes(encoded).substr(0, offsetof(EncodedHandshake, checksum)));
}

EncodedAddress EncodeAddress(Address address) {
  return {address.node, static_cast<uint32_t>(address.service)};
}

Address DecodeAddress(EncodedAddress encoded) {
  if (encoded.service > static_cast<uint32_t>(ServiceKind::kMonitor)) {
    throw ProtocolError(fmt::format("unknown service {}", encoded.service));
  }
  return {encoded.node, static_cast<ServiceKind>(encoded.service)};
}

}  // namespace

std::string EncodeHandshake(const Handshake& handshake) {
  const ProtocolRange& protocols = handshake.protocols;
  EncodedHandshake encoded{.min_protocol_version = protocols.min_version,
                           .later_protocol_count = protocols.max_version - protocols.min_version,
                           .cluster_id = handshake.cluster_id,
                           .boot_id = handshake.boot_id,
                           .source = EncodeAddress(handshake.source),
                           .destination = EncodeAddress(handshake.destination)};
  encoded.checksum = ComputeHandshakeChecksum(encoded);
  return std::string(GetStructBytes(encoded));
}

Handshake DecodeHandshake(std::string_view bytes) {
  const auto encoded = DecodeStruct<EncodedHandshake>(bytes);
  if (encoded.magic != kMagic) throw ProtocolError("the sender is not a spantree node");
  if (encoded.checksum != ComputeHandshakeChecksum(encoded)) {
    throw ProtocolError("handshake checksum mismatch");
  }
  return {
      encoded.cluster_id,
      encoded.boot_id,
      DecodeAddress(encoded.source),
      DecodeAddress(encoded.destination),
      {encoded.min_protocol_version, encoded.min_protocol_version + encoded.later_protocol_count}};
}

Frame EncodeFrame(const wire::Message& message) {
  const auto message_bytes = static_cast<uint32_t>(message.GetCachedSize());
  const size_t frame_bytes = sizeof(FrameHeader) + message_bytes;
  Frame frame{std::make_unique_for_overwrite<char[]>(frame_bytes), frame_bytes};
  char* const payload = frame.bytes.get() + sizeof(FrameHeader);
  message.SerializeWithCachedSizesToArray(reinterpret_cast<uint8_t*>(payload));
  const FrameHeader header{message_bytes, ~message_bytes,
                           ComputeChecksum({payload, message_bytes})};
  std::memcpy(frame.bytes.get(), &header, sizeof(header));
  return frame;
}

size_t GetFrameBytes(std::string_view bytes) {
  if (bytes.size() < sizeof(FrameHeader)) return sizeof(FrameHeader);
  const auto header = DecodeStruct<FrameHeader>(bytes);
  if (header.message_bytes != ~header.inverted_message_bytes ||
      header.message_bytes > kMaxMessageBytes) {
    throw ProtocolError(fmt::format("invalid message length {}", header.message_bytes));
  }
  return sizeof(FrameHeader) + header.message_bytes;
}

wire::Message DecodeFrame(std::string_view frame) {
  const std::string_view payload = frame.substr(sizeof(FrameHeader));
  if (DecodeStruct<FrameHeader>(frame).checksum != ComputeChecksum(payload)) {
    throw ProtocolError(fmt::format("checksum mismatch in a message of {} bytes", payload.size()));
  }
  wire::Message message;
  if (!message.ParseFromArray(payload.data(), static_cast<int>(payload.size()))) {
    throw ProtocolError(fmt::format("cannot parse a message of {} bytes", payload.size()));
  }
  return message;
}

}  // namespace spantree
