#include "log/raft_group.h"

#include <numeric>

#include "graph/check.h"
#include "log/log_state.h"

namespace spantree {
namespace {

void ApplyBatch(const WriteBatch& batch, StoredLog& disk) {
  if (batch.hard_state) disk.hard_state = *batch.hard_state;
  if (batch.snapshot) {
    disk.snapshot = batch.snapshot;
    std::erase_if(disk.entries, [&](const Entry& entry) {
      return batch.discards_entries || entry.header.index <= disk.snapshot->last_header.index;
    });
  }
  for (const Entry& entry : batch.entries) {
    disk.entries.resize(entry.header.index - disk.snapshot->last_header.index - 1);
    disk.entries.push_back(entry);
  }
}

}  // namespace

RaftGroup::RaftGroup(size_t founder_count, uint64_t seed, size_t spare_count,
                     uint32_t max_lost_disk_count)
    : member_ids_(founder_count + spare_count),
      members_(member_ids_.size()),
      boot_count_(seed << 32),
      max_lost_disk_count_(max_lost_disk_count) {
  std::iota(member_ids_.begin(), member_ids_.end(), 0);
  const std::vector<NodeId> founders(member_ids_.begin(), member_ids_.begin() + founder_count);
  known_members_ = MakeFoundingMembers(founders, max_lost_disk_count);
  voter_sets_.insert(founders);
  for (const NodeId node : member_ids_) Restart(node);
}

std::vector<std::string> RaftGroup::GetCommittedPayloads() const {
  std::vector<std::string> payloads;
  for (const auto& [entry, commit_term] : committed_) {
    if (entry.header.kind == EntryKind::kPrefixedData) payloads.push_back(*entry.payload);
  }
  return payloads;
}

void RaftGroup::Restart(NodeId node, HostTokens tokens) {
  Member& member = members_[node];
  const RaftConfig config{node, known_members_, MixBits(++boot_count_),
                          [](auto&&...) { return true; }};
  member = {std::make_unique<Raft>(config, member.disk, std::move(tokens)), member.disk};
  member.raft->SetWitnessedIndex(UINT64_MAX);
  member.boot_term = leaders_.empty() ? 0 : leaders_.rbegin()->first;
  member.boot_commit_index = committed_.size();
  FinishStep(node);
}

void RaftGroup::SetStopping(NodeId node) {
  GetRaft(node).SetStopping();
  GetRaft(node).StartTokenHandOver();
  FinishStep(node);
}

void RaftGroup::Tick(NodeId node) {
  GetRaft(node).HandleTick();
  FinishStep(node);
}

void RaftGroup::Deliver(Packet packet) {
  GetRaft(packet.destination).HandleMessage(packet.sender, std::move(packet.body));
  FinishStep(packet.destination);
}

void RaftGroup::AdvanceDisk(NodeId node) {
  Member& member = members_[node];
  if (!member.write || member.is_disk_hung) return;
  ApplyBatch(*member.write, member.disk);
  member.raft->HandleDurableBatch(*std::exchange(member.write, std::nullopt));
  FinishStep(node);
}

LogIndex RaftGroup::Propose(NodeId leader, std::string payload) {
  Raft& raft = GetRaft(leader);
  raft.Propose(MakeEntry(raft.log().GetLastHeader(), EntryKind::kPrefixedData, std::move(payload)));
  FinishStep(leader);
  return raft.log().GetLastIndex();
}

void RaftGroup::ChangeMembers(NodeId leader, const std::set<NodeId>& target) {
  GetRaft(leader).ChangeMembers(target, max_lost_disk_count_);
  FinishStep(leader);
}

void RaftGroup::TransferLeadership(NodeId leader, NodeId successor) {
  GetRaft(leader).TransferLeadership(successor);
  FinishStep(leader);
}

void RaftGroup::StartRead(NodeId leader) {
  Raft& raft = GetRaft(leader);
  members_[leader].reads.push_back({raft.term(), raft.StartConfirmationRound(), committed_.size()});
  FinishStep(leader);
}

void RaftGroup::Compact(NodeId node) {
  Raft& raft = GetRaft(node);
  const LogIndex index = std::min(raft.commit_index(), raft.log().durable_index());
  if (index <= raft.log().GetSnapshotIndex()) return;
  const RaftLog& log = raft.log();
  const Snapshot snapshot{log.GetHeader(index), "", log.GetMembers(index), log.GetHistory(index),
                          log.GetIncarnations(index).Encode()};
  raft.CompactLog(LogState(snapshot).MakeSnapshot());
  FinishStep(node);
}

void RaftGroup::Settle(const std::set<NodeId>& nodes, const PacketFilter& filter) {
  const auto is_writing = [this](NodeId node) {
    return members_[node].write && !members_[node].is_disk_hung;
  };
  while (!packets_.empty() || std::ranges::any_of(nodes, is_writing)) {
    for (const NodeId node : nodes) AdvanceDisk(node);
    for (Packet& packet : std::exchange(packets_, {})) {
      if (!nodes.contains(packet.sender) || !nodes.contains(packet.destination)) continue;
      if (!filter || filter(packet)) Deliver(std::move(packet));
    }
  }
}

void RaftGroup::RunTicks(const std::set<NodeId>& nodes, int tick_count) {
  for (int tick = 0; tick < tick_count; ++tick) {
    for (const NodeId node : nodes) {
      Tick(node);
      Settle(nodes);
    }
  }
}

bool RaftGroup::Elect(NodeId candidate, const std::set<NodeId>& nodes) {
  const Term old_term = GetRaft(candidate).term();
  for (int tick = 0; tick < 100; ++tick) {
    for (const NodeId node : nodes) Tick(node);
    Settle(nodes, [&](const Packet& packet) {
      return packet.body.has_vote_response() ||
             (packet.body.has_vote_request() && packet.sender == candidate);
    });
    if (GetRaft(candidate).IsLeader() && GetRaft(candidate).term() > old_term) return true;
  }
  return false;
}

void RaftGroup::FinishStep(NodeId node) {
  Member& member = members_[node];
  for (RaftOutput::Message& message : member.raft->TakeOutput().messages) {
    packets_.push_back({node, message.destination, std::move(message.body)});
  }
  if (!member.write) {
    WriteBatch batch = member.raft->GetWriteBatch();
    if (!batch.IsEmpty()) member.write = std::move(batch);
  }
  CheckCommittedEntries(member);
  // A resumed member may lag, like a paused one.
  if (!member.raft->is_rejoining() && !member.raft->IsResumed()) CheckActiveMember(member);
  if (member.raft->IsLeader()) CheckLeader(node);
}

// State machine safety: all members commit the same entry at each index.
void RaftGroup::CheckCommittedEntries(Member& member) {
  const Raft& raft = *member.raft;
  LogIndex& index = member.checked_index;
  for (index = std::max(index, raft.log().GetSnapshotIndex()); index < raft.commit_index();) {
    const Entry& entry = raft.log().GetEntry(++index);
    if (index > committed_.size()) committed_.push_back({entry, raft.term()});
    Entry& expected = committed_.at(index - 1).entry;
    if (!expected.payload) expected.payload = entry.payload;  // The leader had evicted it.
    SPANTREE_CHECK(entry.header.term == expected.header.term &&
                       entry.header.payload_hash == expected.header.payload_hash &&
                       (!entry.payload || *entry.payload == *expected.payload),
                   "index={} term={} expected_term={}", index, entry.header.term,
                   expected.header.term);
  }
}

// Rejoining restores all that a previous boot can have promised.
void RaftGroup::CheckActiveMember(const Member& member) const {
  const Raft& raft = *member.raft;
  const LogIndex index = member.boot_commit_index;
  const bool has_committed_entries =
      index <= raft.log().GetSnapshotIndex() ||
      raft.log().Contains(committed_[index - 1].entry.header.GetPosition());
  SPANTREE_CHECK(raft.term() >= member.boot_term && has_committed_entries,
                 "term={} boot_term={} boot_commit_index={}", raft.term(), member.boot_term, index);
}

void RaftGroup::CheckLeader(NodeId node) {
  const Raft& raft = GetRaft(node);
  voter_sets_.emplace(raft.GetMembers().voters().begin(), raft.GetMembers().voters().end());
  // Election safety.
  const NodeId leader = leaders_.emplace(raft.term(), node).first->second;
  SPANTREE_CHECK(leader == node, "term={} has the leaders {} and {}", raft.term(), leader, node);

  // Leader completeness.
  if (committed_.size() > raft.log().GetSnapshotIndex() &&
      committed_.back().commit_term < raft.term()) {
    SPANTREE_CHECK(raft.log().Contains(committed_.back().entry.header.GetPosition()),
                   "the leader of term={} lacks the committed index={}", raft.term(),
                   committed_.size());
  }

  // Linearizable reads.
  std::deque<Read>& reads = members_[node].reads;
  std::erase_if(reads, [&](const Read& read) { return read.term != raft.term(); });
  while (!reads.empty() && raft.HasCommittedInTerm() &&
         reads.front().round <= raft.GetConfirmedRound()) {
    SPANTREE_CHECK(raft.commit_index() >= reads.front().minimum_index,
                   "stale read: commit_index={} minimum_index={}", raft.commit_index(),
                   reads.front().minimum_index);
    ++confirmed_read_count_;
    reads.pop_front();
  }
}

}  // namespace spantree
