#include "log/payload_distributor.h"

#include "log/log_header.h"

namespace spantree {
namespace {

uint64_t GetRecordedBytes(const wire::StreamRange& range) {
  return range.byte_count() + 4 * sizeof(range);
}

}  // namespace

void PayloadDistributor::RecordReference(uint64_t payload_hash, const wire::StreamRange& range,
                                         bool is_proposed) {
  // The other half of the cache keeps a referenced range available until its receiver fetches it.
  for (; recorded_bytes_ > kMaxStreamBytes; recorded_.pop_front()) {
    const auto& [hash, oldest_range] = recorded_.front();
    recorded_bytes_ -= GetRecordedBytes(oldest_range);
    const auto entry = references_.find(hash);
    if (entry != references_.end() && entry->second.range.stream() == oldest_range.stream()) {
      references_.erase(entry);
    }
  }
  references_[payload_hash] = {range, is_proposed};
  recorded_.emplace_back(payload_hash, range);
  recorded_bytes_ += GetRecordedBytes(range);
}

const wire::StreamRange* PayloadDistributor::FindReference(uint64_t payload_hash,
                                                           std::string_view payload) {
  const auto entry = references_.find(payload_hash);
  // Clients choose the payloads, and can make two hashes collide.
  const bool is_valid =
      entry != references_.end() && exchange_.cache().ContainsBytes(entry->second.range, payload);
  return is_valid ? &entry->second.range : nullptr;
}

void PayloadDistributor::ReplacePayloads(NodeId follower, wire::AppendRequest& request) {
  if (request.entries().empty()) return;
  StreamNewEntries(request);
  if (!raft_.IsKeepingUp(follower)) return;
  for (wire::LogEntry& entry : *request.mutable_entries()) {
    const auto header = DecodeStruct<EntryHeader>(entry.header());
    if (const wire::StreamRange* range = FindReference(header.payload_hash, entry.payload())) {
      *entry.mutable_reference() = *range;
      entry.clear_payload();
    }
  }
}

// An entry is new in the request to the fastest follower, so Raft's window also limits the streams.
void PayloadDistributor::StreamNewEntries(const wire::AppendRequest& request) {
  std::vector<const wire::LogEntry*> updates;
  std::vector<const wire::LogEntry*> deltas;
  for (const wire::LogEntry& entry : request.entries()) {
    const auto header = DecodeStruct<EntryHeader>(entry.header());
    if (header.term != raft_.term() || header.GetPosition() <= last_sent_position_) continue;
    last_sent_position_ = header.GetPosition();
    if (header.kind == EntryKind::kCommand || entry.payload().empty()) continue;
    const auto reference = references_.find(header.payload_hash);
    if (reference == references_.end() || !std::exchange(reference->second.is_proposed, false)) {
      (header.kind == kUpdatesEntry ? updates : deltas).push_back(&entry);
    } else if (header.kind == kUpdatesEntry) {
      exchange_.SendStream(reference->second.range, {subscribers_.MakeGroup(runtime_.GetTime())});
    }
  }
  // The forest replicas get a delta from its coordinator.
  StreamPayloads(deltas, /*includes_subscribers=*/false);
  StreamPayloads(updates, /*includes_subscribers=*/true);
}

void PayloadDistributor::StreamPayloads(std::span<const wire::LogEntry* const> entries,
                                        bool includes_subscribers) {
  size_t byte_count = 0;
  for (const wire::LogEntry* entry : entries) byte_count += entry->payload().size();
  if (byte_count < exchange_.options().min_round_bytes || byte_count > kMaxStreamBytes) return;
  std::vector<NodeId> followers = ListLogMembers(raft_.GetMembers());
  std::erase_if(followers, [this](NodeId node) { return !raft_.IsKeepingUp(node); });

  std::string bytes;
  bytes.reserve(byte_count);
  for (const wire::LogEntry* entry : entries) bytes += entry->payload();
  wire::StreamRange range = exchange_.CreateStream(bytes);
  exchange_.SendStream(range, {MakeRelayGroup(ServiceKind::kLog, followers, followers.size()),
                               includes_subscribers ? subscribers_.MakeGroup(runtime_.GetTime())
                                                    : wire::RelayGroup()});
  for (const wire::LogEntry* entry : entries) {
    range.set_byte_count(entry->payload().size());
    RecordReference(DecodeStruct<EntryHeader>(entry->header()).payload_hash, range,
                    /*is_proposed=*/false);
    range.set_offset(range.offset() + range.byte_count());
  }
}

}  // namespace spantree
