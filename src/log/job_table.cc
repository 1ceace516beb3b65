#include "log/job_table.h"

#include <algorithm>
#include <array>

namespace spantree {
namespace {

// After 100,000 evictions, one other key in 50 million matches; after a million, one in 50.
constexpr size_t kFilterBytes = 1 << 20;
constexpr size_t kFilterBitsPerKey = 7;

std::array<size_t, kFilterBitsPerKey> GetFilterBits(uint64_t key) {
  std::array<size_t, kFilterBitsPerKey> bits{};
  for (size_t index = 0; index < bits.size(); ++index) {
    bits[index] = MixBits(MixBits(key) + index) % (8 * kFilterBytes);
  }
  return bits;
}

}  // namespace

JobTable::JobTable(const wire::CatalogSnapshot& snapshot)
    : evicted_key_filter_(snapshot.evicted_job_filter()) {
  for (const wire::Job& job : snapshot.jobs()) AddJob(job);
}

void JobTable::FillSnapshot(wire::CatalogSnapshot& snapshot) const {
  for (const auto& [session, job] : jobs_) *snapshot.add_jobs() = job;
  snapshot.set_evicted_job_filter(evicted_key_filter_);
}

SessionId JobTable::StartJob(const wire::Job& request, bool resets_count) {
  const wire::Job* previous = FindJob(request.key());
  const SessionId previous_session(previous != nullptr ? previous->session() : 0);
  if (previous_session.value == request.session()) return {};  // A retry.
  wire::Job job = previous != nullptr ? RemoveJob(previous_session) : wire::Job();
  if (resets_count) job.Clear();
  job.set_key(request.key());
  job.set_session(request.session());
  job.set_session_index(request.session_index());
  job.clear_next_checksum();
  AddJob(job);
  return previous_session;
}

SessionId JobTable::FinishJob(SessionId session) {
  if (!jobs_.contains(session)) return {};
  ResetCount(session);
  HandleSessionEnd(session);
  return session;
}

void JobTable::ResetCount(SessionId session) {
  jobs_.at(session).clear_update_count();
  jobs_.at(session).clear_checksum();
}

void JobTable::SetNextChecksum(SessionId session, uint64_t checksum) {
  jobs_.at(session).set_next_checksum(checksum);
}

void JobTable::CountUpdates(SessionId session, Version base_version, uint64_t update_count) {
  if (!jobs_.contains(session)) return;
  wire::Job& job = jobs_.at(session);
  if (job.update_count() == 0) job.set_base_version(base_version.value);
  job.set_update_count(job.update_count() + update_count);
  job.clear_checksum();
  if (job.has_next_checksum()) job.set_checksum(job.next_checksum());
  job.clear_next_checksum();
}

void JobTable::SkipVersions(uint64_t version_count) {
  for (auto& [session, job] : jobs_) {
    const bool is_interrupted = interrupted_jobs_.erase({job.base_version(), session}) > 0;
    job.set_base_version(job.base_version() + version_count);
    if (is_interrupted) interrupted_jobs_.emplace(job.base_version(), session);
  }
}

void JobTable::HandleSessionEnd(SessionId session) {
  if (!jobs_.contains(session)) return;
  const wire::Job& job = jobs_.at(session);
  // The filter cannot drop a key, so a job without updates stays to override it.
  if (job.update_count() > 0 || MayBeEvicted(job.key())) {
    interrupted_jobs_.emplace(job.base_version(), session);
  } else {
    RemoveJob(session);
  }
  if (interrupted_jobs_.size() > kMaxInterruptedJobCount) EvictOldestJob();
}

const wire::Job* JobTable::FindJob(uint64_t key) const {
  const auto position = sessions_by_key_.find(key);
  return position != sessions_by_key_.end() ? &jobs_.at(position->second) : nullptr;
}

bool JobTable::MayBeEvicted(uint64_t key) const {
  const auto is_set = [this](size_t bit) {
    return (evicted_key_filter_[bit / 8] & (1 << (bit % 8))) != 0;
  };
  return !evicted_key_filter_.empty() && std::ranges::all_of(GetFilterBits(key), is_set);
}

void JobTable::AddJob(const wire::Job& job) {
  jobs_.emplace(job.session(), job);
  sessions_by_key_.emplace(job.key(), job.session());
}

wire::Job JobTable::RemoveJob(SessionId session) {
  wire::Job job = std::move(jobs_.extract(session).mapped());
  sessions_by_key_.erase(job.key());
  interrupted_jobs_.erase({job.base_version(), session});
  return job;
}

void JobTable::EvictOldestJob() {
  const wire::Job job = RemoveJob(interrupted_jobs_.begin()->second);
  evicted_key_filter_.resize(kFilterBytes);
  for (const size_t bit : GetFilterBits(job.key())) {
    char& byte = evicted_key_filter_[bit / 8];
    byte = static_cast<char>(byte | (1 << (bit % 8)));
  }
}

}  // namespace spantree
