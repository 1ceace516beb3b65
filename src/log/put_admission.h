// Admits only the puts that the replicas have the memory for (PutLimit), during one term of
// leadership. Deletes and reprices add no link, so only the size of their request is limited.
#pragma once

#include <deque>
#include <optional>

#include "io/rpc.h"
#include "log/log_header.h"
#include "log/log_options.h"

namespace spantree {

// Refuses puts for a node that has too little memory only until it has dropped a replica.
Error MakeMovingReplicaError(NodeId node);

class PutAdmission {
 public:
  explicit PutAdmission(const PutLimit& limit) : limit_(limit) {}

  // Returns the refusal of the puts of `request`, which would follow the entry `last`. `gap_end`
  // is the result of GetGapEnd.
  std::optional<Error> CheckPuts(const UpdateCounts& request, const LogHeader& last,
                                 Version gap_end) const;
  // The same for a request whose epoch needs too much memory.
  std::optional<Error> CheckRequestSize(const UpdateCounts& request, const LogHeader& last,
                                        Version gap_end) const;
  // True if CheckPuts refuses that request, and the cause is the age of the replicas' reports,
  // not a backlog or a replica that moves or does not serve. If `is_waiting`, an earlier call has
  // returned true for the request, and MEMORY_FULL also counts: the first report after an epoch can
  // precede the release of its memory.
  bool AwaitsOnlyReports(const UpdateCounts& request, const LogHeader& last, Version gap_end,
                         bool is_waiting) const;
  // True if the puts through the entry `last` are within PutLimit::bulk_run_budgets.
  bool HasMemoryForBulkRun(const LogHeader& last) const;
  // Call it for each request that is appended.
  void RecordRequest(const LogHeader& entry, const UpdateCounts& request);

 private:
  // By how much the counts of all recorded requests are below UpdateCounts::MakeWorstCase.
  struct Totals {
    uint64_t non_put_count = 0;
    uint64_t other_slot_put_count = 0;  // The sum of put_count - slot_put_count.
  };
  // A request that has changed the Totals.
  struct Request {
    Version last_version;
    Totals earlier_totals;
  };

  // An upper bound: the updates of an earlier term, or of an evicted Request, count as puts of one
  // slot.
  UpdateCounts CountUpdatesAfter(Version version, Version last_version) const;
  UpdateCounts CountUpdatesWithoutEpoch(const LogHeader& last, Version gap_end) const;

  const PutLimit& limit_;
  std::deque<Request> requests_;
  Totals totals_;
  uint32_t slot_count_ = 0;  // To which other_slot_put_count refers.
};

}  // namespace spantree
