#include "raft/raft_log.h"

#include "graph/check.h"
#include "raft/history.h"

namespace spantree {
namespace {

// Bounds the time from an append to its acknowledgement while a member catches up.
constexpr size_t kMaxWriteBatchBytes = 4 << 20;

}  // namespace

RaftLog::RaftLog(std::shared_ptr<const Snapshot> snapshot, std::deque<Entry> durable_entries)
    : snapshot_(std::move(snapshot)),
      durable_snapshot_(snapshot_),
      entries_(std::move(durable_entries)),
      incarnation_tables_{{0, IncarnationTable(snapshot_->incarnations)}},
      durable_index_(GetLastIndex()),
      evicted_index_(durable_index_) {
  for (const Entry& entry : entries_) RecordEntry(entry);
}

void RaftLog::RecordEntry(const Entry& entry) {
  prefix_bytes_ += entry.header.GetPrefixBytes();
  if (entry.header.kind != EntryKind::kCommand) return;
  wire::LogCommand command;
  SPANTREE_CHECK(command.ParseFromString(*entry.payload), "index={}", entry.header.index);
  if (command.has_members()) member_lists_[entry.header.index] = command.members();
  if (command.has_timeline()) timelines_[entry.header.index] = command.timeline();
  if (IncarnationTable::IsAffectedBy(command)) {
    IncarnationTable table = GetIncarnations();
    table.RecordCommand(entry.header.GetPosition(), command, GetMembers(entry.header.index));
    incarnation_tables_[entry.header.index] = std::move(table);
  }
  recorded_commit_index_ = std::max(recorded_commit_index_, command.commit_record().commit_index());
}

const wire::LogMembers& RaftLog::GetMembers(LogIndex index) const {
  const auto next = member_lists_.upper_bound(index);
  return next == member_lists_.begin() ? snapshot_->members : std::prev(next)->second;
}

const wire::Timeline& RaftLog::GetTimeline(LogIndex index) const {
  const auto next = timelines_.upper_bound(index);
  return next == timelines_.begin() ? GetLastTimeline(snapshot_->history) : std::prev(next)->second;
}

wire::History RaftLog::GetHistory(LogIndex index) const {
  wire::History history = snapshot_->history;
  for (const auto& [first_index, timeline] : timelines_) {
    if (first_index <= index) AppendTimeline(history, timeline);
  }
  *history.mutable_last_position() = EncodePosition(GetHeader(index).GetPosition());
  history.set_members_revision(GetMembers(index).revision());
  return history;
}

const EntryHeader& RaftLog::GetHeader(LogIndex index) const {
  return index == GetSnapshotIndex() ? snapshot_->last_header : GetEntry(index).header;
}

const Entry& RaftLog::GetEntry(LogIndex index) const {
  SPANTREE_CHECK(index > GetSnapshotIndex() && index <= GetLastIndex(),
                 "index={} snapshot_index={} last_index={}", index, GetSnapshotIndex(),
                 GetLastIndex());
  return entries_[index - GetSnapshotIndex() - 1];
}

bool RaftLog::Contains(LogPosition position) const {
  return position.index >= GetSnapshotIndex() && position.index <= GetLastIndex() &&
         GetHeader(position.index).term == position.term;
}

LogIndex RaftLog::FindLastPossibleMatch(LogPosition position) const {
  const LogIndex first_later_index =
      FindFirstIndex([&](const EntryHeader& header) { return header.term > position.term; });
  return std::min(position.index, first_later_index - 1);
}

std::vector<Entry> RaftLog::CopyEntries(LogIndex first_index, size_t max_bytes) const {
  std::vector<Entry> entries;
  size_t byte_count = 0;
  for (LogIndex index = first_index; index <= GetLastIndex() && byte_count < max_bytes; ++index) {
    byte_count += entries.emplace_back(GetEntry(index)).GetByteCount();
  }
  return entries;
}

void RaftLog::Append(Entry entry) {
  const LogIndex index = entry.header.index;
  SPANTREE_CHECK(index > GetSnapshotIndex() && index <= GetLastIndex() + 1,
                 "index={} snapshot_index={} last_index={}", index, GetSnapshotIndex(),
                 GetLastIndex());
  RemoveEntriesAfter(index - 1);
  undurable_bytes_ += entry.GetByteCount();
  RecordEntry(entry);
  entries_.push_back(std::move(entry));
}

void RaftLog::RemoveEntriesAfter(LogIndex index) {
  while (GetLastIndex() > index) RemoveLastEntry();
}

void RaftLog::RemoveLastEntry() {
  const LogIndex index = GetLastIndex();
  if (index > durable_index_) {
    undurable_bytes_ -= entries_.back().GetByteCount();
  } else if (index > evicted_index_) {
    cached_bytes_ -= entries_.back().GetByteCount();
  }
  prefix_bytes_ -= entries_.back().header.GetPrefixBytes();
  entries_.pop_back();
  member_lists_.erase(index);
  timelines_.erase(index);
  incarnation_tables_.erase(index);
  durable_index_ = std::min(durable_index_, index - 1);
  evicted_index_ = std::min(evicted_index_, index - 1);
}

void RaftLog::Compact(std::shared_ptr<const Snapshot> snapshot) {
  const LogIndex index = snapshot->last_header.index;
  SPANTREE_CHECK(index > GetSnapshotIndex() && index <= durable_index_,
                 "index={} snapshot_index={} durable_index={}", index, GetSnapshotIndex(),
                 durable_index_);
  while (evicted_index_ < index) cached_bytes_ -= GetEntry(++evicted_index_).GetByteCount();
  for (; !entries_.empty() && entries_.front().header.index <= index; entries_.pop_front()) {
    prefix_bytes_ -= entries_.front().header.GetPrefixBytes();
  }
  member_lists_.erase(member_lists_.begin(), member_lists_.upper_bound(index));
  timelines_.erase(timelines_.begin(), timelines_.upper_bound(index));
  incarnation_tables_.erase(incarnation_tables_.begin(), incarnation_tables_.upper_bound(index));
  incarnation_tables_[0] = IncarnationTable(snapshot->incarnations);
  snapshot_ = std::move(snapshot);
}

void RaftLog::InstallSnapshot(std::shared_ptr<const Snapshot> snapshot) {
  snapshot_ = std::move(snapshot);
  entries_.clear();
  member_lists_.clear();
  timelines_.clear();
  incarnation_tables_ = {{0, IncarnationTable(snapshot_->incarnations)}};
  durable_index_ = 0;
  evicted_index_ = GetSnapshotIndex();
  undurable_bytes_ = cached_bytes_ = prefix_bytes_ = 0;
}

void RaftLog::EvictPayloads(uint64_t max_bytes, LogIndex max_index) {
  while (cached_bytes_ > max_bytes && evicted_index_ < max_index) {
    Entry& entry = GetMutableEntry(++evicted_index_);
    cached_bytes_ -= entry.GetByteCount();
    entry.ReleasePayload();
  }
}

WriteBatch RaftLog::GetWriteBatch() const {
  if (snapshot_ == durable_snapshot_) {
    return {.entries = CopyEntries(durable_index_ + 1, kMaxWriteBatchBytes)};
  }
  // A snapshot goes alone: it frees space, so it must not wait for space for entries.
  WriteBatch batch{.snapshot = snapshot_, .discards_entries = durable_index_ < GetSnapshotIndex()};
  if (durable_index_ > GetSnapshotIndex()) batch.first_retained_location = entries_[0].location;
  return batch;
}

void RaftLog::MarkDurable(const WriteBatch& batch) {
  if (batch.snapshot) durable_snapshot_ = batch.snapshot;
  if (batch.discards_entries && batch.snapshot == snapshot_) durable_index_ = GetSnapshotIndex();
  if (durable_index_ < GetSnapshotIndex()) return;
  for (const Entry& entry : batch.entries) {
    // Entries may have been replaced while the batch was being written.
    if (entry.header.index != durable_index_ + 1 || !Contains(entry.header.GetPosition())) return;
    GetMutableEntry(++durable_index_).location = entry.location;
    undurable_bytes_ -= entry.GetByteCount();
    cached_bytes_ += entry.GetByteCount();
  }
}

}  // namespace spantree
