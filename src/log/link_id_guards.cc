#include "log/link_id_guards.h"

#include <algorithm>

namespace spantree {
namespace {

uint64_t GetNextLinkId(const wire::LinkIdGuard& guard) {
  return guard.first_link_id() + guard.update_count();
}

}  // namespace

LinkIdGuards::LinkIdGuards(const wire::CatalogSnapshot& snapshot) {
  for (const wire::LinkIdGuard& guard : snapshot.link_id_guards()) AddGuard(guard);
}

void LinkIdGuards::FillSnapshot(wire::CatalogSnapshot& snapshot) const {
  for (const auto& [session, guard] : guards_) *snapshot.add_link_id_guards() = guard;
}

void LinkIdGuards::CountUpdates(SessionId session, uint64_t update_count) {
  if (const auto entry = guards_.find(session); entry != guards_.end()) {
    entry->second.set_update_count(entry->second.update_count() + update_count);
  }
}

void LinkIdGuards::RecordConflict(const wire::LinkIdGuard& conflict) {
  guards_.at(SessionId(conflict.session())).set_conflicting_link_id(conflict.conflicting_link_id());
}

std::vector<wire::LinkIdGuard> LinkIdGuards::FindNewConflicts(
    SessionId session, std::span<const Update> updates) const {
  std::vector<uint64_t> link_ids;
  for (const Update& update : updates) {
    if (update.operation == Operation::kPut) link_ids.push_back(update.link.id.value);
  }
  std::ranges::sort(link_ids);
  std::vector<wire::LinkIdGuard> conflicts;
  for (const auto& [guarded_session, guard] : guards_) {
    const auto link_id = std::ranges::lower_bound(link_ids, GetNextLinkId(guard));
    if (guarded_session == session || link_id == link_ids.end()) continue;
    if (guard.has_conflicting_link_id() && guard.conflicting_link_id() <= *link_id) continue;
    wire::LinkIdGuard& conflict = conflicts.emplace_back();
    conflict.set_session(guard.session());
    conflict.set_conflicting_link_id(*link_id);
  }
  return conflicts;
}

std::optional<LinkId> LinkIdGuards::FindReachedConflict(SessionId session,
                                                        uint64_t update_count) const {
  const auto entry = guards_.find(session);
  if (entry == guards_.end() || !entry->second.has_conflicting_link_id()) return std::nullopt;
  const uint64_t link_id = entry->second.conflicting_link_id();
  if (link_id - GetNextLinkId(entry->second) >= update_count) return std::nullopt;
  return LinkId(link_id);
}

}  // namespace spantree
