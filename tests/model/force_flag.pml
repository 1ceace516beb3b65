/* --force-log-recovery acts once until its member has started without it, as in
 * src/log/raft_force_flag.cc. The model has that member, and a leader that stands for the others.
 * An election hears any committed map. Elections can fail, and the member can stop at any step.
 *
 * Assertions: intact_disk_forces_once, known_recovery_is_not_repeated, reported_flag_does_not_force
 * and start_without_flag_enables_it. */

#include "actions.pml"

#ifndef MAX_MAP_REVISION
#define MAX_MAP_REVISION 4
#endif
#ifndef VOTE_RECORDS_FLAG
#define VOTE_RECORDS_FLAG 1
#endif
#ifndef LEADER_RECORDS_FLAG
#define LEADER_RECORDS_FLAG 1
#endif
#ifndef EACH_START_CHANGES_MAP
#define EACH_START_CHANGES_MAP 1
#endif
#ifndef CHECKS_FLAG_IN_MAP
#define CHECKS_FLAG_IN_MAP 1
#endif
#ifndef RECORDS_FLAG_RESET
#define RECORDS_FLAG_RESET 1
#endif
#ifndef CHECKS_EARLIER_RESULT
#define CHECKS_EARLIER_RESULT 1
#endif
#ifndef REQUIRES_EARLIER_CANDIDATE
#define REQUIRES_EARLIER_CANDIDATE 1
#endif

#define HAS_FLAG(revision) ((flag_revisions >> (revision)) & 1)
#define MAX(left, right) (left > right -> left : right)
#if MAX_MAP_REVISION > 7
#error "the bit mask requires MAX_MAP_REVISION <= 7"
#endif

typedef Disk {
  bool has_used_force_flag;
  byte reset_revision;
  byte log_revision; /* Of the last map in its log. */
  /* For the assertions: what the flag has done after the last start without it on this disk. Each
   * revision is that of the first map that could show it, or 0. */
  bool has_forced;
  byte forced_revision;
  byte reported_revision
}

Disk disk, image;
bool is_rolled_back, has_flag, can_force_recovery, has_leader, has_forcing_vote, has_reported_flag;
bool is_rejoining = true;
/* Of the candidates that this boot has voted for. A candidate's restart erases its result. */
bool has_candidate, has_candidate_won, has_candidate_restarted;
bool needs_forced_map; /* A forced leader has not committed its first map. */
byte last_revision, flag_revisions, choice;

hidden byte intact_disk_forces_once, known_recovery_is_not_repeated, reported_flag_does_not_force;
hidden byte start_without_flag_enables_it;

/* Raft::IsForceFlagStale. */
#define IS_FLAG_STALE(revision) \
  (CHECKS_FLAG_IN_MAP && HAS_FLAG(revision) && revision > MAX(disk.reset_revision, disk.log_revision))
/* Raft::MayHaveSucceeded. */
#define MAY_HAVE_SUCCEEDED \
  ((CHECKS_EARLIER_RESULT && has_candidate_won) || (REQUIRES_EARLIER_CANDIDATE && has_candidate_restarted))
#define HAS_ROOM (last_revision < MAX_MAP_REVISION)
#define SET_ONCE(variable, value) variable = (variable == 0 -> value : variable)
#define IS_KNOWN(revision) (revision != 0 && choice >= revision)

inline copy_disk(source, target) {
  target.has_used_force_flag = source.has_used_force_flag;
  target.reset_revision = source.reset_revision;
  target.log_revision = source.log_revision;
  target.has_forced = source.has_forced;
  target.forced_revision = source.forced_revision;
  target.reported_revision = source.reported_revision
}

inline clear_uses(target) {
  target.has_forced = false;
  target.forced_revision = 0;
  target.reported_revision = 0
}

/* `choice` is 1 for a start with the flag. */
inline restart_member() {
  has_flag = choice;
  if
  :: !has_flag -> disk.has_used_force_flag = false; clear_uses(disk); clear_uses(image); is_rolled_back = false
  :: else
  fi;
  can_force_recovery = has_flag && !disk.has_used_force_flag;
  is_rejoining = true;
  has_leader = false;
  has_forcing_vote = false;
  has_reported_flag = false;
  has_candidate = false;
  has_candidate_won = false;
  has_candidate_restarted = false
}

inline restart_candidate() {
  has_candidate_won = false;
  has_candidate_restarted = true
}

inline restart_from_image() {
  copy_disk(image, disk);
  is_rolled_back = true;
  restart_member()
}

/* `choice` is the newest map of the running nodes. One boot may repeat an election that has failed. */
inline cast_forcing_vote() {
  intact_disk_forces_once = !disk.has_forced || is_rolled_back;
  assert(intact_disk_forces_once);
  known_recovery_is_not_repeated = !IS_KNOWN(disk.forced_revision);
  assert(known_recovery_is_not_repeated);
  reported_flag_does_not_force = !IS_KNOWN(disk.reported_revision);
  assert(reported_flag_does_not_force);
  disk.has_used_force_flag = disk.has_used_force_flag || VOTE_RECORDS_FLAG;
  has_forcing_vote = true;
  has_candidate = true;
  has_leader = false
}

inline win_forced_election() {
  has_forcing_vote = false;
  has_candidate_won = true;
  disk.has_forced = true;
  image.has_forced = true;
  needs_forced_map = true
}

inline commit_map(shows_flag) {
  flag_revisions = flag_revisions | ((shows_flag) << (last_revision + 1));
  last_revision++
}

inline commit_forced_map() {
  commit_map(LEADER_RECORDS_FLAG || HAS_FLAG(last_revision));
  needs_forced_map = false;
  SET_ONCE(disk.forced_revision, disk.has_forced * last_revision);
  SET_ONCE(image.forced_revision, image.has_forced * last_revision)
}

/* MembershipAgent::UpdateOwnEntry. */
inline update_own_entry() {
  if
  :: HAS_FLAG(last_revision) != has_flag || (has_flag && EACH_START_CHANGES_MAP) -> commit_map(has_flag)
  :: else
  fi;
  has_reported_flag = true;
  SET_ONCE(disk.reported_revision, has_flag * last_revision);
  SET_ONCE(image.reported_revision, has_flag * last_revision)
}

inline follow_leader() {
  has_leader = true;
  has_forcing_vote = false;
  disk.has_used_force_flag = has_flag
}

inline finish_rejoining() {
  disk.log_revision = last_revision;
  is_rejoining = false
}

/* Raft::RecordForceFlagReset, for the map of revision `choice`. */
inline record_reset() {
  disk.reset_revision = MAX(disk.reset_revision, RECORDS_FLAG_RESET * HAS_FLAG(choice) * choice);
  start_without_flag_enables_it = !IS_FLAG_STALE(choice);
  assert(start_without_flag_enables_it)
}

active proctype run_member() {
  do
  :: atomic {
      if
      :: CHOOSE_VALUE(1); RUN_ACTION(true, restart_member())
      :: CHOOSE_VALUE(1); RUN_ACTION(true, restart_from_image())
      :: RUN_ACTION(true, copy_disk(disk, image))
      :: can_force_recovery && is_rejoining && !MAY_HAVE_SUCCEEDED ->
        CHOOSE_VALUE(last_revision); RUN_ACTION(!IS_FLAG_STALE(choice), cast_forcing_vote())
      :: RUN_ACTION(has_forcing_vote, win_forced_election())
      :: RUN_ACTION(has_candidate, restart_candidate())
      :: RUN_ACTION(needs_forced_map && HAS_ROOM, commit_forced_map())
      :: RUN_ACTION(!needs_forced_map && !has_reported_flag && HAS_ROOM, update_own_entry())
      :: RUN_ACTION(true, follow_leader())
      :: RUN_ACTION(has_leader, finish_rejoining())
      :: !has_flag && !has_leader -> CHOOSE_VALUE(last_revision); RUN_ACTION(true, record_reset())
      fi
    }
  od
}
