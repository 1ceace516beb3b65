/* The state. A set of nodes is a bit mask. All entries ever appended form one tree, so a log, a
 * history record and a map are each the id of their last entry. Ids rise along every path, and
 * id 0 is the empty log. */

#define self _pid
#define NO_NODE 7
#define FOUNDING_ENTRY 1
#if INITIAL_NODE_COUNT < NODE_COUNT
#define MAX_MAP_ENTRIES (2 * MAX_JOINS + MAX_REMOVALS)
#else
#define MAX_MAP_ENTRIES MAX_REMOVALS
#endif
#define ENTRY_CAPACITY \
  (2 + MAX_LISTS + MAX_WRITES + MAX_ELECTIONS + MAX_CANDIDACIES + MAX_MAP_ENTRIES + \
   MAX_TOKEN_COPIES + MAX_REJOIN_ENTRIES)
#if NODE_COUNT > 7 || ENTRY_CAPACITY > 15
#error "the bit masks require NODE_COUNT <= 7 and ENTRY_CAPACITY <= 15"
#endif

#define BIT(position) (1 << (position))
#define FIRST_NODES(count) (BIT(count) - 1)
#define HAS(set, position) (((set) >> (position)) & 1)
#define INSERT(set, node) set = set | BIT(node)
#define REMOVE(set, node) set = set & ~BIT(node)
#define IS_MAJORITY(subset, set) (2 * set_size[(subset) & (set)] > set_size[set])
#define IS_MINORITY(subset, set) (2 * set_size[(subset) & (set)] < set_size[set])
#define TEST_NODE(predicate, node) ((node < NODE_COUNT && predicate(node % NODE_COUNT)) << node)
#define FILTER_NODES(predicate) \
  (TEST_NODE(predicate, 0) | TEST_NODE(predicate, 1) | TEST_NODE(predicate, 2) | \
   TEST_NODE(predicate, 3) | TEST_NODE(predicate, 4) | TEST_NODE(predicate, 5) | \
   TEST_NODE(predicate, 6))

#define IS_PREFIX(prefix_id, entry_id) HAS(entries[entry_id].prefix_ids, prefix_id)
#define LAST_ENTRY(node) entries[logs[node]]
#define COMMITTED_ENTRY entries[committed_id]
#define ARE_CHANGES_DONE (list_count == MAX_LISTS && committed_id == newest_id)
#define GET_GATE_ID(entry) (GATE_COVERS_LEADER_TERM -> entry.gate_id : entry.list_id)
#define OWN_VOTERS LAST_ENTRY(self).voters
#if HAS_TARGET_ENTRIES
#define HAS_TARGET LAST_ENTRY(self).has_target
#else
/* A list with learners or of MAX_VOTERS has a target; any other may lack one. */
#define HAS_TARGET (set_size[OWN_VOTERS] >= MAX_VOTERS || LAST_ENTRY(self).learners != 0)
#endif
/* Raft::ListRecoveryElectors. At best, the node knows of every commit of its last list. */
#define GET_RECOVERY_ELECTORS(entry) \
  (entry.voters | (POLLS_LEARNERS -> entry.learners : 0) | \
   (POLLS_PREVIOUS_VOTERS && !IS_PREFIX(entry.list_id, committed_id) \
        -> entries[entry.previous_list_id].voters : 0))
#define RECOVERY_ELECTORS GET_RECOVERY_ELECTORS(LAST_ENTRY(self))
#define GET_NODES(entry) (FIRST_NODES(entry.node_count) & ~entry.removed_nodes)
#define GET_ESTABLISHED_NODES(entry) (FIRST_NODES(entry.established_count) & ~entry.removed_nodes)
#define IS_IN_CLUSTER(node) HAS(GET_NODES(COMMITTED_ENTRY), node)

/* An entry, with the replicated state after it. */
typedef Entry {
  short prefix_ids; /* The set of this entry and its ancestors. */
  byte parent_id;
  byte log_index;
  byte term;
  byte timeline; /* The id of the first entry of the last recovery election. */
  byte voters;
  byte learners;
  bool has_target;
  byte unwitnessed_voters;
  byte list_id; /* The last entry with a member list. */
  byte previous_list_id;
  byte gate_id; /* The later of list_id and the first entry of the term. */
  byte proven_id; /* The gate_id before list_id: a lower bound of LogMembers.commit_index. */
  byte incarnation_id; /* The last entry that activates a later boot of token_node, or 0. */
  byte map_id; /* The last entry that changed one of the next three fields, or 0. */
  byte removed_nodes;
  byte node_count;
  byte established_count
}

Entry entries[ENTRY_CAPACITY];
byte newest_id;
byte committed_id; /* The entry that committed last. */

/* On each node's disk. */
byte logs[NODE_COUNT];
byte terms[NODE_COUNT];
byte records[NODE_COUNT];
byte maps[NODE_COUNT];
byte joined_nodes; /* has_joined */
byte confirmed_nodes;

/* In each node's memory. */
byte active_nodes; /* Not rejoining. */
byte leaders;
byte serving_leaders;                /* They have committed an entry of their term. */
byte acknowledgers[NODE_COUNT];      /* Of a leader's last entry, until it commits. */
byte recovery_voters[NODE_COUNT];    /* They become active with this leader's first entry. */
byte rejoin_ids[NODE_COUNT];         /* The entry that admits the current boot, or 0. */
byte census_holder = NO_NODE;        /* It has completed a census, and has not used it. */

/* What the gates have seen a majority store. Keeping it across leaders only adds executions. */
byte stored_gate_id = FOUNDING_ENTRY;
byte stored_node_count = INITIAL_NODE_COUNT;
byte stored_removed_nodes;

/* Any leader accepts the confirmation of a removal, whichever leader has proposed it. */
byte confirmed_removals;

/* The one election that is not atomic. */
byte candidate = NO_NODE;
bool is_recovery_candidate;
byte granted_votes;
byte intact_votes;
byte unrestarted_voters; /* Their boot nonces are those of the pre-vote. */
byte silent_electors;

/* The one resume token. */
byte token_node = NO_NODE;
byte token_copy_count, token_log, token_term;
bool is_token_resumed; /* token_node is active because of it. */
bool has_proposed_incarnation;
bool has_deposit_message, has_grant_message; /* Each can be delivered any number of times. */
bool has_later_recovery_vote; /* On the disk of token_node: recovery_vote_term > token_term. */
/* IncarnationTable::IsRetired. Activation::MakeToken adopts any incarnation in the member's log, so
 * the token gets the highest possible one: the position of its last entry. */
#define TOKEN_INCARNATION_TERM (entries[token_log].term + !ADOPTS_ONLY_STORED_INCARNATIONS)
#define IS_AFTER_TOKEN(entry) \
  (entry.term > TOKEN_INCARNATION_TERM || \
   (entry.term == TOKEN_INCARNATION_TERM && entry.log_index > entries[token_log].log_index))
#define RETIRES_TOKEN(node) IS_AFTER_TOKEN(entries[LAST_ENTRY(node).incarnation_id])
#define IS_RETIRED(node, other_node) \
  (CHECKS_INCARNATION && is_token_resumed && node == token_node && RETIRES_TOKEN(other_node))

/* Known only to the fault model. */
byte lost_nodes;
byte old_copy_nodes;
byte losable_nodes; /* Derived by update_losable_nodes. */

byte list_count, write_count, join_count, establishment_count, removal_count;
byte election_count, candidacy_count, disk_fault_count, rejoin_entry_count;

/* The nondeterministic argument of the current step, and 0 between steps. */
byte choice;
byte first_witnesses;

/* A constant table, and temporaries that live within one d_step. */
hidden byte set_size[128];
hidden byte peer, other_peer, cursor_id, next_term;

/* Sets `choice` to any value up to `maximum` that satisfies `predicate`. `minimum` must. */
#define CHOOSE_VALUE(minimum, maximum, predicate) \
  choice = maximum; do :: choice > (minimum) -> choice-- :: predicate -> break od; skip

#define NODE_OPTION(guard, predicate, node) \
  :: node < NODE_COUNT && (guard) && predicate(node % NODE_COUNT) -> choice = node
#define CHOOSE_NODE(guard, predicate) \
  if \
  NODE_OPTION(guard, predicate, 0) NODE_OPTION(guard, predicate, 1) \
  NODE_OPTION(guard, predicate, 2) NODE_OPTION(guard, predicate, 3) \
  NODE_OPTION(guard, predicate, 4) NODE_OPTION(guard, predicate, 5) \
  NODE_OPTION(guard, predicate, 6) \
  fi; skip

/* The first election has ended, and every node has been confirmed. */
inline initialize_state() {
  for (peer : 1 .. 127) { set_size[peer] = set_size[peer >> 1] + (peer & 1) }
  for (cursor_id : 0 .. FOUNDING_ENTRY) {
    entries[cursor_id].prefix_ids = BIT(cursor_id + 1) - 1;
    entries[cursor_id].log_index = cursor_id;
    entries[cursor_id].term = cursor_id;
    entries[cursor_id].timeline = cursor_id;
    entries[cursor_id].list_id = cursor_id;
    entries[cursor_id].gate_id = cursor_id;
    entries[cursor_id].voters = FIRST_NODES(FOUNDER_COUNT);
    entries[cursor_id].node_count = INITIAL_NODE_COUNT;
    entries[cursor_id].established_count = INITIAL_NODE_COUNT
  }
  for (peer : 0 .. FOUNDER_COUNT - 1) {
    logs[peer] = FOUNDING_ENTRY;
    terms[peer] = 1
  }
  newest_id = FOUNDING_ENTRY;
  committed_id = FOUNDING_ENTRY;
  joined_nodes = FIRST_NODES(FOUNDER_COUNT);
  active_nodes = joined_nodes;
  confirmed_nodes = FIRST_NODES(INITIAL_NODE_COUNT);
  leaders = BIT(0);
  serving_leaders = leaders
}
