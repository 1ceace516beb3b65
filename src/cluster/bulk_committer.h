// Asks the shards to stage a bulk run, and commits its epoch once they cover every slot.
//
// Every forest replica has one, so there is no takeover. Later replicas in takeover order ask less
// often until they have a delta. Rival deltas are harmless: the log commits one per epoch.
#pragma once

#include "cluster/member.h"

namespace spantree {

class BulkCommitter {
 public:
  BulkCommitter(Member& member, Version base_version);

  // Both are called often, and send only what is due.
  void RequestStaging(Version version);
  void CommitIfCovered(const DeltaRecord& delta);

 private:
  Duration GetRequestInterval() const;

  Member& member_;
  const Version base_version_;
  std::vector<Version> staged_versions_;  // By slot: the highest of its replicas.
  TimePoint next_request_time_;
  TimePoint next_commit_time_;
  Lifetime lifetime_;
};

}  // namespace spantree
