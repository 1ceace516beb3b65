/* Deltas as evidence of a commit, as in Sequencer::CommitDelta, FindProvenCommitIndex and Witness.
 * Three members run Raft within one timeline; log.pml has the restarts and member changes. A
 * coordinator computes deltas from committed entries, and may offer one to any member that leads.
 *
 * An entry's content is its term and index. A delta covers the updates through a version, and
 * follows the previous delta of its log.
 *
 * Assertions: delta_matches_log, witness_has_only_commits and log_can_restart. */

#include "actions.pml"

#ifndef MAX_LOG_ENTRIES
#define MAX_LOG_ENTRIES 4
#endif
#ifndef MAX_TERMS
#define MAX_TERMS 2
#endif
#ifndef AWAITS_UPDATE_COMMIT
#define AWAITS_UPDATE_COMMIT 1 /* The leader has committed the delta's version. */
#endif
#ifndef AWAITS_BASE_COMMIT
#define AWAITS_BASE_COMMIT 1 /* The leader has committed the delta's base epoch. */
#endif
#ifndef PROPOSES_WITNESSED_TERM
#define PROPOSES_WITNESSED_TERM 1 /* No leader of an earlier term gets the delta. */
#endif
#ifndef ORDERS_EVIDENCE_BY_TERM
#define ORDERS_EVIDENCE_BY_TERM 1 /* 0: by index, as release 0.2.0 does. */
#endif
#ifndef TOLERATES_UNBOUND_DELTAS
#define TOLERATES_UNBOUND_DELTAS 0 /* 1: only log_can_restart is asserted. */
#endif

#define NODE_COUNT 3
#define self _pid
#define NO_OP 0
#define UPDATE 1
#define DELTA 2

typedef Entry {
  byte term;
  byte kind;
  byte version;
  byte epoch;
  byte covered_index /* Of a delta: the last of its updates and its base, in this log. */
}
typedef Log {
  Entry entries[MAX_LOG_ENTRIES + 1];
  byte last_index
}

Log logs[NODE_COUNT];
byte terms[NODE_COUNT];
byte commit_indexes[NODE_COUNT];
bool is_leader[NODE_COUNT];
Log committed;
byte newest_term;
/* The coordinator's delta. Its inputs are those of `committed`. */
byte delta_epoch, delta_version, delta_witnessed_term;
/* Messages spread the evidence, so one witness stands for all. */
byte witnessed_term, witnessed_index;
byte choice;

hidden byte cursor, input_index, claimed_term, claimed_index, best_node;
hidden byte delta_matches_log, witness_has_only_commits, log_can_restart;

#define LAST(node) logs[node].entries[logs[node].last_index]
#define OWN_COMMIT logs[self].entries[commit_indexes[self]]
#define LAST_COMMIT committed.entries[committed.last_index]
#define HAS_ROOM (logs[self].last_index < MAX_LOG_ENTRIES)
#define IS_AT_LEAST(term, index, other_term, other_index) \
  (term > other_term || (term == other_term && index >= other_index))
#define IS_UP_TO_DATE(node, other) \
  IS_AT_LEAST(LAST(node).term, logs[node].last_index, LAST(other).term, logs[other].last_index)

inline copy_log(target, source) {
  for (cursor : 1 .. MAX_LOG_ENTRIES) {
    target.entries[cursor].term = source.entries[cursor].term;
    target.entries[cursor].kind = source.entries[cursor].kind;
    target.entries[cursor].version = source.entries[cursor].version;
    target.entries[cursor].epoch = source.entries[cursor].epoch;
    target.entries[cursor].covered_index = source.entries[cursor].covered_index
  }
  target.last_index = source.last_index
}

/* An UPDATE entry takes `choice` + 1 versions. */
inline append_entry(entry_kind) {
  logs[self].entries[logs[self].last_index + 1].version =
      LAST(self).version + (entry_kind == UPDATE -> choice + 1 : 0);
  logs[self].entries[logs[self].last_index + 1].epoch = LAST(self).epoch + (entry_kind == DELTA);
  logs[self].last_index++;
  LAST(self).term = terms[self];
  LAST(self).kind = entry_kind
}

inline record_evidence(term, index) {
  if
  :: (ORDERS_EVIDENCE_BY_TERM -> IS_AT_LEAST(term, index, witnessed_term, witnessed_index)
                               : index > witnessed_index) ->
    witnessed_term = term;
    witnessed_index = index
  :: else
  fi
}

/* `choice` is the other voter. The third member does not learn of the election. */
inline win_election() {
  newest_term++;
  terms[self] = newest_term;
  terms[choice] = newest_term;
  is_leader[self] = true;
  is_leader[choice] = false;
  append_entry(NO_OP)
}

/* `choice` is the follower. Its copy completes a majority. */
inline replicate_log() {
  terms[choice] = terms[self];
  is_leader[choice] = false;
  copy_log(logs[choice], logs[self]);
  copy_log(committed, logs[self]);
  commit_indexes[self] = logs[self].last_index;
  claimed_term = terms[self];
  claimed_index = logs[self].last_index;
  record_evidence(claimed_term, claimed_index)
}

/* `choice` is the delta's version. A version may repeat, as in a tour reset. */
inline compute_delta() {
  delta_epoch = LAST_COMMIT.epoch + 1;
  delta_version = choice;
  delta_witnessed_term = witnessed_term
}

#define ACCEPTS_DELTA \
  (delta_epoch == LAST(self).epoch + 1 && delta_version <= LAST(self).version && \
   (!AWAITS_UPDATE_COMMIT || (OWN_COMMIT.term == terms[self] && OWN_COMMIT.version >= delta_version)) && \
   (!AWAITS_BASE_COMMIT || OWN_COMMIT.epoch + 1 >= delta_epoch) && \
   (!PROPOSES_WITNESSED_TERM || terms[self] >= delta_witnessed_term))

inline append_delta() {
  input_index = 0;
  claimed_index = 0;
  for (cursor : 1 .. logs[self].last_index) {
    if
    :: logs[self].entries[cursor].kind == UPDATE && logs[self].entries[cursor - 1].version < delta_version ->
      input_index = cursor;
      claimed_index = cursor
    :: logs[self].entries[cursor].kind == DELTA -> input_index = cursor
    :: else
    fi
  }
  delta_matches_log = TOLERATES_UNBOUND_DELTAS ||
      (input_index <= committed.last_index &&
       logs[self].entries[input_index].term == committed.entries[input_index].term);
  assert(delta_matches_log);
  append_entry(DELTA);
  LAST(self).covered_index = (AWAITS_UPDATE_COMMIT -> commit_indexes[self] : claimed_index)
}

/* The member forgets its commit index, and reports what its last delta shows. */
inline restart_member() {
  is_leader[self] = false;
  commit_indexes[self] = 0;
  claimed_index = 0;
  for (cursor : 1 .. logs[self].last_index) {
    claimed_index = (logs[self].entries[cursor].kind == DELTA -> logs[self].entries[cursor].covered_index
                                                               : claimed_index)
  }
  claimed_term = logs[self].entries[claimed_index].term;
  record_evidence(claimed_term, claimed_index);

  witness_has_only_commits = TOLERATES_UNBOUND_DELTAS ||
      (witnessed_index <= committed.last_index && committed.entries[witnessed_index].term == witnessed_term);
  assert(witness_has_only_commits);
  /* The winner of a recovery election must contain the evidence. */
  best_node = (IS_UP_TO_DATE(0, 1) -> 0 : 1);
  best_node = (IS_UP_TO_DATE(best_node, 2) -> best_node : 2);
  log_can_restart = (ORDERS_EVIDENCE_BY_TERM ->
      IS_AT_LEAST(LAST(best_node).term, logs[best_node].last_index, witnessed_term, witnessed_index) :
      LAST(best_node).term >= witnessed_term && logs[best_node].last_index >= witnessed_index);
  assert(log_can_restart)
}

active [NODE_COUNT] proctype run_node() {
  do
  :: atomic {
      if
      :: HAS_ROOM && newest_term < MAX_TERMS ->
        CHOOSE_VALUE(NODE_COUNT - 1);
        RUN_ACTION(choice != self && IS_UP_TO_DATE(self, choice), win_election())
      :: HAS_ROOM && is_leader[self] -> CHOOSE_VALUE(1); RUN_ACTION(true, append_entry(UPDATE))
      :: is_leader[self] ->
        CHOOSE_VALUE(NODE_COUNT - 1);
        RUN_ACTION(choice != self && terms[choice] <= terms[self], replicate_log())
      :: self == 0 && LAST_COMMIT.version > 0 ->
        CHOOSE_VALUE(LAST_COMMIT.version); RUN_ACTION(choice > 0, compute_delta())
      :: HAS_ROOM && is_leader[self] -> RUN_ACTION(ACCEPTS_DELTA, append_delta())
      :: RUN_ACTION(true, restart_member())
      fi
    }
  od
}
