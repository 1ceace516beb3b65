#include "raft/incarnation_table.h"

#include "raft/members.h"

namespace spantree {

IncarnationTable::IncarnationTable(const EncodedIncarnations& encoded) {
  for (const wire::MemberIncarnation& incarnation : encoded) {
    incarnations_[incarnation.node()] = DecodePosition(incarnation.position());
  }
}

void IncarnationTable::RecordCommand(LogPosition position, const wire::LogCommand& command,
                                     const wire::LogMembers& members) {
  if (!IsAffectedBy(command)) return;
  if (command.has_timeline()) incarnations_.clear();
  if (command.has_rejoin()) incarnations_[command.rejoin().node()] = position;
  std::erase_if(incarnations_, [&](const auto& item) { return !IsLogMember(members, item.first); });
  // The list that adds a node retires the incarnations of its earlier memberships.
  for (const NodeId node : ListLogMembers(members)) incarnations_.try_emplace(node, position);
}

LogPosition IncarnationTable::GetLatestIncarnation(NodeId node) const {
  const auto latest = incarnations_.find(node);
  return latest == incarnations_.end() ? LogPosition() : latest->second;
}

bool IncarnationTable::IsRetired(NodeId node, LogPosition incarnation) const {
  return GetLatestIncarnation(node) > incarnation;
}

EncodedIncarnations IncarnationTable::Encode() const {
  EncodedIncarnations encoded;
  for (const auto& [node, position] : incarnations_) {
    wire::MemberIncarnation& incarnation = *encoded.Add();
    incarnation.set_node(node);
    *incarnation.mutable_position() = EncodePosition(position);
  }
  return encoded;
}

}  // namespace spantree
