#include "net/frame.h"

#include <gtest/gtest.h>

#include "io/struct_codec.h"

namespace spantree {
namespace {

std::string FlipBit(std::string bytes, size_t bit_index) {
  bytes[bit_index / 8] ^= static_cast<char>(1 << bit_index % 8);
  return bytes;
}

std::string EncodeErrorFrame(const std::string& text) {
  wire::Message message;
  message.mutable_error()->set_message(text);
  EXPECT_GT(message.ByteSizeLong(), 0);
  const Frame frame = EncodeFrame(message);
  return {frame.bytes.get(), frame.byte_count};
}

TEST(FrameTest, HandshakeRoundTripsAndDetectsEveryFlippedBit) {
  const Handshake handshake{7, 8, {3, ServiceKind::kShard}, {4, ServiceKind::kGateway}, {6, 9}};
  const std::string bytes = EncodeHandshake(handshake);
  EXPECT_EQ(DecodeHandshake(bytes), handshake);
  for (size_t bit_index = 0; bit_index < 8 * bytes.size(); ++bit_index) {
    EXPECT_THROW(DecodeHandshake(FlipBit(bytes, bit_index)), ProtocolError) << bit_index;
  }
}

TEST(FrameTest, HandshakeWithOneProtocolVersionHasTheLayoutOfEarlierReleases) {
  EXPECT_EQ(DecodeStruct<uint64_t>(EncodeHandshake({.protocols = {4, 4}}).substr(8, 8)), 4);
}

TEST(FrameTest, MessageRoundTripsAndDetectsEveryFlippedBit) {
  const std::string bytes = EncodeErrorFrame("text");
  EXPECT_EQ(GetFrameBytes(bytes), bytes.size());
  EXPECT_EQ(DecodeFrame(bytes).error().message(), "text");
  for (size_t bit_index = 0; bit_index < 8 * bytes.size(); ++bit_index) {
    const std::string damaged = FlipBit(bytes, bit_index);
    EXPECT_THROW(DecodeFrame(damaged.substr(0, GetFrameBytes(damaged))), ProtocolError)
        << bit_index;
  }
}

TEST(FrameTest, ErrorTextNeedNotBeUtf8) {
  const std::string text = "cannot read /data/K\xf6ln/slot-0.checkpoint";
  EXPECT_EQ(DecodeFrame(EncodeErrorFrame(text)).error().message(), text);
}

}  // namespace
}  // namespace spantree
