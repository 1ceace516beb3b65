/* The replicated log under restarts, old disks and empty disks: rejoining, elections, the census,
 * member changes, and growth and shrinkage of the map. Each option of run_any_step is one atomic step
 * of one node. No step is ever forced, so any node can be down or unreachable for any time.
 *
 * Assertions within the fault model: leader_has_acknowledged_entries, term_has_one_leader and
 * commit_extends_history. Beyond it: log_contains_evidence. */

#include "parameters.pml"
#include "state.pml"
#include "faults.pml"
#include "replication.pml"
#include "census.pml"
#include "election.pml"
#include "resume.pml"
#include "symmetry.pml"

/* The verifier prints only when it replays a counterexample. */
#define RUN_ACTION(action) \
  printf("step: node=%d choice=%d ", self, choice); printf(#action); printf("\n"); action; skip
#define STEP(guard, action) d_step { (guard) -> RUN_ACTION(action) }
#define CHOICE_STEP(guard, choose, action) (guard) -> choose; d_step { RUN_ACTION(action) }
#define NODE_STEP(guard, predicate, action) \
  CHOOSE_NODE(guard, predicate); d_step { RUN_ACTION(action) }

inline run_any_step() {
  if
  :: STEP(newest_id == 0, initialize_state())

  :: STEP(CAN_LOSE_DISK, start_from_empty_disk())
  :: CHOICE_STEP(CAN_START_FROM_OLD_COPY, CHOOSE_OLD_LOG, start_from_old_copy(choice))
#if HAS_LOG_ERASURE
  :: STEP(CAN_ERASE_LOG, erase_log())
#endif
#if HAS_INTACT_RESTARTS
  :: STEP(IS_IN_CLUSTER(self), restart_node())
#endif
#if HAS_TOKEN_HANDOVER
  :: STEP(CAN_LEAVE_TOKEN, deposit_token())
  :: STEP(has_deposit_message && token_copy_count == 0, accept_deposit())
  :: STEP(token_copy_count > 0 && token_node == self, grant_token())
  :: STEP(token_node == self && CAN_START_FROM_OLD_COPY, start_from_token_disk())
  :: STEP(CAN_REDEEM, redeem_token())
#elif MAX_TOKEN_COPIES > 0
  :: STEP(CAN_LEAVE_TOKEN, stop_with_token())
  :: STEP(CAN_RESUME, resume_with_token())
#endif
#if MAX_TOKEN_COPIES > 0
  :: STEP(CAN_PROPOSE_INCARNATION, propose_incarnation())
#endif
#if MAX_REJOIN_ENTRIES > 0
  :: NODE_STEP(IS_LEADER && rejoin_entry_count < MAX_REJOIN_ENTRIES, NEEDS_REJOIN_ENTRY,
               propose_rejoin(choice))
#endif

  :: NODE_STEP(IS_LEADER, NEEDS_ENTRIES, replicate_log(choice))
  :: NODE_STEP(IS_LEADER, CAN_ADMIT, admit_member(choice))
  :: NODE_STEP(CAN_PROPOSE_LIST, CAN_ADD, add_voter(choice))
  :: NODE_STEP(CAN_PROPOSE_LIST, CAN_REMOVE, remove_voter(choice))
  :: NODE_STEP(CAN_PROPOSE_LIST, CAN_NAME_LEARNER, name_learner(choice))
  :: STEP(CAN_DROP_LEARNER, drop_learner())
#if HAS_TARGET_ENTRIES
  :: STEP(CAN_TOGGLE_TARGET, toggle_target())
#endif
#if MAX_REMOVALS > 0
  :: NODE_STEP(IS_LEADER && removal_count < MAX_REMOVALS, CAN_REMOVE_NODE,
               propose_node_removal(choice))
  :: CHOICE_STEP(IS_LEADER && UNSTORED_REMOVALS != 0 && HAS_WITNESS_SET, CHOOSE_WITNESSES,
                 store_map_on_majority(choice))
#endif
#if HAS_REMOVAL_CONFIRMATIONS
  :: STEP(CAN_CONFIRM_REMOVAL, confirm_removal())
#endif
#if MAX_WRITES > 0
  :: STEP(IS_LEADER && write_count < MAX_WRITES, propose_write())
#endif

  :: STEP(IS_IN_CLUSTER(self) && NEEDS_CONFIRMATION(self), confirm_node())
  :: CHOICE_STEP(IS_LEADER && list_count < MAX_LISTS && HAS_WITNESS_SET &&
                     stored_gate_id != GET_GATE_ID(COMMITTED_ENTRY),
                 CHOOSE_WITNESSES, store_record_on_majority(choice))
#if HAS_EARLY_STORES
  :: STEP(IS_IN_CLUSTER(self), ADVANCE_STORED_ID(records[self], committed_id))
#endif

#if INITIAL_NODE_COUNT < NODE_COUNT
  :: CHOICE_STEP(IS_LEADER && CAN_PROPOSE_JOIN, CHOOSE_NODE_COUNT, propose_join(choice))
  :: CHOICE_STEP(IS_LEADER && stored_node_count < COMMITTED_ENTRY.node_count && HAS_WITNESS_SET,
                 CHOOSE_WITNESSES, store_map_on_majority(choice))
  :: STEP(IS_LEADER && CAN_PROPOSE_ESTABLISHMENT, propose_establishment())
#endif

  :: CHOICE_STEP(CAN_CAMPAIGN && WINS_ORDINARY_ELECTION, CHOOSE_UNREACHABLE_VOTERS,
                 run_ordinary_election())
  :: CHOICE_STEP(CAN_CAMPAIGN, CHOOSE_SILENT_ELECTORS, run_recovery_election())
#if HAS_EARLY_CENSUS
  :: STEP(CAN_CAMPAIGN && census_holder == NO_NODE, run_early_census())
#endif
#if MAX_CANDIDACIES > 0
  :: STEP(CAN_START_CANDIDACY && HAS(active_nodes, self), start_candidacy(false))
  :: CHOICE_STEP(CAN_START_CANDIDACY, CHOOSE_SILENT_ELECTORS, start_recovery_candidacy())
  :: STEP(CAN_VOTE, vote_for_candidate())
  :: STEP(HAS_WON_CANDIDACY, win_candidacy())
#endif
  fi
}

active [NODE_COUNT] proctype run_node() {
  do
  :: atomic {
      run_any_step();
      skip; /* A d_step cannot be the target of a jump. */
      d_step {
        advance_commit_index();
#if USES_SYMMETRY
        sort_nodes();
#endif
        update_losable_nodes();
        choice = 0
      }
    }
  od
}
