#include "cluster/slot/certificate_merge.h"

#include "graph/check.h"
#include "graph/link_codec.h"
#include "graph/parallel_for.h"

namespace spantree {
namespace {

// A group without a link is its own target.
template <class GetTarget>
void WriteTargets(uint32_t first_group, uint32_t count, GetTarget get_target,
                  ColumnWriter& writer) {
  writer.WriteColumn(count, [&](size_t offset) {
    return EncodeZigZag(uint64_t{get_target(offset)} - (first_group + offset));
  });
}

std::vector<uint32_t> ReadTargets(uint32_t first_group, uint32_t count, uint32_t group_count,
                                  ColumnReader& reader) {
  std::vector<uint32_t> targets(count);
  reader.ReadColumn(count, [&](size_t offset, uint64_t code) {
    const uint64_t target = first_group + offset + DecodeZigZag(code);
    SPANTREE_CHECK(target < group_count, "target={} group_count={}", target, group_count);
    targets[offset] = target;
  });
  return targets;
}

}  // namespace

CertificateMerge::CertificateMerge(uint32_t rank, uint32_t member_count, uint32_t fragment_count,
                                   std::vector<CrossingLink> certificate)
    : rank_(rank),
      member_count_(member_count),
      fragment_count_(fragment_count),
      certificate_(std::move(certificate)),
      is_discarded_(certificate_.size()),
      group_count_(fragment_count) {
  SPANTREE_CHECK(std::ranges::is_sorted(certificate_, {},
                                        [](const CrossingLink& each) { return GetKey(each.link); }),
                 "rank={}", rank);
  open_links_.reserve(certificate_.size());
  for (uint32_t index = 0; index < certificate_.size(); ++index) {
    open_links_.push_back({index, certificate_[index].fragment_a, certificate_[index].fragment_b});
  }
  if (!IsFinished()) SendProposals();
}

// Each member keeps its winners, and less than one other link per group.
bool CertificateMerge::IsFinished() const {
  return group_count_ <= 1 || uint64_t{2} * group_count_ * member_count_ <= fragment_count_;
}

std::vector<CrossingLink> CertificateMerge::GetRemainingLinks() const {
  std::vector<bool> is_discarded = is_discarded_;
  UnionFind groups(group_count_);
  for (const OpenLink& link : open_links_) {
    is_discarded[link.index] = !groups.Unite(link.group_a, link.group_b);
  }
  std::vector<CrossingLink> links;
  for (size_t index = 0; index < certificate_.size(); ++index) {
    if (!is_discarded[index]) links.push_back(certificate_[index]);
  }
  return links;
}

void CertificateMerge::HandleMessage(wire::MergeStep message) {
  // No member can be more than one round ahead of another.
  if (message.round() - round_ > 1 || message.sender_rank() >= member_count_) return;
  received_by_round_[message.round()].try_emplace(message.sender_rank(),
                                                  std::move(*message.mutable_content()));
  while (!IsFinished() && received_by_round_[round_].size() == member_count_) {
    const ContentByRank received = std::move(received_by_round_.extract(round_++).mapped());
    if (round_ % 2 == 1) {
      SendWinners(received);
    } else {
      ApplyWinners(received);
      if (!IsFinished()) SendProposals();
    }
  }
}

CertificateMerge::GroupRange CertificateMerge::GetOwnedGroups(uint32_t rank) const {
  const auto get_first = [this](uint64_t each) {
    return static_cast<uint32_t>(each * group_count_ / member_count_);
  };
  return {get_first(rank), get_first(rank + 1) - get_first(rank)};
}

void CertificateMerge::AddMessage(uint32_t destination_rank, std::string content) {
  wire::MergeStep& body = output_.emplace_back(destination_rank).body;
  body.set_round(round_);
  body.set_sender_rank(rank_);
  body.set_content(std::move(content));
}

void CertificateMerge::SendProposals() {
  proposals_.resize(group_count_);
  for (uint32_t group = 0; group < group_count_; ++group) proposals_[group] = {kNone, group};
  for (size_t index = open_links_.size(); index-- > 0;) {
    const OpenLink& link = open_links_[index];
    proposals_[link.group_a] = {link.index, link.group_b};
    proposals_[link.group_b] = {link.index, link.group_a};
  }
  std::vector<std::string> contents(member_count_);
  RunInParallel(member_count_,
                [&](size_t rank) { contents[rank] = EncodeProposals(GetOwnedGroups(rank)); });
  for (uint32_t distance = 1; distance <= member_count_; ++distance) {
    const uint32_t rank = (rank_ + distance) % member_count_;
    AddMessage(rank, std::move(contents[rank]));
  }
}

// The keys include the link ids: by costs alone, ties could make the winners form a cycle.
std::string CertificateMerge::EncodeProposals(GroupRange range) const {
  const auto proposals = std::span(proposals_).subspan(range.first, range.count);
  std::vector<LinkKey> keys;
  keys.reserve(range.count);
  for (const Proposal& proposal : proposals) {
    if (proposal.index != kNone) keys.push_back(GetKey(certificate_[proposal.index].link));
  }
  ColumnWriter writer;
  WriteTargets(
      range.first, range.count, [&](size_t offset) { return proposals[offset].target; }, writer);
  WriteList(keys, writer);
  return std::move(writer).TakeBytes();
}

void CertificateMerge::SendWinners(const ContentByRank& proposals) {
  struct Winner {
    std::optional<LinkKey> key;
    uint32_t target = 0;
    uint32_t rank = 0;
  };
  const auto [first, count] = GetOwnedGroups(rank_);
  std::vector<Winner> winners(count);
  for (uint32_t offset = 0; offset < count; ++offset) winners[offset].target = first + offset;
  for (const auto& [rank, content] : proposals) {
    ColumnReader reader(content);
    const std::vector<uint32_t> targets = ReadTargets(first, count, group_count_, reader);
    const std::vector<LinkKey> keys = ReadList<LinkKey>(reader);
    size_t key_index = 0;
    for (uint32_t offset = 0; offset < count; ++offset) {
      if (targets[offset] == first + offset) continue;
      const LinkKey& key = keys.at(key_index++);
      Winner& winner = winners[offset];
      if (!winner.key || key < *winner.key) winner = {key, targets[offset], rank};
    }
  }
  ColumnWriter writer;
  WriteTargets(first, count, [&](size_t offset) { return winners[offset].target; }, writer);
  writer.WriteColumn(count, [&](size_t offset) { return winners[offset].rank; });
  const std::string content = std::move(writer).TakeBytes();
  for (uint32_t distance = 1; distance <= member_count_; ++distance) {
    AddMessage((rank_ + distance) % member_count_, content);
  }
}

void CertificateMerge::ApplyWinners(const ContentByRank& winners) {
  UnionFind groups(group_count_);
  std::vector<bool> has_link(group_count_);
  std::vector<bool> has_won(certificate_.size());
  for (const auto& [owner, content] : winners) {
    const GroupRange range = GetOwnedGroups(owner);
    ColumnReader reader(content);
    const std::vector<uint32_t> targets =
        ReadTargets(range.first, range.count, group_count_, reader);
    reader.ReadColumn(range.count, [&](size_t offset, uint64_t rank) {
      const uint32_t group = range.first + offset;
      if (targets[offset] == group) return;
      has_link[group] = true;
      groups.Unite(group, targets[offset]);
      if (rank == rank_) has_won.at(proposals_[group].index) = true;
    });
  }

  // A root is the smallest element of its set, so it is numbered first. Groups without links end.
  std::vector<uint32_t> next_groups(group_count_);
  group_count_ = 0;
  for (uint32_t group = 0; group < next_groups.size(); ++group) {
    if (!has_link[group]) continue;
    const uint32_t root = groups.FindRoot(group);
    next_groups[group] = root == group ? group_count_++ : next_groups[root];
  }
  size_t open_count = 0;
  for (const auto [index, group_a, group_b] : open_links_) {
    if (next_groups[group_a] == next_groups[group_b]) {
      is_discarded_[index] = !has_won[index];
    } else {
      open_links_[open_count++] = {index, next_groups[group_a], next_groups[group_b]};
    }
  }
  open_links_.resize(open_count);
}

}  // namespace spantree
