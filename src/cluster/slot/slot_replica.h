// One replica of one slot. Only committed epochs change its links.
#pragma once

#include <memory>

#include "cluster/slot/slot_loader.h"

namespace spantree {

class SlotReplica {
 public:
  SlotReplica(Member& member, CellSelector& cells, Slot slot);

  // Does nothing while the replica is loading.
  void AddState(wire::WorkRequest& request) const;
  // Moves to the committed epoch of `run`. Returns false if `work` does not apply to this state.
  bool Advance(const SpliceRun& run, const wire::WorkReply::Slot& work);
  // Evaluates the attempt that follows a successful Advance.
  SearchResult Search(std::string_view encoded_updates, Version version, const Fragments& fragments,
                      const ChangedLinksSink& sink);

  // Stages the bulk run of `request`, and adds this slot to `reply` if it is at the run's base.
  void StageRun(const wire::StagingRequest& request, wire::StagingReply& reply);

  // Null while loading.
  LabelledStore* store() { return store_.get(); }
  void FillReport(wire::ReplicaReport& report) const;
  uint64_t EstimateStagedPutCount() const { return stager_.EstimatePutCount(); }
  uint64_t GetLinkCount() const { return store_ ? store_->links().GetLinkCount() : 0; }

 private:
  // Continues `store_` unless that is null.
  void Load(Version min_version);
  void WriteCheckpointIfDue();

  Member& member_;
  CellSelector& cells_;
  const Slot slot_;
  Checkpointer checkpointer_;
  SlotStager stager_;
  std::unique_ptr<SlotLoader> loader_;
  std::unique_ptr<LabelledStore> store_;  // Null while loading.
  bool is_serving_ = false;
  // The last attempt, which is usually the next epoch: its updates need not be sent twice.
  std::vector<Update> attempt_updates_;
  Version attempt_version_;
  std::optional<TimePoint> checkpoint_deadline_;  // Present while a rebuild delays checkpoints.
};

}  // namespace spantree
