#include "cluster/member/checkpoint_store.h"

#include "cluster/topology/placement.h"
#include "io/disk_task.h"
#include "io/diverged_file.h"
#include "io/logging.h"
#include "io/temporary_file.h"
#include "upgrade/checkpoints/checkpoint_rules.h"

namespace spantree {

bool IsCheckpointInHistory(const Witness& witness, const CheckpointReader& checkpoint) {
  const CheckpointHeader& header = checkpoint.header();
  return witness.ContainsState(checkpoint.history(), header.epoch, header.version);
}

bool CanOfferCheckpoint(const NodeContext& context, const CheckpointReader& checkpoint,
                        bool is_for_comparison) {
  return (is_for_comparison || !IsUnverifiedCheckpoint(context, checkpoint)) &&
         IsCheckpointInHistory(context.witness, checkpoint);
}

void RemoveCheckpointsBefore(FileSystem& file_system, Version version,
                             const std::set<std::string>& kept_names, const Witness& witness) {
  for (const std::string& name : file_system.ListFiles()) {
    if (!name.ends_with(".checkpoint") || kept_names.contains(name)) continue;
    try {
      const auto reader = CheckpointReader::Open(file_system, name);
      if (!reader || reader->header().version >= version) continue;
      if (IsCheckpointInHistory(witness, *reader)) {
        file_system.RemoveFile(name);
      } else {
        RenameDivergedFile(file_system, name);
      }
    } catch (const IoError&) {
      continue;
    }
  }
}

uint64_t GetCheckpointMarginBytes(const ClusterOptions& options) {
  return options.log.min_free_disk_bytes / 2;
}

uint64_t ComputeCheckpointReserve(const ReplicaReports& replicas) {
  uint64_t total_bytes = 0;
  uint64_t max_bytes = 0;
  uint64_t used_bytes = 0;
  for (const wire::ReplicaReport& replica : replicas) {
    total_bytes += replica.checkpoint_bytes();
    max_bytes = std::max(max_bytes, replica.checkpoint_bytes());
    used_bytes += replica.disk_bytes();
  }
  // A checkpoint is removed only when its successor is complete.
  return std::max(total_bytes + max_bytes, used_bytes) - used_bytes;
}

CheckpointStore::CheckpointStore(ServiceContext& service)
    : service_(service),
      server_(service.rpc(),
              std::bind_front(CanOfferCheckpoint, std::cref(service.node_context()))) {}

void CheckpointStore::RecordReply(const wire::ReportReply& reply) {
  is_log_full_ = reply.is_log_full();
  required_version_ = Version(reply.required_checkpoint_version());
}

void CheckpointStore::FillReport(const DiskActivity& disk, wire::ServiceReport& report) {
  Runtime& runtime = service_.runtime();
  const ClusterOptions& options = service_.options();
  const TimePoint now = runtime.GetTime();
  if (!std::exchange(is_disk_stalled_, disk.IsStalled()) && is_disk_stalled_) {
    LogWarning(runtime, "a disk operation has not returned for {} s",
               DiskActivity::kStallTimeout.count());
  }
  // One failure is reported for less than the replacement timeout, so it replaces nothing.
  const bool has_recent_failure =
      storage_failure_time_ && now - *storage_failure_time_ < options.replacement_timeout / 2;
  const uint64_t free_bytes = runtime.GetFileSystem().GetFreeBytes();
  report.set_has_storage_failure(is_disk_stalled_ || has_recent_failure ||
                                 free_bytes < GetCheckpointMarginBytes(options));
  report.set_free_disk_bytes(free_bytes - std::min(free_bytes, options.log.min_free_disk_bytes));
  if (has_recent_failure && now >= next_probe_time_) ProbeStorage();
}

void CheckpointStore::RecordStorageFailure(std::string_view cause) {
  LogWarning(service_.runtime(), "cannot store a checkpoint: {}", cause);
  storage_failure_time_ = service_.runtime().GetTime();
}

// A service whose replicas have been replaced writes no checkpoint. Its failure would then lapse,
// and the replicas would move back to a disk that still fails.
void CheckpointStore::ProbeStorage() {
  next_probe_time_ = TimePoint::max();
  RunDiskTask<std::monostate>(
      service_.runtime(), wire::INTERNAL,
      [&files = service_.runtime().GetFileSystem()] {
        TemporaryFile file(files, "probe.checkpoint");
        // With this suffix, the next start removes the file after a crash.
        const std::string name = fmt::format("probe{}", TemporaryFile::kSuffix);
        try {
          file.Write(0, "probe");
          file.Commit(name);
        } catch (const IoError&) {
          file.Discard();
          throw;
        }
        files.RemoveFile(name);
        return std::monostate();
      },
      [this](const Result<std::monostate>& result) {
        next_probe_time_ =
            service_.runtime().GetTime() + service_.options().replacement_timeout / 8;
        if (!result) storage_failure_time_ = service_.runtime().GetTime();
      });
}

// The checkpoint of a replica that has moved away is kept until the log no longer continues it.
// Deleting it on a placement change alone would trust a reply that may come from a deposed leader.
// An assigned replica keeps even an outdated file until it has a newer one: it may be the last
// copy.
void CheckpointStore::RemoveObsoleteCheckpoints(Version truncated_version) {
  if (truncated_version <= truncated_version_) return;
  truncated_version_ = truncated_version;
  const wire::Placement& placement = service_.placement();
  std::set<std::string> assigned_names;
  if (FindReplica(placement.forest(), service_.node()))
    assigned_names.emplace(kForestCheckpointName);
  VisitAssignedSlots(placement, [&](const wire::ReplicaSet& replicas, Slot slot) {
    if (FindReplica(replicas, service_.node()))
      assigned_names.insert(GetSlotCheckpointName(placement, slot));
  });
  service_.runtime().RunInBackground(
      Lane::kBulkDisk,
      [&files = service_.runtime().GetFileSystem(), truncated_version, assigned_names,
       &witness = service_.witness()] {
        RemoveCheckpointsBefore(files, truncated_version, assigned_names, witness);
      },
      [] {});
}

}  // namespace spantree
