// Asks the shards to stage a bulk run, and commits its epoch once they cover every slot.
//
// Every forest replica has one. Later replicas in takeover order ask less often until they have a
// delta. In a large cluster only the candidates ask, unless their requests stop. Rival deltas are
// harmless: the log commits one per epoch.
#pragma once

#include "cluster/member/member.h"

namespace spantree {

class BulkCommitter {
 public:
  BulkCommitter(Member& member, Version base_version);

  // Both are called often, and send only what is due.
  void RequestStaging(Version version);
  void CommitIfCovered(const DeltaRecord& delta);

 private:
  Duration GetRequestInterval() const;
  bool ShouldActivate() const;

  Member& member_;
  const Version base_version_;
  const TimePoint start_time_ = member_.runtime().GetTime();
  bool is_active_ = false;
  std::vector<Version> staged_versions_;  // By slot: the highest of its replicas.
  TimePoint next_request_time_;
  TimePoint next_commit_time_;
  Lifetime lifetime_;
};

}  // namespace spantree
