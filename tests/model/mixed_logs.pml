/* The repair of mixed logs, as in HistoryGuard::HasReplacementLog. A mixed log has entries that a
 * forced recovery of release 0.1.0 discarded, followed by entries of the common timeline. Each node
 * starts with any such log, or an unmixed one, as a voter or as a former member. Stamps name the end
 * of a log at its node's start, and can arrive late.
 *
 * Assertions: voter_has_committed_entries and replaceable_log_is_renamed. */

#include "parameters.pml"
#include "actions.pml"

#ifndef MAX_LOG_INDEX
#define MAX_LOG_INDEX 3 /* At most 7. */
#endif
#ifndef RENAMES_MIXED_LOG
#define RENAMES_MIXED_LOG 1
#endif
#ifndef REPLACEMENT_IS_VOTER
#define REPLACEMENT_IS_VOTER 1
#endif
#ifndef REPLACEMENT_HAS_COMMITS
#define REPLACEMENT_HAS_COMMITS 1
#endif
#ifndef COMPARES_CURRENT_COMMIT
#define COMPARES_CURRENT_COMMIT 1 /* 0: the commit index at the node's start. */
#endif

typedef Log {
  bool is_voter;
  bool is_mixed;
  byte last_index;
  byte commit_index;       /* As far as its node knows. */
  byte start_index;        /* In its stamps. */
  byte start_commit_index
}

Log logs[NODE_COUNT];
byte started_count, choice;

hidden byte peer, compared_index, voter_has_committed_entries, replaceable_log_is_renamed;

#define OWN_LOG logs[_pid]
#define INDEX_COUNT (MAX_LOG_INDEX + 1)

/* `choice` encodes the four fields. */
inline start_node() {
  OWN_LOG.is_voter = choice % 2;
  OWN_LOG.is_mixed = choice / 2 % 2;
  OWN_LOG.last_index = choice / 4 % INDEX_COUNT;
  OWN_LOG.commit_index = choice / 4 / INDEX_COUNT % (OWN_LOG.last_index + 1);
  OWN_LOG.start_index = OWN_LOG.last_index;
  OWN_LOG.start_commit_index = (COMPARES_CURRENT_COMMIT -> 0 : OWN_LOG.commit_index);
  started_count++
}

inline commit_entry() {
  OWN_LOG.last_index++;
  OWN_LOG.commit_index = OWN_LOG.last_index
}

/* `choice` is the sender. */
inline receive_stamp() {
  compared_index = (COMPARES_CURRENT_COMMIT -> OWN_LOG.commit_index : OWN_LOG.start_commit_index);
  if
  :: RENAMES_MIXED_LOG && !logs[choice].is_mixed && (logs[choice].is_voter || !REPLACEMENT_IS_VOTER) &&
     (logs[choice].start_index >= compared_index || !REPLACEMENT_HAS_COMMITS) ->
    voter_has_committed_entries = false;
    for (peer : 0 .. NODE_COUNT - 1) {
      voter_has_committed_entries =
          voter_has_committed_entries || OWN_LOG.commit_index == 0 ||
          (peer != _pid && logs[peer].is_voter && logs[peer].last_index >= OWN_LOG.commit_index)
    }
    assert(voter_has_committed_entries);
    OWN_LOG.last_index = 0;
    OWN_LOG.commit_index = 0
  :: else
  fi;
  replaceable_log_is_renamed = OWN_LOG.last_index == 0 || logs[choice].is_mixed ||
                               !logs[choice].is_voter || logs[choice].start_index < OWN_LOG.last_index;
  assert(replaceable_log_is_renamed)
}

active [NODE_COUNT] proctype run_node() {
  atomic {
    started_count == _pid -> CHOOSE_VALUE(4 * INDEX_COUNT * INDEX_COUNT - 1); RUN_ACTION(true, start_node())
  }
  do
  :: atomic {
      started_count == NODE_COUNT && OWN_LOG.is_voter && OWN_LOG.last_index > 0 ->
      if
      :: RUN_ACTION(OWN_LOG.last_index < MAX_LOG_INDEX, commit_entry())
      :: CHOOSE_VALUE(NODE_COUNT - 1); RUN_ACTION(OWN_LOG.is_mixed, receive_stamp())
      fi
    }
  od
}
