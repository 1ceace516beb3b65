// Checks promise 1, and the order of writes. Each violation throws InvariantViolation.
//
// Clients cannot tell which requests of unknown outcome were applied, so the order of requests is
// taken from what the log delivers to forest replicas. That order is a witness and is not trusted:
// it must be one gapless sequence of submitted requests that explains every response.
#pragma once

#include <deque>
#include <set>

#include "log/log_client.h"
#include "simulator/model.h"

namespace spantree::sim {

using RequestId = size_t;

class WriteHistory {
 public:
  // Adds a no-op to `updates` that makes the request unique: in a bulk request, a self-loop.
  RequestId AddRequest(std::vector<Update> updates, std::optional<SessionId> session = {},
                       uint64_t sequence = 0, BulkRole bulk_role = BulkRole::kNone);
  const WriteRequest& GetRequest(RequestId id) const { return entries_[id].request; }
  bool HasAttempts(RequestId id) const { return entries_[id].floor.has_value(); }
  bool IsCommitted(RequestId id) const { return entries_[id].committed.has_value(); }

  // `floor` is the highest version that any client has seen.
  void RecordAttempt(RequestId id, Version floor);
  void RecordResponse(RequestId id, const Result<VersionRange>& response);
  void RecordCommit(const UpdateRecord& record);
  void RecordEpoch(Version version) { epoch_versions_.insert(version); }
  // A client has learned at `time` that `session` has ended.
  void RecordSessionEnd(SessionId session, Duration time) {
    session_end_times_.try_emplace(session, time);
  }
  void RecordLinearizableRead(Duration start_time, Version version) {
    linearizable_reads_.emplace(start_time, version);
  }
  // Call it once the forest has reached the last acknowledged version.
  void CheckNothingLost() const;

  Model& model() { return model_; }

 private:
  struct Entry {
    WriteRequest request;
    std::optional<Version> floor;        // At the first attempt.
    size_t unrefused_attempt_count = 0;  // Pending, successful or of unknown outcome.
    std::optional<VersionRange> acknowledged;
    std::optional<VersionRange> committed;
    std::vector<VersionRange> gaps;  // Those between its commit and its first acknowledgement.
  };

  void CheckEntry(RequestId id) const;
  void CheckAcknowledgedVersions(RequestId id) const;
  void CheckReadsAfterSessionEnd(RequestId id) const;

  std::deque<Entry> entries_;
  std::map<std::string_view, RequestId> ids_by_encoding_;  // The keys point into `entries_`.
  std::map<SessionId, uint64_t> committed_sequences_;
  std::map<SessionId, Duration> session_end_times_;
  std::multimap<Duration, Version> linearizable_reads_;  // By start time.
  std::set<Version> epoch_versions_;
  Model model_;
};

}  // namespace spantree::sim
