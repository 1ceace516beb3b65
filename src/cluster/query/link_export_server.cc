#include "cluster/query/link_export_server.h"

#include <ranges>

#include "cluster/query/catch_up.h"
#include "io/logging.h"
#include "io/struct_codec.h"

namespace spantree {
namespace {

using std::chrono_literals::operator""s;

// A list of sites makes each slot scan its links, so this many scan at once.
constexpr size_t kMaxActiveSlotCount = 64;
constexpr Duration kPageTimeout = 20s;
constexpr Duration kRenewalInterval = kLinkExportLease / 8;
constexpr Duration kEmptyPageInterval = 1s;
// The HTTP server cancels the export of a stalled client sooner.
constexpr Duration kIdleTimeout = 90s;

}  // namespace

LinkExport::LinkExport(QueryContext& context, SlotClient& client,
                       const wire::PinnedSnapshots& snapshots, Task on_progress)
    : context_(context),
      client_(client),
      snapshot_id_(snapshots.snapshot_id()),
      version_(snapshots.version()),
      on_progress_(std::move(on_progress)) {
  std::map<std::pair<uint64_t, Slot>, std::vector<wire::SlotReply::Replica>> by_first_hash;
  for (const wire::SlotReply::Replica& replica : snapshots.replicas()) {
    const Slot slot(replica.slot());
    by_first_hash[{slot.first_hash(), slot}].push_back(replica);
  }
  uint64_t covered_end_hash = 0;
  for (auto& [key, replicas] : by_first_hash) {
    readers_.push_back(
        {key.second,
         std::move(replicas),
         {.first_hash = covered_end_hash, .max_link_count = page_bytes_ / sizeof(Link)}});
    covered_end_hash = std::max(covered_end_hash, key.second.end_hash());
  }
  ScheduleRenewal(0);
}

uint64_t LinkExport::GetMaxBytes() const {
  return std::min(readers_.size(), kMaxActiveSlotCount) * page_bytes_;
}

Result<std::string> LinkExport::TakeLinks() {
  if (error_) return *error_;
  std::string links;
  std::set<ReplicaKey> finished_replicas;
  readers_.remove_if([&](SlotReader& reader) {
    if (!reader.links || links.size() + reader.links->size() > page_bytes_) return false;
    const bool is_last_page = reader.links->size() < page_bytes_;
    links = std::move(links) + *std::exchange(reader.links, std::nullopt);
    if (!is_last_page) return false;
    for (const auto& replica : reader.replicas) finished_replicas.insert(GetReplicaKey(replica));
    return true;
  });
  client_.RenewSnapshots(snapshot_id_, finished_replicas, Duration(0));
  RequestPages();
  return links;
}

void LinkExport::RequestPages() {
  for (SlotReader& reader : readers_ | std::views::take(kMaxActiveSlotCount)) {
    if (!reader.call && !reader.links) RequestPage(reader);
  }
}

void LinkExport::RequestPage(SlotReader& reader) {
  wire::SlotRequest request;
  request.set_action(wire::SlotRequest::RUN);
  request.set_snapshot_id(snapshot_id_);
  request.set_lease_microseconds(kLinkExportLease.count());
  request.set_function(GetSlotFunctionIndex(kReadLinkPageFunction));
  request.set_version(version_.value);
  for (const wire::SlotReply::Replica& replica : reader.replicas) {
    *request.add_targets() = MakeTarget(replica, std::string(GetStructBytes(reader.next_page)));
  }
  // Through the cells, the pages would compete with the epochs for those nodes' bandwidth.
  const SlotCallOptions options{
      .timing = kSlotTaskTiming, .slot_timeout = kPageTimeout, .is_relayed = false};
  reader.call =
      std::make_unique<SlotCall>(client_, std::move(request), std::vector{reader.slot}, options,
                                 std::bind_front(&LinkExport::HandlePage, this, std::ref(reader)));
}

void LinkExport::HandlePage(SlotReader& reader, Result<SlotCallResult> result) {
  reader.call.reset();
  if (result) {
    std::ranges::rotate(reader.replicas,
                        std::ranges::find(reader.replicas, result->replicas.front().node(),
                                          &wire::SlotReply::Replica::node));
    const std::string_view links = reader.links.emplace(std::move(result->outputs.front()));
    if (!links.empty()) {
      reader.next_page.last_key =
          GetKey(DecodeStruct<Link>(links.substr(links.size() - sizeof(Link))));
    }
  } else {
    error_ = result.error();
  }
  const Task on_progress = on_progress_;
  on_progress();
}

void LinkExport::RenewSnapshots(Duration lease, size_t relay_rank) {
  std::set<ReplicaKey> replicas;
  for (const SlotReader& reader : readers_) {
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

void LinkExportServer::OpenExport(const Caller& caller, const wire::PinnedSnapshots& snapshots) {
  const uint64_t export_id = context_.runtime.GetRandom() | 1;
  auto links = std::make_unique<LinkExport>(context_, client_, snapshots, [this, export_id] {
    SendPage(export_id, /*may_be_empty=*/false);
  });
  uint64_t byte_count = links->GetMaxBytes();
  for (const auto& [id, opened] : exports_) byte_count += opened.links->GetMaxBytes();
  if (!exports_.empty() && byte_count > context_.budgets.export_page_bytes) {
    return context_.SendAnswer(
        caller,
        Error{wire::OVERLOADED, fmt::format("node {} is already serving {} link exports",
                                            context_.runtime.GetAddress().node, exports_.size())});
  }
  exports_[export_id] = {.links = std::move(links), .waiting_caller = caller};
  ScheduleExpiry(export_id);
  SendPage(export_id, /*may_be_empty=*/true);
}

void LinkExportServer::ContinueExport(const Caller& caller,
                                      const wire::ForestRequest::ExportCursor& cursor) {
  OpenedExport& opened = exports_.at(cursor.export_id());
  if (cursor.is_cancellation() || cursor.offset() != opened.page_count) {
    exports_.erase(cursor.export_id());
    return context_.SendAnswer(caller,
                               Error{wire::UNAVAILABLE, "the export has ended; start it again"});
  }
  opened.waiting_caller = caller;
  SendPage(cursor.export_id(), /*may_be_empty=*/false);
}

void LinkExportServer::SendPage(uint64_t export_id, bool may_be_empty) {
  OpenedExport& opened = exports_.at(export_id);
  if (!opened.waiting_caller) return;
  Result<std::string> links = opened.links->TakeLinks();
  if (links && links->empty() && !opened.links->IsFinished() && !may_be_empty) return;
  const Caller caller = *std::exchange(opened.waiting_caller, std::nullopt);
  if (!links) {
    // The client sees only a truncated stream.
    LogWarning(context_.runtime, "a link export has failed: {}", links.error().message);
    exports_.erase(export_id);
    return context_.SendAnswer(caller, links.error());
  }
  opened.use_time = context_.runtime.GetTime();
  wire::ClusterMessage answer;
  wire::ExportReply& page = *answer.mutable_export_reply();
  page.set_version(opened.links->version().value);
  page.set_links(std::move(*links));
  if (opened.links->IsFinished()) {
    exports_.erase(export_id);
  } else {
    page.mutable_next()->set_export_id(export_id);
    page.mutable_next()->set_offset(++opened.page_count);
  }
  context_.SendAnswer(caller, std::move(answer));
}

void LinkExportServer::ScheduleExpiry(uint64_t export_id) {
  context_.runtime.Schedule(kEmptyPageInterval, [this, export_id] {
    const auto entry = exports_.find(export_id);
    if (entry == exports_.end()) return;
    if (!entry->second.waiting_caller &&
        context_.runtime.GetTime() - entry->second.use_time > kIdleTimeout) {
      exports_.erase(entry);
      return;
    }
    ScheduleExpiry(export_id);
    SendPage(export_id, /*may_be_empty=*/true);
  });
}

}  // namespace spantree
