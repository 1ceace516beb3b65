// Asks the nodes of the cluster map before a recovery election. The stamps of their replies carry
// their evidence to this node's Witness. Runs on the log's thread.
//
// Each step of a member change is stored by a majority of the established nodes before the next
// (witness_table.h). The census hears so many nodes that one of that majority is among them even if
// some run from old disks. Nodes that the map lacks can only be listened for.
#pragma once

#include <map>
#include <set>

#include "cluster/topology/cluster_map.h"
#include "io/lifetime.h"
#include "io/rpc.h"
#include "log/recovery_authority.h"

namespace spantree {

// Of the notices to the founding seeds and to all past and present log members.
inline constexpr Duration kNoticeInterval = std::chrono::milliseconds(500);
inline constexpr Duration kListeningDuration = 3 * kNoticeInterval;

// Returns how many confirmed nodes must answer unless all `node_count` nodes do.
size_t GetCensusQuorum(size_t node_count, size_t max_lost_disk_count, bool proves_member_list);

class Census : public RecoveryAuthority {
 public:
  Census(Rpc& rpc, NodeContext& context) : rpc_(rpc), context_(context) {}

  std::optional<std::string> FindObstacle(const RecoveryAttempt& attempt) override;
  wire::LogMembers GetKnownMembers() const override {
    return context_.map.GetPlacement()->log_members();
  }
  bool IsRestoredCopy() const override { return context_.IsUnconfirmedCopy(); }
  std::string DescribeNodes(std::span<const NodeId> nodes) const override;

 private:
  // Answers count only if they were requested after every voter had started.
  struct Round {
    uint64_t boots_hash = 0;
    bool is_first_election = false;
    std::map<NodeId, bool> is_confirmed;  // Of the nodes that have answered.
    std::set<NodeId> restored_copies;     // Those of them that run from an unconfirmed copy.
    uint64_t checkpoint_version = 0;      // The highest in an answer.
    TimePoint next_request_time;
    Lifetime lifetime;
  };

  TimePoint GetTime() const { return rpc_.runtime().GetTime(); }
  void SendRequests(const wire::Placement& placement);
  // Considers the nodes below `id_limit`.
  std::optional<std::string> FindMissingNodes(const wire::Placement& placement, NodeId id_limit,
                                              bool proves_member_list) const;

  Rpc& rpc_;
  NodeContext& context_;
  const TimePoint start_time_ = GetTime();
  std::optional<Round> round_;
};

}  // namespace spantree
