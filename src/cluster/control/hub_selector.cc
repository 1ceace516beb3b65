#include "cluster/control/hub_selector.h"

namespace spantree {
namespace {

using std::chrono::milliseconds;
using std::chrono::seconds;

constexpr Duration kProbeDelay = milliseconds(200);
constexpr Duration kProbeTimeout = milliseconds(600);
// A network may take seconds to set up the path between two nodes that have not talked recently.
constexpr Duration kFirstProbeTimeout = seconds(3);
constexpr Duration kLaterHubProbeTimeout = kFirstProbeTimeout - kProbeDelay - milliseconds(1);
constexpr Duration kKeepAliveInterval = seconds(8);
constexpr Duration kUseAsHubTimeout = seconds(5);
// After this many silent hubs the node sends to the log itself: without reports, the controller
// could not replace the forest replicas.
constexpr size_t kMaxHubCount = 8;

}  // namespace

HubSelector::HubSelector(Member& member, Task on_silence)
    : member_(member), on_silence_(std::move(on_silence)) {
  const Duration phase(member.runtime().GetRandom() % kKeepAliveInterval.count());
  member.runtime().Schedule(phase, [this] { SendKeepAlives(); });
}

std::optional<Address> HubSelector::GetHub() const {
  const std::vector<NodeId>& hubs = member_.layout().preferred_forests();
  const bool is_used_as_hub =
      use_as_hub_time_ && member_.runtime().GetTime() - *use_as_hub_time_ < kUseAsHubTimeout;
  if (!RelaysReports(member_.placement(), member_.options()) || is_used_as_hub ||
      IsHub(member_.placement(), member_.node()) || index_ >= std::min(hubs.size(), kMaxHubCount)) {
    return std::nullopt;
  }
  return Address{hubs[index_], ServiceKind::kGateway};
}

std::optional<Address> HubSelector::UseHub() {
  const std::optional<Address> hub = GetHub();
  if (hub && !std::exchange(is_awaited_, true)) {
    member_.runtime().Schedule(kProbeDelay, probe_lifetime_.Guard([this, hub] { ProbeHub(*hub); }));
  }
  return hub;
}

// A reply cancels the callback, in RecordMessage.
void HubSelector::ProbeHub(Address hub) {
  if (index_ > 0 && !has_answered_) {
    // A hub that only awaits the log leader answers its probe first, which cancels this.
    member_.runtime().Schedule(kProbeDelay, probe_lifetime_.Guard([this] { ProbeLaterHubs(); }));
  }
  member_.rpc().Call(hub, MakeBootProbe(), has_answered_ ? kProbeTimeout : kFirstProbeTimeout,
                     probe_lifetime_.Guard([this, hub](const Result<wire::Message>& /*timeout*/) {
                       if (hub != GetHub()) return SelectHub(index_);
                       LeaveSilentHub();
                     }));
}

// These probes time out before that of the current hub, so that all silent hubs are left at once.
void HubSelector::ProbeLaterHubs() {
  const std::vector<NodeId>& hubs = member_.layout().preferred_forests();
  for (size_t index = index_ + 1; index < std::min(hubs.size(), kMaxHubCount); ++index) {
    member_.rpc().Call({hubs[index], ServiceKind::kGateway}, MakeBootProbe(), kLaterHubProbeTimeout,
                       probe_lifetime_.Guard([this, index](const Result<wire::Message>& reply) {
                         if (!reply) silent_indexes_.insert(index);
                       }));
  }
}

void HubSelector::RecordSilence(NodeId node) {
  if (has_answered_ && GetHub() == Address{node, ServiceKind::kGateway}) LeaveSilentHub();
}

void HubSelector::LeaveSilentHub() {
  size_t index = index_ + 1;
  while (silent_indexes_.contains(index)) ++index;
  SelectHub(index);
  on_silence_();
}

void HubSelector::RecordMessage(NodeId node) {
  if (!is_awaited_ || GetHub() != Address{node, ServiceKind::kGateway}) return;
  has_answered_ = true;
  is_awaited_ = false;
  probe_lifetime_.Renew();
}

void HubSelector::RecordUseAsHub() { use_as_hub_time_ = member_.runtime().GetTime(); }

void HubSelector::RecordOutcome(std::optional<Address> hub, bool has_reached_leader) {
  if (has_reached_leader) {
    fallback_ = {};
    return ProbeHomeHub();
  }
  if (hub != GetHub() || (hub && !has_answered_)) return;
  if (!hub) {
    fallback_.RecordFailure(member_.runtime().GetTime());
    return SelectHub(0);
  }
  if (std::exchange(has_skipped_live_hub_, true)) return SelectHub(kMaxHubCount);
  SelectHub(index_ + 1 + fallback_.GetIndex(kMaxHubCount));
}

void HubSelector::SelectHub(size_t index) {
  index_ = index;
  silent_indexes_.clear();
  has_answered_ = is_awaited_ = false;
  if (index == 0) has_skipped_live_hub_ = false;
  probe_lifetime_.Renew();
}

// An empty batch is answered only once the hub has reached the leader.
void HubSelector::ProbeHomeHub() {
  if (index_ == 0) return;
  wire::Message probe;
  probe.mutable_cluster()->mutable_report_batch()->set_placement_revision(UINT64_MAX);
  member_.rpc().Call({member_.layout().preferred_forests().front(), ServiceKind::kGateway},
                     std::move(probe), kFirstProbeTimeout,
                     [this](const Result<wire::Message>& reply) {
                       if (reply) SelectHub(0);
                     });
}

// Keeps the paths in use that an election or a takeover will need at once.
void HubSelector::SendKeepAlives() {
  member_.runtime().Schedule(kKeepAliveInterval, [this] { SendKeepAlives(); });
  const wire::Placement& placement = member_.placement();
  if (!member_.layout().is_large() || !IsHub(placement, member_.node())) return;
  std::vector<NodeId> peers = GetLogMembers(placement);
  if (member_.layout().IsCandidate(member_.node())) {
    peers.insert(peers.end(), placement.forest().nodes().begin(), placement.forest().nodes().end());
  }
  for (const NodeId peer : peers) {
    member_.rpc().Call({peer, ServiceKind::kGateway}, MakeBootProbe(), kFirstProbeTimeout,
                       [](const Result<wire::Message>& /*reply*/) {});
  }
}

}  // namespace spantree
