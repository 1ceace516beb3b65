#include "cluster/slot/slot_loader.h"

#include "cluster/codec/tour_codec.h"
#include "cluster/member/progress_monitor.h"
#include "cluster/topology/placement.h"
#include "cluster/topology/shard_lag.h"
#include "graph/array_codec.h"
#include "io/disk_task.h"
#include "io/logging.h"
#include "io/slot_checkpoint.h"
#include "shard/tier.h"

namespace spantree {
namespace {

LinkBlock DecodeLinkBlock(std::string_view bytes) {
  const std::vector<Link> links = DecodeArray<Link>(bytes);
  return {links.begin(), links.end()};
}

}  // namespace

SlotLoader::SlotLoader(ServiceContext& service, CellSelector& cells, const LoadOrder& order,
                       Checkpointer& checkpointer, SlotStager& stager, LabelExchange& exchange,
                       Slot slot, Version min_version, Listener listener)
    : service_(service),
      cells_(cells),
      order_(order),
      checkpointer_(checkpointer),
      stager_(stager),
      exchange_(exchange),
      slot_(slot),
      min_version_(min_version),
      listener_(std::move(listener)) {}

void SlotLoader::LoadCheckpoint() {
  checkpointer_.FindRecoveryPoint(lifetime_.Guard([this](const Result<RecoveryPoint>& point) {
    if (!point) return Restart(point.error().message);
    version_ = point->GetHeader().version;
    base_link_count_ = point->reader ? point->reader->file_bytes() / sizeof(Link) : 0;
    ReadBlock(*point);
  }));
}

void SlotLoader::RelabelStore(std::unique_ptr<LabelledStore> store) {
  version_ = store->version();
  base_link_count_ = store->links().GetLinkCount();
  service_.log().ReadBounds(lifetime_.Guard([this, snapshot = store->links().TakeSnapshot()](
                                                const Result<LogBounds>& bounds) {
    // Links beyond the last epoch could wait forever for their labels.
    if (!bounds || version_ < bounds->truncated_version || version_ > bounds->last_epoch_version) {
      return LoadCheckpoint();
    }
    SortLinks(snapshot, bounds->last_epoch_version);
  }));
}

void SlotLoader::ContinueStore(std::unique_ptr<LabelledStore> store) {
  store_ = std::move(store);
  replayed_version_ = store_->version();
  wire::LabelRequest& request = *label_request_.mutable_cluster()->mutable_label_request();
  request.set_label_epoch(store_->label_epoch().value);
  request.set_tour_hash(store_->tour_hash());
  ApplyUpdates({}, store_->version());
}

void SlotLoader::Restart(std::string_view cause) {
  LogWarning(service_.runtime(), "loading slot {} failed and is retried: {}", slot_.index(), cause);
  blocks_.clear();
  labeller_.reset();
  store_.reset();
  primary_load_.reset();
  label_request_.Clear();
  replayed_version_.reset();
  service_.runtime().Schedule(service_.timeouts().GetLoadRetryDelay(),
                              lifetime_.Guard([this] { LoadCheckpoint(); }));
}

void SlotLoader::RejectCheckpoint(std::string_view cause) {
  checkpointer_.RejectRecoveryPoint(cause);
  Restart(cause);
}

void SlotLoader::ReadBlock(const RecoveryPoint& point) {
  using Block = std::optional<std::string>;
  RunDiskTask<Block>(
      service_.runtime(), wire::INTERNAL,
      [reader = point.reader, slot = slot_] {
        Block block = reader ? reader->ReadBlock() : Block();
        if (block) CheckSlotBlock(slot, *block);
        return block;
      },
      lifetime_.Guard([this, point](const Result<Block>& block) {
        if (!block) return RejectCheckpoint(block.error().message);
        checkpointer_.RecordProgress();
        if (!*block) {
          const std::optional<Version> empty_version =
              point.reader && blocks_.empty() ? std::optional(version_) : std::nullopt;
          if (std::exchange(empty_checkpoint_version_, empty_version) != empty_version) {
            missing_tree_link_.reset();
          }
          checkpointer_.ClaimRecoveryPoint(point);
          return SortLinks(nullptr, point.bounds.last_epoch_version);
        }
        blocks_.push_back(DecodeLinkBlock(**block));
        ReadBlock(point);
      }));
}

void SlotLoader::SortLinks(std::shared_ptr<const LinkSnapshot> snapshot,
                           Version committed_version) {
  base_version_ = version_;
  if (stager_.base_version() == base_version_ && committed_version > base_version_) {
    if (!stager_.CompleteRun(committed_version)) {
      return service_.runtime().Schedule(
          service_.timeouts().retry_delay,
          lifetime_.Guard([=, this, staged_version = stager_.version()] {
            if (stager_.version() > staged_version) checkpointer_.RecordProgress();
            SortLinks(snapshot, committed_version);
          }));
    }
    version_ = stager_.TakePuts(committed_version, blocks_);
  }
  if (IsPrimary()) primary_load_ = order_.BeginPrimaryLoad();
  const auto parts = std::make_shared<std::vector<Segment>>();
  const auto blocks = std::make_shared<std::vector<LinkBlock>>(std::exchange(blocks_, {}));
  RunComputeJob(
      [&runtime = service_.runtime(), parts, blocks, snapshot = std::move(snapshot)]() mutable {
        if (snapshot) {
          auto position = blocks->begin();
          std::exchange(snapshot, nullptr)
              ->WriteBlocks(kHugePageBytes / sizeof(Link), [&](std::string_view bytes) {
                position = blocks->insert(position, DecodeLinkBlock(bytes)) + 1;
              });
        }
        runtime.RecordComputation(Computation::kSlotSort, 1);
        *parts = BuildUnlabelledParts(std::move(*blocks));
      },
      [this, parts, committed_version] {
        if (SharesLabels() && version_ == committed_version) {
          LinkStore links(*parts);
          LogInfo(service_.runtime(), "sorted the {} links of slot {} at version {}",
                  links.GetLinkCount(), slot_.index(), version_);
          listener_.on_run_sorted(version_, links);
        }
        CreateLabeller(std::move(*parts));
      });
}

void SlotLoader::CreateLabeller(std::vector<Segment> parts) {
  const auto labeller = std::make_shared<std::shared_ptr<SegmentLabeller>>();
  RunComputeJob(
      [labeller, parts = std::move(parts),
       block_size = service_.options().links_per_checkpoint_block]() mutable {
        *labeller = std::make_shared<SegmentLabeller>(std::move(parts), block_size);
      },
      [this, labeller] {
        labeller_ = std::move(*labeller);
        StartLabelling();
      });
}

bool SlotLoader::IsPrimary() const {
  return FindReplica(FindSlotReplicas(service_.placement(), slot_), service_.node()) == 0;
}

void SlotLoader::StartLabelling() {
  if (primary_load_ || SharesLabels() || !order_.IsPrimaryLoading()) return LabelNextBlock();
  checkpointer_.RecordProgress();  // A stall of the primary is reported for that replica.
  service_.runtime().Schedule(service_.timeouts().retry_delay,
                              lifetime_.Guard([this] { StartLabelling(); }));
}

void SlotLoader::LabelNextBlock() {
  const std::optional<size_t> block_index = exchange_.ChooseBlock(*labeller_);
  if (!block_index) return IndexSegments();
  FetchLabels(labeller_->ListSites(*block_index), version_,
              [this, block_index](const wire::LabelReply& reply) {
                const SpliceRun run(reply.committed());
                for (const auto& splice : run.splices) labeller_->ApplySplice(*splice);
                labeller_->SetLabels(*block_index, DecodeArray<TourPosition>(reply.labels()));
                if (SharesLabels()) {
                  exchange_.ExchangeLabels(version_, *block_index, reply, *labeller_);
                }
                LabelNextBlock();
              });
}

// The store would otherwise build the range indexes during its first epochs.
void SlotLoader::IndexSegments() {
  primary_load_.reset();
  const auto parts = std::make_shared<std::vector<Segment>>();
  RunComputeJob(
      [parts, labeller = std::move(labeller_)] {
        *parts = std::move(*labeller).FinishSegments();
        IndexParts(*parts);
      },
      [this, parts] {
        const wire::LabelRequest& request = label_request_.cluster().label_request();
        auto store = std::make_unique<LabelledStore>(
            service_.runtime(), std::move(*parts), base_version_, version_,
            Epoch(request.label_epoch()), request.tour_hash());
        if (missing_tree_link_ && !store->links().FindLinks({&*missing_tree_link_, 1}).empty()) {
          missing_tree_link_.reset();  // A staged put has stored it.
        }
        ContinueStore(std::move(store));
      });
}

void SlotLoader::RunComputeJob(Task job, Task on_complete) {
  RecordJobProgress();
  service_.runtime().RunInBackground(Lane::kCompute, std::move(job),
                                     lifetime_.Guard([this, on_complete = std::move(on_complete)] {
                                       job_lifetime_.Renew();
                                       on_complete();
                                     }));
}

// A job waits for neither a disk nor a peer, and on a large slot it exceeds the stall timeout.
void SlotLoader::RecordJobProgress() {
  checkpointer_.RecordProgress();
  service_.runtime().Schedule(ProgressMonitor::kStallTimeout / 4,
                              job_lifetime_.Guard([this] { RecordJobProgress(); }));
}

void SlotLoader::ReadLog() {
  const Version version = store_->version();
  replayed_version_ = version;
  if (version >= std::max(cell_history_version_, min_version_) &&
      cell_version_ - version <=
          std::max(service_.options().max_epoch_updates, kMinShardLagLimit)) {
    if (missing_tree_link_) {
      return RejectCheckpoint(fmt::format(
          "the checkpoint is empty, but the tree has link {} of this slot. Start a node that has "
          "the slot's own checkpoint, or restore a backup",
          *missing_tree_link_));
    }
    LogInfo(service_.runtime(), "loaded slot {} at version {}", slot_.index(), version);
    return std::function(listener_.on_loaded)(std::move(store_));
  }
  if (store_->AwaitsCompaction()) {
    checkpointer_.RecordProgress();
    return service_.runtime().Schedule(service_.timeouts().retry_delay,
                                       lifetime_.Guard([this] { ReadLog(); }));
  }
  const ReadRequest request{
      .after_version = version, .through_version = cell_version_, .filter = slot_};
  service_.log().Read(request, lifetime_.Guard([this](const Result<ReadResult>& records) {
    if (!records && records.error().code == wire::HISTORY_TRUNCATED) {
      return Restart(records.error().message);
    }
    if (!records || records->updates.empty()) return ReadLog();
    std::vector<Update> updates;
    for (const UpdateRecord& record : records->updates) {
      AppendDecodedUpdates(record.encoded_updates, updates);
    }
    ApplyUpdates(std::move(updates), records->updates.back().version);
  }));
}

void SlotLoader::ApplyUpdates(std::vector<Update> updates, Version version) {
  std::vector<SiteId> sites;
  for (const Update& update : updates) {
    AppendPutSites(update, sites);
    if (update.operation == Operation::kPut && update.link.id == missing_tree_link_) {
      missing_tree_link_.reset();
    }
  }
  FetchLabels(sites, version,
              [this, updates = std::move(updates), version](const wire::LabelReply& reply) {
                store_->Advance(SpliceRun(reply.committed()), updates, reply.labels(), version);
                ReadLog();
              });
}

void SlotLoader::FetchLabels(std::span<const SiteId> sites, Version version, LabelHandler handler) {
  wire::LabelRequest& request = *label_request_.mutable_cluster()->mutable_label_request();
  request.set_min_version(std::max(version, min_version_).value);
  request.set_sites(EncodeArray(sites));
  request.clear_tree_link_slot();
  if (empty_checkpoint_version_ && !missing_tree_link_ && !request.has_label_epoch()) {
    request.set_tree_link_slot(slot_.value);
  }
  label_handler_ = std::move(handler);
  SendLabelRequest();
}

void SlotLoader::SendLabelRequest() {
  cells_.Call(label_request_, lifetime_.Guard([this](const Result<CellReply>& labels) {
    if (labels) return HandleLabels(*labels);
    if (labels.error().code != wire::HISTORY_TRUNCATED) return SendLabelRequest();
    if (!label_source_ || !service_.IsForestServing(label_source_->node)) {
      return Restart(labels.error().message);
    }
    SendLabelRequestToLastSource();
  }));
}

// `cells_` leaves a cell that is slow, but that may be the only one which has retained the splices.
void SlotLoader::SendLabelRequestToLastSource() {
  service_.rpc().Call(*label_source_, label_request_, service_.timeouts().GetLabelSourceTimeout(),
                      lifetime_.Guard([this](Result<wire::Message> reply) {
                        if (!reply) return Restart(reply.error().message);
                        HandleLabels({*label_source_, std::move(*reply)});
                      }));
}

void SlotLoader::HandleLabels(const CellReply& labels) {
  const wire::LabelReply& reply = labels.message.cluster().label_reply();
  checkpointer_.RecordProgress();
  label_source_ = labels.cell;
  cell_version_ = Version(reply.committed().version());
  if (reply.has_tree_link_id()) missing_tree_link_ = LinkId(reply.tree_link_id());
  cell_history_version_ = Version(reply.history_version());
  wire::LabelRequest& request = *label_request_.mutable_cluster()->mutable_label_request();
  // The slot's own cell may have less history than the source of the labels.
  if (!request.has_label_epoch()) min_version_ = cell_version_;
  request.set_label_epoch(reply.committed().epoch());
  request.set_tour_hash(reply.committed().tour_hash());
  std::exchange(label_handler_, nullptr)(reply);
}

}  // namespace spantree
