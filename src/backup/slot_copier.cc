#include "backup/slot_copier.h"

#include <random>
#include <thread>

#include "io/checksum.h"

namespace spantree {
namespace {

using Clock = std::chrono::steady_clock;

constexpr int kMaxPageTimeoutCount = 3;
constexpr Duration kRetryDelay = std::chrono::milliseconds(100);

// One replica's checkpoint is unusable.
class SourceError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

// All replicas of a hash range have failed.
class NoSourceError : public std::exception {};

}  // namespace

void SlotCopier::CopySlot(Slot slot) {
  std::optional<Clock::time_point> deadline;
  std::string causes;
  failed_sources_.clear();
  while (true) {
    try {
      return WriteFile(slot);
    } catch (const SourceError& error) {
      const wire::BackupRequest::Transfer& transfer = request_.transfer();
      failed_sources_.insert({Slot(transfer.range().slot()), transfer.node()});
      causes += fmt::format("; node {}: {}", transfer.node(), error.what());
      continue;
    } catch (const NoSourceError&) {
      failed_sources_.clear();
    }
    if (start_layout_.truncated_version() == start_layout_.base_version()) {
      // The copied log holds every update of the slot.
      return WriteCheckpoint(files_, GetBackupSlotName(slot.index()),
                             {.version = Version(start_layout_.base_version())},
                             [](const BlockSink&) {});
    }
    if (!deadline) deadline = Clock::now() + options_.retry_timeout;
    if (Clock::now() > *deadline) {
      throw CallError({wire::UNAVAILABLE,
                       fmt::format("slot {} has no usable checkpoint{}", slot.index(), causes)});
    }
    causes.clear();
    std::this_thread::sleep_for(kRetryDelay);
    layout_ = client_.FetchLayout();
  }
}

void SlotCopier::WriteFile(Slot slot) {
  const auto get_end_hash = [this] { return request_.transfer().range().end_hash(); };
  StartRange(slot, slot.first_hash());
  wire::LinkRangeReply page = FetchPage();
  const Version version(get_end_hash() == slot.end_hash() ? page.version()
                                                          : start_layout_.truncated_version());
  WriteCheckpoint(files_, GetBackupSlotName(slot.index()), {.version = version},
                  [&](const BlockSink& sink) {
                    for (;; page = FetchPage()) {
                      sink(page.links());
                      if (!page.is_last()) continue;
                      if (get_end_hash() == slot.end_hash()) return;
                      StartRange(slot, get_end_hash());
                    }
                  });
}

void SlotCopier::StartRange(Slot slot, uint64_t first_hash) {
  std::vector<RangeSource> sources = ListRangeSources(layout_.slots(), first_hash, /*rotation=*/0);
  std::erase_if(sources,
                [this](const RangeSource& each) { return failed_sources_.contains(each); });
  if (sources.empty()) throw NoSourceError();
  request_.mutable_transfer()->set_node(sources.front().node);
  wire::LinkRangeRequest& range = *request_.mutable_transfer()->mutable_range();
  std::random_device random;
  range.set_transfer_id(std::uniform_int_distribution<uint64_t>()(random));
  range.set_slot(sources.front().slot.value);
  range.set_first_hash(first_hash);
  range.set_end_hash(std::min(slot.end_hash(), sources.front().slot.end_hash()));
  range.set_min_version(start_layout_.truncated_version());
  range.set_page_index(0);
}

wire::LinkRangeReply SlotCopier::FetchPage() {
  wire::LinkRangeRequest& range = *request_.mutable_transfer()->mutable_range();
  const auto deadline = Clock::now() + options_.retry_timeout;
  for (int timeout_count = 0;; std::this_thread::sleep_for(kRetryDelay)) {
    wire::BackupReply reply = client_.Call(request_);
    on_reply_(reply.transfer().links().size() / sizeof(Link));
    if (reply.has_transfer()) {
      if (ComputeChecksum(reply.transfer().links()) != reply.transfer().checksum()) {
        throw SourceError(fmt::format("page {} has a checksum mismatch", range.page_index()));
      }
      range.set_page_index(range.page_index() + 1);
      return std::move(*reply.mutable_transfer());
    }
    const wire::Error& error = reply.transfer_error();
    if (error.code() == wire::OVERLOADED && Clock::now() < deadline) continue;
    // Only a transfer that has begun is worth waiting for.
    if (error.code() != wire::TIMEOUT || range.page_index() == 0 ||
        ++timeout_count == kMaxPageTimeoutCount) {
      throw SourceError(error.message());
    }
  }
}

}  // namespace spantree
