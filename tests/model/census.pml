/* Stored evidence, the gates that wait for it, and the census that reads it. A record in memory is
 * not modelled: a restart can lose it at any time, so an answer has only what is on the disk. */

hidden byte evidence_id, census_map_id, answers, counted_answers;
hidden byte accepted_nodes; /* The candidate's comparison accepts their evidence. */
hidden byte covered_nodes;  /* The candidate's log really contains their evidence. */
hidden byte is_census_complete, log_contains_evidence;

#define ESTABLISHED_NODES GET_ESTABLISHED_NODES(COMMITTED_ENTRY)
#define SILENT_REMOVALS (UNSTORED_REMOVALS & ~confirmed_removals)
#define MAJORITY_SIZE \
  (set_size[ESTABLISHED_NODES | (GATE_COUNTS_REMOVED_NODES -> SILENT_REMOVALS : 0)] / 2 + 1)
#define IS_WITNESS_SET(nodes) \
  ((nodes & ~ESTABLISHED_NODES) == 0 && \
   (set_size[nodes] == MAJORITY_SIZE || (nodes == ESTABLISHED_NODES && set_size[nodes] < MAJORITY_SIZE)))
#define HAS_WITNESS_SET \
  (!GATE_ALWAYS_NEEDS_MAJORITY || set_size[ESTABLISHED_NODES] >= MAJORITY_SIZE || \
   set_size[ESTABLISHED_NODES] == 1)
/* The range ends at a witness set, so that the choice never blocks. */
#define CHOOSE_WITNESSES \
  do :: IS_WITNESS_SET(first_witnesses) -> break :: else -> first_witnesses++ od; \
  CHOOSE_VALUE(first_witnesses, ESTABLISHED_NODES, IS_WITNESS_SET(choice)); first_witnesses = 0
#define NEEDS_CONFIRMATION(node) HAS(~confirmed_nodes | old_copy_nodes, node)
/* A gate collects reports over time, so a witness may have reported before it lost its disk. */
#define KEEPS_EVIDENCE(witnesses, node) (HAS(witnesses, node) && !NEEDS_CONFIRMATION(node))

#if CENSUS_HAS_MARGIN
#define GET_CENSUS_SIZE(count) ((count + 1) / 2 + GET_MARGIN(set_size[OWN_VOTERS]))
#else
#define GET_CENSUS_SIZE(count) (count / 2 + 1)
#endif
#define HAS_ENOUGH_ANSWERS(nodes) \
  (set_size[counted_answers & nodes] >= GET_CENSUS_SIZE(set_size[nodes]))
/* RecoveryQuorum::ProvesMemberList. The real census then still needs two thirds of the nodes. */
#define VOTERS_PROVE_LIST \
  (ACCEPTS_LIST_PROOF && !HAS_TARGET && \
   set_size[joined_nodes & OWN_VOTERS & ~choice] > \
       (set_size[OWN_VOTERS] - 1) / 2 + LIST_PROOF_HAS_MARGIN * GET_MARGIN(set_size[OWN_VOTERS]))
#define HAS_CENSUS_QUORUM(nodes) \
  (HAS_ENOUGH_ANSWERS(nodes) || (nodes & ~answers) == 0 || VOTERS_PROVE_LIST)
#define CENSUS_MAP entries[census_map_id]
/* The exception of the fault model: nodes have joined since the candidate's map, and the census
 * completes only because all established nodes of that map have answered, one from an image. Or
 * all but one of them have been removed, and that one runs from an image or an empty disk. */
#define REMAINING_NODES (GET_ESTABLISHED_NODES(CENSUS_MAP) & ~COMMITTED_ENTRY.removed_nodes)
#define RELIES_ON_IMAGE_OF_FORMER_MAP \
  (CENSUS_MAP.node_count < COMMITTED_ENTRY.node_count && !VOTERS_PROVE_LIST && \
   (((old_copy_nodes & GET_ESTABLISHED_NODES(CENSUS_MAP)) != 0 && \
     !HAS_ENOUGH_ANSWERS(GET_ESTABLISHED_NODES(CENSUS_MAP))) || \
    (EXCLUDES_IMAGE_OF_LAST_NODE && set_size[REMAINING_NODES] == 1 && \
     REMAINING_NODES != GET_ESTABLISHED_NODES(CENSUS_MAP) && \
     ((old_copy_nodes | ~confirmed_nodes) & REMAINING_NODES) != 0)))

#define ADVANCE_STORED_ID(stored_id, new_id) \
  stored_id = (IS_PREFIX(stored_id, new_id) -> new_id : stored_id)

inline store_record_on_majority(witnesses) {
  stored_gate_id = GET_GATE_ID(COMMITTED_ENTRY);
  for (peer : 0 .. NODE_COUNT - 1) {
    if
    :: GATES_MEMBER_CHANGES && KEEPS_EVIDENCE(witnesses, peer) ->
      ADVANCE_STORED_ID(records[peer], stored_gate_id)
    :: else -> records[peer] = (MINIMIZES_RECORDS -> 0 : records[peer])
    fi
  }
}

inline store_map_on_majority(witnesses) {
  stored_node_count = COMMITTED_ENTRY.node_count;
  stored_removed_nodes = COMMITTED_ENTRY.removed_nodes;
  for (peer : 0 .. NODE_COUNT - 1) {
    if
    :: GATES_ESTABLISHMENT && KEEPS_EVIDENCE(witnesses, peer) ->
      ADVANCE_STORED_ID(maps[peer], COMMITTED_ENTRY.map_id);
      ADVANCE_STORED_ID(records[peer], (MINIMIZES_RECORDS -> 0 : COMMITTED_ENTRY.map_id))
    :: else
    fi
  }
}

/* The result of a linearizable round trip. */
inline confirm_node() {
  ADVANCE_STORED_ID(records[self], (MINIMIZES_RECORDS -> stored_gate_id : committed_id));
#if CONFIRMATION_STORES_MAP
  ADVANCE_STORED_ID(maps[self], COMMITTED_ENTRY.map_id);
#endif
  INSERT(confirmed_nodes, self);
  REMOVE(old_copy_nodes, self)
}

/* MembershipStore::ConfirmRemoval. The real node then exits; that this one continues only adds
 * executions. Its disk can still be emptied or replaced by an old copy. */
#define CAN_CONFIRM_REMOVAL HAS(SILENT_REMOVALS & confirmed_nodes, self)
inline confirm_removal() {
#if STORES_REMOVAL_BEFORE_CONFIRMING
  ADVANCE_STORED_ID(maps[self], COMMITTED_ENTRY.map_id);
#endif
  INSERT(confirmed_removals, self)
}

/* A node's evidence is its record, or the commit index in the last list of its log. */
inline compare_evidence() {
  accepted_nodes = 0;
  covered_nodes = 0;
  for (peer : 0 .. NODE_COUNT - 1) {
    evidence_id = records[peer];
    ADVANCE_STORED_ID(evidence_id, LAST_ENTRY(peer).proven_id);
    cursor_id = logs[self];
    do
    :: entries[cursor_id].log_index > entries[evidence_id].log_index ->
      cursor_id = entries[cursor_id].parent_id
    :: else -> break
    od;
    if
    :: !COMPARES_EVIDENCE ||
       (entries[cursor_id].log_index == entries[evidence_id].log_index &&
        (!RECORD_HAS_TERM || entries[cursor_id].term == entries[evidence_id].term) &&
        (!RECORD_HAS_TIMELINE || entries[cursor_id].timeline == entries[evidence_id].timeline)) ->
      INSERT(accepted_nodes, peer)
    :: else
    fi;
    covered_nodes = covered_nodes | (IS_PREFIX(evidence_id, logs[self]) << peer)
  }
}

#define HAS_NO_NEWER_MAP(node) (maps[node] <= census_map_id)

/* Sets is_census_complete if any set of reachable nodes completes the census. For each map that
 * the candidate can end with, it tries the largest set: all nodes that have neither a newer map
 * nor evidence that stops the election. The electors are always heard, apart from the silent ones
 * in `choice`. */
inline run_census() {
  compare_evidence();
  is_census_complete = false;
  for (census_map_id : maps[self] .. newest_id) {
    answers = accepted_nodes & FILTER_NODES(HAS_NO_NEWER_MAP) & GET_NODES(CENSUS_MAP) & ~choice;
    counted_answers = (COUNTS_ONLY_CONFIRMED -> answers & confirmed_nodes : answers);
    if
    :: USES_RELEASE_RULES ||
       (CENSUS_MAP.map_id == census_map_id && (RECOVERY_ELECTORS & ~choice & ~accepted_nodes) == 0 &&
        (census_map_id == maps[self] ||
         (IS_PREFIX(census_map_id, committed_id) && IS_PREFIX(census_map_id, logs[self]))) &&
        HAS_CENSUS_QUORUM(GET_NODES(CENSUS_MAP)) &&
        HAS_CENSUS_QUORUM(GET_ESTABLISHED_NODES(CENSUS_MAP)) &&
        !(LIMITS_FAULTS && EXCLUDES_IMAGE_OF_FORMER_MAP && RELIES_ON_IMAGE_OF_FORMER_MAP)) ->
      is_census_complete = true;
      log_contains_evidence = LIMITS_FAULTS || ((answers | OWN_VOTERS) & ~choice & ~covered_nodes) == 0;
      assert(log_contains_evidence)
    :: else
    fi
  }
}
