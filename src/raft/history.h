// Comparisons of histories, as pure functions. A history names a log prefix by its timelines and
// its last position. Within a timeline Raft commits one sequence of entries, so two prefixes differ
// only if their timelines do, or if one continues a timeline beyond the point where the other ends
// it.
#pragma once

#include "raft/entry.h"

namespace spantree {

// Older timelines are omitted, apart from the first of each generation. They are then compared by
// position only.
inline constexpr int kMaxTimelineCount = 256;

const wire::Timeline& GetLastTimeline(const wire::History& history);
// Returns the first timeline of the last generation. It is empty if no recovery has started one.
const wire::Timeline& GetGenerationStart(const wire::History& history);
uint64_t GetGenerationId(const wire::History& history);
// Returns null if `number` is the last timeline.
const wire::Timeline* FindNextTimeline(const wire::History& history, uint64_t number);
uint64_t FindLastCommonTimeline(const wire::History& left, const wire::History& right);
void AppendTimeline(wire::History& history, const wire::Timeline& timeline);

// Returns the last position of `history` in its timeline `number`.
LogPosition GetTimelineEnd(const wire::History& history, uint64_t number);
// True if the log that ends at `end` contains `committed`, a position in the same timeline.
inline bool IsWithin(LogPosition committed, LogPosition end) {
  return committed.term <= end.term && committed.index <= end.index;
}

// True if `history` contains `committed`, a position in its timeline `number`, or disproves that
// commit. A later term at the same or a lower index disproves it: a deposed leader of release 0.2.0
// can claim the commit of entries that its successor has replaced.
bool ContainsPosition(const wire::History& history, uint64_t number, LogPosition committed);
// True if `prefix` equals `history` or is a prefix of it.
bool ContainsHistory(const wire::History& history, const wire::History& prefix);
// `log` includes uncommitted entries. Returns the index after which `committed` contradicts it, or
// else its last index.
LogIndex FindLastCompatibleIndex(const wire::History& log, const wire::History& committed);

}  // namespace spantree
