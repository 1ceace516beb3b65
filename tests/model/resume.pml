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

/* If the current disk does not match, the node returns to the disk that it had with the token. */
#define MATCHES_TOKEN (logs[self] == token_log && terms[self] == token_term)
#define CAN_RESUME \
  (token_node == self && token_copy_count > 0 && \
   (MATCHES_TOKEN || !TOKEN_HAS_POSITION || CAN_START_FROM_OLD_COPY))
inline resume_with_token() {
  if
  :: MATCHES_TOKEN || (!TOKEN_HAS_POSITION && logs[self] != 0) -> restart_node()
  :: else -> start_from_old_copy(token_log); terms[self] = token_term
  fi;
  token_copy_count--;
  is_token_resumed = true;
  INSERT(active_nodes, self)
}

/* The admission of token_node always has its entry, since that entry retires the token. */
#define CAN_PROPOSE_INCARNATION \
  (IS_LEADER && token_node != NO_NODE && !HAS(active_nodes, token_node) && \
   !LAST_ENTRY(self).retires_token && !has_proposed_incarnation)
inline propose_incarnation() {
  has_proposed_incarnation = true;
  append_entry();
  entries[newest_id].retires_token = true
}
