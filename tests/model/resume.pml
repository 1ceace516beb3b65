/* Resume tokens, as in src/raft/resume_token.h. After its process has left the token, the node may
 * run on another host, with any disk, before the token is redeemed. */

#define CAN_LEAVE_TOKEN (token_node == NO_NODE && HAS(active_nodes, self))
inline stop_with_token() {
  token_node = self;
  token_copy_count = MAX_TOKEN_COPIES;
  token_log = logs[self];
  token_term = terms[self];
  restart_node()
}

inline start_from_token_disk() {
  start_from_old_copy(token_log);
  terms[self] = token_term
}

/* If the current disk does not match, the node returns to the disk that it had with the token. */
#define MATCHES_TOKEN (logs[self] == token_log && terms[self] == token_term)
#define CAN_RESUME \
  (token_node == self && token_copy_count > 0 && \
   (MATCHES_TOKEN || !TOKEN_HAS_POSITION || CAN_START_FROM_OLD_COPY))
inline resume_with_token() {
  if
  :: MATCHES_TOKEN || (!TOKEN_HAS_POSITION && logs[self] != 0) -> restart_node()
  :: else -> start_from_token_disk()
  fi;
  token_copy_count--;
  is_token_resumed = true;
  INSERT(active_nodes, self)
}

/* The handover of src/raft/raft_handover.cc. The holder's identity is irrelevant, and so is its
 * failure, since no step is forced. The node runs without the token until it redeems a grant, so
 * its disk can be ahead of the token, or have been rolled back and have caught up again. */
inline deposit_token() {
  stop_with_token();
  token_copy_count = 0;
  has_deposit_message = true
}

inline accept_deposit() {
  token_copy_count = 1;
  has_deposit_message = !TICKET_IS_SINGLE_USE
}

inline grant_token() {
  token_copy_count = 0;
  has_grant_message = true
}

#define CAN_REDEEM \
  (token_node == self && has_grant_message && HAS(joined_nodes & ~active_nodes, self) && \
   IS_PREFIX(token_log, logs[self]) && terms[self] >= token_term && \
   !RETIRES_TOKEN(self) && !(RECOVERY_VOTE_VOIDS_TOKEN && has_later_recovery_vote))
inline redeem_token() {
  is_token_resumed = true;
  INSERT(active_nodes, self)
}

/* The admission of token_node always has its entry, since that entry retires the token. */
#define CAN_PROPOSE_INCARNATION \
  (IS_LEADER && token_node != NO_NODE && !HAS(active_nodes, token_node) && \
   LAST_ENTRY(self).incarnation_id == 0 && !has_proposed_incarnation)
inline propose_incarnation() {
  has_proposed_incarnation = true;
  append_entry();
  entries[newest_id].incarnation_id = newest_id
}
