#include "cluster/epoch/forest_rebuild.h"

#include "cluster/epoch/delta_pipeline.h"
#include "cluster/topology/sizing.h"
#include "forest/streaming_kruskal.h"
#include "io/disk_task.h"
#include "io/slot_checkpoint.h"

namespace spantree {

bool CanHoldSites(const MemoryAccount& account, uint64_t site_count) {
  return account.CanHoldArrays(ServiceKind::kForest, site_count * kMemoryBytesPerSite);
}

class ForestRebuild::TreeBuilder {
 public:
  explicit TreeBuilder(std::shared_ptr<const MemoryAccount> account)
      : account_(std::move(account)) {}

  uint64_t refused_site_count() const { return refused_site_count_; }

  // Throws IoError if the sites do not fit.
  void AddLinks(std::span<const Link> links) {
    const size_t previous_site_count = kruskal_.site_count();
    // A self-loop creates no site, but would count as one in `kruskal_`.
    const auto is_self_loop = [](const Link& link) { return link.site_a == link.site_b; };
    for (auto begin = links.begin(); begin != links.end();) {
      const auto end = std::find_if(begin, links.end(), is_self_loop);
      kruskal_.AddLinks({begin, end});
      begin = std::find_if_not(end, links.end(), is_self_loop);
    }
    if (kruskal_.site_count() > previous_site_count &&
        !CanHoldSites(*account_, kruskal_.site_count())) {
      refused_site_count_ = kruskal_.site_count();
      throw IoError(fmt::format("{} sites do not fit into the memory", refused_site_count_));
    }
    if (kruskal_.batch_size() >= kruskal_.site_count()) MergeBatch();
  }

  std::unique_ptr<Forest> BuildForest(Epoch epoch, Version version) {
    MergeBatch();
    return Forest::BuildFromIndexes(kruskal_.TakeForest(), epoch, version);
  }

 private:
  // All link ids are distinct, so no link is replaced.
  void MergeBatch() { kruskal_.MergeBatch(StreamingKruskal::ReplacedLinks::kSelect); }

  const std::shared_ptr<const MemoryAccount> account_;
  StreamingKruskal kruskal_;
  uint64_t refused_site_count_ = 0;
};

ForestRebuild::ForestRebuild(ServiceContext& service, SourceSpeedTable& source_speeds,
                             Callback<std::unique_ptr<Forest>> callback)
    : service_(service),
      source_speeds_(source_speeds),
      callback_(std::move(callback)),
      builder_(std::make_shared<TreeBuilder>(service.runtime().GetMemoryAccount())) {
  service_.log().ReadBounds(lifetime_.Guard([this](const Result<LogBounds>& bounds) {
    if (!bounds) return FinishRebuild(bounds.error());
    bounds_ = *bounds;
    DownloadSlot();
  }));
}

uint64_t ForestRebuild::GetRefusedSiteCount() const { return builder_->refused_site_count(); }

void ForestRebuild::DownloadSlot() {
  if (HasWholeLog()) return ReadUpdates(bounds_.base_version);
  download_ = std::make_unique<CheckpointDownload>(
      service_.rpc(), source_speeds_,
      GetAddresses(FindSlotReplicas(service_.placement(), slot_), ServiceKind::kShard),
      GetSlotCheckpointName(service_.placement(), slot_),
      CheckpointHeader{Epoch(0), bounds_.truncated_version},
      GetCheckpointMarginBytes(service_.options()), std::bind_front(CheckSlotBlock, slot_),
      [this](const Result<CheckpointHeader>& header) {
        if (!header) return FinishRebuild(header.error());
        if (header->version > bounds_.last_epoch_version) {
          return FinishRebuild(
              Error{wire::STALE_EPOCH, "another forest replica is committing epochs"});
        }
        ReadUpdates(header->version);
      });
}

void ForestRebuild::ReadUpdates(Version after_version) {
  const auto replay = std::make_shared<SlotReplay>(service_.runtime(), "rebuild",
                                                   GetCheckpointMarginBytes(service_.options()));
  replay->ReadUpdates(service_.log(), lifetime_, slot_, after_version, bounds_.last_epoch_version,
                      std::bind_front(&ForestRebuild::MergeSlot, this, replay));
}

void ForestRebuild::MergeSlot(const std::shared_ptr<SlotReplay>& replay,
                              const Result<std::monostate>& result) {
  if (!result) return FinishRebuild(result.error());
  const bool is_last_slot = slot_.index() + 1 == slot_.count();
  RunDiskTask<std::unique_ptr<Forest>>(
      service_.runtime(), wire::INTERNAL,
      [&files = service_.runtime().GetFileSystem(),
       name = GetSlotCheckpointName(service_.placement(), slot_), slot = slot_, builder = builder_,
       replay, is_last_slot, has_checkpoint = !HasWholeLog(), bounds = bounds_] {
        const auto reader = has_checkpoint ? CheckpointReader::Open(files, name) : nullptr;
        if (has_checkpoint && !reader) throw IoError(fmt::format("{} became obsolete", name));
        replay->ReplayLinks(reader.get(), slot, std::bind_front(&TreeBuilder::AddLinks, builder));
        if (has_checkpoint) files.RemoveFile(name);
        return is_last_slot ? builder->BuildForest(bounds.last_epoch + 1, bounds.last_epoch_version)
                            : nullptr;
      },
      lifetime_.Guard([this](Result<std::unique_ptr<Forest>> forest) {
        if (!forest) {
          return FinishRebuild(GetRefusedSiteCount() > 0
                                   ? Error{wire::MEMORY_FULL, forest.error().message}
                                   : forest.error());
        }
        forest_ = std::move(*forest);
        if (forest_) return CommitTourReset();
        slot_ = Slot(slot_.index() + 1, slot_.count());
        DownloadSlot();
      }));
}

void ForestRebuild::CommitTourReset() {
  service_.log().CommitDelta({bounds_.last_epoch + 1, bounds_.last_epoch_version, service_.node(),
                              std::string(kTourResetDelta)},
                             lifetime_.Guard([this](const Result<Epoch>&) { AwaitNextDelta(); }));
}

// The reset of a rival rebuild is as good as this one's, so the log decides and not the reply.
void ForestRebuild::AwaitNextDelta() {
  const ReadRequest request{.after_version = bounds_.last_version,
                            .after_epoch = bounds_.last_epoch};
  service_.log().Read(request, lifetime_.Guard([this](const Result<ReadResult>& records) {
    if (!records && records.error().code == wire::HISTORY_TRUNCATED)
      return FinishRebuild(records.error());
    if (records && !records->updates.empty())
      bounds_.last_version = records->updates.back().version;
    if (!records || records->deltas.empty()) return CommitTourReset();
    if (records->deltas.front().payload == kTourResetDelta)
      return FinishRebuild(std::move(forest_));
    FinishRebuild(Error{wire::STALE_EPOCH, "another forest replica has committed an epoch"});
  }));
}

void ForestRebuild::FinishRebuild(Result<std::unique_ptr<Forest>> result) {
  std::exchange(callback_, nullptr)(std::move(result));
}

}  // namespace spantree
