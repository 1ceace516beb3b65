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
      checkpointer_(member, GetSlotCheckpointName(slot), slot),
      stager_(member, cells, slot) {
  Load(Version(0));
}

void SlotReplica::Load(Version min_version) {
  is_serving_ = false;
  attempt_version_ = Version(0);
  loader_ =
      std::make_unique<SlotLoader>(member_, cells_, checkpointer_, stager_, slot_, min_version,
                                   std::move(store_), [this](std::unique_ptr<LabelledStore> store) {
                                     store_ = std::move(store);
                                     loader_.reset();
                                   });
}

void SlotReplica::AddState(wire::WorkRequest& request) const {
  if (!store_) return;
  wire::WorkRequest::Slot& state = *request.add_slots();
  state.set_slot(slot_);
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
  const std::vector<Update> updates = work.has_committed_updates()
                                          ? DecodeUpdates(work.committed_updates())
                                          : std::move(attempt_updates_);
  attempt_version_ = Version(0);
  store_->Advance(run, updates, work.labels(), run.version);
  is_serving_ = true;
  if (stager_.DropRunBefore(store_->version())) checkpointer_.MakeDue();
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

void SlotReplica::StageRun(const wire::StagingRequest& request, wire::StagingReply& reply) {
  const Version base_version(request.base_version());
  if (store_ && store_->version() > base_version) return;
  stager_.StageRun(base_version, Version(request.version()));
  if (!store_ || store_->version() != base_version || stager_.base_version() != base_version) {
    return;
  }
  // The reload after the run then needs nothing from the log.
  checkpointer_.MakeDue();
  WriteCheckpointIfDue();
  wire::StagingReply::Slot& staged = *reply.add_slots();
  staged.set_slot(slot_);
  staged.set_version(stager_.version().value);
}

void SlotReplica::WriteCheckpointIfDue() {
  // A snapshot would keep the links that the rebuild replaces in memory.
  const TimePoint now = member_.runtime().GetTime();
  if (!store_->links().IsRebuilding() || GetLinkCount() < kMinDelayedCheckpointLinkCount) {
    checkpoint_deadline_.reset();
  } else {
    if (!checkpoint_deadline_) checkpoint_deadline_ = now + kMaxCheckpointDelay;
    if (now < *checkpoint_deadline_) return;
  }
  checkpointer_.WriteIfDue({Epoch(0), store_->version()}, GetLinkCount() * sizeof(Link), [this] {
    return [snapshot = store_->links().TakeSnapshot(),
            block_size = member_.options().links_per_checkpoint_block](const BlockSink& sink) {
      snapshot->WriteBlocks(block_size, sink);
    };
  });
}

void SlotReplica::FillReport(wire::ReplicaReport& report) const {
  checkpointer_.FillClaim(report);
  report.set_is_serving(is_serving_);
  if (store_) {
    report.set_version(store_->version().value);
    report.set_accounted_version(
        (stager_.base_version() ? stager_.version() : store_->version()).value);
  }
  if (const auto version = store_ ? store_->version() : loader_->replayed_version()) {
    report.set_replayed_version(version->value);
  }
  report.set_memory_bytes((GetLinkCount() + stager_.EstimatePutCount()) * kMemoryBytesPerLink);
}

}  // namespace spantree
