#include "cluster/slot/slot_stager.h"

#include "graph/encoded_puts.h"

namespace spantree {
namespace {

// A block ends with a whole reply, so it must be much larger to waste little.
constexpr size_t kCheckpointBlocksPerBlock = 2;

}  // namespace

void SlotStager::StageRun(Version base_version, Version version, bool is_at_base) {
  DropRunBefore(base_version);
  if (base_version_ > base_version) return;
  run_version_ = std::max(run_version_, version);
  is_at_base_ = is_at_base;
  if (base_version_) return;
  base_version_ = version_ = base_version;
  run_version_ = version;
  is_reading_ = true;
  ReadFromCell();
}

void SlotStager::DropRunBefore(Version version) {
  if (!base_version_ || *base_version_ >= version) return;
  base_version_.reset();
  blocks_.clear();
  StopReading();
}

void SlotStager::StopReading() {
  is_reading_ = false;
  lifetime_.Renew();
}

uint64_t SlotStager::GetPutCount() const {
  uint64_t put_count = 0;
  for (const Block& block : blocks_) put_count += block.puts.size();
  return put_count;
}

void SlotStager::ReadFromCell() {
  wire::Message message;
  wire::RunUpdatesRequest& request = *message.mutable_cluster()->mutable_run_updates_request();
  request.set_base_version(base_version_->value);
  request.set_slot(slot_.value);
  request.set_after_version(version_.value);
  request.set_is_at_base(is_at_base_);
  cells_.Call(std::move(message), lifetime_.Guard([this](const Result<CellReply>& result) {
    if (!result) return ReadFromCell();
    const wire::RunUpdatesReply& reply = result->message.cluster().run_updates_reply();
    if (reply.is_missing()) return ReadFromLog();
    const Version previous_version = version_;
    AddUpdates(Version(reply.version()), reply.updates());
    if (version_ > previous_version && previous_version < run_version_) return ReadFromCell();
    ScheduleRead();
  }));
}

void SlotStager::ReadFromLog() {
  if (version_ >= run_version_) return ScheduleRead();
  const ReadRequest request{
      .after_version = version_, .through_version = run_version_, .filter = slot_};
  service_.log().Read(request, lifetime_.Guard([this](const Result<ReadResult>& records) {
    if (!records && records.error().code == wire::HISTORY_TRUNCATED) return StopReading();
    if (!records) return ScheduleRead();
    for (const UpdateRecord& record : records->updates) {
      if (!EncodesOnlyPuts(record.encoded_updates)) return StopReading();
      AddUpdates(record.version, record.encoded_updates);
    }
    ReadFromCell();
  }));
}

void SlotStager::ScheduleRead() {
  service_.runtime().Schedule(service_.timeouts().GetStagingRetryDelay(),
                              lifetime_.Guard([this] { ReadFromCell(); }));
}

void SlotStager::AddUpdates(Version version, std::string_view encoded_updates) {
  if (version == version_) return;
  const size_t put_count = CountEncodedPuts(encoded_updates);
  if (blocks_.empty() || blocks_.back().puts.size() + put_count > blocks_.back().puts.capacity()) {
    blocks_.emplace_back().puts.reserve(std::max(
        service_.options().links_per_checkpoint_block * kCheckpointBlocksPerBlock, put_count));
  }
  Block& block = blocks_.back();
  for (size_t index = 0; index < put_count; ++index) {
    block.puts.push_back(DecodePut(encoded_updates, index));
  }
  block.version = version_ = version;
}

bool SlotStager::CompleteRun(Version version) {
  run_version_ = std::max(run_version_, version);
  return !is_reading_ || version_ >= version;
}

Version SlotStager::TakePuts(Version version, std::vector<LinkBlock>& output) {
  Version end_version = *base_version_;
  for (Block& block : blocks_) {
    if (block.version > version) break;
    output.push_back(std::move(block.puts));
    end_version = block.version;
  }
  blocks_.clear();
  StopReading();
  return version_ = end_version;
}

}  // namespace spantree
