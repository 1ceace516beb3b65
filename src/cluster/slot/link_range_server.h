// Serves hash ranges of a shard node's slot checkpoints, to new slots and to backups.
//
// A transfer keeps its file open, so all its pages are at one version. The last page of each
// transfer is retained, which makes a request idempotent. The error OVERLOADED means that the
// request may be repeated.
#pragma once

#include <map>

#include "cluster/member/member.h"

namespace spantree {

class LinkRangeServer {
 public:
  explicit LinkRangeServer(Member& member) : member_(member) {}

  void HandleRequest(const Caller& caller, const wire::LinkRangeRequest& request);
  void ExpireTransfers();

 private:
  struct Transfer {
    std::shared_ptr<CheckpointReader> reader;  // Null before the first page and after the last.
    uint64_t page_index = 0;
    // Absent while it is being read. The transfer is not erased meanwhile.
    std::optional<Result<wire::LinkRangeReply>> page;
    TimePoint last_use_time;
  };

  void ReadPage(const Caller& caller, const wire::LinkRangeRequest& request);
  void SendPage(const Caller& caller, Transfer& transfer);

  Member& member_;
  std::map<uint64_t, Transfer> transfers_;  // By transfer id.
};

}  // namespace spantree
