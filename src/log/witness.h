// One node's evidence of what the log has committed: the longest history that any of its services
// has heard of or found on disk. Thread-safe.
//
// Invariant: whatever the node holds or has told a client follows from a prefix of this history,
// unless reset_count has increased since.
#pragma once

#include <atomic>
#include <mutex>
#include <optional>

#include "io/result.h"
#include "log/timeline_state.h"
#include "upgrade/forced_recovery.h"

namespace spantree {

enum class StampMatch : uint8_t {
  kCurrent,  // It names the last timeline.
  kEarlier,  // It names a prefix of an earlier timeline of the same generation.
  kUnknown,
};

// Another cluster of the same name lists this node's address.
struct ForeignClaim {
  std::string description;  // With the remedy.
  TimePoint time;
  bool has_leader = false;  // Of the other cluster. It stops this node for the rest of its boot.
};

class Witness {
 public:
  Witness(wire::History history, bool is_confirmed,
          std::optional<uint64_t> first_release_revision = std::nullopt)
      : cluster_id_(history.cluster_id()),
        first_release_(first_release_revision, history),
        history_(std::move(history)),
        generation_id_(GetGenerationId(history_)),
        is_confirmed_(is_confirmed) {}

  uint64_t cluster_id() const { return cluster_id_; }
  // It changes only if the stored history lacked a recovery that the node has taken part in.
  uint64_t generation_id() const { return generation_id_; }
  // Increases when generation_id or IsStopped changes, which invalidates the services' state.
  uint64_t reset_count() const { return reset_count_; }
  // True if the node has heard of a successor of its generation, and of no leader since.
  bool has_successor() const { return successor_id_ != 0; }
  // False while the node may have forgotten evidence: it has started with an empty directory, and
  // no leader has answered it since.
  bool is_confirmed() const { return is_confirmed_; }
  void MarkConfirmed() { is_confirmed_ = true; }
  FirstReleaseEvidence& first_release() { return first_release_; }
  const FirstReleaseEvidence& first_release() const { return first_release_; }

  wire::History GetHistory() const;
  void FillStamp(wire::HistoryStamp& stamp) const;
  // As ContainsState. Files of release 0.1.0 have an empty `origin`.
  bool ContainsState(const wire::History& origin, Epoch epoch, Version version) const;
  // True if the history is superseded, or another cluster with a leader lists this node. The node
  // then runs no replica and changes no log or checkpoint.
  bool IsStopped() const;
  // Returns why this node must not serve, which is IsStopped or has_successor, or else nullopt.
  std::optional<Error> GetRefusal() const;
  std::optional<ForeignClaim> GetForeignClaim() const;
  // True if a leader that a majority had recently confirmed has answered recently.
  bool HasLeader(TimePoint now) const { return now < leader_expiry_time_.load(); }

  // Extends the history if `stamp` is current.
  StampMatch RecordStamp(const wire::HistoryStamp& stamp);
  // The same for the node's own log. Returns true if the history then contains `position`, and
  // false if it does not, or omits the timeline. `members_revision` is that at `position`.
  bool RecordCommit(uint64_t timeline_id, LogPosition position, uint64_t members_revision,
                    uint64_t first_release_recovery_count);
  // As MergeOwnHistory. Ignores a history of another cluster.
  void RecordHistory(const wire::History& other);
  // As MergeHistory, and likewise. It also records a successor, unless HasLeader.
  void RecordPeerHistory(const wire::History& other, TimePoint now);
  // A leader of this history has answered. HasLeader is true until `expiry_time`.
  void RecordLeaderContact(uint64_t members_revision, TimePoint expiry_time);
  void RecordForeignClaim(ForeignClaim claim);

 private:
  // Returns the timeline `timeline_id` if it then contains `position`, or null. Needs the lock.
  const wire::Timeline* ExtendTimeline(uint64_t timeline_id, LogPosition position,
                                       uint64_t first_release_recovery_count);
  // Needs the lock too.
  void SetHistory(wire::History history);

  const uint64_t cluster_id_;
  FirstReleaseEvidence first_release_;
  mutable std::mutex mutex_;
  wire::History history_;
  std::atomic<uint64_t> generation_id_;  // Written under the lock.
  std::optional<ForeignClaim> foreign_claim_;
  std::atomic<uint64_t> reset_count_ = 0;  // Written under the lock.
  std::atomic<bool> is_confirmed_;
  std::atomic<uint64_t> successor_id_ = 0;  // Written under the lock.
  std::atomic<TimePoint> leader_expiry_time_ = TimePoint::min();
};

}  // namespace spantree
