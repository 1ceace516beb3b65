#include "cluster/control/health_prober.h"

#include "cluster/member/reports.h"

namespace spantree {
namespace {

// A slow transfer does not extend it, since every status and node request awaits the round.
constexpr Duration kHealthProbeTimeout = std::chrono::milliseconds(500);

}  // namespace

void ProbeHealth(Rpc& rpc, const ProbeTargets& targets, ProbeCallback callback) {
  const auto result = std::make_shared<wire::HealthReply>();
  const auto pending_count =
      std::make_shared<size_t>(targets.services.size() + targets.hub_clients.size());
  if (*pending_count == 0) return callback(*result);
  const auto complete_probe = [result, pending_count,
                               shared = std::make_shared<ProbeCallback>(std::move(callback))] {
    if (--*pending_count == 0) (*shared)(*result);
  };
  wire::Message probe;
  wire::HealthProbe& body = *probe.mutable_cluster()->mutable_health_probe();
  for (const Address service : targets.services) {
    rpc.Call(
        service, service.service == ServiceKind::kLog ? MakeBootProbe() : probe,
        kHealthProbeTimeout,
        [result, complete_probe, service](const Result<wire::Message>& reply) {
          if (!reply && reply.error().code == wire::TIMEOUT) {
            result->add_silent_nodes(service.node);
          } else if (!reply) {
            result->add_unready_nodes(service.node);
          }
          complete_probe();
        },
        kHealthProbeTimeout);
  }
  for (const auto& [hub, clients] : targets.hub_clients) {
    body.mutable_hub_clients()->Assign(clients.begin(), clients.end());
    rpc.Call(
        {hub, ServiceKind::kGateway}, probe, 2 * kHealthProbeTimeout,
        [result, complete_probe, clients](const Result<wire::Message>& reply) {
          if (reply) {
            result->MergeFrom(reply->cluster().health_reply());
          } else {
            result->mutable_silent_nodes()->Add(clients.begin(), clients.end());
          }
          complete_probe();
        },
        2 * kHealthProbeTimeout);
  }
}

void HealthProber::RequestRound(ProbeCallback callback) {
  waiting_callbacks_.push_back(std::move(callback));
  if (!is_probing_) StartRound();
}

void HealthProber::StartRound() {
  is_probing_ = true;
  ProbeHealth(
      rpc_, get_targets_(),
      [this, callbacks = std::exchange(waiting_callbacks_, {})](const wire::HealthReply& result) {
        for (const ProbeCallback& callback : callbacks) callback(result);
        is_probing_ = false;
        if (!waiting_callbacks_.empty()) StartRound();
      });
}

}  // namespace spantree
