#include "cluster/slot/slot_replica.h"

#include "cluster/topology/sizing.h"
#include "io/logging.h"

namespace spantree {
namespace {

constexpr uint64_t kMinDelayedCheckpointLinkCount = 1 << 18;
constexpr Duration kMaxCheckpointDelay = std::chrono::seconds(5);

}  // namespace

SlotReplica::SlotReplica(Member& member, CellSelector& cells, Slot slot)
    : member_(member),
      cells_(cells),
      slot_(slot),
      checkpointer_(member, GetSlotCheckpointName(member.placement(), slot), slot),
      stager_(member, cells, slot) {
  Load(Version(0));
}

void SlotReplica::Load(Version min_version) {
<<<<<<< HEAD
  is_serving_ = false;
||||||| parent of 2e6505c (Keep the unreleased epoch state machine, relays, slot splits and what-if)
  // A store that has never served was loading until now, so its label source still has the splices.
  if (is_serving_) store_.reset();
  is_serving_ = false;
=======
  const bool was_serving = std::exchange(is_serving_, false);
>>>>>>> 2e6505c (Keep the unreleased epoch state machine, relays, slot splits and what-if)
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
  loader_ = std::make_unique<SlotLoader>(member_, cells_, checkpointer_, stager_, label_exchange_,
                                         slot_, min_version,
                                         SlotLoader::Listener{write_checkpoint, finish_load});
  if (!store_) return loader_->LoadCheckpoint();
  if (was_serving) return loader_->RelabelStore(std::move(store_));
  // The store was loading until now, so its label source still has the splices.
  loader_->ContinueStore(std::move(store_));
}

void SlotReplica::AddState(wire::WorkRequest& request) const {
  if (!store_) return;
  wire::WorkRequest::Slot& state = *request.add_slots();
  state.set_slot(slot_.value);
  state.set_label_epoch(store_->label_epoch()->value);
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
      LogWarning(member_.runtime(), "reloading slot {}: its cell has no history from version {}",
                 slot_, store_->version());
    }
    // A store that is not serving was loading until now, so its label source still has the splices.
    if (is_serving_) store_.reset();
  }
  if (work.must_reload() || work.must_read_log()) {
    Load(run.version);
    return false;
  }
  // Under load, the store's epoch is committed only when the next one arrives.
  committed_version_ = std::max(committed_version_, run.committed_version);
  if (run.version > committed_version_) WriteCheckpointIfDue();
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

SearchResult SlotReplica::Search(std::string_view encoded_updates, Version version,
                                 const Fragments& fragments, const ChangedLinksSink& sink) {
  attempt_updates_ = DecodeUpdates(encoded_updates);
  attempt_version_ = version;
  member_.runtime().RecordComputation(Computation::kCutSearch, fragments.count - 1);
  return store_->links().Search(attempt_updates_, fragments, member_.options().search_mode, sink);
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
  // After a restart, such a checkpoint could take no part in the epoch that is to reach it.
  if (store_->version() > committed_version_) return;
  // A snapshot would keep the links that the rebuild replaces in memory.
  const TimePoint now = member_.runtime().GetTime();
  if (!store_->links().IsRebuilding() || GetLinkCount() < kMinDelayedCheckpointLinkCount) {
    checkpoint_deadline_.reset();
  } else {
    if (!checkpoint_deadline_) checkpoint_deadline_ = now + kMaxCheckpointDelay;
    if (now < *checkpoint_deadline_) return;
  }
  OfferCheckpoint(store_->version(), store_->links());
}

void SlotReplica::OfferCheckpoint(Version version, LinkStore& links) {
  checkpointer_.WriteIfDue({Epoch(0), version}, links.GetLinkCount() * sizeof(Link), [&] {
    snapshot_version_ = version;
    return [snapshot = links.TakeSnapshot(),
            block_size = member_.options().links_per_checkpoint_block](const BlockSink& sink) {
      snapshot->WriteBlocks(block_size, sink);
    };
  });
}

void SlotReplica::FillReport(wire::ReplicaReport& report) const {
  checkpointer_.FillClaim(report);
  report.set_is_serving(is_serving_);
<<<<<<< HEAD
  if (store_) {
    report.set_version(store_->version().value);
    report.set_accounted_version(
        (stager_.base_version() ? stager_.version() : store_->version()).value);
  }
  if (const auto version = store_ ? store_->version() : loader_->replayed_version()) {
    report.set_replayed_version(version->value);
  }
  report.set_memory_bytes((GetLinkCount() + stager_.EstimatePutCount()) * kMemoryBytesPerLink);
||||||| parent of 2e6505c (Keep the unreleased epoch state machine, relays, slot splits and what-if)
  if (store_) report.set_version(store_->version().value);
  report.set_memory_bytes((GetLinkCount() + stager_.EstimatePutCount()) * kMemoryBytesPerLink);
=======
  if (store_) report.set_version(store_->version().value);
  report.set_memory_bytes((GetLinkCount() + stager_.GetPutCount()) * kMemoryBytesPerLink);
>>>>>>> 2e6505c (Keep the unreleased epoch state machine, relays, slot splits and what-if)
}

<<<<<<< HEAD
||||||| parent of 2e6505c (Keep the unreleased epoch state machine, relays, slot splits and what-if)
uint64_t SlotReplica::GetReservedMemoryBytes() const {
  return stager_.EstimatePutCount() * (kMemoryBytesPerLink - sizeof(Link));
}

=======
uint64_t SlotReplica::GetReservedMemoryBytes() const {
  return stager_.GetPutCount() * (kMemoryBytesPerLink - sizeof(Link));
}

>>>>>>> 2e6505c (Keep the unreleased epoch state machine, relays, slot splits and what-if)
}  // namespace spantree
