// The latest incarnation of each log member, as a function of a log prefix.
//
// An *incarnation* is the position of the entry that activates a member: its admission, or the
// first entry after a recovery election. A member that resumes with a token keeps its incarnation.
// If the node has been active with another disk meanwhile, the log has a later one, and the resumed
// member is *retired*: it may lack what that other boot acknowledged.
//
// A boot that was admitted is never retired, since no other boot of its node runs before it ends.
// Its tokens adopt each later incarnation that its log assigns to the node.
#pragma once

#include <map>

#include "raft/entry.h"

namespace spantree {

class IncarnationTable {
 public:
  IncarnationTable() = default;
  explicit IncarnationTable(const EncodedIncarnations& encoded);

  // False if `command` leaves every table unchanged.
  static bool IsAffectedBy(const wire::LogCommand& command) {
    return command.has_members() || command.has_timeline() || command.has_rejoin();
  }
  // `members` is the list that applies after the entry at `position`.
  void RecordCommand(LogPosition position, const wire::LogCommand& command,
                     const wire::LogMembers& members);
  // Returns a zero position for a node that is no member.
  LogPosition GetLatestIncarnation(NodeId node) const;
  bool IsRetired(NodeId node, LogPosition incarnation) const;
  EncodedIncarnations Encode() const;

 private:
  std::map<NodeId, LogPosition> incarnations_;  // Only of the voters and learners.
};

}  // namespace spantree
