// Keeps a client that numbers its links from replacing those of a concurrent writer.
//
// A guard declares that the next updates of a session put consecutive link ids. The client checks
// that these ids are unused at a version from the guard's on. If another session then puts one that
// the guarded session has not reached, the leader records that id in an entry before the put, and
// refuses the guarded session's request that would reach it. So a guard blocks no other client, and
// it ends with its session.
#pragma once

#include <map>
#include <optional>
#include <span>
#include <vector>

#include "graph/update.h"
#include "wire/catalog.pb.h"

namespace spantree {

// The leader compares each write with every guard.
inline constexpr size_t kMaxLinkIdGuardCount = 4096;

class LinkIdGuards {
 public:
  LinkIdGuards() = default;
  explicit LinkIdGuards(const wire::CatalogSnapshot& snapshot);
  void FillSnapshot(wire::CatalogSnapshot& snapshot) const;

  // No effect if its session has a guard.
  void AddGuard(const wire::LinkIdGuard& guard) { guards_.emplace(guard.session(), guard); }
  void RemoveGuard(SessionId session) { guards_.erase(session); }
  void CountUpdates(SessionId session, uint64_t update_count);
  // `conflict` is a result of FindNewConflicts.
  void RecordConflict(const wire::LinkIdGuard& conflict);

  // Returns the guards of other sessions whose conflicting_link_id `updates` would lower.
  std::vector<wire::LinkIdGuard> FindNewConflicts(SessionId session,
                                                  std::span<const Update> updates) const;
  // Returns the conflicting link id if the next `update_count` updates of `session` include it.
  std::optional<LinkId> FindReachedConflict(SessionId session, uint64_t update_count) const;
  bool HasGuardOfOtherSession(SessionId session) const {
    return guards_.size() > guards_.count(session);
  }
  const std::map<SessionId, wire::LinkIdGuard>& guards() const { return guards_; }

 private:
  std::map<SessionId, wire::LinkIdGuard> guards_;
};

}  // namespace spantree
