#include "io/checkpoint_file.h"

#include <filesystem>

#include "io/checksum.h"
#include "io/struct_codec.h"
#include "io/temporary_file.h"
#include "wire/checkpoint.pb.h"

namespace spantree {
namespace {

constexpr uint64_t kMagic = 0x54504b434e415053;  // "SPANCKPT"
constexpr uint64_t kFormatVersion = 2;
constexpr uint64_t kFormatVersionWithoutHistory = 1;
constexpr uint64_t kEndMarker = ~uint64_t{0};

// Every format version starts with this, so that an older program can tell it from a damaged file.
struct FileHeader {
  uint64_t magic = kMagic;
  uint64_t format_version = kFormatVersion;
  CheckpointHeader checkpoint;
  uint64_t checksum = 0;
};

struct BlockHeader {
  uint64_t byte_count = 0;  // Or kEndMarker.
  uint64_t checksum = 0;
};

uint64_t ComputeHeaderChecksum(const FileHeader& header) {
  return ComputeChecksum(GetStructBytes(header).substr(0, offsetof(FileHeader, checksum)));
}

// Chained, so that a block is valid only at its own index in its own file.
uint64_t ComputeBlockChecksum(uint64_t previous_checksum, uint64_t byte_count,
                              std::string_view block) {
  return ComputeChecksum(block, previous_checksum ^ byte_count);
}

// A backup holds "slot-0.checkpoint" as "slot-0".
std::string GetStem(const std::string& name) { return std::filesystem::path(name).stem(); }

std::string EncodeOrigin(const std::string& name, const FileIdentity& identity) {
  wire::CheckpointOrigin origin;
  origin.set_stem(GetStem(name));
  origin.set_inode_number(identity.file.inode_number);
  origin.set_birth_time_ns(identity.file.birth_time_ns);
  origin.set_directory_inode_number(identity.directory.inode_number);
  origin.set_directory_birth_time_ns(identity.directory.birth_time_ns);
  origin.set_subvolume_id(identity.subvolume_id);
  return origin.SerializeAsString();
}

void WriteContents(TemporaryFile& file, const std::string& name, const CheckpointHeader& checkpoint,
                   const wire::History& history,
                   const std::function<void(const BlockSink&)>& write_blocks) {
  uint64_t offset = 0;
  const auto append_bytes = [&](std::string_view bytes) {
    file.Write(offset, bytes);
    offset += bytes.size();
  };
  FileHeader header{.checkpoint = checkpoint};
  header.checksum = ComputeHeaderChecksum(header);
  append_bytes(GetStructBytes(header));

  uint64_t checksum = header.checksum;
  const auto append_block = [&](uint64_t byte_count, std::string_view block) {
    checksum = ComputeBlockChecksum(checksum, byte_count, block);
    append_bytes(GetStructBytes(BlockHeader{byte_count, checksum}));
    append_bytes(block);
  };
  const BlockSink sink = [&](std::string_view block) { append_block(block.size(), block); };
  sink(history.SerializeAsString() + EncodeOrigin(name, file.file()->GetIdentity()));
  write_blocks(sink);
  append_block(kEndMarker, "");
}

// Returns null for an unreadable file, which must not prevent its own replacement.
std::shared_ptr<File> TryOpenFile(FileSystem& file_system, const std::string& name) {
  try {
    return file_system.OpenFile(name);
  } catch (const IoError&) {
    return nullptr;
  }
}

}  // namespace

void WriteCheckpoint(FileSystem& file_system, const std::string& name,
                     const CheckpointHeader& header,
                     const std::function<void(const BlockSink&)>& write_blocks,
                     const wire::History& history) {
  TemporaryFile file(file_system, name);
  try {
    WriteContents(file, name, header, history, write_blocks);
    // Its close frees the blocks in steps. The rename would free them at once, and delay the log.
    const std::shared_ptr<File> replaced_file = TryOpenFile(file_system, name);
    file.Commit(name);
  } catch (...) {
    file.Discard();
    throw;
  }
}

void RemoveIncompleteCheckpoints(FileSystem& file_system) {
  for (const std::string& name : file_system.ListFiles()) {
    if (name.ends_with(TemporaryFile::kSuffix)) file_system.RemoveFile(name);
  }
}

std::unique_ptr<CheckpointReader> CheckpointReader::Open(FileSystem& file_system,
                                                         const std::string& name) {
  std::shared_ptr<File> file = file_system.OpenFile(name);
  if (!file) return nullptr;
  // A previous process may have been killed between its rename and its directory sync.
  file_system.SyncDirectory();
  return std::make_unique<CheckpointReader>(std::move(file), name);
}

CheckpointReader::CheckpointReader(std::shared_ptr<File> file, std::string name)
    : file_(std::move(file)), name_(std::move(name)), file_bytes_(file_->GetSize()) {
  const auto header = DecodeStruct<FileHeader>(ReadBytes(sizeof(FileHeader)));
  if (header.magic != kMagic) ThrowCorruptionError("wrong magic number");
  if (header.checksum != ComputeHeaderChecksum(header)) {
    ThrowCorruptionError("header checksum mismatch");
  }
  if (header.format_version != kFormatVersion &&
      header.format_version != kFormatVersionWithoutHistory) {
    throw InputError(fmt::format("file {} has format version {}, but this program reads version {}",
                                 name_, header.format_version, kFormatVersion));
  }
  header_ = header.checkpoint;
  checksum_ = header.checksum;
  if (header.format_version == kFormatVersionWithoutHistory) return;
  std::optional<std::string> block = ReadBlock();
  if (block) block->resize(block->size() - CheckOrigin(*block));
  if (!block || !history_.ParseFromString(*block)) ThrowCorruptionError("invalid history");
}

size_t CheckpointReader::CheckOrigin(const std::string& first_block) {
  wire::CheckpointOrigin origin;
  if (!origin.ParseFromString(first_block) || !origin.has_stem()) return 0;
  if (origin.stem() != GetStem(name_)) {
    ThrowCorruptionError(fmt::format("it was written as {}", origin.stem()));
  }
  const FileIdentity identity{{origin.inode_number(), origin.birth_time_ns()},
                              {origin.directory_inode_number(), origin.directory_birth_time_ns()},
                              origin.subvolume_id()};
  is_copy_ = !file_->GetIdentity().Matches(identity);
  has_origin_ = true;
  return EncodeOrigin(name_, identity).size();
}

bool CheckpointReader::IsUnnamedAndEmpty() const {
  return !has_origin_ && file_bytes_ - offset_ == sizeof(BlockHeader);
}

std::optional<std::string> CheckpointReader::ReadBlock() {
  if (is_at_end_) return std::nullopt;
  const auto header = DecodeStruct<BlockHeader>(ReadBytes(sizeof(BlockHeader)));
  const bool is_end_marker = header.byte_count == kEndMarker;
  std::string block = is_end_marker ? std::string() : ReadBytes(header.byte_count);
  checksum_ = ComputeBlockChecksum(checksum_, header.byte_count, block);
  if (checksum_ != header.checksum) ThrowCorruptionError("block checksum mismatch");
  if (!is_end_marker) return block;
  if (offset_ != file_bytes_) ThrowCorruptionError("data after the end marker");
  is_at_end_ = true;
  return std::nullopt;
}

std::string CheckpointReader::ReadBytes(uint64_t byte_count) {
  // Limited to the file size, so that a damaged length cannot cause a huge allocation.
  std::string bytes;
  if (byte_count <= file_bytes_ - offset_) bytes = file_->Read(offset_, byte_count);
  if (bytes.size() != byte_count) {
    ThrowCorruptionError(fmt::format("expected {} more bytes", byte_count));
  }
  offset_ += byte_count;
  return bytes;
}

void CheckpointReader::ThrowCorruptionError(std::string_view cause) const {
  throw CorruptionError(fmt::format("checkpoint {} is unreadable at offset {} of {}: {}", name_,
                                    offset_, file_bytes_, cause));
}

}  // namespace spantree
