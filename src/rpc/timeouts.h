// The timeouts of the protocols between nodes. Four base values determine the others, so the
// simulator can draw them at random and every relation between two timeouts still holds.
//
// No result depends on them for its correctness. Durations that follow from a promise to clients,
// such as the read lease, are not here.
#pragma once

#include <algorithm>

#include "graph/update.h"
#include "io/runtime.h"

namespace spantree {

struct Timeouts {
  // Between the probes of a node that does not reply. It must exceed a usual round trip.
  Duration probe_interval = std::chrono::milliseconds(50);
  // A node has failed after this long without a round trip. It is at least 3 probe intervals. A
  // failure stalls writes for this long plus a few round trips.
  Duration failure_timeout = std::chrono::milliseconds(250);
  // Before a refused request is sent to the same node again.
  Duration retry_delay = std::chrono::milliseconds(20);
  // Every call to the log completes within this time, except for a write of more than a batch.
  Duration call_timeout = kMaxCallTimeout;
  static constexpr Duration kMaxCallTimeout = std::chrono::milliseconds(4500);

  // A relay that delivers no chunk of a payload for this long is bypassed.
  Duration GetFetchDelay() const { return probe_interval * 3 / 5; }
  // Every node that monitors an exiting one has probed it by then.
  Duration GetExitDelay() const { return 2 * probe_interval; }
  // The resolution of failure detection.
  Duration GetTickInterval() const { return probe_interval / 2; }
  // A call for which no node is available fails after this long, in which an election can end.
  Duration GetRefusalTimeout() const { return failure_timeout + 3 * probe_interval; }
  // A service that is silent for this long is given up, although its node answers probes.
  Duration GetBusyTimeout() const { return 6 * failure_timeout; }
  // Well below the 30 s after which a network may forget an unused path.
  Duration GetKeepAliveInterval() const { return 2 * call_timeout; }
  // An upper bound, for a link that many transfers share.
  static Duration GetTransferTime(size_t byte_count) { return Duration(byte_count); }

  // Between heartbeats. The election timeouts are multiples of it (raft/raft_election.cc).
  Duration GetRaftTickInterval() const { return failure_timeout / 5; }
  // A small request that needs no computation is presumed lost after this long.
  Duration GetResendDelay() const { return failure_timeout + probe_interval; }
  // The reply to a write also waits for its epoch.
  Duration GetWriteResendDelay(size_t byte_count) const {
    return 3 * failure_timeout + GetTransferTime(byte_count);
  }
  // Extends the timeouts of a write or a what-if that is larger than a batch, whose epoch or search
  // cannot be divided.
  static Duration GetLargeRequestAllowance(uint64_t update_count) {
    return Duration(20 * CountUpdatesBeyondBatch(update_count));
  }
  // Of a request to the log, which need not be a write.
  Duration GetLogCallTimeout(const wire::Proposal& proposal) const {
    const wire::CommittedWrite& committed = proposal.committed_write();
    return call_timeout +
           GetLargeRequestAllowance(proposal.has_committed_write()
                                        ? committed.last_version() - committed.first_version() + 1
                                        : proposal.write().update_count());
  }
  // A shard node lists one more cell each time that its cells have refused it for this long.
  Duration GetCellRefusalTimeout() const { return 10 * failure_timeout; }

  // Epochs and forest replicas.

  // Timeouts stop growing here, since larger epochs cost less per update.
  static constexpr uint64_t kMaxTimedUpdateCount = 70'000;
  // How long a step of an epoch may take before it is repeated.
  Duration GetEpochRetryTimeout(uint64_t update_count) const {
    return failure_timeout / 2 + Duration(30 * std::min(update_count, kMaxTimedUpdateCount));
  }
  // Between the replicas that commit the delta of a failed coordinator.
  Duration GetCommitDelayPerRank() const { return failure_timeout / 2; }
  // How long a coordinator that has not failed may take for an epoch. It is generous, because a
  // competing one adds to the load of a cluster that is merely slow.
  Duration GetEpochStallTimeout(uint64_t update_count) const {
    return 4 * failure_timeout + Duration(100 * std::min(update_count, kMaxTimedUpdateCount));
  }
  // A shard's idle poll is answered after this long.
  Duration GetWorkPollDuration() const { return 2 * probe_interval; }
  // A replica that is no cell gets epoch requests for this long after its last message.
  Duration GetCellContactTimeout() const { return 20 * failure_timeout; }
  Duration GetTakeoverCheckInterval() const { return probe_interval / 5; }
  // A replica acts as a cell for this long after the last poll of a shard.
  Duration GetShardContactTimeout() const { return 8 * failure_timeout; }
  // A replica without a reply of the log for this long is not current.
  Duration GetLogContactTimeout() const { return 4 * failure_timeout; }
  Duration GetRecoveryRetryDelay() const { return 25 * retry_delay; }
  // A rebuild makes every slot replica reload, so peers get this long to offer a checkpoint.
  Duration GetRebuildDelay() const { return 12 * failure_timeout; }

  // Shards and bulk runs.

  // A merge waits for a silent member for this long, plus a multiple of this node's own search.
  Duration GetMinMergeTimeout() const { return 3 * probe_interval; }
  Duration GetLoadRetryDelay() const { return GetRecoveryRetryDelay() / 2; }
  Duration GetLabelSourceTimeout() const { return 32 * failure_timeout; }
  // Well within the time for which a cell retains updates.
  Duration GetStagingRetryDelay() const { return 5 * retry_delay; }
  Duration GetStagingReplyTimeout() const { return 16 * failure_timeout; }
  Duration GetBulkCommitDelayPerRank() const { return 4 * probe_interval; }

  // Gateways.

  Duration GetExportPageTimeout() const { return 16 * failure_timeout; }
  Duration GetBackupBlockTimeout() const { return 8 * failure_timeout; }
  Duration GetBootProbeTimeout() const { return 2 * failure_timeout; }

  // The controller.

  // A forest replica that is unreachable for this long loses its job in the epochs.
  Duration GetJobTimeout() const { return 16 * failure_timeout; }
  Duration GetFirstReportTimeout() const { return 12 * failure_timeout; }
  Duration GetReportReplyTimeout() const { return 48 * failure_timeout; }
};

}  // namespace spantree
