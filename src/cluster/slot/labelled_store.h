// A slot replica's state. It belongs to the shard service's thread; a compaction job
// reads its own copies of the tiers.
#pragma once

#include <span>
#include <vector>

#include "cluster/slot/no_op_log.h"
#include "io/lifetime.h"
#include "io/memory_account.h"
#include "io/runtime.h"
#include "shard/link_store.h"

namespace spantree {

// A wire::SpliceRun, decoded once for all the slots of a node.
struct SpliceRun {
  explicit SpliceRun(const wire::SpliceRun& run);

  Epoch epoch;
  Version version;
  uint64_t tour_hash;
  std::vector<std::shared_ptr<const Splice>> splices;
};

// A link store with the version of its links and the epoch of its labels. While a replica loads,
// the labels are ahead of the links; a label of a site that is gone by then is arbitrary, and its
// link is replaced or deleted before the links reach that epoch.
class LabelledStore {
 public:
  // `parts` have the links at `version`. The updates after `base_version` were all puts.
  LabelledStore(Runtime& runtime, std::vector<Segment> parts, Version base_version, Version version,
                Epoch label_epoch, uint64_t tour_hash);

  LinkStore& links() { return links_; }
  const LinkStore& links() const { return links_; }
  std::shared_ptr<const NoOpLog> no_ops() const { return no_ops_; }
  Version version() const { return version_; }
  Epoch label_epoch() const { return label_epoch_; }
  uint64_t tour_hash() const { return tour_hash_; }

  // Moves the labels to run.epoch, then applies committed `updates`, which end at `version`.
  // `encoded_labels` are positions at run.epoch.
  void Advance(const SpliceRun& run, std::span<const Update> updates,
               std::string_view encoded_labels, Version version);
  // True while the compaction is so far behind that further updates would exceed the memory.
  bool AwaitsCompaction() const { return running_job_count_ > 0 && !excess_.FitsFreeMemory(); }

 private:
  void UpdateExcess();
  void StartCompactionIfDue();
  void RunCompaction(Lane lane, std::optional<BackgroundJob> job);

  Runtime& runtime_;
  LinkStore links_;
  std::shared_ptr<NoOpLog> no_ops_;  // Shared with the snapshots.
  Version version_;
  Epoch label_epoch_;
  uint64_t tour_hash_ = 0;
  size_t running_job_count_ = 0;
  PeakExcess excess_{runtime_.GetMemoryAccount()};
  TimePoint advance_time_ = runtime_.GetTime();
  Lifetime lifetime_;
};

}  // namespace spantree
