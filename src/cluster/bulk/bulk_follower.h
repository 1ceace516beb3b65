// Takes the bulk runs (docs/algorithm.md) out of the records that a forest replica reads from the
// log.
//
// A run's updates never enter the replica's history, so its cell and coordinator have nothing to
// do. Replicas may disagree on where a run ends. The committed delta decides, and a replica that
// assumed otherwise reads the updates again.
#pragma once

#include "cluster/bulk/bulk_committer.h"
#include "cluster/bulk/bulk_feed.h"
#include "cluster/bulk/bulk_run.h"
#include "cluster/bulk/staging_relay.h"

namespace spantree {

// The delta of a bulk run holds no links, since every replica computes the tree itself.
bool IsBulkDelta(const DeltaRecord& delta);

// `view` is always the replica's committed view, and `history_version` its history's last version.
class BulkFollower {
 public:
  explicit BulkFollower(ServiceContext& service) : service_(service) {}

  bool has_run() const { return active_.has_value(); }

  // Adapts the replica's next read, which starts after its history.
  void LimitRead(const ForestView& view, ReadRequest& request) const;
  // Leaves in `records` what the replica is to apply now; the rest is in the run or is read again.
  // Returns false if the first delta was removed, so that an immediate read would only repeat it.
  bool FilterRecords(const std::shared_ptr<const ForestView>& view, Version history_version,
                     ReadResult& records);
  // Returns the forest of a bulk delta that FilterRecords has left.
  std::unique_ptr<Forest> TakeForest(const DeltaRecord& delta);

  // Of the active run's tree, or 0.
  uint64_t GetSiteCount() const { return active_ ? active_->run.site_count() : 0; }
  // GetSiteCount includes the sites of the active run's puts through this version.
  std::optional<Version> GetCountedVersion() const {
    return active_ ? std::optional(active_->run.counted_version()) : std::nullopt;
  }

  // Tells a shard node to stage the run that awaits its epoch, if there is one.
  void AnnounceRun(const ForestView& view, Address shard) const;
  void HandleStagingRequest(const Caller& caller, const wire::StagingRequest& request);
  void HandleRunUpdatesRequest(const Caller& caller, const wire::RunUpdatesRequest& request,
                               Version history_version);

 private:
  struct ActiveRun {
    ActiveRun(ServiceContext& service, Version base_version,
              std::optional<Version> committed_version);

    BulkRun run;
    BulkFeed feed;
    std::optional<BulkCommitter> committer;
  };

  void FilterUpdates(Version history_version, std::vector<UpdateRecord>& updates);
  void FilterDeltas(const ForestView& view, Version history_version,
                    std::vector<DeltaRecord>& deltas);
  // Makes the run end where `delta` does. Returns true once its forest is built.
  bool PrepareForest(const ForestView& view, const DeltaRecord& delta);
  void AdvanceRun(const std::shared_ptr<const ForestView>& view, const LogBounds& bounds);
  void AbandonRun();
  Result<wire::RunUpdatesReply> GetRunUpdates(const wire::RunUpdatesRequest& request,
                                              Version history_version) const;

  ServiceContext& service_;
  StagingRelay staging_relay_;
  std::optional<ActiveRun> active_;
  std::optional<Version> abandoned_base_version_;  // Ordinary epochs take that run.
  // The history ends with writes of a run, which the log admitted without a backlog limit.
  bool has_unlimited_backlog_ = false;
  Version required_version_;  // Of the last delta that was removed for lack of its updates.
};

}  // namespace spantree
