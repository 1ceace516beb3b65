// Batches reports on their way to the controller. It runs in the gateway, and takes the reports of
// its node's services and, on a hub, the batches of other nodes.
//
// A report is passed on once, and answered only with the controller's reply to it. A relay thus
// never keeps a failed node alive, or a claim of an earlier boot.
#pragma once

#include <map>

#include "cluster/control/hub_selector.h"
#include "cluster/topology/map_transfer.h"

namespace spantree {

class ReportRelay {
 public:
  ReportRelay(Member& member, ClusterMap& map, HubSelector& hubs);

  void HandleBatch(const Caller& caller, wire::ReportBatch batch);
  // Makes the senders of the batches that await a reply report again.
  void FailOpenBatches();

 private:
  struct Input {
    Caller caller;
    wire::ReportBatch batch;
  };
  using Inputs = std::map<Address, Input>;  // The latest of each sender.

  void SendBatch();
  void CompleteBatch(uint64_t batch_id, const Result<wire::Message>& reply);

  Member& member_;
  MapTransfer map_transfer_;
  HubSelector& hubs_;
  Inputs waiting_inputs_;
  std::map<uint64_t, Inputs> open_batches_;
  uint64_t last_batch_id_ = 0;
  std::optional<TimePoint> last_send_time_;
  Lifetime timer_lifetime_;
};

}  // namespace spantree
