// The files from which a restarted node learns its id, its peers and its history.
#pragma once

#include <optional>

#include "graph/ids.h"
#include "io/runtime.h"

namespace spantree {

// What a node knows at its start.
struct Membership {
  NodeId node = 0;
  wire::Placement placement;
  wire::History history;
  bool is_confirmed = false;                       // As in Witness.
  bool is_founder = false;                         // As in NodeContext.
  Version checkpoint_version;                      // The same.
  bool is_restored_copy = false;                   // The same.
  std::optional<uint64_t> first_release_revision;  // The same.
  std::string outages;                             // As in NodeStatusStore.
};

// All of these block.

// Returns nullopt if both copies are absent or damaged: the seeds can replace them. Throws IoError
// if a read fails and the other copy is unusable too.
std::optional<Membership> ReadMembership(FileSystem& file_system);
// Merges the history of each intact checkpoint file in a service's directory into `membership`.
void MergeStoredHistories(FileSystem& file_system, Membership& membership);
// They throw IoError unless a start can read both copies of the membership, or the history.
void VerifyMembershipFiles(FileSystem& file_system);
void VerifyHistoryFile(FileSystem& file_system);

// Atomic and durable. They throw IoError.
void WriteMembership(FileSystem& file_system, const Membership& membership);
// `is_restored_copy` makes the next start treat the directory as a copy, although this file is
// none.
void WriteHistoryFile(FileSystem& file_system, const wire::History& history, bool is_restored_copy);
void WriteOutageFile(FileSystem& file_system, const std::string& outages);

}  // namespace spantree
