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

  // Returns the refusal of a request with `put_count` puts that would follow the entry `last`.
  // `gap_end` is the result of GetGapEnd.
  std::optional<Error> CheckPuts(uint64_t put_count, const LogHeader& last, Version gap_end) const;
  // The same for a request whose epoch needs too much memory.
  std::optional<Error> CheckRequestSize(uint64_t update_count, uint64_t put_count,
                                        const LogHeader& last, Version gap_end) const;
  // True if CheckPuts refuses that request, and the cause is the age of the replicas' reports,
  // not a backlog or a replica that moves or does not serve. If `is_waiting`, an earlier call has
  // returned true for the request, and MEMORY_FULL also counts: the first report after an epoch can
  // precede the release of its memory.
  bool AwaitsOnlyReports(uint64_t put_count, const LogHeader& last, Version gap_end,
                         bool is_waiting) const;
  // Call it for each request that is appended.
  void RecordRequest(const LogHeader& entry, uint64_t put_count);

 private:
  // A request with a delete or a reprice.
  struct Request {
    Version last_version;
    uint64_t earlier_non_put_count = 0;
  };

  // An upper bound: each update of an earlier term, or of an evicted Request, counts as a put.
  uint64_t CountPutsAfter(Version version, Version last_version) const;
  uint64_t CountPutsWithoutEpoch(const LogHeader& last, Version gap_end) const;

  const PutLimit& limit_;
  std::deque<Request> requests_;
  uint64_t non_put_count_ = 0;
};

}  // namespace spantree
