// What a log member needs from the rest of the cluster for a recovery election: the voters' own
// disks cannot show that their member list is current. Used on the log's thread.
#pragma once

#include <optional>
#include <span>
#include <string>

#include "io/runtime.h"
#include "wire/placement.pb.h"

namespace spantree {

inline constexpr std::string_view kLostEntriesRemedy =
    "start the log members with their current data directories. If those are lost, restore a "
    "backup into a new cluster, or copy all data directories and accept the loss of acknowledged "
    "writes with `spantree recover`";

inline constexpr std::string_view kRestoredCopyRemedy =
    "a copy may be older than the cluster, so reconnect the other nodes, or start the original "
    "directories. If the copies are current, as after a move to another disk, stop all nodes and "
    "run `spantree recover` on them";

// A recovery election for which enough voters have granted their pre-vote.
struct RecoveryAttempt {
  uint64_t boots_hash = 0;          // Of the voters' boot nonces.
  uint64_t last_version = 0;        // In the candidate's log.
  uint64_t term = 0;                // The candidate's.
  bool proves_member_list = false;  // As in RecoverySummary.
};

class RecoveryAuthority {
 public:
  virtual ~RecoveryAuthority() = default;

  // Returns what the election waits for and the remedy, or nullopt once the node's Witness has the
  // evidence of enough nodes. Call it again until then.
  virtual std::optional<std::string> FindObstacle(const RecoveryAttempt& attempt) = 0;
  // The list in the newest cluster map.
  virtual wire::LogMembers GetKnownMembers() const = 0;
  // True while this node runs from a copy of its data directory that no leader has confirmed.
  virtual bool IsRestoredCopy() const { return false; }
  // For messages to the operator.
  virtual std::string DescribeNodes(std::span<const NodeId> nodes) const = 0;
};

}  // namespace spantree
