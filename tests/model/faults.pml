/* Restarts, disk faults and the fault model. With LIMITS_FAULTS, at every moment:
 *
 * 1. The lost disks (old, empty or erased, and not active again) are a minority of the voters of
 *    the last committed list, and of a list that extends the committed log. They are also at
 *    most MAX_LOST_DISKS, unless that is 0.
 * 2. At most MAX_OLD_COPIES nodes run from a disk image, which is an old copy that its node cannot
 *    detect, and have not been confirmed again.
 *
 * Any number of other nodes are empty, stale or detected copies. census.pml has the one exception. */

#define GET_MARGIN(voter_count) \
  (MAX_LOST_DISKS > 0 -> MAX_LOST_DISKS : (voter_count < 5 -> 1 : (voter_count - 1) / 2))
#define MAX_OLD_COPIES GET_MARGIN(MIN_VOTERS)

#define TOLERATES_IMAGE(node) \
  (!LIMITS_FAULTS || set_size[old_copy_nodes | BIT(node)] <= MAX_OLD_COPIES)

#define CAN_LOSE_DISK \
  (HAS(losable_nodes, self) && (MAX_DISK_FAULTS == 0 || disk_fault_count < MAX_DISK_FAULTS))
#define CAN_START_FROM_OLD_COPY \
  (CAN_LOSE_DISK && (!HAS_DISK_IMAGES || TOLERATES_IMAGE(self)))
#define CAN_ERASE_LOG \
  (logs[self] != 0 && !HAS(COMMITTED_ENTRY.voters, self) && HAS(losable_nodes, self))

#define TOLERATES_ANOTHER_LOSS(voters) \
  (2 * (set_size[lost_nodes & voters] + 1) < set_size[voters] && \
   (MAX_LOST_DISKS == 0 || set_size[lost_nodes & voters] < MAX_LOST_DISKS))

inline update_losable_nodes() {
  losable_nodes = FIRST_NODES(COMMITTED_ENTRY.node_count);
  losable_nodes = (HAS_FAULTS_DURING_CHANGES || ARE_CHANGES_DONE -> losable_nodes : 0);
  for (cursor_id : committed_id .. newest_id) {
    if
    :: LIMITS_FAULTS && IS_PREFIX(committed_id, cursor_id) &&
       !TOLERATES_ANOTHER_LOSS(entries[cursor_id].voters) ->
      losable_nodes = losable_nodes & (lost_nodes | ~entries[cursor_id].voters)
    :: else
    fi
  }
}

inline become_follower(node) {
  REMOVE(leaders, node);
  REMOVE(serving_leaders, node);
  acknowledgers[node] = 0;
  recovery_voters[node] = 0;
  if
  :: candidate == node ->
    candidate = NO_NODE;
    is_recovery_candidate = false;
    granted_votes = 0;
    intact_votes = 0;
    silent_electors = 0;
    unrestarted_voters = 0
  :: else
  fi
}

inline deactivate_member(node) {
  REMOVE(active_nodes, node);
  is_token_resumed = is_token_resumed && token_node != node
}

/* The votes and acknowledgements that the previous boot has sent still count. */
inline restart_node() {
  become_follower(self);
#if REJOINS_AFTER_RESTART
  deactivate_member(self);
#endif
  REMOVE(unrestarted_voters, self);
  rejoin_ids[self] = 0;
  has_grant_message = has_grant_message && !(GRANT_NAMES_BOOT && token_node == self);
  for (peer : 0 .. NODE_COUNT - 1) { REMOVE(recovery_voters[peer], self) }
  if
  :: census_holder == self || (CENSUS_FOLLOWS_VOTER_BOOTS && census_holder != NO_NODE &&
                               HAS(GET_RECOVERY_ELECTORS(LAST_ENTRY(census_holder)), self)) ->
    census_holder = NO_NODE
  :: else
  fi
}

/* The node need not have stored the map that shows its removal, so its record does not advance. */
inline erase_log() {
  restart_node();
  logs[self] = 0;
  terms[self] = 0;
  has_later_recovery_vote = has_later_recovery_vote && token_node != self;
  REMOVE(joined_nodes, self);
  INSERT(lost_nodes, self)
}

/* The node gets the oldest map and record that any seed can have. */
inline start_from_empty_disk() {
  erase_log();
  records[self] = 0;
  maps[self] = 0;
  REMOVE(confirmed_nodes, self);
  REMOVE(old_copy_nodes, self);
  disk_fault_count = disk_fault_count + (MAX_DISK_FAULTS != 0)
}

/* The copy has any log that lists the node as a voter, or no log. It has the oldest map and
 * record. An image claims to be intact and confirmed. */
#define CHOOSE_OLD_LOG CHOOSE_VALUE(0, newest_id, choice == 0 || HAS(entries[choice].voters, self))
inline start_from_old_copy(log_id) {
  start_from_empty_disk();
  logs[self] = log_id;
  terms[self] = entries[log_id].term;
#if HAS_DISK_IMAGES
  INSERT(joined_nodes, self);
  INSERT(confirmed_nodes, self);
  old_copy_nodes = old_copy_nodes | (LIMITS_FAULTS << self)
#endif
}
