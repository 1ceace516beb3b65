// One replica of one slot. Only committed epochs change its links.
#pragma once

#include <memory>

#include "cluster/slot/slot_loader.h"

namespace spantree {

class SlotReplica {
 public:
  SlotReplica(ServiceContext& service, CheckpointStore& checkpoints, CellSelector& cells,
              const LoadOrder& load_order, Slot slot);

  // Does nothing while the replica is loading.
  void AddState(wire::WorkRequest& request) const;
  // Moves to the epoch of `run`. Returns false if `work` does not apply to this state.
  bool Advance(const SpliceRun& run, const wire::WorkReply::Slot& work);
  // Decodes the updates of the attempt that follows a successful Advance, and ends at `version`.
  const std::vector<Update>& StartAttempt(std::string_view encoded_updates, Version version);

  void StageRun(const wire::StagingRequest& request);
  void ReceiveLabels(wire::SharedLabels labels);

  // Null while loading.
  LabelledStore* store() { return store_.get(); }
  void FillReport(wire::ReplicaReport& report) const;
  bool HasStagedRun() const { return stager_.base_version().has_value(); }
  uint64_t GetStagedPutCount() const { return stager_.GetPutCount(); }
  uint64_t GetLinkCount() const { return store_ ? store_->links().GetLinkCount() : 0; }
  // `link_count` is that of all slots, with their staged puts.
  void SetGraphSize(uint64_t link_count) { expected_link_count_ = link_count / slot_.count(); }
  // The links that need memory besides the staged puts. While loading, those that are expected.
  uint64_t GetReservedLinkCount() const;

 private:
  // Stops serving. The caller starts the returned loader.
  SlotLoader& CreateLoader(Version min_version);
  void WriteCheckpointIfDue();
  void OfferCheckpoint(Version version, LinkStore& links);

  ServiceContext& service_;
  const CheckpointStore& checkpoints_;
  CellSelector& cells_;
  const LoadOrder& load_order_;
  const Slot slot_;
  Checkpointer checkpointer_;
  Version snapshot_version_;  // Of the last checkpoint that was started.
  SlotStager stager_;
  LabelExchange label_exchange_{service_, slot_};
  std::unique_ptr<SlotLoader> loader_;
  std::unique_ptr<LabelledStore> store_;  // Null while loading.
  bool is_serving_ = false;
  uint64_t expected_link_count_ = 0;
  // The last attempt, which is usually the next epoch: its updates need not be sent twice.
  std::vector<Update> attempt_updates_;
  Version attempt_version_;
  std::optional<TimePoint> checkpoint_deadline_;  // Present while a rebuild delays checkpoints.
  bool is_awaiting_disk_ = false;                 // For the end of the checkpoint in progress.
  Lifetime lifetime_;
};

}  // namespace spantree
