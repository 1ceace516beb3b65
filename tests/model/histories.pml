/* Diverged histories: which one is superseded, and which one a forced recovery replaces, as in
 * src/log/history.cc. log.pml shows when they cannot arise; here disk images and forced recoveries
 * create them freely. All committed entries form one tree, and their ids rise with time, so the
 * clocks agree and the time of a commit is stored at once.
 *
 * Assertions: one_history_continues, original_history_continues, replaced_entries_precede_force,
 * replaced_history_has_no_leader and only_running_history_stops_recovery. */

#include "parameters.pml"
#include "actions.pml"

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
  byte forced_count;
  byte members_revision;
  bool is_continued; /* Its timeline has a later entry, or can commit none. */
  /* Of the first entry of a timeline. */
  bool is_forced;
  byte base_index; /* The entries after parent_id were uncommitted until this election. */
  short abandoned_ids
}

/* The fields of wire::History that an entry does not determine. */
typedef History {
  byte last_id;
  byte rejected_forced_count
}

Entry entries[MAX_HISTORY_ENTRIES + 1];
byte newest_id;
History witnesses[NODE_COUNT];
History superseding[NODE_COUNT]; /* last_id is 0 if there is none. */
byte original_id;                /* The end of the history that no disk image has started. */
byte fork_count, force_count;
bool can_former_history_run; /* After the last forced recovery. */
byte choice;

hidden byte cursor_id, common_id, next_id, other_next_id, own_rank, other_rank, is_replacing;
hidden byte one_history_continues, original_history_continues;
hidden byte replaced_entries_precede_force, replaced_history_has_no_leader;
hidden byte only_running_history_stops_recovery;

#define OWN_ID witnesses[self].last_id
#define IS_SUPERSEDED(node) (superseding[node].last_id != 0)
#define HAS_ROOM (newest_id < MAX_HISTORY_ENTRIES)
#define CAN_HAVE_LEADER(node) (!IS_SUPERSEDED(node) && !entries[witnesses[node].last_id].is_continued)
/* A leader that was paused answers its own node until it notices the loss of its majority. */
#define CAN_REPORT_LEADER(node) \
  (CONFIRMS_LEADER_AFTER_MEETING -> CAN_HAVE_LEADER(node) : !IS_SUPERSEDED(node))

inline append_entry(parent) {
  newest_id++;
  entries[newest_id].prefix_ids = entries[parent].prefix_ids | BIT(newest_id);
  entries[newest_id].parent_id = parent;
  entries[newest_id].log_index = entries[parent].log_index + 1;
  entries[newest_id].timeline_id = entries[parent].timeline_id;
  entries[newest_id].forced_count = entries[parent].forced_count;
  entries[newest_id].members_revision = entries[parent].members_revision
}

inline start_timeline(parent, uncommitted_count) {
  append_entry(parent);
  entries[newest_id].timeline_id = newest_id;
  entries[newest_id].base_index = entries[parent].log_index + uncommitted_count;
  entries[newest_id].log_index = entries[newest_id].base_index + 1
}

/* `choice` is 0 for a write, 1 for a member change and 2 for a recovery election. */
inline commit_entry() {
  entries[OWN_ID].is_continued = true;
  if
  :: choice == 2 -> start_timeline(OWN_ID, 0)
  :: else -> append_entry(OWN_ID)
  fi;
  entries[newest_id].members_revision = entries[newest_id].members_revision + (choice == 1);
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

/* Sets is_replacing, and `rank` to that of `entry_id` against the diverged `other_id`. */
inline compute_rank(entry_id, other_id, other_rejected_count, rank) {
  find_next_timeline(other_id, entry_id, other_next_id);
  find_next_timeline(entry_id, other_id, next_id);
  is_replacing =
      !CHECKS_REPLACED_HISTORY ||
      (entries[next_id].is_forced && !HAS_OWN_COMMITS(next_id) &&
       (COMPARES_COMMIT_TIME -> other_id : entries[other_id].timeline_id) < next_id &&
       entries[other_id].forced_count == entries[common_id].forced_count &&
       (entries[next_id].forced_count > other_rejected_count || !REJECTION_COVERS_ELECTING_LIST) &&
       entries[other_id].members_revision <= entries[entries[next_id].parent_id].members_revision);
  for (cursor_id : common_id + 1 .. entry_id) {
    is_replacing = is_replacing ||
                   (IS_PREFIX(cursor_id, entry_id) && entries[cursor_id].forced_count > other_rejected_count &&
                    (entries[cursor_id].abandoned_ids &
                     (ABANDONS_ONLY_KNOWN_ENTRIES -> BIT(other_id) : entries[other_id].prefix_ids & ~entries[common_id].prefix_ids)) != 0)
  }
  is_replacing = is_replacing && entries[entry_id].forced_count > entries[other_id].forced_count;
#if RANKS_BY_KNOWN_COMMITS
  rank = 2 * HAS_OWN_COMMITS(next_id) + (RANKS_BY_START_TIME && next_id < other_next_id);
#else
  rank = GET_END_INDEX(entry_id, next_id);
#endif
  rank = (is_replacing -> 255 : rank)
}

inline compare_histories(node, other_id, other_rejected_count) {
  compute_rank(witnesses[node].last_id, other_id, other_rejected_count, own_rank);
  compute_rank(other_id, witnesses[node].last_id, witnesses[node].rejected_forced_count, other_rank)
}

#define RAISE_TO(variable, value) variable = (value > variable -> value : variable)

inline merge_prefix(node, other_id, other_rejected_count, has_leader) {
  if
  :: HAVE_DIVERGED(witnesses[node].last_id, other_id) ->
    compare_histories(node, other_id, other_rejected_count);
    if
    :: is_replacing && has_leader && LEADER_REJECTS_REPLACEMENT ->
      witnesses[node].rejected_forced_count = entries[other_id].forced_count;
      compare_histories(node, other_id, other_rejected_count)
    :: else
    fi;
    if
    :: is_replacing ->
      cursor_id = other_id;
      do
      :: entries[cursor_id].is_forced -> break
      :: else -> cursor_id = entries[cursor_id].parent_id
      od;
      replaced_entries_precede_force = witnesses[node].last_id < cursor_id;
      assert(replaced_entries_precede_force);
      replaced_history_has_no_leader = !has_leader;
      assert(replaced_history_has_no_leader);
      witnesses[node].last_id = other_id;
      witnesses[node].rejected_forced_count = other_rejected_count
    :: else
    fi
  :: else ->
    RAISE_TO(witnesses[node].last_id, other_id);
    RAISE_TO(witnesses[node].rejected_forced_count, other_rejected_count)
  fi;
  if
  :: IS_SUPERSEDED(node) ->
    compare_histories(node, superseding[node].last_id, superseding[node].rejected_forced_count);
    if
    :: own_rank > other_rank || !HAVE_DIVERGED(witnesses[node].last_id, superseding[node].last_id) ->
      superseding[node].last_id = 0;
      superseding[node].rejected_forced_count = 0
    :: else
    fi
  :: else
  fi;
  if
  :: HAVE_DIVERGED(witnesses[node].last_id, other_id) && IS_PREFIX(superseding[node].last_id, other_id) ->
    compare_histories(node, other_id, other_rejected_count);
    if
    :: own_rank <= other_rank ->
      superseding[node].last_id = other_id;
      superseding[node].rejected_forced_count = other_rejected_count
    :: else
    fi
  :: else
  fi
}

/* `choice` is the end of the forcing member's log. Its electors are a majority of that log's list,
 * so nothing commits under that list afterwards, unless `is_duplicate`: one of them is an empty
 * replacement of a voter that still runs. */
inline force_recovery(is_duplicate) {
  force_count++;
  can_former_history_run =
      is_duplicate || entries[newest_id].members_revision != entries[choice].members_revision;
  for (cursor_id : 0 .. newest_id) {
    entries[cursor_id].is_continued =
        entries[cursor_id].is_continued ||
        (!is_duplicate && IS_PREFIX(choice, cursor_id) &&
         entries[cursor_id].members_revision == entries[choice].members_revision)
  }
  start_timeline(choice, 0);
  entries[newest_id].is_forced = true;
  entries[newest_id].abandoned_ids =
      entries[OWN_ID].prefix_ids | entries[superseding[self].last_id].prefix_ids;
  cursor_id = (entries[OWN_ID].forced_count > entries[superseding[self].last_id].forced_count
                   -> OWN_ID : superseding[self].last_id);
  entries[newest_id].forced_count = entries[cursor_id].forced_count + 1;
  entries[newest_id].members_revision = entries[newest_id].forced_count * (MAX_HISTORY_ENTRIES + 1);
  merge_prefix(self, newest_id, 0, false)
}

hidden byte receiver, sender, receiver_has_leader, round;

/* `choice` is twice the other node, plus 1 if the nodes have the leaders that they can have. */
inline exchange_histories() {
  for (round : 0 .. 2) {
    receiver = (round == 1 -> self : choice / 2);
    sender = self + choice / 2 - receiver;
    receiver_has_leader = choice % 2 && CAN_REPORT_LEADER(receiver);
    if
    :: IS_SUPERSEDED(sender) ->
      merge_prefix(receiver, superseding[sender].last_id, superseding[sender].rejected_forced_count,
                   receiver_has_leader)
    :: else
    fi;
    receiver_has_leader = choice % 2 && CAN_REPORT_LEADER(receiver);
    merge_prefix(receiver, witnesses[sender].last_id, witnesses[sender].rejected_forced_count,
                 receiver_has_leader)
  }
  /* With a third history, both can be superseded. */
  one_history_continues =
      !HAVE_DIVERGED(OWN_ID, witnesses[receiver].last_id) ||
      IS_SUPERSEDED(self) != IS_SUPERSEDED(receiver) ||
      (fork_count + force_count > 1 && IS_SUPERSEDED(self));
  assert(one_history_continues);
  original_history_continues =
      force_count > 0 || !IS_PREFIX(OWN_ID, original_id) || !IS_SUPERSEDED(self);
  assert(original_history_continues);
  only_running_history_stops_recovery =
      force_count != 1 || fork_count > 0 || can_former_history_run || !IS_SUPERSEDED(self);
  assert(only_running_history_stops_recovery)
}

active [NODE_COUNT] proctype run_node() {
  do
  :: atomic {
      entries[0].prefix_ids = 1;
      if
      :: HAS_ROOM && CAN_HAVE_LEADER(self) -> CHOOSE_VALUE(2); RUN_ACTION(true, commit_entry())
      :: HAS_ROOM && fork_count < MAX_FORKS && !IS_SUPERSEDED(self) ->
        CHOOSE_VALUE(2 * newest_id + 1);
        RUN_ACTION(IS_IMAGE(choice / 2), start_from_image(choice / 2, choice % 2))
      :: HAS_ROOM && force_count < MAX_FORCED_RECOVERIES ->
        CHOOSE_VALUE(OWN_ID);
        if
        :: RUN_ACTION(IS_PREFIX(choice, OWN_ID), force_recovery(false))
        :: RUN_ACTION(IS_PREFIX(choice, OWN_ID), force_recovery(true))
        fi
      :: CHOOSE_VALUE(2 * NODE_COUNT - 1); RUN_ACTION(choice / 2 != self, exchange_histories())
      fi
    }
  od
}
