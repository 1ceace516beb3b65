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
  bool is_confirmed = false;   // As in Witness.
  bool is_founder = false;     // As in NodeContext.
  Version checkpoint_version;  // The same.
};

// All of these block.

// Returns nullopt if both copies are absent or damaged: the seeds can replace them.
std::optional<Membership> ReadMembership(FileSystem& file_system);
// Merges the history of each intact checkpoint file in a service's directory into `membership`.
void MergeStoredHistories(FileSystem& file_system, Membership& membership);

// Atomic and durable. They throw IoError.
void WriteMembership(FileSystem& file_system, const Membership& membership);
void WriteHistoryFile(FileSystem& file_system, const wire::History& history);

}  // namespace spantree
