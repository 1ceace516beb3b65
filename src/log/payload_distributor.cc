#include "log/payload_distributor.h"

#include "log/log_header.h"

namespace spantree {
namespace {

// A stream costs one more hop, in which a node could send several copies of a few chunks. So the
// leader sends this multiple of min_round_bytes directly per interval, which is 8 MB/s by default.
// Above that rate its copies would overload a node with one core.
constexpr uint64_t kDirectRoundCount = 4;
constexpr Duration kDirectRoundInterval = std::chrono::milliseconds(12);

uint64_t GetRecordedBytes(const wire::StreamRange& range) {
  return range.byte_count() + 4 * sizeof(range);
}

}  // namespace

EntryBody GetEntryBody(const EntryHeader& header, std::string_view payload) {
  const std::string_view bytes = payload.substr(header.GetPrefixBytes());
  return {bytes, header.GetPrefixBytes() == 0 ? header.payload_hash : ComputeChecksum(bytes)};
}

EntryBody GetEntryBody(const wire::LogEntry& entry) {
  return GetEntryBody(DecodeStruct<EntryHeader>(entry.header()), entry.payload());
}

void PayloadDistributor::RecordReference(uint64_t body_hash, const wire::StreamRange& range,
                                         bool is_proposed) {
  // The other half of the cache keeps a referenced range available until its receiver fetches it.
  for (; recorded_bytes_ > exchange_.options().GetMaxStreamBytes(); recorded_.pop_front()) {
    const auto& [hash, oldest_range] = recorded_.front();
    recorded_bytes_ -= GetRecordedBytes(oldest_range);
    const auto entry = references_.find(hash);
    if (entry != references_.end() && entry->second.range.stream() == oldest_range.stream()) {
      references_.erase(entry);
    }
  }
  references_[body_hash] = {range, is_proposed};
  recorded_.emplace_back(body_hash, range);
  recorded_bytes_ += GetRecordedBytes(range);
}

const wire::StreamRange* PayloadDistributor::FindReference(const EntryBody& body) {
  const auto entry = references_.find(body.hash);
  // Clients choose the payloads, and can make two hashes collide.
  const bool is_valid = entry != references_.end() &&
                        exchange_.cache().ContainsBytes(entry->second.range, body.bytes);
  return is_valid ? &entry->second.range : nullptr;
}

void PayloadDistributor::ReplacePayloads(NodeId follower, wire::AppendRequest& request) {
  if (request.entries().empty()) return;
  StreamNewEntries(request);
  if (!raft_.IsKeepingUp(follower)) return;
  for (wire::LogEntry& entry : *request.mutable_entries()) {
    if (const wire::StreamRange* range = FindReference(GetEntryBody(entry))) {
      *entry.mutable_reference() = *range;
      entry.mutable_payload()->resize(entry.payload().size() - range->byte_count());
    }
  }
}

// An entry is new in the request to the fastest follower, so Raft's window also limits the streams.
void PayloadDistributor::StreamNewEntries(const wire::AppendRequest& request) {
  std::vector<EntryBody> updates;
  std::vector<EntryBody> deltas;
  for (const wire::LogEntry& entry : request.entries()) {
    const auto header = DecodeStruct<EntryHeader>(entry.header());
    if (header.term != raft_.term() || header.GetPosition() <= last_sent_position_) continue;
    last_sent_position_ = header.GetPosition();
    const EntryBody body = GetEntryBody(entry);
    if (header.kind == EntryKind::kCommand || body.bytes.empty()) continue;
    const auto reference = references_.find(body.hash);
    if (reference == references_.end() || !std::exchange(reference->second.is_proposed, false)) {
      (header.kind == kUpdatesEntry ? updates : deltas).push_back(body);
    } else if (header.kind == kUpdatesEntry) {
      exchange_.SendStream(reference->second.range, {subscribers_.MakeGroup(runtime_.GetTime())});
    }
  }
  // The forest replicas get a delta from its coordinator.
  StreamBodies(deltas, /*includes_subscribers=*/false);
  StreamBodies(updates, /*includes_subscribers=*/true);
}

// A leaky bucket. Streamed bytes fill it too, so a high rate streams every round that is not small.
bool PayloadDistributor::RecordRoundBytes(uint64_t byte_count) {
  const uint64_t min_bytes = exchange_.options().min_round_bytes;
  const uint64_t capacity = kDirectRoundCount * min_bytes;
  const TimePoint now = runtime_.GetTime();
  const Duration round_duration = kDirectRoundInterval * std::min(byte_count, capacity) / capacity;
  const TimePoint drain_time = std::max(drain_time_, now) + round_duration;
  drain_time_ = std::min(drain_time, now + kDirectRoundInterval);
  return byte_count >= min_bytes && (byte_count > capacity || drain_time > drain_time_);
}

void PayloadDistributor::StreamBodies(std::span<const EntryBody> bodies,
                                      bool includes_subscribers) {
  size_t byte_count = 0;
  for (const EntryBody& body : bodies) byte_count += body.bytes.size();
  if (!RecordRoundBytes(byte_count) || byte_count > exchange_.options().GetMaxStreamBytes()) return;
  std::vector<NodeId> followers = ListLogMembers(raft_.GetMembers());
  std::erase_if(followers, [this](NodeId node) { return !raft_.IsKeepingUp(node); });
  const wire::RelayGroup subscribers =
      includes_subscribers ? subscribers_.MakeGroup(runtime_.GetTime()) : wire::RelayGroup();
  if (followers.empty() && subscribers.nodes().empty()) return;

  std::string bytes;
  bytes.reserve(byte_count);
  for (const EntryBody& body : bodies) bytes += body.bytes;
  wire::StreamRange range = exchange_.CreateStream(bytes);
  exchange_.SendStream(
      range, {MakeRelayGroup(ServiceKind::kLog, followers, followers.size()), subscribers});
  for (const EntryBody& body : bodies) {
    range.set_byte_count(body.bytes.size());
    RecordReference(body.hash, range,
                    /*is_proposed=*/false);
    range.set_offset(range.offset() + range.byte_count());
  }
}

}  // namespace spantree
