// One slot's part in Borůvka's algorithm over the certificates of several slots, the *members*. A
// state machine without I/O; messages may be duplicated and reordered.
//
// In each step a member sends its lightest link at each group of fragments to that group's owner.
// The owners send the winners to all, and every member unites the same groups. A link within a
// group that has not won is the heaviest on a cycle, and is discarded.
//
// The merge only filters: a link of the members' spanning forest always stays with its own member.
// So any member may stop at any time, and no result depends on another member's.
#pragma once

#include <map>
#include <optional>

#include "graph/fragments.h"
#include "wire/cluster.pb.h"

namespace spantree {

class CertificateMerge {
 public:
  struct Message {
    uint32_t destination_rank = 0;
    wire::MergeStep body;
  };

  CertificateMerge(uint32_t rank, uint32_t member_count, uint32_t fragment_count,
                   std::vector<CrossingLink> certificate);

  void HandleMessage(wire::MergeStep message);
  // Includes those to this member.
  std::vector<Message> TakeMessages() { return std::exchange(output_, {}); }

  // True once the members have at most about 1.5 links per fragment in all.
  bool IsFinished() const;
  // The links of the certificate that have not been discarded, in LinkKey order.
  std::vector<CrossingLink> GetRemainingLinks() const;

 private:
  static constexpr uint32_t kNone = UINT32_MAX;

  struct OpenLink {
    uint32_t index = 0;  // In certificate_.
    uint32_t group_a = 0;
    uint32_t group_b = 0;
  };
  struct Proposal {
    uint32_t index = kNone;  // In certificate_.
    uint32_t target = 0;     // The group at the link's other end.
  };
  struct GroupRange {
    uint32_t first = 0;
    uint32_t count = 0;
  };
  using ContentByRank = std::map<uint32_t, std::string>;

  GroupRange GetOwnedGroups(uint32_t rank) const;
  void AddMessage(uint32_t destination_rank, std::string content);
  void SendProposals();
  std::string EncodeProposals(GroupRange range) const;
  void SendWinners(const ContentByRank& proposals);
  void ApplyWinners(const ContentByRank& winners);

  const uint32_t rank_;
  const uint32_t member_count_;
  const uint32_t fragment_count_;
  std::vector<CrossingLink> certificate_;  // In LinkKey order.
  std::vector<bool> is_discarded_;
  std::vector<OpenLink> open_links_;  // Those between two groups, in LinkKey order.
  uint32_t group_count_;
  std::vector<Proposal> proposals_;  // By group.
  // Two per step: proposals, then winners. A round ends with a message from every member.
  uint32_t round_ = 0;
  std::map<uint32_t, ContentByRank> received_by_round_;
  std::vector<Message> output_;
};

}  // namespace spantree
