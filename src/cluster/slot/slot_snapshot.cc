#include "cluster/slot/slot_snapshot.h"

#include "cluster/codec/tour_codec.h"
#include "cluster/topology/sizing.h"
#include "graph/analysis.h"
#include "graph/array_codec.h"

namespace spantree {

SlotSnapshot::SlotSnapshot(Slot slot, const LabelledStore& replica, bool needs_labels)
    : slot_(slot),
      version_(replica.version()),
      epoch_(replica.label_epoch()),
      replica_no_ops_(replica.no_ops()),
      later_no_ops_(version_, /*max_bytes=*/SIZE_MAX) {
  initial_state_.set_version(version_.value);
  initial_state_.set_epoch(epoch_.value);
  initial_state_.set_tour_hash(replica.tour_hash());
  const std::span<const Tier> tiers = replica.links().tiers();
  const uint64_t link_count = CountStoredLinks(tiers);
  if (needs_labels) {
    store_ = replica.links().Fork();
    byte_count_ = link_count / 8 + link_count * sizeof(Label);
  } else {
    link_set_.emplace(tiers);
    byte_count_ = link_count / 4 + kMaxSitesPerQuery * sizeof(SiteId);
  }
  // A LinkSet holds only the links and their id index.
  const uint64_t bytes_per_link = needs_labels ? kArrayBytesPerLink : sizeof(Link) + 6;
  for (const Tier& tier : tiers) {
    if (tier.live_count() > 0)
      tables_.push_back({tier.segment().table, tier.GetStoredCount() * bytes_per_link});
  }
}

std::vector<Link> SlotSnapshot::FindLinks(std::span<const LinkId> ids) const {
  return store_ ? store_->FindLinks(ids) : FindLiveLinks(link_set_->tiers(), ids);
}

wire::NoOpReport::Slot SlotSnapshot::FindNoOps(VersionRange versions) const {
  const Version initial_version(initial_state_.version());
  wire::NoOpReport::Slot report;
  report.set_slot(slot_.value);
  replica_no_ops_->FillResult({versions.first, std::min(versions.last, initial_version)}, report);
  const uint64_t first_version = std::min(report.first_version(), initial_version.value + 1);
  later_no_ops_.FillResult(versions, report);
  report.set_first_version(first_version);
  return report;
}

bool SlotSnapshot::IsAtEpoch(uint64_t version, uint64_t epoch) const {
  return version_ == Version(version) && (!store_ || epoch_ == Epoch(epoch));
}

bool SlotSnapshot::Advance(const wire::SlotRequest& request,
                           const wire::SlotRequest::Target& target) {
  if (IsAtEpoch(request.version(), request.epoch())) return true;
  if (!IsAtEpoch(target.snapshot().version(), target.snapshot().epoch())) return false;
  const std::vector<Update> updates = DecodeUpdates(target.updates());
  std::vector<uint32_t> no_op_indexes;
  if (store_) {
    const auto splice_count = static_cast<int>(Epoch(request.epoch()) - epoch_);
    for (int index = request.splices_size() - splice_count; index < request.splices_size();
         ++index) {
      store_->ApplySplice(std::make_shared<const Splice>(DecodeSplice(request.splices(index))));
    }
    no_op_indexes = store_->ApplyUpdates(updates, DecodeArray<TourPosition>(target.labels()));
  } else {
    no_op_indexes = link_set_->ApplyUpdates(updates);
  }
  later_no_ops_.AddBatch(version_, Version(request.version()), updates.size(),
                         std::move(no_op_indexes));
  version_ = Version(request.version());
  epoch_ = Epoch(request.epoch());
  return true;
}

std::shared_ptr<SnapshotOrder> SnapshotOrders::AddOrder(Slot slot, bool needs_labels) {
  auto order = std::make_shared<SnapshotOrder>(SnapshotOrder{slot, needs_labels});
  const std::scoped_lock lock(mutex_);
  orders_.push_back(order);
  return order;
}

void SnapshotOrders::TakeSnapshots(const std::function<const LabelledStore*(Slot)>& find_store) {
  std::unique_lock lock(mutex_);
  const auto orders = std::exchange(orders_, {});
  lock.unlock();
  for (const std::weak_ptr<SnapshotOrder>& weak_order : orders) {
    const std::shared_ptr<SnapshotOrder> order = weak_order.lock();
    if (const LabelledStore* store = order ? find_store(order->slot) : nullptr) {
      order->snapshot = std::make_shared<SlotSnapshot>(order->slot, *store, order->needs_labels);
    }
  }
}

}  // namespace spantree
