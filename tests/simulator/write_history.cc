#include "simulator/write_history.h"

#include "graph/check.h"

namespace spantree::sim {
namespace {

// No workload puts a link with one of the ids that follow this.
constexpr LinkId kFirstMarkerId(0x5555'0000'0000'0000);

}  // namespace

RequestId WriteHistory::AddRequest(std::vector<Update> updates, std::optional<SessionId> session,
                                   uint64_t sequence, BulkRole bulk_role) {
  const RequestId id = entries_.size();
  const size_t marker_index = MixBits(id) % (updates.size() + 1);
  updates.insert(updates.begin() + marker_index, bulk_role != BulkRole::kNone
                                                     ? Update::MakePut({.id = kFirstMarkerId + id})
                                                     : Update::MakeDelete(kFirstMarkerId + id));
  entries_.push_back({{session, sequence, static_cast<uint32_t>(updates.size()),
                       EncodeUpdates(updates), bulk_role}});
  ids_by_encoding_[entries_.back().request.encoded_updates] = id;
  return id;
}

void WriteHistory::RecordAttempt(RequestId id, Version floor) {
  Entry& entry = entries_[id];
  if (!entry.floor) entry.floor = floor;
  ++entry.unrefused_attempt_count;
}

void WriteHistory::RecordResponse(RequestId id, const Result<VersionRange>& response) {
  Entry& entry = entries_[id];
  if (response) {
    SPANTREE_CHECK(entry.acknowledged.value_or(*response) == *response,
                   "request={} was acknowledged with version={} and with version={}", id,
                   entry.acknowledged->last, response->last);
    entry.acknowledged = *response;
  } else if (response.error().code != wire::OUTCOME_UNKNOWN) {
    --entry.unrefused_attempt_count;
  }
  CheckEntry(id);
}

void WriteHistory::RecordCommit(const UpdateRecord& record) {
  if (record.encoded_updates.empty()) {
    if (record.version <= model_.GetLastVersion()) return;
    SPANTREE_CHECK(record.from_version == model_.GetLastVersion(),
                   "a gap after version={} follows version={}", record.from_version,
                   model_.GetLastVersion());
    for (Entry& entry : entries_) {
      if (!entry.committed || entry.acknowledged) continue;
      entry.gaps.push_back({record.from_version + 1, record.version});
    }
    return model_.SkipVersions(record.version);
  }
  const auto match = ids_by_encoding_.find(record.encoded_updates);
  SPANTREE_CHECK(match != ids_by_encoding_.end(), "no client sent the updates up to version={}",
                 record.version);
  const RequestId id = match->second;
  Entry& entry = entries_[id];
  const VersionRange range{record.from_version + 1, record.version};
  if (entry.committed) {
    SPANTREE_CHECK(entry.committed == range, "request={} is applied at version={} and version={}",
                   id, entry.committed->last, range.last);
    return;
  }
  SPANTREE_CHECK(record.from_version == model_.GetLastVersion() &&
                     record.version - record.from_version == entry.request.update_count,
                 "request={} with update_count={} takes the versions ({}, {}] after version={}", id,
                 entry.request.update_count, record.from_version, record.version,
                 model_.GetLastVersion());
  if (const auto session = entry.request.session) {
    const uint64_t expected_sequence = ++committed_sequences_[*session];
    SPANTREE_CHECK(entry.request.sequence == expected_sequence,
                   "session={} applies sequence={} instead of sequence={}", *session,
                   entry.request.sequence, expected_sequence);
  }
  entry.committed = range;
  model_.AppendRequest(DecodeUpdates(record.encoded_updates));
  CheckEntry(id);
}

void WriteHistory::CheckNothingLost() const {
  for (RequestId id = 0; id < entries_.size(); ++id) {
    SPANTREE_CHECK(!entries_[id].acknowledged || entries_[id].committed,
                   "request={} was acknowledged with version={} and is lost", id,
                   entries_[id].acknowledged->last);
    CheckAcknowledgedVersions(id);
    CheckReadsAfterSessionEnd(id);
  }
}

// The end of a session decides its writes, so a later read shows their outcome.
void WriteHistory::CheckReadsAfterSessionEnd(RequestId id) const {
  const Entry& entry = entries_[id];
  if (!entry.committed || entry.request.bulk_role != BulkRole::kNone) return;
  const auto end = session_end_times_.find(entry.request.session.value_or(SessionId()));
  if (end == session_end_times_.end()) return;
  for (auto read = linearizable_reads_.upper_bound(end->second); read != linearizable_reads_.end();
       ++read) {
    SPANTREE_CHECK(read->second >= entry.committed->last,
                   "request={} applies at version={}, although a read at time_us={} returned "
                   "version={} after the end of session={}",
                   id, entry.committed->last, read->first.count(), read->second, end->first);
  }
}

void WriteHistory::CheckEntry(RequestId id) const {
  const Entry& entry = entries_[id];
  if (!entry.committed) return;
  SPANTREE_CHECK(entry.unrefused_attempt_count > 0,
                 "request={} is applied at version={} although every attempt was refused", id,
                 entry.committed->last);
  SPANTREE_CHECK(entry.committed->first > *entry.floor,
                 "request={} takes version={} although version={} was seen before it was sent", id,
                 entry.committed->first, *entry.floor);
  // The epochs before a gap may be recorded after the response.
  if (entry.gaps.empty()) CheckAcknowledgedVersions(id);
}

// A gap shifts the versions of exactly those requests that no epoch before the gap includes.
void WriteHistory::CheckAcknowledgedVersions(RequestId id) const {
  const Entry& entry = entries_[id];
  if (!entry.acknowledged) return;
  VersionRange expected = *entry.committed;
  const auto first_epoch = epoch_versions_.lower_bound(expected.last);
  for (const VersionRange& gap : entry.gaps) {
    if (first_epoch != epoch_versions_.end() && *first_epoch < gap.first) break;
    const uint64_t skipped_count = gap.last - gap.first + 1;
    expected = {expected.first + skipped_count, expected.last + skipped_count};
  }
  SPANTREE_CHECK(entry.acknowledged == expected,
                 "request={} was acknowledged with version={} and is applied at version={}", id,
                 entry.acknowledged->last, expected.last);
}

}  // namespace spantree::sim
