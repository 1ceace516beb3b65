// Builds a slot's link store from a checkpoint and the log, while epochs continue without it.
//
// Labels are not stored. Each checkpoint block, like each batch from the log, is applied as updates
// whose labels a cell supplies together with the splices since the previous batch. A load
// starts again only if its checkpoint is damaged, or the log or those splices no longer continue
// it.
#pragma once

#include <memory>

#include "cluster/member/checkpointer.h"
#include "cluster/slot/cell_selector.h"
#include "cluster/slot/labelled_store.h"
#include "cluster/slot/slot_stager.h"

namespace spantree {

// Destroying it cancels it.
class SlotLoader {
 public:
  // Retries until the store is recent enough for a cell to advance it. The store and its labels are
  // then at `min_version` or later. It continues `store` unless that is null.
  SlotLoader(Member& member, CellSelector& cells, Checkpointer& checkpointer, SlotStager& stager,
             Slot slot, Version min_version, std::unique_ptr<LabelledStore> store,
             std::function<void(std::unique_ptr<LabelledStore>)> callback);

  // The version of the store, once it contains the whole checkpoint.
  std::optional<Version> replayed_version() const { return replayed_version_; }

 private:
  using Step = void (SlotLoader::*)();

  void Start();
  void Restart(std::string_view cause);
  void RejectCheckpoint(std::string_view cause);
  void ReadBlock();
  void ReadLog();
  // Applies `batch_`, which ends at `version`, and continues with `next`.
  void LabelBatch(Version version, Step next);
  void LabelBatchAtLastSource(Version version, Step next);
  wire::Message MakeLabelRequest(Version version) const;
  void ApplyBatch(const CellReply& labels, Version version, Step next);

  Member& member_;
  CellSelector& cells_;
  Checkpointer& checkpointer_;
  SlotStager& stager_;
  const Slot slot_;
  Version min_version_;
  const std::function<void(std::unique_ptr<LabelledStore>)> callback_;
  RecoveryPoint point_;
  std::unique_ptr<LabelledStore> store_;
  std::vector<Update> batch_;
  std::optional<Address> label_source_;  // Of the last batch.
  Version cell_version_;                 // As of the last batch.
  Version cell_history_version_;         // As of the last batch.
  std::optional<Version> replayed_version_;
  // An empty checkpoint may stem from another slot's file of an earlier release. It is wrong if the
  // tree has a link of this slot that no later update has stored.
  bool is_checkpoint_empty_ = false;
  std::optional<LinkId> missing_tree_link_;
  Lifetime lifetime_;
};

}  // namespace spantree
