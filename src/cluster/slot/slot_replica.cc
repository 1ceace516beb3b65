#include "cluster/slot/slot_replica.h"

#include "cluster/topology/sizing.h"
#include "io/logging.h"

namespace spantree {
namespace {

constexpr uint64_t kMinDelayedCheckpointLinkCount = 1 << 18;
constexpr Duration kMaxCheckpointDelay = std::chrono::seconds(5);

}  // namespace

SlotReplica::SlotReplica(ServiceContext& service, CheckpointStore& checkpoints, CellSelector& cells,
                         const LoadOrder& load_order, Slot slot)
    : service_(service),
      checkpoints_(checkpoints),
      cells_(cells),
      load_order_(load_order),
      slot_(slot),
      checkpointer_(service, checkpoints, GetSlotCheckpointName(service.placement(), slot), slot),
      stager_(service, cells, slot) {
  CreateLoader(Version(0)).LoadCheckpoint();
}

SlotLoader& SlotReplica::CreateLoader(Version min_version) {
  is_serving_ = false;
  attempt_version_ = Version(0);
  // That checkpoint lets the log be truncated, and the next run start, while the slot is labelled.
  const auto write_checkpoint = [this](Version version, LinkStore& links) {
    checkpointer_.MakeDue();
    OfferCheckpoint(version, links);
  };
  const auto finish_load = [this](std::unique_ptr<LabelledStore> store) {
    store_ = std::move(store);
    label_exchange_.DropReceivedLabels();
    loader_.reset();
  };
  loader_ = std::make_unique<SlotLoader>(service_, cells_, load_order_, checkpointer_, stager_,
                                         label_exchange_, slot_, min_version,
                                         SlotLoader::Listener{write_checkpoint, finish_load});
  return *loader_;
}

void SlotReplica::AddState(wire::WorkRequest& request) const {
  if (!store_ || store_->AwaitsCompaction()) return;
  wire::WorkRequest::Slot& state = *request.add_slots();
  state.set_slot(slot_.value);
  state.set_label_epoch(store_->label_epoch().value);
  state.set_tour_hash(store_->tour_hash());
  state.set_version(store_->version().value);
  state.set_attempt_version(attempt_version_.value);
}

bool SlotReplica::Advance(const SpliceRun& run, const wire::WorkReply::Slot& work) {
  const wire::WorkRequest::Slot& from = work.from();
  if (!store_ || store_->label_epoch() != Epoch(from.label_epoch()) ||
      store_->version() != Version(from.version()) ||
      attempt_version_ != Version(from.attempt_version())) {
    return false;
  }
  if (work.must_reload()) {
    if (stager_.base_version() != store_->version()) {
      LogWarning(service_.runtime(), "reloading slot {}: its cell has no history from version {}",
                 slot_.index(), store_->version());
    }
    // A store that is not serving was loading until now, so its label source still has the splices.
    if (is_serving_) {
      CreateLoader(run.version).RelabelStore(std::move(store_));
      return false;
    }
  }
  if (work.must_reload() || work.must_read_log()) {
    CreateLoader(run.version).ContinueStore(std::move(store_));
    return false;
  }
  const std::vector<Update> updates = work.has_committed_updates()
                                          ? DecodeUpdates(work.committed_updates())
                                          : std::move(attempt_updates_);
  attempt_version_ = Version(0);
  store_->Advance(run, updates, work.labels(), run.version);
  is_serving_ = true;
  if (const auto base_version = stager_.base_version();
      base_version && *base_version < run.version) {
    if (snapshot_version_ <= *base_version) checkpointer_.MakeDue();
    stager_.DropRunBefore(run.version);
  }
  WriteCheckpointIfDue();
  return true;
}

const std::vector<Update>& SlotReplica::StartAttempt(std::string_view encoded_updates,
                                                     Version version) {
  attempt_version_ = version;
  return attempt_updates_ = DecodeUpdates(encoded_updates);
}

void SlotReplica::StageRun(const wire::StagingRequest& request) {
  const Version base_version(request.base_version());
  if (store_ && store_->version() > base_version) return;
  stager_.StageRun(base_version, Version(request.version()),
                   /*is_at_base=*/store_ && store_->version() == base_version);
}

void SlotReplica::ReceiveLabels(wire::SharedLabels labels) {
  if (store_ && store_->version() >= Version(labels.version())) return;
  label_exchange_.ReceiveLabels(std::move(labels));
}

void SlotReplica::WriteCheckpointIfDue() {
  // A snapshot would keep the links that the rebuild replaces in memory.
  const TimePoint now = service_.runtime().GetTime();
  if (!store_->links().IsRebuilding() || GetLinkCount() < kMinDelayedCheckpointLinkCount) {
    checkpoint_deadline_.reset();
  } else {
    if (!checkpoint_deadline_) checkpoint_deadline_ = now + kMaxCheckpointDelay;
    if (now < *checkpoint_deadline_) return;
  }
  if (is_awaiting_disk_) return;
  if (!checkpoints_.HasSnapshot()) return OfferCheckpoint(store_->version(), store_->links());
  // The node has the memory for the replaced links of one slot. The disk writes one checkpoint at a
  // time anyway, and its queue gives each replica its turn.
  is_awaiting_disk_ = true;
  service_.runtime().RunInBackground(
      Lane::kBulkDisk, [] {}, lifetime_.Guard([this] {
        is_awaiting_disk_ = false;
        if (is_serving_) WriteCheckpointIfDue();
      }));
}

void SlotReplica::OfferCheckpoint(Version version, LinkStore& links) {
  checkpointer_.WriteIfDue({Epoch(0), version}, links.GetLinkCount() * sizeof(Link), [&] {
    snapshot_version_ = version;
    return [snapshot = links.TakeSnapshot(), token = checkpoints_.CreateSnapshotToken(),
            block_size = service_.options().links_per_checkpoint_block](const BlockSink& sink) {
      snapshot->WriteBlocks(block_size, sink);
    };
  });
}

uint64_t SlotReplica::GetReservedLinkCount() const {
  if (store_) return GetLinkCount();
  // The leader has no estimate while no replica serves, as after a restart of all nodes.
  return std::max(loader_->GetLinkCount(),
                  expected_link_count_ - std::min(expected_link_count_, stager_.GetPutCount()));
}

void SlotReplica::FillReport(wire::ReplicaReport& report) const {
  checkpointer_.FillClaim(report);
  report.set_is_serving(is_serving_);
  if (store_) {
    report.set_version(store_->version().value);
    report.set_accounted_version((stager_.base_version()
                                      ? std::max(stager_.version(), store_->version())
                                      : store_->version())
                                     .value);
  }
  if (const auto version = store_ ? store_->version() : loader_->replayed_version()) {
    report.set_replayed_version(version->value);
  }
  report.set_memory_bytes((GetReservedLinkCount() + stager_.GetPutCount()) * kMemoryBytesPerLink);
}

}  // namespace spantree
