/* The comparison of logs that an earlier release wrote, as in upgrade/log_comparison.h. Each voter starts
 * with a log of any length, truncated anywhere. The logs can have different entries at MIXED_INDEX in
 * the same term, which Raft takes for equal. An operator may empty any log that is in a conflict.
 *
 * Assertions: elected_logs_agree and conflict_is_real. */

#include "parameters.pml"
#include "actions.pml"

#ifndef AWAITS_COMPARISON
#define AWAITS_COMPARISON 1
#endif
#ifndef COMPARES_ENTRIES
#define COMPARES_ENTRIES 1
#endif
#ifndef COMPARES_RECOVERY_COUNTS
#define COMPARES_RECOVERY_COUNTS 1
#endif
#ifndef COMPARES_EACH_BOOT
#define COMPARES_EACH_BOOT 1
#endif

#define MIXED_INDEX 1
#define TIMELINE_INDEX 2 /* A later release has appended this entry. */
#define INDEX_COUNT 3

#define PENDING 0
#define AGREES 1
#define DIFFERS 2

#define RECOVERED 0 /* The log has a forced recovery of release 0.1.0. */
#define DISCARDED 1 /* It has an entry that this recovery discarded instead. */
#define FOREIGN 2   /* It has the recovery, and an entry of another member's segment. */
#define VARIANT_COUNT 3

typedef Log {
  byte variant;
  byte last_index;
  byte snapshot_index; /* Its header is retained. */
  byte results[NODE_COUNT]
}

Log logs[NODE_COUNT];
byte started_count, choice;

hidden byte peer, has_all_votes, elected_logs_agree, conflict_is_real;

#define OWN_LOG logs[_pid]
#define BOTH_REACH(node, index) (OWN_LOG.last_index >= index && logs[node].last_index >= index)
#define LOGS_DIFFER(node) (BOTH_REACH(node, MIXED_INDEX) && OWN_LOG.variant != logs[node].variant)
#define BOTH_RETAIN(node, index) \
  (BOTH_REACH(node, index) && OWN_LOG.snapshot_index <= index && logs[node].snapshot_index <= index)
#define LACKS_RECOVERY(node) (logs[node].variant == DISCARDED)
#define IS_MIXED(node) (LACKS_RECOVERY(node) && logs[node].last_index >= TIMELINE_INDEX)
/* Nothing shows a foreign entry once either log has truncated its index. */
#define IS_DETECTABLE(node) (BOTH_RETAIN(node, MIXED_INDEX) || LACKS_RECOVERY(_pid) || LACKS_RECOVERY(node))

/* `choice` encodes the three fields. */
inline start_node() {
  OWN_LOG.variant = choice % VARIANT_COUNT;
  OWN_LOG.last_index = choice / VARIANT_COUNT % INDEX_COUNT;
  OWN_LOG.snapshot_index = choice / VARIANT_COUNT / INDEX_COUNT % (OWN_LOG.last_index + 1);
  OWN_LOG.results[_pid] = AGREES;
  started_count++
}

inline empty_log() {
  conflict_is_real = LOGS_DIFFER(choice);
  assert(conflict_is_real);
  OWN_LOG.variant = RECOVERED;
  OWN_LOG.last_index = 0;
  OWN_LOG.snapshot_index = 0;
  for (peer : 0 .. NODE_COUNT - 1) {
    OWN_LOG.results[peer] = PENDING;
    logs[peer].results[_pid] = (COMPARES_EACH_BOOT -> PENDING : logs[peer].results[_pid])
  }
  OWN_LOG.results[_pid] = AGREES
}

/* `choice` is the peer. A snapshot keeps the count of forced recoveries. */
inline compare_logs() {
  if
  :: LOGS_DIFFER(choice) && LACKS_RECOVERY(_pid) && !IS_MIXED(_pid) ->
    empty_log() /* HistoryGuard::MayBeDiscarded */
  :: else ->
    OWN_LOG.results[choice] = (LOGS_DIFFER(choice) &&
                               (COMPARES_ENTRIES && BOTH_RETAIN(choice, MIXED_INDEX) ||
                                COMPARES_RECOVERY_COUNTS && (IS_MIXED(_pid) || IS_MIXED(choice)))
                               -> DIFFERS : AGREES)
  fi
}

/* A vote needs a message in each direction. */
inline hold_recovery_election() {
  has_all_votes = true;
  elected_logs_agree = true;
  for (peer : 0 .. NODE_COUNT - 1) {
    has_all_votes = has_all_votes &&
                    (AWAITS_COMPARISON -> OWN_LOG.results[peer] == AGREES && logs[peer].results[_pid] == AGREES
                                        : OWN_LOG.results[peer] != DIFFERS && logs[peer].results[_pid] != DIFFERS);
    elected_logs_agree = elected_logs_agree && !(LOGS_DIFFER(peer) && IS_DETECTABLE(peer))
  }
  elected_logs_agree = elected_logs_agree || !has_all_votes;
  assert(elected_logs_agree)
}

active [NODE_COUNT] proctype run_node() {
  atomic {
    started_count == _pid -> CHOOSE_VALUE(VARIANT_COUNT * INDEX_COUNT * INDEX_COUNT - 1); RUN_ACTION(true, start_node())
  }
  do
  :: atomic {
      started_count == NODE_COUNT ->
      CHOOSE_VALUE(NODE_COUNT - 1);
      if
      :: RUN_ACTION(OWN_LOG.results[choice] == PENDING, compare_logs())
      :: RUN_ACTION(OWN_LOG.results[choice] == DIFFERS, empty_log())
      :: RUN_ACTION(true, hold_recovery_election())
      fi
    }
  od
}
