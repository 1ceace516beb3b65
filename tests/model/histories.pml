/* Diverged histories of one generation: which one is superseded, as in log/history_merge.cc. log.pml
 * shows when they cannot arise; here disk images create them freely. All committed entries form one
 * tree, and their ids rise with time.
 *
 * Assertions: one_history_continues and original_history_continues. */

#include "actions.pml"

#ifndef NODE_COUNT
#define NODE_COUNT 2
#endif
#ifndef MAX_HISTORY_ENTRIES
#define MAX_HISTORY_ENTRIES 5
#endif
#ifndef MAX_FORKS
#define MAX_FORKS 1 /* Recovery elections from a disk image. */
#endif
#ifndef RANKS_BY_KNOWN_COMMITS
#define RANKS_BY_KNOWN_COMMITS 1 /* 0: by the end of the common timeline. */
#endif
#ifndef RANKS_BY_START_TIME
#define RANKS_BY_START_TIME 1
#endif

#define self _pid
#define BIT(position) (1 << (position))
#define HAS(set, position) (((set) >> (position)) & 1)
#define IS_PREFIX(prefix_id, entry_id) HAS(entries[entry_id].prefix_ids, prefix_id)
#define HAVE_DIVERGED(left, right) (!IS_PREFIX(left, right) && !IS_PREFIX(right, left))
#if MAX_HISTORY_ENTRIES > 14
#error "the bit masks require MAX_HISTORY_ENTRIES <= 14"
#endif

typedef Entry {
  short prefix_ids;
  byte parent_id;
  byte log_index;
  byte timeline_id; /* Its first entry, and so its start time. */
  bool is_continued; /* Its timeline has a later entry. */
  /* Of the first entry of a timeline. The entries after parent_id were uncommitted until its election. */
  byte base_index
}

Entry entries[MAX_HISTORY_ENTRIES + 1];
byte newest_id;
byte witnessed_ids[NODE_COUNT];
byte superseding_ids[NODE_COUNT]; /* 0 if there is none. */
byte original_id;                 /* The end of the history that no disk image has started. */
byte fork_count;
byte choice;

hidden byte cursor_id, common_id, next_id, other_next_id, own_rank, other_rank;
hidden byte one_history_continues, original_history_continues;

#define OWN_ID witnessed_ids[self]
#define IS_SUPERSEDED(node) (superseding_ids[node] != 0)
#define HAS_ROOM (newest_id < MAX_HISTORY_ENTRIES)

inline append_entry(parent) {
  newest_id++;
  entries[newest_id].prefix_ids = entries[parent].prefix_ids | BIT(newest_id);
  entries[newest_id].parent_id = parent;
  entries[newest_id].log_index = entries[parent].log_index + 1;
  entries[newest_id].timeline_id = entries[parent].timeline_id
}

inline start_timeline(parent, uncommitted_count) {
  append_entry(parent);
  entries[newest_id].timeline_id = newest_id;
  entries[newest_id].base_index = entries[parent].log_index + uncommitted_count;
  entries[newest_id].log_index = entries[newest_id].base_index + 1
}

/* `choice` is 0 for a write and 1 for a recovery election. */
inline commit_entry() {
  entries[OWN_ID].is_continued = true;
  if
  :: choice == 1 -> start_timeline(OWN_ID, 0)
  :: else -> append_entry(OWN_ID)
  fi;
  original_id = (original_id == OWN_ID -> newest_id : original_id);
  OWN_ID = newest_id
}

/* The original history has moved on from the image. An image can have an uncommitted entry only
 * where a recovery election has discarded that, or else it lacks a later commit. */
#define IS_IMAGE(entry_id) (IS_PREFIX(entry_id, original_id) && entry_id != original_id)
inline start_from_image(entry_id, uncommitted_count) {
  fork_count++;
  start_timeline(entry_id, uncommitted_count);
  OWN_ID = newest_id
}

/* Sets `result` to the first entry of a timeline that `entry_id` has and `other_id` lacks, or 0. */
inline find_next_timeline(entry_id, other_id, result) {
  result = 0;
  cursor_id = entry_id;
  do
  :: IS_PREFIX(cursor_id, other_id) -> break
  :: else ->
    result = (entries[cursor_id].timeline_id == cursor_id -> cursor_id : result);
    cursor_id = entries[cursor_id].parent_id
  od;
  common_id = cursor_id
}

#define GET_END_INDEX(entry_id, next) (next == 0 -> entries[entry_id].log_index : entries[next].base_index)
/* An uncommitted entry has an earlier term than the commit at its index. */
#define HAS_OWN_COMMITS(next) (next == 0 || entries[next].parent_id != common_id)

/* Sets `rank` to that of `entry_id` against the diverged `other_id`. */
inline compute_rank(entry_id, other_id, rank) {
  find_next_timeline(other_id, entry_id, other_next_id);
  find_next_timeline(entry_id, other_id, next_id);
#if RANKS_BY_KNOWN_COMMITS
  rank = 2 * HAS_OWN_COMMITS(next_id) + (RANKS_BY_START_TIME && next_id < other_next_id)
#else
  rank = GET_END_INDEX(entry_id, next_id)
#endif
}

inline compare_histories(node, other_id) {
  compute_rank(witnessed_ids[node], other_id, own_rank);
  compute_rank(other_id, witnessed_ids[node], other_rank)
}

inline merge_prefix(node, other_id) {
  witnessed_ids[node] = (IS_PREFIX(witnessed_ids[node], other_id) -> other_id : witnessed_ids[node]);
  if
  :: IS_SUPERSEDED(node) ->
    compare_histories(node, superseding_ids[node]);
    if
    :: own_rank > other_rank || !HAVE_DIVERGED(witnessed_ids[node], superseding_ids[node]) ->
      superseding_ids[node] = 0
    :: else
    fi
  :: else
  fi;
  if
  :: HAVE_DIVERGED(witnessed_ids[node], other_id) && IS_PREFIX(superseding_ids[node], other_id) ->
    compare_histories(node, other_id);
    superseding_ids[node] = (own_rank <= other_rank -> other_id : superseding_ids[node])
  :: else
  fi
}

hidden byte receiver, sender, round;

/* `choice` is the other node. */
inline exchange_histories() {
  for (round : 0 .. 2) {
    receiver = (round == 1 -> self : choice);
    sender = self + choice - receiver;
    if
    :: IS_SUPERSEDED(sender) -> merge_prefix(receiver, superseding_ids[sender])
    :: else
    fi;
    merge_prefix(receiver, witnessed_ids[sender])
  }
  /* With a third history, both can be superseded. */
  one_history_continues = !HAVE_DIVERGED(OWN_ID, witnessed_ids[receiver]) ||
                          IS_SUPERSEDED(self) != IS_SUPERSEDED(receiver) ||
                          (fork_count > 1 && IS_SUPERSEDED(self));
  assert(one_history_continues);
  original_history_continues = !IS_PREFIX(OWN_ID, original_id) || !IS_SUPERSEDED(self);
  assert(original_history_continues)
}

active [NODE_COUNT] proctype run_node() {
  do
  :: atomic {
      entries[0].prefix_ids = 1;
      if
      :: HAS_ROOM && !IS_SUPERSEDED(self) && !entries[OWN_ID].is_continued ->
        CHOOSE_VALUE(1); RUN_ACTION(true, commit_entry())
      :: HAS_ROOM && fork_count < MAX_FORKS && !IS_SUPERSEDED(self) ->
        CHOOSE_VALUE(2 * newest_id + 1);
        RUN_ACTION(IS_IMAGE(choice / 2), start_from_image(choice / 2, choice % 2))
      :: CHOOSE_VALUE(NODE_COUNT - 1); RUN_ACTION(choice != self, exchange_histories())
      fi
    }
  od
}
