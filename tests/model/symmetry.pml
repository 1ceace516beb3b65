/* Symmetry reduction. If all nodes are voters and the list never changes, no step depends on the id
 * of a node, and the processes have no state of their own between steps. Renaming the nodes then
 * maps executions to executions, so sorting them after each step keeps the search exhaustive. The
 * sort key affects only the state count. In a counterexample, the ids change between steps. */

#if USES_SYMMETRY
#if FOUNDER_COUNT != NODE_COUNT || INITIAL_NODE_COUNT != NODE_COUNT || MAX_LISTS || MAX_REMOVALS
#error "USES_SYMMETRY requires FOUNDER_COUNT == NODE_COUNT, and no member change, join or removal"
#endif

hidden int sort_keys[NODE_COUNT];
hidden int swapped_value;
hidden byte sort_index, left_node;

/* These exchange left_node and the next node. */
#define SWAP_ELEMENTS(array) \
  swapped_value = array[left_node]; \
  array[left_node] = array[left_node + 1]; \
  array[left_node + 1] = swapped_value
#define SWAP_BITS(set) set = set ^ ((HAS(set, left_node) ^ HAS(set, left_node + 1)) * 3 << left_node)
#define SWAP_ID(node) node = (node == left_node -> node + 1 : node - (node == left_node + 1))

/* It must cover every variable of state.pml that refers to a node, apart from losable_nodes. */
inline swap_nodes() {
  SWAP_ELEMENTS(sort_keys);
  SWAP_ELEMENTS(logs); SWAP_ELEMENTS(terms); SWAP_ELEMENTS(records); SWAP_ELEMENTS(maps);
  SWAP_ELEMENTS(rejoin_ids); SWAP_ELEMENTS(acknowledgers); SWAP_ELEMENTS(recovery_voters);
  for (peer : 0 .. NODE_COUNT - 1) {
    SWAP_BITS(acknowledgers[peer]); SWAP_BITS(recovery_voters[peer])
  }
  SWAP_BITS(joined_nodes); SWAP_BITS(confirmed_nodes); SWAP_BITS(active_nodes);
  SWAP_BITS(leaders); SWAP_BITS(serving_leaders); SWAP_BITS(lost_nodes); SWAP_BITS(old_copy_nodes);
  SWAP_BITS(granted_votes); SWAP_BITS(intact_votes); SWAP_BITS(unrestarted_voters);
  SWAP_BITS(silent_electors);
  SWAP_ID(census_holder); SWAP_ID(candidate); SWAP_ID(token_node)
}

#define EXTEND_KEY(bit_count, value) sort_keys[peer] = (sort_keys[peer] << bit_count) | (value)
inline compute_sort_key() {
  sort_keys[peer] = 0;
  for (other_peer : 0 .. NODE_COUNT - 1) {
    sort_keys[peer] = sort_keys[peer] + HAS(acknowledgers[other_peer], peer) +
                      4 * HAS(recovery_voters[other_peer], peer)
  }
  EXTEND_KEY(3, logs[peer]); EXTEND_KEY(3, terms[peer]); EXTEND_KEY(3, records[peer]);
  EXTEND_KEY(1, rejoin_ids[peer] != 0); EXTEND_KEY(1, peer == candidate);
  EXTEND_KEY(1, peer == token_node); EXTEND_KEY(1, HAS(leaders, peer));
  EXTEND_KEY(1, HAS(joined_nodes, peer)); EXTEND_KEY(1, HAS(confirmed_nodes, peer));
  EXTEND_KEY(1, HAS(active_nodes, peer)); EXTEND_KEY(1, HAS(lost_nodes, peer));
  EXTEND_KEY(1, HAS(old_copy_nodes, peer)); EXTEND_KEY(1, HAS(granted_votes, peer));
  EXTEND_KEY(1, HAS(intact_votes, peer)); EXTEND_KEY(1, HAS(unrestarted_voters, peer));
  EXTEND_KEY(1, HAS(silent_electors, peer))
}

inline sort_nodes() {
  for (peer : 0 .. NODE_COUNT - 1) { compute_sort_key() }
  for (sort_index : 1 .. NODE_COUNT - 1) {
    left_node = sort_index;
    do
    :: left_node > 0 && sort_keys[left_node - 1] > sort_keys[left_node] -> left_node--; swap_nodes()
    :: else -> break
    od
  }
}
#endif
