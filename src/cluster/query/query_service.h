// The service that answers reads on every node. It has its own thread, connections, lanes and
// budgets, and sees the replicas only as published views and slot snapshots, so no epoch waits for
// a read.
//
// Its thread answers what takes microseconds. The other work runs on lanes of lower priority:
//   kSecondCompute  batches of queries
//   kLongPath       long paths, large connecting subtrees, and the heaviest links
//   kSubtree        the sums of subtrees
//   kQueryStep      an origin's steps
//   kCompute        a relay's merging of outputs
//   kQuery          lookups in snapshots, short paths, and large changes
//   kSlotTask       searches in snapshots
//   kExport         the pages of exports
//   kTreeSnapshot   the copies of tree snapshots
#pragma once

#include "cluster/query/link_export_server.h"
#include "cluster/query/read_server.h"
#include "cluster/query/slot_relay.h"
#include "cluster/query/slot_server.h"
#include "cluster/query/tree_snapshot_server.h"

namespace spantree {

class QueryService : public Service {
 public:
  // `instance` points to this service for as long as it exists.
  QueryService(Runtime& runtime, NodeContext& node, PublishedView& published_view,
               SnapshotOrders& snapshot_orders, QueryService*& instance)
      : instance_(instance),
        context_(runtime, node),
        views_(runtime, published_view),
        tree_snapshot_server_(context_, views_, published_view),
        slot_server_(context_, snapshot_orders, export_handover_) {
    instance_ = this;
  }
  ~QueryService() override { instance_ = nullptr; }

  void HandleMessage(Address sender, wire::Message message) override;
  // Call it before a planned exit, until it returns false: the other replicas then have this node's
  // tree snapshots, and no export of another node still reads from this one.
  bool HandOverReads();

 private:
  void HandleGatewayRequest(const Caller& caller, wire::ForestRequest request);

  QueryService*& instance_;
  QueryContext context_;
  ViewWaiter views_;
  SlotClient slot_client_{context_};
  ExportHandover export_handover_{context_};
  ForestReadServer read_server_{context_, views_, slot_client_, export_handover_};
  LinkExportServer link_export_server_{context_, slot_client_};
  SlotRelay slot_relay_{context_};
  TreeSnapshotServer tree_snapshot_server_;
  SlotServer slot_server_;
};

}  // namespace spantree
