#include "cluster/epoch/forest_rebuild.h"

#include "cluster/epoch/forest_replica.h"
#include "forest/streaming_kruskal.h"
<<<<<<< HEAD
||||||| parent of 2e6505c (Keep the unreleased epoch state machine, relays, slot splits and what-if)
#include "graph/array_codec.h"
=======
#include "graph/array_codec.h"
#include "graph/net_updates.h"
>>>>>>> 2e6505c (Keep the unreleased epoch state machine, relays, slot splits and what-if)
#include "io/disk_task.h"
#include "io/slot_checkpoint.h"

namespace spantree {

class ForestRebuild::TreeBuilder {
 public:
<<<<<<< HEAD
  void AddLinks(std::span<const Link> links) {
    kruskal_.AddLinks(links);
    if (kruskal_.batch_size() >= kruskal_.site_count()) MergeBatch();
||||||| parent of 2e6505c (Keep the unreleased epoch state machine, relays, slot splits and what-if)
  // Adds the links of a slot checkpoint, as they are after `updates`.
  void AddSlot(CheckpointReader& reader, std::span<const Update> updates) {
    boost::unordered_flat_map<LinkId, std::optional<Link>> updated_links;
    for (const Update& update : updates) updated_links.try_emplace(update.link.id);
    while (const std::optional<std::string> block = reader.ReadBlock()) {
      std::vector<Link> links = DecodeArray<Link>(*block);
      std::erase_if(links, [&](const Link& link) {
        const auto entry = updated_links.find(link.id);
        if (entry != updated_links.end()) entry->second = link;
        return entry != updated_links.end();
      });
      AddLinks(links);
    }
    for (const Update& update : updates) ApplyUpdate(update, updated_links[update.link.id]);
    std::vector<Link> links;
    for (const auto& [id, link] : updated_links) {
      if (link) links.push_back(*link);
    }
    AddLinks(links);
=======
  // Adds the links of a slot checkpoint, as they are after `updates`.
  void AddSlot(CheckpointReader& reader, std::span<const Update> updates) {
    NetUpdates net_updates;
    net_updates.AddUpdates(updates);
    while (const std::optional<std::string> block = reader.ReadBlock()) {
      std::vector<Link> links = DecodeArray<Link>(*block);
      net_updates.FilterLinks(links);
      AddLinks(links);
    }
    AddLinks(net_updates.ListPutLinks());
>>>>>>> 2e6505c (Keep the unreleased epoch state machine, relays, slot splits and what-if)
  }

  std::unique_ptr<Forest> BuildForest(Epoch epoch, Version version) {
    MergeBatch();
    return Forest::BuildFromIndexes(kruskal_.TakeForest(), epoch, version);
  }

 private:
  // All link ids are distinct, so no link is replaced.
  void MergeBatch() { kruskal_.MergeBatch(StreamingKruskal::ReplacedLinks::kSelect); }

  StreamingKruskal kruskal_;
};

ForestRebuild::ForestRebuild(Member& member, Callback<std::unique_ptr<Forest>> callback)
    : member_(member), callback_(std::move(callback)), builder_(std::make_shared<TreeBuilder>()) {
  member_.log().ReadBounds(lifetime_.Guard([this](const Result<LogBounds>& bounds) {
    if (!bounds) return FinishRebuild(bounds.error());
    bounds_ = *bounds;
    DownloadSlot();
  }));
}

void ForestRebuild::DownloadSlot() {
<<<<<<< HEAD
  if (HasWholeLog()) {
    return ReadSlotUpdates(member_, lifetime_, slot_, bounds_.base_version,
                           bounds_.last_epoch_version,
                           std::bind_front(&ForestRebuild::MergeSlot, this));
  }
  download_ = std::make_unique<CheckpointDownload>(
      member_.rpc(), member_.source_speeds(),
      GetAddresses(member_.placement().slots(slot_), ServiceKind::kShard),
      GetSlotCheckpointName(slot_), CheckpointHeader{Epoch(0), bounds_.truncated_version},
      GetCheckpointMarginBytes(member_.options()),
      std::bind_front(CheckSlotBlock, slot_, member_.slot_count()),
      [this](const Result<CheckpointHeader>& header) {
||||||| parent of 2e6505c (Keep the unreleased epoch state machine, relays, slot splits and what-if)
  download_ = std::make_unique<CheckpointDownload>(
      member_.rpc(), GetAddresses(member_.placement().slots(slot_), ServiceKind::kShard),
      GetSlotCheckpointName(slot_), CheckpointHeader{Epoch(0), bounds_.truncated_version},
      [this](const Result<CheckpointHeader>& header) {
=======
  download_ = std::make_unique<SlotDownload>(
      member_, slot_, bounds_.truncated_version, [this](const Result<CheckpointHeader>& header) {
>>>>>>> 2e6505c (Keep the unreleased epoch state machine, relays, slot splits and what-if)
        if (!header) return FinishRebuild(header.error());
        if (header->version > bounds_.last_epoch_version) {
          return FinishRebuild(
              Error{wire::STALE_EPOCH, "another forest replica is committing epochs"});
        }
        ReadSlotUpdates(member_, lifetime_, slot_, header->version, bounds_.last_epoch_version,
                        std::bind_front(&ForestRebuild::MergeSlot, this));
      });
}

<<<<<<< HEAD
void ForestRebuild::MergeSlot(const Result<EncodedUpdates>& updates) {
  if (!updates) return FinishRebuild(updates.error());
  const bool is_last_slot = slot_ + 1 == member_.slot_count();
||||||| parent of 2e6505c (Keep the unreleased epoch state machine, relays, slot splits and what-if)
void ForestRebuild::ReadSlotUpdates(Version after_version,
                                    const std::shared_ptr<std::string>& updates) {
  if (after_version == bounds_.last_epoch_version) return MergeSlot(updates);
  const ReadRequest request{.after_version = after_version,
                            .through_version = bounds_.last_epoch_version,
                            .filter = SlotFilter{slot_, member_.slot_count()}};
  member_.log().Read(
      request, lifetime_.Guard([this, after_version, updates](const Result<ReadResult>& records) {
        if (!records && records.error().code == wire::HISTORY_TRUNCATED) {
          return FinishRebuild(records.error());
        }
        if (!records || records->updates.empty()) return ReadSlotUpdates(after_version, updates);
        for (const UpdateRecord& record : records->updates) *updates += record.encoded_updates;
        ReadSlotUpdates(records->updates.back().version, updates);
      }));
}

void ForestRebuild::MergeSlot(const std::shared_ptr<std::string>& updates) {
  const bool is_last_slot = slot_ + 1 == member_.slot_count();
=======
void ForestRebuild::ReadSlotUpdates(Version after_version,
                                    const std::shared_ptr<std::string>& updates) {
  if (after_version == bounds_.last_epoch_version) return MergeSlot(updates);
  const ReadRequest request{.after_version = after_version,
                            .through_version = bounds_.last_epoch_version,
                            .filter = slot_};
  member_.log().Read(
      request, lifetime_.Guard([this, after_version, updates](const Result<ReadResult>& records) {
        if (!records && records.error().code == wire::HISTORY_TRUNCATED) {
          return FinishRebuild(records.error());
        }
        if (!records || records->updates.empty()) return ReadSlotUpdates(after_version, updates);
        for (const UpdateRecord& record : records->updates) *updates += record.encoded_updates;
        ReadSlotUpdates(records->updates.back().version, updates);
      }));
}

void ForestRebuild::MergeSlot(const std::shared_ptr<std::string>& updates) {
  const bool is_last_slot = slot_.index() + 1 == slot_.count();
>>>>>>> 2e6505c (Keep the unreleased epoch state machine, relays, slot splits and what-if)
  RunDiskTask<std::unique_ptr<Forest>>(
      member_.runtime(), wire::INTERNAL,
<<<<<<< HEAD
      [&files = member_.runtime().GetFileSystem(), name = GetSlotCheckpointName(slot_),
       slot = slot_, slot_count = member_.slot_count(), builder = builder_, updates = *updates,
       is_last_slot, has_checkpoint = !HasWholeLog(), bounds = bounds_] {
        const auto reader = has_checkpoint ? CheckpointReader::Open(files, name) : nullptr;
        if (has_checkpoint && !reader) throw IoError(fmt::format("{} became obsolete", name));
        ReplaySlot(reader.get(), slot, slot_count, *updates,
                   std::bind_front(&TreeBuilder::AddLinks, builder));
        if (has_checkpoint) files.RemoveFile(name);
||||||| parent of 2e6505c (Keep the unreleased epoch state machine, relays, slot splits and what-if)
      [&files = member_.runtime().GetFileSystem(), name = GetSlotCheckpointName(slot_),
       builder = builder_, updates, is_last_slot, bounds = bounds_] {
        const auto reader = CheckpointReader::Open(files, name);
        if (!reader) throw IoError(fmt::format("{} became obsolete", name));
        builder->AddSlot(*reader, DecodeUpdates(*updates));
        files.RemoveFile(name);
=======
      [&files = member_.runtime().GetFileSystem(),
       name = GetSlotCheckpointName(member_.placement(), slot_), builder = builder_, updates,
       is_last_slot, bounds = bounds_] {
        const auto reader = CheckpointReader::Open(files, name);
        if (!reader) throw IoError(fmt::format("{} became obsolete", name));
        builder->AddSlot(*reader, DecodeUpdates(*updates));
        files.RemoveFile(name);
>>>>>>> 2e6505c (Keep the unreleased epoch state machine, relays, slot splits and what-if)
        return is_last_slot ? builder->BuildForest(bounds.last_epoch + 1, bounds.last_epoch_version)
                            : nullptr;
      },
      lifetime_.Guard([this](Result<std::unique_ptr<Forest>> forest) {
        if (!forest) return FinishRebuild(forest.error());
        forest_ = std::move(*forest);
        if (forest_) return CommitTourReset();
        slot_ = Slot(slot_.index() + 1, slot_.count());
        DownloadSlot();
      }));
}

void ForestRebuild::CommitTourReset() {
  member_.log().CommitDelta({bounds_.last_epoch + 1, bounds_.last_epoch_version, member_.node(),
                             std::string(kTourResetDelta)},
                            lifetime_.Guard([this](const Result<Epoch>&) { AwaitNextDelta(); }));
}

// The reset of a rival rebuild is as good as this one's, so the log decides and not the reply.
void ForestRebuild::AwaitNextDelta() {
  const ReadRequest request{.after_version = bounds_.last_version,
                            .after_epoch = bounds_.last_epoch};
  member_.log().Read(request, lifetime_.Guard([this](const Result<ReadResult>& records) {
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
