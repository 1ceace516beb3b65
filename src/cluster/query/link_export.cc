#include "cluster/query/link_export.h"

#include <ranges>

#include "cluster/query/catch_up.h"
#include "graph/array_codec.h"
#include "io/struct_codec.h"

namespace spantree {
namespace {

constexpr size_t kMaxActiveSlotCount = 64;
constexpr uint64_t kExportsPerBudget = 8;
constexpr Duration kPageTimeout = std::chrono::seconds(20);
constexpr Duration kRenewalInterval = kLinkExportLease / 8;

}  // namespace

LinkExport::LinkExport(QueryContext& context, SlotClient& client,
                       const wire::PinnedSnapshots& snapshots, Task on_progress)
    : context_(context),
      client_(client),
      snapshot_id_(snapshots.snapshot_id()),
      version_(snapshots.version()),
      on_progress_(std::move(on_progress)) {
  for (const wire::SlotReply::Replica& replica : snapshots.replicas()) {
    readers_[Slot(replica.slot())].replicas.push_back(replica);
  }
  active_slot_count_ =
      std::clamp<size_t>(context_.budgets.export_page_bytes / kExportsPerBudget / page_bytes_, 1,
                         std::min(readers_.size(), kMaxActiveSlotCount));
  StartPass();
  ScheduleRenewal(0);
}

void LinkExport::StartPass() {
  unfinished_slots_.clear();
  for (auto& [slot, reader] : readers_) {
    reader = {std::move(reader.replicas)};
    unfinished_slots_.push_back(slot);
  }
  buffer_.clear();
  buffer_offset_ = 0;
}

Result<std::string> LinkExport::TakePage(uint64_t offset) {
  if (error_) return *error_;
  if (offset < buffer_offset_) StartPass();
  if (!link_count_ && !count_call_) {
    count_call_ =
        CallSlots(kCountLinksFunction, {unfinished_slots_.begin(), unfinished_slots_.end()}, "",
                  std::bind_front(&LinkExport::HandleLinkCounts, this));
  }
  const auto take_links = [this](uint64_t max_link_count) {
    std::string links = buffer_.substr(0, max_link_count * sizeof(Link));
    buffer_.erase(0, links.size());
    buffer_offset_ += links.size() / sizeof(Link);
    return links;
  };
  do {
    take_links(offset - buffer_offset_);
  } while (buffer_.size() < page_bytes_ && BufferSlotPage());
  RequestPages();
  if (!link_count_ || (buffer_.size() < page_bytes_ && !unfinished_slots_.empty())) {
    return std::string();
  }
  const uint64_t read_count = buffer_offset_ + buffer_.size() / sizeof(Link);
  SPANTREE_CHECK(!unfinished_slots_.empty() || read_count == *link_count_,
                 "the slots have sent read_count={} of link_count={}", read_count, *link_count_);
  has_sent_links_ = true;
  return take_links(page_bytes_ / sizeof(Link));
}

bool LinkExport::BufferSlotPage() {
  if (unfinished_slots_.empty()) return false;
  const Slot slot = unfinished_slots_.front();
  const std::optional<std::string> links = std::exchange(readers_.at(slot).links, std::nullopt);
  if (!links) return false;
  buffer_ += *links;
  unfinished_slots_.pop_front();
  if (links->size() == page_bytes_) {
    const auto index = static_cast<int>(std::min(active_slot_count_ - 1, unfinished_slots_.size()));
    unfinished_slots_.insert(unfinished_slots_.begin() + index, slot);
  }
  return true;
}

void LinkExport::RequestPages() {
  for (const Slot slot : unfinished_slots_ | std::views::take(active_slot_count_)) {
    SlotReader& reader = readers_.at(slot);
    if (reader.call || reader.links) continue;
    const LinkPageRequest request{reader.last_key, page_bytes_ / sizeof(Link)};
    reader.call = CallSlots(kReadLinkPageFunction, {slot}, GetStructBytes(request),
                            std::bind_front(&LinkExport::HandlePage, this, std::ref(reader)));
  }
}

std::unique_ptr<SlotCall> LinkExport::CallSlots(const SlotFunction& function,
                                                std::vector<Slot> slots, std::string_view input,
                                                Callback<SlotCallResult> callback) {
  wire::SlotRequest request;
  request.set_action(wire::SlotRequest::RUN);
  request.set_snapshot_id(snapshot_id_);
  request.set_lease_microseconds(kLinkExportLease.count());
  request.set_export_node(context_.runtime.GetAddress().node);
  request.set_function(GetSlotFunctionIndex(function));
  request.set_version(version_.value);
  for (const Slot slot : slots) {
    for (const wire::SlotReply::Replica& replica : readers_.at(slot).replicas) {
      *request.add_targets() = MakeTarget(replica, std::string(input));
    }
  }
  // The response starts with the first links. Until then the client can still retry elsewhere.
  const Duration slot_timeout = has_sent_links_ ? kPageTimeout : kSlotTransferTimeout;
  // Through the cells, the pages would compete with the epochs for those nodes' bandwidth.
  const SlotCallOptions options{
      .timing = kSlotTaskTiming, .slot_timeout = slot_timeout, .is_relayed = false};
  return std::make_unique<SlotCall>(
      client_, std::move(request), std::move(slots), options,
      [this, callback = std::move(callback)](Result<SlotCallResult> result) {
        if (!result) error_ = result.error();
        callback(std::move(result));
        const Task on_progress = on_progress_;
        on_progress();
      });
}

void LinkExport::HandlePage(SlotReader& reader, Result<SlotCallResult> result) {
  reader.call.reset();
  if (!result) return;
  std::ranges::rotate(reader.replicas,
                      std::ranges::find(reader.replicas, result->replicas.front().node(),
                                        &wire::SlotReply::Replica::node));
  const std::string_view links = reader.links.emplace(std::move(result->outputs.front()));
  if (!links.empty()) {
    reader.last_key = GetKey(DecodeStruct<Link>(links.substr(links.size() - sizeof(Link))));
  }
}

void LinkExport::HandleLinkCounts(Result<SlotCallResult> result) {
  count_call_.reset();
  if (!result) return;
  std::set<uint64_t> counted_slots;
  link_count_ = 0;
  for (const auto& [slot, count] : DecodeArray<SlotLinkCount>(
           CombineOutputs(kCountLinksFunction, "", std::move(result->outputs)))) {
    if (counted_slots.insert(slot).second) *link_count_ += count;
  }
}

void LinkExport::RenewSnapshots(Duration lease, size_t relay_rank) {
  std::set<ReplicaKey> replicas;
  for (const auto& [slot, reader] : readers_) {
    for (const auto& replica : reader.replicas) replicas.insert(GetReplicaKey(replica));
  }
  client_.RenewSnapshots(snapshot_id_, replicas, lease, relay_rank);
}

// A renewal has no reply, so consecutive ones take different relays.
void LinkExport::ScheduleRenewal(size_t renewal_count) {
  constexpr size_t kRelayCount = 3;
  context_.runtime.Schedule(kRenewalInterval, lifetime_.Guard([this, renewal_count] {
    RenewSnapshots(kLinkExportLease, renewal_count % kRelayCount);
    ScheduleRenewal(renewal_count + 1);
  }));
}

}  // namespace spantree
