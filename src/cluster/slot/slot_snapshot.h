// A private copy of a slot replica, which the shard service takes and the query service owns. It
// shares the replica's arrays and copies one bit per link.
#pragma once

#include <mutex>

#include "cluster/slot/labelled_store.h"
#include "graph/slot.h"
#include "shard/link_set.h"

namespace spantree {

class SlotSnapshot {
 public:
  struct SharedTable {
    std::weak_ptr<const void> table;
    uint64_t byte_count;  // With the other arrays of its tier that the snapshot holds.
  };

  // With `needs_labels`, the replica's next relabelling writes a new array of labels.
  SlotSnapshot(Slot slot, const LabelledStore& replica, bool needs_labels);

  // These four are constant.
  Slot slot() const { return slot_; }
  const wire::SnapshotState& initial_state() const { return initial_state_; }
  // Its memory for as long as the replica keeps the shared link tables.
  uint64_t byte_count() const { return byte_count_; }
  // Those tables. The snapshot holds at most one reference to each.
  const std::vector<SharedTable>& tables() const { return tables_; }

  // The other methods require this lock.
  std::mutex& mutex() { return mutex_; }
  // Requires needs_labels. Offers Search and LabelCertificate; do not apply updates to it.
  LinkStore& store() { return *store_; }
  // Requires !needs_labels.
  LinkSet& link_set() { return *link_set_; }

  // Omits the links that are absent.
  std::vector<Link> FindLinks(std::span<const LinkId> ids) const;
  wire::NoOpReport::Slot FindNoOps(VersionRange versions) const;

  // Moves to the epoch of `request`. Returns false if `target` does not continue this snapshot.
  bool Advance(const wire::SlotRequest& request, const wire::SlotRequest::Target& target);

 private:
  bool IsAtEpoch(uint64_t version, uint64_t epoch) const;

  const Slot slot_;
  wire::SnapshotState initial_state_;
  uint64_t byte_count_ = 0;
  std::vector<SharedTable> tables_;
  std::mutex mutex_;
  Version version_;
  Epoch epoch_;
  std::unique_ptr<LinkStore> store_;
  std::optional<LinkSet> link_set_;
  // The replica's log continues to grow, and counts only up to the initial version.
  std::shared_ptr<const NoOpLog> replica_no_ops_;
  NoOpLog later_no_ops_;
};

struct SnapshotOrder {
  Slot slot;
  bool needs_labels = false;
  std::shared_ptr<SlotSnapshot> snapshot;  // Stays null unless the node has loaded the slot.
};

// Passes snapshots from the shard service to the query service, which adds orders, sends
// take_snapshots, and reads the orders only after the reply. Thread-safe.
class SnapshotOrders {
 public:
  // Dropping the result cancels the order.
  std::shared_ptr<SnapshotOrder> AddOrder(Slot slot, bool needs_labels);
  // `find_store` returns null for a slot that is not loaded.
  void TakeSnapshots(const std::function<const LabelledStore*(Slot)>& find_store);

 private:
  std::mutex mutex_;
  std::vector<std::weak_ptr<SnapshotOrder>> orders_;
};

}  // namespace spantree
