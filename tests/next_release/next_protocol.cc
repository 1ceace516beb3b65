// Turns `spantree` into a later release, which also supports the next protocol version. While that
// is active, it encodes the bodies of its messages and the blocks of its replicas' checkpoints in a
// way that `spantree` cannot read.
//
// The linker's --wrap option sends the calls of each function below to its wrapper.
#include "io/checkpoint_file.h"
#include "io/protocol_version.h"
#include "net/frame.h"

// clang-format off
#define GET_SUPPORTED_PROTOCOLS_SYMBOL "_ZN8spantree21GetSupportedProtocolsEv"
#define RAISE_VERSION_SYMBOL "_ZN8spantree13ProtocolState12RaiseVersionEj"
#define ENCODE_FRAME_SYMBOL "_ZN8spantree11EncodeFrameERKNS_4wire7MessageE"
#define DECODE_FRAME_SYMBOL "_ZN8spantree11DecodeFrameESt17basic_string_viewIcSt11char_traitsIcEE"
#define WRITE_CHECKPOINT_SYMBOL "_ZN8spantree15WriteCheckpointERNS_10FileSystemERKNSt7__cxx1112basic_stringIcSt11char_traitsIcESaIcEEERKNS_16CheckpointHeaderERKSt8functionIFvRKSD_IFvSt17basic_string_viewIcS5_EEEEERKNS_4wire7HistoryE"
#define READ_BLOCK_SYMBOL "_ZN8spantree16CheckpointReader9ReadBlockB5cxx11Ev"
// clang-format on

namespace spantree {

decltype(GetSupportedProtocols) GetRealProtocols asm("__real_" GET_SUPPORTED_PROTOCOLS_SYMBOL);
decltype(GetSupportedProtocols) GetNextProtocols asm("__wrap_" GET_SUPPORTED_PROTOCOLS_SYMBOL);
void RaiseRealVersion(ProtocolState* state, uint32_t version) asm("__real_" RAISE_VERSION_SYMBOL);
decltype(RaiseRealVersion) RaiseNextVersion asm("__wrap_" RAISE_VERSION_SYMBOL);
decltype(EncodeFrame) EncodeRealFrame asm("__real_" ENCODE_FRAME_SYMBOL);
decltype(EncodeFrame) EncodeNextFrame asm("__wrap_" ENCODE_FRAME_SYMBOL);
decltype(DecodeFrame) DecodeRealFrame asm("__real_" DECODE_FRAME_SYMBOL);
decltype(DecodeFrame) DecodeNextFrame asm("__wrap_" DECODE_FRAME_SYMBOL);
decltype(WriteCheckpoint) WriteRealCheckpoint asm("__real_" WRITE_CHECKPOINT_SYMBOL);
decltype(WriteCheckpoint) WriteNextCheckpoint asm("__wrap_" WRITE_CHECKPOINT_SYMBOL);
std::optional<std::string> ReadRealBlock(CheckpointReader* reader) asm("__real_" READ_BLOCK_SYMBOL);
decltype(ReadRealBlock) ReadNextBlock asm("__wrap_" READ_BLOCK_SYMBOL);

namespace {

// test_rolling_upgrade.py searches files and traffic for it.
constexpr std::string_view kMarker = "encoded with the next protocol version";

std::atomic<const ProtocolState*> node_protocol = nullptr;

bool IsNextVersion(uint32_t version) { return version > GetRealProtocols().max_version; }

}  // namespace

ProtocolRange GetNextProtocols() {
  return {GetRealProtocols().min_version, GetRealProtocols().max_version + 1};
}

// A node calls it before any service starts.
void RaiseNextVersion(ProtocolState* state, uint32_t version) {
  node_protocol = state;
  RaiseRealVersion(state, version);
}

// The envelope and the join protocol are the same in all versions.
Frame EncodeNextFrame(const wire::Message& message) {
  if (!IsNextVersion(message.stamp().protocol_version()) || message.cluster().has_membership() ||
      !(message.has_log() || message.has_cluster())) {
    return EncodeRealFrame(message);
  }
  wire::Message envelope = message;
  envelope.mutable_error()->set_message(std::string(kMarker) + message.SerializeAsString());
  std::ignore = envelope.ByteSizeLong();
  return EncodeRealFrame(envelope);
}

wire::Message DecodeNextFrame(std::string_view frame) {
  wire::Message message = DecodeRealFrame(frame);
  if (message.error().message().starts_with(kMarker) &&
      !message.ParseFromString(message.error().message().substr(kMarker.size()))) {
    throw ProtocolError("cannot parse a message of the next protocol version");
  }
  return message;
}

void WriteNextCheckpoint(FileSystem& file_system, const std::string& name,
                         const CheckpointHeader& header,
                         const std::function<void(const BlockSink&)>& write_blocks,
                         const wire::History& history) {
  const ProtocolState* protocol = node_protocol;
  if (!name.ends_with(".checkpoint") || protocol == nullptr ||
      !IsNextVersion(protocol->active_version())) {
    return WriteRealCheckpoint(file_system, name, header, write_blocks, history);
  }
  const auto write_marked_blocks = [&](const BlockSink& sink) {
    write_blocks([&](std::string_view block) { sink(std::string(kMarker).append(block)); });
  };
  WriteRealCheckpoint(file_system, name, header, write_marked_blocks, history);
}

std::optional<std::string> ReadNextBlock(CheckpointReader* reader) {
  std::optional<std::string> block = ReadRealBlock(reader);
  if (block && block->starts_with(kMarker)) block->erase(0, kMarker.size());
  return block;
}

}  // namespace spantree
