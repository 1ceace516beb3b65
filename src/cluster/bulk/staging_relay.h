// A forest replica's part in staging a bulk run. It announces the run to the shard nodes that call
// this replica, and learns from their requests what they have staged. It works even if this replica
// has abandoned the run, which another may still commit.
#pragma once

#include <map>

#include "graph/slot.h"
#include "wire/bulk.pb.h"

namespace spantree {

class StagingRelay {
 public:
  void RecordRun(const wire::StagingRequest& request);
  // The request for a shard node, or null if the last run has its first epoch.
  const wire::StagingRequest* FindAnnouncement(Version committed_version) const;

  void RecordProgress(const wire::RunUpdatesRequest& request);
  wire::StagingReply ListStagedSlots() const;

 private:
  wire::StagingRequest run_;                  // The last run, with its highest known version.
  std::map<Slot, uint64_t> staged_versions_;  // The highest of each slot's replicas.
};

}  // namespace spantree
