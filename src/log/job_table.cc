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

std::vector<SourceState> DecodeSources(const wire::CatalogReply& reply) {
  std::vector<SourceState> states;
  for (const wire::Job& source : reply.sources()) {
    SourceState& state = states.emplace_back();
    state.name = source.source_name();
    state.updates_after_offset = source.update_count();
    if (source.has_source_offset()) state.offset = source.source_offset();
    if (source.session() != 0) state.session = SessionId(source.session());
  }
  return states;
}

wire::Job EncodeSource(const SourceState& state) {
  wire::Job source;
  source.set_source_name(state.name);
  source.set_update_count(state.updates_after_offset);
  if (state.offset) source.set_source_offset(*state.offset);
  return source;
}

JobTable::JobTable(const wire::CatalogSnapshot& snapshot)
    : evicted_key_filter_(snapshot.evicted_job_filter()) {
  for (const wire::Job& job : snapshot.jobs()) AddJob(job);
}

void JobTable::FillSnapshot(wire::CatalogSnapshot& snapshot) const {
  for (const auto& [id, job] : jobs_) *snapshot.add_jobs() = job;
  snapshot.set_evicted_job_filter(evicted_key_filter_);
}

SessionId JobTable::StartJob(const wire::Job& request, bool resets_count) {
  const wire::Job* previous = FindJob(request);
  const SessionId previous_session(previous != nullptr ? previous->session() : 0);
  if (previous_session.value == request.session()) return {};  // A retry.
  wire::Job job = previous != nullptr ? RemoveJob(request) : wire::Job();
  if (resets_count) job.Clear();
  job.set_key(request.key());
  job.set_source_name(request.source_name());
  job.set_session(request.session());
  job.set_session_index(request.session_index());
  job.clear_next_checksum();
  AddJob(job);
  return previous_session;
}

SessionId JobTable::FinishJob(SessionId session) {
  const wire::Job* job = FindJobOfSession(session);
  if (job == nullptr) return {};
  if (!IsSource(*job)) ResetCount(session);
  HandleSessionEnd(session);
  return session;
}

SessionId JobTable::DeleteSource(const wire::Job& request) {
  return SessionId(FindJob(request) != nullptr ? RemoveJob(request).session() : 0);
}

SessionId JobTable::RestoreSource(const wire::Job& source) {
  const SessionId replaced_session = DeleteSource(source);
  AddJob(source);
  return replaced_session;
}

void JobTable::ResetCount(SessionId session) {
  GetJob(session).clear_update_count();
  GetJob(session).clear_checksum();
}

void JobTable::SetNextChecksum(SessionId session, uint64_t checksum) {
  GetJob(session).set_next_checksum(checksum);
}

void JobTable::RecordWrite(SessionId session, Version base_version, uint64_t update_count,
                           const wire::WriteEffects& effects) {
  if (!ids_by_session_.contains(session)) return;
  wire::Job& job = GetJob(session);
  if (job.update_count() == 0) job.set_base_version(base_version.value);
  job.set_update_count(effects.has_source_offset() ? 0 : job.update_count() + update_count);
  if (effects.has_source_offset()) job.set_source_offset(effects.source_offset());
  job.clear_checksum();
  if (job.has_next_checksum()) job.set_checksum(job.next_checksum());
  if (effects.has_job_checksum()) job.set_checksum(effects.job_checksum());
  job.clear_next_checksum();
}

void JobTable::SkipVersions(uint64_t version_count) {
  for (auto& [id, job] : jobs_) {
    const SessionId session(job.session());
    const bool is_interrupted = interrupted_jobs_.erase({job.base_version(), session}) > 0;
    job.set_base_version(job.base_version() + version_count);
    if (is_interrupted) interrupted_jobs_.emplace(job.base_version(), session);
  }
}

void JobTable::HandleSessionEnd(SessionId session) {
  const wire::Job* job = FindJobOfSession(session);
  if (job == nullptr || IsSource(*job)) return;
  // The filter cannot drop a key, so a job without updates stays to override it.
  if (job->update_count() > 0 || MayBeEvicted(job->key())) {
    interrupted_jobs_.emplace(job->base_version(), session);
  } else {
    RemoveJob(*job);
  }
  if (interrupted_jobs_.size() > kMaxInterruptedJobCount) EvictOldestJob();
}

const wire::Job* JobTable::FindJob(const wire::Job& request) const {
  const auto position = jobs_.find({request.source_name(), request.key()});
  return position != jobs_.end() ? &position->second : nullptr;
}

const wire::Job* JobTable::FindJobOfSession(SessionId session) const {
  const auto position = ids_by_session_.find(session);
  return position != ids_by_session_.end() ? &jobs_.at(position->second) : nullptr;
}

std::vector<const wire::Job*> JobTable::ListSources() const {
  std::vector<const wire::Job*> sources;
  for (auto next = jobs_.upper_bound({"", UINT64_MAX}); next != jobs_.end(); ++next) {
    sources.push_back(&next->second);
  }
  return sources;
}

bool JobTable::MayBeEvicted(uint64_t key) const {
  const auto is_set = [this](size_t bit) {
    return (evicted_key_filter_[bit / 8] & (1 << (bit % 8))) != 0;
  };
  return !evicted_key_filter_.empty() && std::ranges::all_of(GetFilterBits(key), is_set);
}

void JobTable::AddJob(const wire::Job& job) {
  const JobId id(job.source_name(), job.key());
  jobs_.emplace(id, job);
  if (job.session() != 0) ids_by_session_.emplace(job.session(), id);
}

wire::Job JobTable::RemoveJob(const wire::Job& request) {
  wire::Job job = std::move(jobs_.extract({request.source_name(), request.key()}).mapped());
  const SessionId session(job.session());
  ids_by_session_.erase(session);
  interrupted_jobs_.erase({job.base_version(), session});
  return job;
}

void JobTable::EvictOldestJob() {
  const wire::Job job = RemoveJob(GetJob(interrupted_jobs_.begin()->second));
  evicted_key_filter_.resize(kFilterBytes);
  for (const size_t bit : GetFilterBits(job.key())) {
    char& byte = evicted_key_filter_[bit / 8];
    byte = static_cast<char>(byte | (1 << (bit % 8)));
  }
}

}  // namespace spantree
