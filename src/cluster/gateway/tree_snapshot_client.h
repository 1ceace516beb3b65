// The gateway's part in tree snapshots: it sends each call to all forest replicas, and combines
// their replies. query/tree_snapshot_server.h has the replicas' part.
#pragma once

#include "cluster/gateway/api.h"
#include "cluster/topology/service_context.h"

namespace spantree {

class TreeSnapshotClient {
 public:
  using Snapshots = std::vector<SnapshotInfo>;

  explicit TreeSnapshotClient(ServiceContext& service) : service_(service) {}

  // As Api::CallSnapshots.
  void Call(const SnapshotCall& call, Callback<Snapshots> callback);
  // Explains why some replicas lack a snapshot. The error is SNAPSHOT_EXPIRED only if it is proved
  // that no snapshot has `version` and `snapshot_id`, and otherwise UNAVAILABLE.
  void ExplainAbsence(Version version, std::optional<uint64_t> snapshot_id,
                      const std::function<void(Error)>& callback);

 private:
  // Receives nullopt after a proof, and otherwise what has prevented it.
  using ProofCallback = std::function<void(std::optional<std::string>)>;

  void ProveAbsence(const wire::TreeSnapshot& snapshot, TimePoint deadline,
                    const ProofCallback& callback);
  // Retries until `deadline` while too few replicas can pin one version.
  void CreateSnapshot(Duration ttl, TimePoint deadline, Callback<Snapshots> callback);
  void PinSnapshot(wire::TreeSnapshot snapshot, const Callback<Snapshots>& callback);
  void RenewSnapshots(const SnapshotCall& call, Callback<Snapshots> callback);
  void ReleaseSnapshot(const SnapshotCall& call, Callback<Snapshots> callback);
  // Waits until each replica has replied or failed. Succeeds if `quorum` replicas have succeeded,
  // with the union of their snapshots.
  void CallReplicas(wire::TreeSnapshotRequest::Action action, const wire::TreeSnapshot& snapshot,
                    size_t quorum, Callback<Snapshots> callback);
  // The replicas that must answer a listing, a renewal or a release.
  size_t GetReadQuorum() const;
  // The replicas that hold a new snapshot, so that it survives the loss of one.
  size_t GetWriteQuorum() const;

  ServiceContext& service_;
};

}  // namespace spantree
