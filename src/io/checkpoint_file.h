// A checkpoint file: a versioned header, a history, its origin, checksummed blocks and an end
// marker. Blocking.
#pragma once

#include "graph/background.h"
#include "graph/ids.h"
#include "io/file_system.h"
#include "wire/history.pb.h"

namespace spantree {

struct CheckpointHeader {
  Epoch epoch;
  Version version;

  friend bool operator==(const CheckpointHeader&, const CheckpointHeader&) = default;
};

// Replaces the file `name` atomically and durably with the blocks that `write_blocks` produces.
// On IoError the previous checkpoint stays, and no temporary file does. (If only the final
// directory sync fails, the new one is visible but not yet durable.) `history` contains the state
// in the blocks.
void WriteCheckpoint(FileSystem& file_system, const std::string& name,
                     const CheckpointHeader& header,
                     const std::function<void(const BlockSink&)>& write_blocks,
                     const wire::History& history = {});

// Removes the temporary files that a crash has left.
void RemoveIncompleteCheckpoints(FileSystem& file_system);

// Throws CorruptionError for a damaged or incomplete file, and for one that was written under
// another name. A later format version is an InputError, which terminates a node instead of making
// it replace the file.
class CheckpointReader {
 public:
  // Returns null if the file does not exist. The header is durable when this returns.
  static std::unique_ptr<CheckpointReader> Open(FileSystem& file_system, const std::string& name);

  // `name` may be a path, and its extension is not compared.
  CheckpointReader(std::shared_ptr<File> file, std::string name);

  const CheckpointHeader& header() const { return header_; }
  // Empty in format version 1.
  const wire::History& history() const { return history_; }
  // True if this is not the file that was written, but a copy. False if it records no origin.
  bool is_copy() const { return is_copy_; }
  // False for the files of the releases 0.1.0 and d7e3101.
  bool has_origin() const { return has_origin_; }
  // True if nothing shows what it is the checkpoint of: it records no origin and has no block.
  // Call it before ReadBlock.
  bool IsUnnamedAndEmpty() const;
  uint64_t file_bytes() const { return file_bytes_; }
  // Of everything read so far.
  uint64_t checksum() const { return checksum_; }
  // Returns nullopt after the last block.
  std::optional<std::string> ReadBlock();

 private:
  // Returns the size of the origin at the end of `first_block`, or 0 if there is none.
  size_t CheckOrigin(const std::string& first_block);
  std::string ReadBytes(uint64_t byte_count);
  [[noreturn]] void ThrowCorruptionError(std::string_view cause) const;

  std::shared_ptr<File> file_;
  std::string name_;
  uint64_t file_bytes_;
  uint64_t offset_ = 0;
  uint64_t checksum_ = 0;  // Of the previous block, or of the header.
  bool is_at_end_ = false;
  bool has_origin_ = false;
  bool is_copy_ = false;
  CheckpointHeader header_;
  wire::History history_;
};

}  // namespace spantree
