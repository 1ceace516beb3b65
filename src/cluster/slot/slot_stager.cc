#include "cluster/slot/slot_stager.h"

namespace spantree {
namespace {

// Well within the time for which a cell retains updates.
constexpr Duration kReadInterval = std::chrono::milliseconds(100);
// A block, which is labelled by one request, has about twice a checkpoint block's links.
constexpr size_t kBlockBytesPerLink = 2 * sizeof(Link);

}  // namespace

void SlotStager::StageRun(Version base_version, Version version) {
  DropRunBefore(base_version);
  if (!base_version_) {
    base_version_ = version_ = run_version_ = base_version;
    ReadFromCell();
  }
  if (base_version_ == base_version) run_version_ = std::max(run_version_, version);
}

bool SlotStager::DropRunBefore(Version version) {
  if (!base_version_ || *base_version_ >= version) return false;
  base_version_.reset();
  blocks_.clear();
  lifetime_.Renew();
  return true;
}

uint64_t SlotStager::EstimatePutCount() const {
  uint64_t byte_count = 0;
  for (const Block& block : blocks_) byte_count += block.byte_count;
  return byte_count / sizeof(Link);
}

void SlotStager::ReadFromCell() {
  wire::Message message;
  wire::RunUpdatesRequest& request = *message.mutable_cluster()->mutable_run_updates_request();
  request.set_base_version(base_version_->value);
  request.set_slot(slot_);
  request.set_after_version(version_.value);
  cells_.Call(std::move(message), lifetime_.Guard([this](const Result<CellReply>& result) {
    if (!result) return ReadFromCell();
    const wire::RunUpdatesReply& reply = result->message.cluster().run_updates_reply();
    if (reply.is_missing()) return ReadFromLog();
    const Version previous_version = version_;
    AddUpdates(Version(reply.version()), reply.updates());
    if (version_ > previous_version && version_ < run_version_) return ReadFromCell();
    ScheduleRead();
  }));
}

void SlotStager::ReadFromLog() {
  if (version_ >= run_version_) return ScheduleRead();
  const ReadRequest request{.after_version = version_,
                            .through_version = run_version_,
                            .filter = SlotFilter{slot_, member_.slot_count()}};
  member_.log().Read(request, lifetime_.Guard([this](const Result<ReadResult>& records) {
    if (!records) return ScheduleRead();
    for (const UpdateRecord& record : records->updates) {
      AddUpdates(record.version, record.encoded_updates);
    }
    ReadFromCell();
  }));
}

void SlotStager::ScheduleRead() {
  member_.runtime().Schedule(kReadInterval, lifetime_.Guard([this] { ReadFromCell(); }));
}

void SlotStager::AddUpdates(Version version, std::string_view encoded_updates) {
  if (version == version_) return;
  if (blocks_.empty() ||
      blocks_.back().byte_count + encoded_updates.size() > blocks_.back().bytes.size()) {
    const size_t capacity = member_.options().links_per_checkpoint_block * kBlockBytesPerLink;
    blocks_.push_back(
        {version_, version_, LargeArray<char>(std::max(capacity, encoded_updates.size()))});
  }
  Block& block = blocks_.back();
  std::ranges::copy(encoded_updates, block.bytes.data() + block.byte_count);
  block.byte_count += encoded_updates.size();
  block.version = version_ = version;
}

Version SlotStager::TakeUpdates(Version after_version, Version through_version,
                                std::vector<Update>& output) {
  while (!blocks_.empty() && blocks_.front().from_version < after_version) blocks_.pop_front();
  if (blocks_.empty() || FindGapEnd(after_version) || blocks_.front().version > through_version) {
    return after_version;
  }
  const Block block = std::move(blocks_.front());
  blocks_.pop_front();
  AppendDecodedUpdates({block.bytes.data(), block.byte_count}, output);
  return block.version;
}

std::optional<Version> SlotStager::FindGapEnd(Version version) const {
  if (blocks_.empty() || blocks_.front().from_version <= version) return std::nullopt;
  return blocks_.front().from_version;
}

}  // namespace spantree
