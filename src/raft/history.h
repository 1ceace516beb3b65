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
// Returns the id of the last timeline that a recovery has started, or 0 if there is none.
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

// True if `prefix` equals `history` or is a prefix of it.
bool ContainsHistory(const wire::History& history, const wire::History& prefix);
// `log` includes uncommitted entries. Returns the index after which `committed` contradicts it, or
// else its last index.
LogIndex FindLastCompatibleIndex(const wire::History& log, const wire::History& committed);

// True if `other` is a later generation that descends from the generation of `history`.
bool IsSuccessor(const wire::History& other, const wire::History& history);

// Extends `history` to `other`. If they have diverged, sets superseded_by unless `history` outranks
// `other`. Ignores another generation.
void MergeHistory(wire::History& history, const wire::History& other);
// The same for two of a node's own files: its membership, its history file and its log. They are
// written at different times, so the one with the later generation replaces the other.
void MergeOwnHistory(wire::History& history, const wire::History& other);

}  // namespace spantree
