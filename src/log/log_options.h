#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "graph/ids.h"
#include "graph/update_counts.h"
#include "io/runtime.h"

namespace spantree {

class ResumeTokenStore;

// When payloads travel as streams (docs/log.md). All values are positive.
struct RelayOptions {
  // The leader sends a smaller round to each follower, which saves one hop. At a low rate it does
  // so for a few times this size (log/payload_distributor.cc).
  uint64_t min_round_bytes = 24 << 10;
  // A client sends a smaller payload to the leader alone, over one connection.
  uint64_t min_proposal_bytes = 192 << 10;
  uint64_t max_chunk_bytes = 56 << 10;
  // Of each service's chunk cache, and of each of its relay queues.
  uint64_t max_cache_bytes = 64 << 20;

  // A larger payload travels inside its messages.
  uint64_t GetMaxStreamBytes() const { return max_cache_bytes / 2; }
};

// `node` has `byte_count` free for the puts after `accounted_version`.
struct PutBudget {
  Version accounted_version;
  uint64_t byte_count = 0;
  NodeId node = 0;
  bool is_losing_replica = false;
  bool is_serving = true;  // False if the replica is silent or lags: no newer budget is due.
  std::function<uint64_t(const UpdateCounts&)> compute_bytes = &UpdateCounts::put_count;

  bool HasMemoryFor(const UpdateCounts& counts) const {
    return compute_bytes(counts) <= byte_count;
  }
};

// How large a request `node` can apply. An epoch is never smaller than a request.
struct EpochBudget {
  NodeId node = 0;
  // Absent if the node has no current report, so that the budget may soon rise.
  std::optional<Version> accounted_version;
  // `pending` are the stored updates that the node's report has not allowed for.
  std::function<bool(const UpdateCounts& request, const UpdateCounts& pending)> has_memory_for;
};

// Which updates the replicas have the memory for. A stored update can never be refused, so a
// replica that lacks its memory would fail again at each start.
struct PutLimit {
  std::vector<PutBudget> budgets;
  bool is_complete = false;  // The forest and each slot have a budget of a serving replica.
  // Otherwise these limit the puts that await their epoch. They have no accounted_version.
  std::vector<PutBudget> fallback_budgets;
  // A bulk run has no backlog limit within these. Absent while the forest or a slot has no report.
  std::optional<std::vector<PutBudget>> bulk_run_budgets;
  std::vector<EpochBudget> epoch_budgets;
  // Every forest replica holds the updates that await their epoch, except those of a bulk run.
  uint64_t max_backlog_update_count = UINT64_MAX;
  uint32_t slot_count = 1;  // To which the budgets' UpdateCounts refer.
};

struct LogOptions {
  Duration session_timeout = std::chrono::minutes(10);  // In log time, since the last use.
  // Beyond this size, sessions are evicted before their timeout (log/session_table.h).
  uint64_t max_session_table_bytes = 16 << 20;
  // The size at which a segment is closed, and the size of the in-memory tail of the log.
  uint64_t segment_bytes = 64 << 20;
  // Writes are refused while too many updates await their epoch. The limit follows the rate of the
  // epochs, and is the first value while that is unknown (log/backlog_limit.h). The second value
  // bounds the memory, and takes precedence.
  uint64_t burst_backlog_updates = 400'000;
  uint64_t max_backlog_updates = 4'000'000;
  Duration call_timeout = std::chrono::milliseconds(4500);  // A node uses that of its Timeouts.
  // Acknowledges a write at its own commit, which saves it the duration of one to two epochs. Off
  // because nothing then bounds the time until it is visible. It is for tests of a log without a
  // forest. See journal/acknowledgement-rule.md.
  bool acknowledges_before_epoch = false;
  // A bulk run ends at this size, or earlier if it would fill the leader's disk.
  uint64_t max_bulk_run_updates = 1'000'000'000;
  // The disk space that each put of a run leaves free, for checkpoints that share the log's disk.
  uint64_t checkpoint_bytes_per_bulk_put = 0;
  // No bulk run starts this soon after an ordinary write.
  Duration bulk_quiet_time = std::chrono::seconds(2);
  // The same, after a run was ended by another client's write or by a replaced tree link.
  Duration bulk_backoff = std::chrono::seconds(60);
  // Between two verifications of the log's files. A node uses its checkpoint interval.
  Duration scrub_interval = std::chrono::seconds(60);
  // Writes are refused while less disk space than this is free.
  uint64_t min_free_disk_bytes = 256 << 20;
  // Further space that must be free, for the node's next checkpoints. It changes at run time.
  uint64_t checkpoint_reserve_bytes = 0;
  PutLimit put_limit;  // It changes at run time.
  RelayOptions relay;
  // Of this node. If it is null, the member rejoins after every start.
  std::shared_ptr<ResumeTokenStore> resume_token_store;
};

}  // namespace spantree
