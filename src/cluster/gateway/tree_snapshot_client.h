// The gateway's part in tree snapshots: it sends each call to all forest replicas, and combines
// their replies. query/tree_snapshot_server.h has the replicas' part.
#pragma once

#include "cluster/gateway/api.h"
#include "cluster/topology/service_context.h"

namespace spantree {

class TreeSnapshotClient {
 public:
  using Snapshots = std::vector<SnapshotInfo>;

  // Makes `service.placement()` at least as new as the argument and as the node's ClusterMap.
  using MapUpdater = std::function<void(const wire::Placement&)>;
  // Repeats a request and returns true if the forest replicas have changed since it was sent.
  using Repeater = std::function<bool()>;

  TreeSnapshotClient(ServiceContext& service, MapUpdater update_map)
      : service_(service), update_map_(std::move(update_map)) {}

  // As Api::CallSnapshots.
  void Call(const SnapshotCall& call, Callback<Snapshots> callback);
  // Explains why some replicas lack a snapshot. The error is SNAPSHOT_EXPIRED only if it is proved
  // that no snapshot has `version` and `snapshot_id`, and otherwise UNAVAILABLE. `callback` is not
  // called if `repeater` repeats the request.
  void ExplainAbsence(Version version, std::optional<uint64_t> snapshot_id,
                      const Repeater& repeater, const std::function<void(Error)>& callback);
  // Call it when the request is sent.
  Repeater MakeRepeater(std::function<void()> send_request) const;

 private:
  // Receives nullopt after a proof, and otherwise what has prevented it.
  using ProofCallback = std::function<void(std::optional<std::string>)>;

  void ProveAbsence(const wire::TreeSnapshot& snapshot, TimePoint deadline,
                    const Repeater& repeater, const ProofCallback& callback);
  // Fails unless the result has every snapshot that `snapshot` selects. `callback` is not called if
  // `repeater` repeats the request.
  void FindAllSnapshots(const wire::TreeSnapshot& snapshot, TimePoint deadline,
                        const Repeater& repeater, const Callback<Snapshots>& callback);
  // `callback` receives false if the map has not reached `revision` by `deadline`.
  void WaitForMap(uint64_t revision, TimePoint deadline, const std::function<void(bool)>& callback);
  void RequestMapFromLeader();
  // Retries until `deadline` while too few replicas can pin one version.
  void CreateSnapshot(const SnapshotCall& call, TimePoint deadline, Callback<Snapshots> callback);
  void PinSnapshot(wire::TreeSnapshot snapshot, const Callback<Snapshots>& callback);
  // Both first look the snapshots up, so that they can refuse a request that has changed nothing.
  void RenewSnapshots(const SnapshotCall& call, const Callback<Snapshots>& callback);
  void ReleaseSnapshot(const SnapshotCall& call, const Callback<Snapshots>& callback);
  // As CallReplicas, but each error is OUTCOME_UNKNOWN: one replica may apply the request, and the
  // others then learn of it.
  void ChangeSnapshots(wire::TreeSnapshotRequest::Action action, const wire::TreeSnapshot& snapshot,
                       size_t quorum, const Callback<Snapshots>& callback);
  // Waits until each replica has replied or failed. Succeeds if `quorum` replicas have succeeded,
  // with the union of their snapshots.
  void CallReplicas(wire::TreeSnapshotRequest::Action action, const wire::TreeSnapshot& snapshot,
                    size_t quorum, Callback<Snapshots> callback);
  // The replicas that must answer a listing, a renewal or a release.
  size_t GetReadQuorum() const;
  // The replicas that hold a new snapshot, so that it survives the loss of one.
  size_t GetWriteQuorum() const;

  ServiceContext& service_;
  const MapUpdater update_map_;
  bool is_requesting_map_ = false;
};

}  // namespace spantree
