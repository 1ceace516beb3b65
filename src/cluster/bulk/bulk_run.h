// One bulk run on one forest replica: it folds the run's puts into the tree, and builds the forest
// that results. The work runs in the background and changes no committed state.
#pragma once

#include <deque>
#include <memory>

#include "cluster/topology/service_context.h"
#include "forest/forest.h"

namespace spantree {

class BulkRun {
 public:
  // The run starts after `base_version`. With `committed_version` it repeats one whose epoch the
  // log has already committed.
  BulkRun(ServiceContext& service, Version base_version, std::optional<Version> committed_version);

  Version base_version() const { return base_version_; }
  // Of the last record. It decreases if a batch replaces a tree link; the run then ends before it.
  Version version() const { return version_; }
  bool has_ended() const { return has_ended_; }

  // Of the tree with the puts through counted_version().
  uint64_t site_count() const { return site_count_; }
  Version counted_version() const { return counted_version_; }
  bool HasIdleTimeoutExpired() const;

  // In puts. The queue holds at least one batch, so that reading continues during a merge.
  uint64_t GetMaxQueueSize() const;
  bool NeedsRecords() const;
  // True if the record that follows version() belongs to the run.
  bool IncludesRecord(const UpdateRecord& record) const;
  void AddRecord(UpdateRecord record);
  void EndRun() { has_ended_ = true; }

  // Starts the next job if it is due. `base` is at base_version(). `is_idle` asks for the forest
  // although the run may continue.
  void StartJobIfDue(const std::shared_ptr<const ForestView>& base, bool is_idle);
  // The forest at version() and `epoch`, or null if it is not built.
  const Forest* FindForest(Epoch epoch) const;
  std::unique_ptr<Forest> TakeForest();
  // The elapsed time of each phase until now. Requires that FindForest has succeeded.
  std::string DescribePhases() const;

 private:
  struct Tree;

  // Removes and returns the encoded puts that fit the current batch, and at least one record's.
  std::vector<std::string> TakeRecordsOfBatch();

  ServiceContext& service_;
  const Version base_version_;
  const std::optional<Version> committed_version_;
  Version version_;
  Version queue_start_version_;
  std::deque<UpdateRecord> queue_;  // The puts (queue_start_version_, version_].
  bool has_ended_ = false;
  uint64_t site_count_ = 0;
  Version counted_version_ = base_version_;
  const TimePoint start_time_;
  TimePoint last_record_time_;
  TimePoint idle_start_time_;   // The last record, or the end of the last job that built no forest.
  std::shared_ptr<Tree> tree_;  // Null while a job has it.
  Lifetime lifetime_;
};

}  // namespace spantree
