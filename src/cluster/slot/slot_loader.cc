#include "cluster/slot/slot_loader.h"

#include "cluster/codec/tour_codec.h"
#include "graph/array_codec.h"
#include "io/disk_task.h"
#include "io/logging.h"
#include "io/slot_checkpoint.h"

namespace spantree {
namespace {

constexpr Duration kRestartDelay = std::chrono::milliseconds(250);
constexpr Duration kLastSourceTimeout = std::chrono::seconds(8);

}  // namespace

SlotLoader::SlotLoader(Member& member, CellSelector& cells, Checkpointer& checkpointer,
                       SlotStager& stager, Slot slot, Version min_version,
                       std::unique_ptr<LabelledStore> store,
                       std::function<void(std::unique_ptr<LabelledStore>)> callback)
    : member_(member),
      cells_(cells),
      checkpointer_(checkpointer),
      stager_(stager),
      slot_(slot),
      min_version_(min_version),
      callback_(std::move(callback)),
      store_(std::move(store)) {
  if (store_) {
    replayed_version_ = store_->version();
    LabelBatch(store_->version(), &SlotLoader::ReadLog);
  } else {
    Start();
  }
}

void SlotLoader::Start() {
  checkpointer_.FindRecoveryPoint(lifetime_.Guard([this](const Result<RecoveryPoint>& point) {
    if (!point) return Restart(point.error().message);
    point_ = *point;
    store_ = std::make_unique<LabelledStore>(member_.runtime());
    ReadBlock();
  }));
}

void SlotLoader::Restart(std::string_view cause) {
  LogWarning(member_.runtime(), "loading slot {} failed and is retried: {}", slot_, cause);
  store_.reset();
  point_ = {};
  replayed_version_.reset();
  is_checkpoint_empty_ = false;
  missing_tree_link_.reset();
  member_.runtime().Schedule(kRestartDelay, lifetime_.Guard([this] { Start(); }));
}

void SlotLoader::RejectCheckpoint(std::string_view cause) {
  checkpointer_.RejectRecoveryPoint(cause);
  Restart(cause);
}

void SlotLoader::ReadBlock() {
  using Block = std::optional<std::string>;
  RunDiskTask<Block>(
      member_.runtime(), wire::INTERNAL,
      [reader = point_.reader, slot = slot_, slot_count = member_.slot_count()] {
        Block block = reader ? reader->ReadBlock() : Block();
        if (block) CheckSlotBlock(slot, slot_count, *block);
        return block;
      },
      lifetime_.Guard([this](const Result<Block>& block) {
        if (!block) return RejectCheckpoint(block.error().message);
        const Version version = point_.GetHeader().version;
        batch_.clear();
        if (!*block) {
          is_checkpoint_empty_ = point_.reader && !store_->label_epoch();
          checkpointer_.ClaimRecoveryPoint(point_);
          return LabelBatch(version, &SlotLoader::ReadLog);
        }
        for (const Link& link : DecodeArray<Link>(**block)) batch_.push_back(Update::MakePut(link));
        LabelBatch(version, &SlotLoader::ReadBlock);
      }));
}

void SlotLoader::ReadLog() {
  const Version version = store_->version();
  replayed_version_ = version;
  if (version >= std::max(cell_history_version_, min_version_) &&
      cell_version_ - version <= member_.options().max_epoch_updates) {
    if (missing_tree_link_) {
      return RejectCheckpoint(fmt::format(
          "the checkpoint is empty, but the tree has link {} of this slot. Start a node that has "
          "the slot's own checkpoint, or restore a backup",
          *missing_tree_link_));
    }
    LogInfo(member_.runtime(), "loaded slot {} at version {}", slot_, version);
    return std::function(callback_)(std::move(store_));
  }
  batch_.clear();
  const Version staged_version = stager_.TakeUpdates(version, cell_version_, batch_);
  if (staged_version > version) return LabelBatch(staged_version, &SlotLoader::ReadLog);
  const Version end_version =
      std::min(cell_version_, stager_.FindGapEnd(version).value_or(cell_version_));
  const ReadRequest request{.after_version = version,
                            .through_version = end_version,
                            .filter = SlotFilter{slot_, member_.slot_count()}};
  member_.log().Read(request, lifetime_.Guard([this](const Result<ReadResult>& records) {
    if (!records && records.error().code == wire::HISTORY_TRUNCATED) {
      return Restart(records.error().message);
    }
    if (!records || records->updates.empty()) return ReadLog();
    for (const UpdateRecord& record : records->updates) {
      AppendDecodedUpdates(record.encoded_updates, batch_);
    }
    LabelBatch(records->updates.back().version, &SlotLoader::ReadLog);
  }));
}

void SlotLoader::LabelBatch(Version version, Step next) {
  cells_.Call(MakeLabelRequest(version),
              lifetime_.Guard([this, version, next](const Result<CellReply>& labels) {
                if (labels) return ApplyBatch(*labels, version, next);
                if (labels.error().code != wire::HISTORY_TRUNCATED)
                  return LabelBatch(version, next);
                if (!label_source_ || !member_.IsForestServing(label_source_->node)) {
                  return Restart(labels.error().message);
                }
                LabelBatchAtLastSource(version, next);
              }));
}

// `cells_` leaves a cell that is slow, but that may be the only one which has retained the splices.
void SlotLoader::LabelBatchAtLastSource(Version version, Step next) {
  member_.rpc().Call(*label_source_, MakeLabelRequest(version), kLastSourceTimeout,
                     lifetime_.Guard([this, version, next](Result<wire::Message> reply) {
                       if (reply)
                         return ApplyBatch({*label_source_, std::move(*reply)}, version, next);
                       Restart(reply.error().message);
                     }));
}

wire::Message SlotLoader::MakeLabelRequest(Version version) const {
  std::vector<SiteId> sites;
  for (const Update& update : batch_) AppendPutSites(update, sites);
  wire::Message message;
  wire::LabelRequest& request = *message.mutable_cluster()->mutable_label_request();
  request.set_min_version(std::max(version, min_version_).value);
  if (store_->label_epoch()) request.set_label_epoch(store_->label_epoch()->value);
  request.set_tour_hash(store_->tour_hash());
  request.set_sites(EncodeArray(sites));
  if (is_checkpoint_empty_ && !store_->label_epoch()) request.set_tree_link_slot(slot_);
  return message;
}

void SlotLoader::ApplyBatch(const CellReply& labels, Version version, Step next) {
  const wire::LabelReply& reply = labels.message.cluster().label_reply();
  checkpointer_.RecordProgress();
  label_source_ = labels.cell;
  cell_version_ = Version(reply.committed().version());
  // The slot's own cell may have less history than the source of the labels.
  if (!store_->label_epoch()) min_version_ = cell_version_;
  if (reply.has_tree_link_id()) missing_tree_link_ = LinkId(reply.tree_link_id());
  if (missing_tree_link_ && std::ranges::any_of(batch_, [this](const Update& update) {
        return update.link.id == missing_tree_link_;
      })) {
    missing_tree_link_.reset();
  }
  store_->Advance(SpliceRun(reply.committed()), batch_, reply.labels(), version);
  cell_history_version_ = Version(reply.history_version());
  (this->*next)();
}

}  // namespace spantree
