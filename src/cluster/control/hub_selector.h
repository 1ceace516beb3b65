// Chooses the hub through whose gateway this node reaches the log: its home cell's node while that
// works. It runs in the gateway, through which the node's other services send.
//
// A silent hub is left for the next one. If that is silent too, the others are probed together. A
// hub that answers but reaches no leader is left for one other and then for the log itself, so
// that an outage of the log does not connect every node to every hub.
#pragma once

#include <set>

#include "cluster/member/fallback_cursor.h"
#include "cluster/member/member.h"

namespace spantree {

class HubSelector {
 public:
  // `on_silence` is called when a hub has been left that will not answer its open requests.
  HubSelector(Member& member, Task on_silence);

  // Absent if this node sends to the log itself.
  std::optional<Address> GetHub() const;
  // GetHub for a request. The hub is probed unless it sends something soon.
  std::optional<Address> UseHub();
  // The gateway has received a message from `node`.
  void RecordMessage(NodeId node);
  // `node` has missed a short timeout, which counts only if the path to it is already in use.
  void RecordSilence(NodeId node);
  // Another node uses this one as its hub. If their maps differ, this keeps requests out of cycles.
  void RecordUseAsHub();
  // The outcome of a batch of reports that went through `hub`.
  void RecordOutcome(std::optional<Address> hub, bool has_reached_leader);

 private:
  void SelectHub(size_t index);
  void LeaveSilentHub();
  void ProbeHub(Address hub);
  void ProbeLaterHubs();
  void ProbeHomeHub();
  void SendKeepAlives();

  Member& member_;
  const Task on_silence_;
  size_t index_ = 0;                 // Into the preferred forests.
  std::set<size_t> silent_indexes_;  // Of the later hubs that were probed with the current one.
  bool has_answered_ = false;
  bool is_awaited_ = false;
  bool has_skipped_live_hub_ = false;
  FallbackCursor fallback_;  // The hubs to skip besides one that reaches no leader.
  std::optional<TimePoint> use_as_hub_time_;
  Lifetime probe_lifetime_;
};

}  // namespace spantree
