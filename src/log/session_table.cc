#include "log/session_table.h"

#include <algorithm>

#include "graph/check.h"

namespace spantree {
namespace {

// A map node, and the overhead of two allocations.
constexpr uint64_t kSessionBaseBytes = 128;
constexpr uint64_t kEvictionDivisor = 64;

}  // namespace

const AppliedWrite* Session::FindWrite(uint64_t sequence) const {
  if (sequence > last_sequence || last_sequence - sequence >= recent_writes.size()) return nullptr;
  return &recent_writes[recent_writes.size() - 1 - (last_sequence - sequence)];
}

uint64_t Session::GetByteCount() const {
  return kSessionBaseBytes + recent_writes.size() * sizeof(AppliedWrite);
}

void SessionTable::AddSession(SessionId id, Session session) {
  byte_count_ += session.GetByteCount();
  sessions_.emplace(id, std::move(session));
}

void SessionTable::RemoveSession(SessionId id) {
  if (const auto entry = sessions_.extract(id)) byte_count_ -= entry.mapped().GetByteCount();
}

void SessionTable::RecordWrite(SessionId id, uint64_t sequence, Duration log_time,
                               const AppliedWrite& write) {
  Session& session = sessions_.at(id);
  SPANTREE_CHECK(sequence == session.last_sequence + 1, "session={} sequence={} last_sequence={}",
                 id, sequence, session.last_sequence);
  session.last_sequence = sequence;
  session.last_use = log_time;
  std::vector<AppliedWrite>& writes = session.recent_writes;
  byte_count_ -= session.GetByteCount();
  if (writes.size() == kSessionWindow) writes.erase(writes.begin());
  writes.push_back(write);
  byte_count_ += session.GetByteCount();
}

void SessionTable::ShiftVersionsAfter(Version version, uint64_t count) {
  for (auto& [id, session] : sessions_) {
    for (auto& [versions, payload_hash] : session.recent_writes) {
      if (versions.last > version) versions = {versions.first + count, versions.last + count};
    }
  }
}

std::vector<SessionId> SessionTable::ChooseEvictions(uint64_t max_bytes, Duration log_time) const {
  if (byte_count_ <= max_bytes) return {};
  struct Candidate {
    Duration idle_time_per_result;
    SessionId id;
    uint64_t byte_count;
  };
  std::vector<Candidate> heap;
  heap.reserve(sessions_.size());
  for (const auto& [id, session] : sessions_) {
    heap.push_back({(log_time - session.last_use) / (std::ssize(session.recent_writes) + 1), id,
                    session.GetByteCount()});
  }
  std::ranges::make_heap(heap, {}, &Candidate::idle_time_per_result);
  std::vector<SessionId> evicted_ids;
  const uint64_t target_bytes = max_bytes - max_bytes / kEvictionDivisor;
  for (uint64_t byte_count = byte_count_; byte_count > target_bytes; heap.pop_back()) {
    std::ranges::pop_heap(heap, {}, &Candidate::idle_time_per_result);
    evicted_ids.push_back(heap.back().id);
    byte_count -= heap.back().byte_count;
  }
  return evicted_ids;
}

}  // namespace spantree
