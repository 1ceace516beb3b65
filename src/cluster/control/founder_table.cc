#include "cluster/control/founder_table.h"

#include "cluster/topology/map_planner.h"
#include "cluster/topology/protocol_upgrade.h"
#include "graph/check.h"

namespace spantree {
namespace {

// Of many machines a few never start. The others found the cluster after this long without them.
constexpr Duration kMissingNodeTimeout = std::chrono::seconds(30);
constexpr double kMinFounderFraction = 0.9;
constexpr int kRequestIdShift = 32;

}  // namespace

Result<uint64_t> CheckFoundingRequestId(uint64_t cluster_id, uint32_t request_id) {
  if (cluster_id >> kRequestIdShift == request_id) return cluster_id;
  return Error{wire::CLUSTER_EXISTS,
               fmt::format("this node already belongs to the cluster with id {:016x}; a cluster is "
                           "founded once, and further nodes join it through their --seeds",
                           cluster_id)};
}

bool FounderTable::HasFounder(const wire::JoinRequest& request) const {
  const auto entry = founders_.find(GetAddressKey(request.node().address()));
  return entry != founders_.end() && entry->second.request.boot_nonce() == request.boot_nonce();
}

void FounderTable::AddFounder(const wire::JoinRequest& request) {
  const AddressKey key = GetAddressKey(request.node().address());
  if (founders_.size() >= kMaxNodeCount && !founders_.contains(key)) return;
  const TimePoint now = runtime_.GetTime();
  if (founders_.insert_or_assign(key, Founder{request, now}).second) last_arrival_time_ = now;
}

void FounderTable::RemoveExpiredFounders() {
  const auto is_expired = [&](TimePoint time) {
    return runtime_.GetTime() - time > kFounderTimeout;
  };
  std::erase_if(founders_,
                [&](const auto& entry) { return is_expired(entry.second.request_time); });
  std::erase_if(first_refusal_times_, [&](const auto& entry) { return is_expired(entry.second); });
}

const wire::PeerAddress* FounderTable::FindAddress(uint64_t boot_nonce) const {
  for (const auto& [key, founder] : founders_) {
    if (founder.request.boot_nonce() == boot_nonce) return &founder.request.node().address();
  }
  return nullptr;
}

std::optional<Error> FounderTable::CheckClusterEvidence(uint32_t request_id) {
  std::optional<Error> error;
  for (const auto& [key, founder] : founders_) {
    if (founder.request.cluster_evidence().empty()) continue;
    const TimePoint first_refusal_time =
        first_refusal_times_.try_emplace(request_id, runtime_.GetTime()).first->second;
    if (founder.request_time > first_refusal_time) {
      return Error{wire::CLUSTER_EXISTS, founder.request.cluster_evidence()};
    }
    error = {wire::UNAVAILABLE, fmt::format("waiting for the next request of the node at {}",
                                            FormatAddress(founder.request.node().address()))};
  }
  return error;
}

std::optional<Error> FounderTable::CheckFounderCount() const {
  const size_t expected_count = plan_.expected_node_count();
  const Duration quiet_time = runtime_.GetTime() - last_arrival_time_;
  if (founders_.size() < kMinFounderFraction * expected_count ||
      (founders_.size() < expected_count && quiet_time < kMissingNodeTimeout)) {
    return Error{wire::UNAVAILABLE,
                 fmt::format("waiting for --expect-nodes: {} of {} nodes have contacted the first "
                             "seed with its founding flags",
                             founders_.size(), expected_count)};
  }
  if (quiet_time >= founding_delay_) return std::nullopt;
  return Error{
      wire::UNAVAILABLE,
      fmt::format("waiting for --founding-delay, {} s after the last of {} nodes arrived",
                  std::chrono::duration<double>(founding_delay_).count(), founders_.size())};
}

Result<wire::Placement> FounderTable::CreatePlacement(uint32_t request_id) const try {
  wire::Placement placement;
  placement.set_cluster_id(uint64_t{request_id} << kRequestIdShift |
                           runtime_.GetRandom() >> kRequestIdShift);
  *placement.mutable_settings() = plan_.settings();
  for (const auto& [key, founder] : founders_) *placement.add_nodes() = founder.request.node();
  InitializePlacement(placement);
  return FinalizeUpgrade(placement, FindHighestCommonProtocol(placement));
} catch (const InputError& error) {
  return Error{wire::INVALID_ARGUMENT,
               fmt::format("{}; restart nodes with another --role", error.what())};
}

}  // namespace spantree
