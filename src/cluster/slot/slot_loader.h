// Builds a slot's link store, while epochs continue without it:
//   1. It collects the links of the previous store or of a checkpoint, and the staged puts of a
//      bulk run that follows them, and sorts them into segments.
//   2. It labels that block by block, and indexes it. A cell supplies each block's labels together
//      with the splices since the previous block.
//   3. It applies the rest of the log in batches, which are labelled in the same way.
// A load starts again only if its checkpoint is damaged, or the log or those splices no longer
// continue it.
#pragma once

#include <memory>

#include "cluster/member/checkpointer.h"
#include "cluster/slot/cell_selector.h"
#include "cluster/slot/label_exchange.h"
#include "cluster/slot/labelled_store.h"
#include "cluster/slot/load_order.h"
#include "cluster/slot/slot_stager.h"

namespace spantree {

// Destroying it cancels it.
class SlotLoader {
 public:
  struct Listener {
    // The links at the end of a committed bulk run. A checkpoint of them needs no labels.
    std::function<void(Version, LinkStore&)> on_run_sorted;
    // It may destroy the loader.
    std::function<void(std::unique_ptr<LabelledStore>)> on_loaded;
  };

  SlotLoader(ServiceContext& service, CellSelector& cells, const LoadOrder& order,
             Checkpointer& checkpointer, SlotStager& stager, LabelExchange& exchange, Slot slot,
             Version min_version, Listener listener);

  // One of these is called. They retry until the store is recent enough for a cell to advance it.
  // The store and its labels are then at `min_version` or later.
  void LoadCheckpoint();
  // Takes the links of `store`, but not its labels.
  void RelabelStore(std::unique_ptr<LabelledStore> store);
  // Starts at step 3.
  void ContinueStore(std::unique_ptr<LabelledStore> store);

  // The version of the store, once it contains the whole checkpoint.
  std::optional<Version> replayed_version() const { return replayed_version_; }
  // The links that the load holds or will read from its checkpoint, without staged puts.
  uint64_t GetLinkCount() const {
    return store_ ? store_->links().GetLinkCount() : base_link_count_;
  }

 private:
  using LabelHandler = std::function<void(const wire::LabelReply&)>;

  void Restart(std::string_view cause);
  void RejectCheckpoint(std::string_view cause);
  void ReadBlock(const RecoveryPoint& point);
  // The links at `version_` are those of `blocks_`, or of `snapshot` unless that is null.
  void SortLinks(std::shared_ptr<const LinkSnapshot> snapshot, Version committed_version);
  bool IsPrimary() const;
  // After a bulk run the replicas of a slot label the same links.
  bool SharesLabels() const { return version_ > base_version_ && !empty_checkpoint_version_; }
  void CreateLabeller(std::vector<Segment> parts);
  void StartLabelling();
  void LabelNextBlock();
  void IndexSegments();
  // Runs `job` on Lane::kCompute, and then `on_complete`.
  void RunComputeJob(Task job, Task on_complete);
  void RecordJobProgress();
  void ReadLog();
  void ApplyUpdates(std::vector<Update> updates, Version version);

  // The labels are of an epoch at `version` or later.
  void FetchLabels(std::span<const SiteId> sites, Version version, LabelHandler handler);
  void SendLabelRequest();
  void SendLabelRequestToLastSource();
  void HandleLabels(const CellReply& labels);

  ServiceContext& service_;
  CellSelector& cells_;
  const LoadOrder& order_;
  Checkpointer& checkpointer_;
  SlotStager& stager_;
  LabelExchange& exchange_;
  const Slot slot_;
  Version min_version_;
  const Listener listener_;

  std::vector<LinkBlock> blocks_;              // In step 1.
  std::shared_ptr<SegmentLabeller> labeller_;  // In step 2.
  std::unique_ptr<LabelledStore> store_;       // In step 3.
  Version base_version_;                       // Of the links before the staged puts.
  Version version_;                            // Of the segments.
  uint64_t base_link_count_ = 0;               // At base_version_.

  // From the sort to the last block of labels, when a load waits only for what standbys need too.
  LoadOrder::Token primary_load_;
  wire::Message label_request_;  // It keeps the epoch of the last reply.
  LabelHandler label_handler_;
  std::optional<Address> label_source_;  // Of the last reply.
  Version cell_version_;                 // As of the last reply.
  Version cell_history_version_;         // As of the last reply.
  std::optional<Version> replayed_version_;
  // An empty checkpoint may stem from another slot's file of an earlier release. It is wrong if the
  // tree has a link of this slot that no later update has stored. Until that is known, this loader
  // writes no checkpoint and exchanges no labels.
  std::optional<Version> empty_checkpoint_version_;
  // Kept across retries, since a later tree may offer only links that later updates have stored.
  std::optional<LinkId> missing_tree_link_;
  Lifetime job_lifetime_;  // Renewed when a compute job completes.
  Lifetime lifetime_;
};

}  // namespace spantree
