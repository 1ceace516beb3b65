#include "cluster/control/membership_file.h"

#include <array>

#include "io/checkpoint_file.h"
#include "io/struct_codec.h"
#include "log/history_merge.h"

namespace spantree {
namespace {

// Two copies, since no seed can replace the file of a node that is the only seed.
constexpr std::array kMembershipFileNames = {"membership", "membership-copy"};
constexpr const char* kHistoryFileName = "history";
constexpr const char* kOutageFileName = "outages";

// Without the file, the replacement timeouts start again.
std::string ReadOutageFile(FileSystem& file_system) {
  try {
    const auto reader = CheckpointReader::Open(file_system, kOutageFileName);
    return reader ? reader->ReadBlock().value_or("") : "";
  } catch (const IoError&) {
    return "";
  }
}

std::optional<Membership> ReadMembershipFile(FileSystem& file_system, const char* name) {
  try {
    const auto reader = CheckpointReader::Open(file_system, name);
    if (!reader) return std::nullopt;
    const std::string node_bytes = reader->ReadBlock().value_or("");
    Membership membership{
        .history = reader->history(), .is_confirmed = true, .is_restored_copy = reader->is_copy()};
    if (node_bytes.size() != sizeof(NodeId) ||
        !membership.placement.ParseFromString(reader->ReadBlock().value_or(""))) {
      return std::nullopt;
    }
    membership.node = DecodeStruct<NodeId>(node_bytes);
    if (const auto block = reader->ReadBlock(); block && block->size() == sizeof(uint64_t)) {
      membership.first_release_revision = DecodeStruct<uint64_t>(*block);
    } else if (reader->history().cluster_id() == 0) {
      membership.first_release_revision = membership.placement.revision();
    }
    membership.outages = ReadOutageFile(file_system);
    return membership;
  } catch (const CorruptionError&) {
    return std::nullopt;
  }
}

void VerifyFile(FileSystem& file_system, const char* name) {
  const std::shared_ptr<File> file = file_system.OpenFile(name);
  if (!file) throw CorruptionError(fmt::format("{} is missing", name));
  for (CheckpointReader reader(file, name); reader.ReadBlock();) continue;
}

}  // namespace

std::optional<Membership> ReadMembership(FileSystem& file_system) {
  std::exception_ptr read_error;
  for (const char* name : kMembershipFileNames) {
    try {
      if (auto membership = ReadMembershipFile(file_system, name)) return membership;
    } catch (const IoError&) {
      read_error = std::current_exception();
    }
  }
  if (read_error) std::rethrow_exception(read_error);
  return std::nullopt;
}

void MergeStoredHistories(FileSystem& file_system, Membership& membership) {
  for (const std::string& name : file_system.ListFiles()) {
    if (name != kHistoryFileName && !name.ends_with(".checkpoint")) continue;
    try {
      CheckpointReader reader(file_system.OpenFile(name), name);
      if (name == kHistoryFileName && (reader.is_copy() || reader.ReadBlock())) {
        membership.is_restored_copy = true;
      }
      if (reader.history().timelines().empty()) {
        membership.checkpoint_version =
            std::max(membership.checkpoint_version, reader.header().version);
      }
      if (reader.history().cluster_id() != membership.placement.cluster_id()) continue;
      // An older file must be extended to this node's own history, not to the one that supersedes
      // it.
      wire::History own_history = reader.history();
      own_history.clear_superseded_by();
      (name == kHistoryFileName ? MergeOwnHistory : MergeHistory)(membership.history, own_history);
      MergeHistory(membership.history, reader.history());
    } catch (const IoError&) {
      // The node may have forgotten evidence that it has reported as stored.
      if (name == kHistoryFileName) membership.is_confirmed = false;
    }
  }
}

void VerifyMembershipFiles(FileSystem& file_system) {
  for (const char* name : kMembershipFileNames) VerifyFile(file_system, name);
}

void VerifyHistoryFile(FileSystem& file_system) { VerifyFile(file_system, kHistoryFileName); }

void WriteMembership(FileSystem& file_system, const Membership& membership) {
  RemoveIncompleteCheckpoints(file_system);
  const auto write_blocks = [&](const BlockSink& sink) {
    sink(std::string(GetStructBytes(membership.node)));
    sink(membership.placement.SerializeAsString());
    if (const auto& revision = membership.first_release_revision) sink(GetStructBytes(*revision));
  };
  for (const char* name : kMembershipFileNames) {
    WriteCheckpoint(file_system, name, {}, write_blocks, membership.history);
  }
}

void WriteHistoryFile(FileSystem& file_system, const wire::History& history,
                      bool is_restored_copy) {
  const auto write_blocks = [&](const BlockSink& sink) {
    if (is_restored_copy) sink("restored copy");
  };
  WriteCheckpoint(file_system, kHistoryFileName, {}, write_blocks, history);
}

void WriteOutageFile(FileSystem& file_system, const std::string& outages) {
  WriteCheckpoint(file_system, kOutageFileName, {}, [&](const BlockSink& sink) { sink(outages); });
}

}  // namespace spantree
