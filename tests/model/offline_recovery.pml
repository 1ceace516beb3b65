/* Offline recovery: a plan turns the directories of some stopped nodes into a new generation of the
 * cluster. Raft is reduced to atomic quorum steps, which log.pml justifies. All entries form one tree.
 * Each has its own term, so a higher id is a higher log position.
 *
 * No step is ever forced. So a plan can be applied to any subset of its survivors, the other nodes
 * can continue as a majority of their generation, and any node can return at any time. The model
 * omits that a leaderless node refuses requests once it has met a successor: that only disables steps.
 *
 * Assertions: generation_has_one_history, generation_extends_selected_log,
 * log_keeps_acknowledged_writes and plan_acts_once. */

#include "actions.pml"

/* Bounds. All nodes are voters of generation 0. */
#ifndef NODE_COUNT
#define NODE_COUNT 3
#endif
#ifndef MAX_ENTRIES
#define MAX_ENTRIES 2
#endif
#ifndef MAX_PLANS
#define MAX_PLANS 1
#endif
#ifndef MAX_DISK_FAULTS
#define MAX_DISK_FAULTS 0 /* Emptied directories, restored copies and disk images. */
#endif
#ifndef HAS_BACKUP
#define HAS_BACKUP 0 /* 1: all directories are saved once, for copies, images and old summaries. */
#endif

/* Protocol rules. */
#ifndef SELECTS_HIGHEST_LOG
#define SELECTS_HIGHEST_LOG 1
#endif
#ifndef REFUSES_CONTRADICTING_LOGS
#define REFUSES_CONTRADICTING_LOGS 1
#endif
#ifndef DRAWS_RANDOM_ID
#define DRAWS_RANDOM_ID 1 /* 0: the id counts the recoveries. */
#endif
#ifndef SUMMARY_HAS_LOG_POSITION
#define SUMMARY_HAS_LOG_POSITION 1
#endif
#ifndef SUMMARY_HAS_GENERATION
#define SUMMARY_HAS_GENERATION 1
#endif
#ifndef SUMMARY_HAS_DIRECTORY_IDENTITY
#define SUMMARY_HAS_DIRECTORY_IDENTITY 1
#endif
#ifndef APPLY_IS_ATOMIC
#define APPLY_IS_ATOMIC 1 /* 0: a node can start with the new voters and the old generation id. */
#endif
#ifndef FINISH_CHECKS_DIRECTORY_IDENTITY
#define FINISH_CHECKS_DIRECTORY_IDENTITY 1 /* 0: it confirms a copy of an interrupted directory. */
#endif
#ifndef REPEATED_APPLY_CHANGES_NOTHING
#define REPEATED_APPLY_CHANGES_NOTHING 1 /* 0: it marks the directory as intact again. */
#endif
#ifndef ELECTION_NEEDS_SELECTED_LOG
#define ELECTION_NEEDS_SELECTED_LOG 1
#endif
#ifndef HANDSHAKE_COMPARES_GENERATIONS
#define HANDSHAKE_COMPARES_GENERATIONS 1
#endif
#ifndef ONLY_EMPTY_NODES_JOIN
#define ONLY_EMPTY_NODES_JOIN 1 /* 0: a node adopts a successor of its generation. */
#endif

/* The fault model. 0: images can return although a majority of the voters has lost its disks. */
#ifndef LIMITS_IMAGES
#define LIMITS_IMAGES 1
#endif

/* 1: report a write of generation MAX_PLANS, after a write of each ancestor, as a violation. */
#ifndef REPORTS_REPEATED_RECOVERY
#define REPORTS_REPEATED_RECOVERY 0
#endif
/* 1: report a write of generation 0 after a write of generation 1 as a violation. */
#ifndef REPORTS_CONCURRENT_GENERATIONS
#define REPORTS_CONCURRENT_GENERATIONS 0
#endif

#if NODE_COUNT > 5 || MAX_ENTRIES > 7
#error "the bit masks require NODE_COUNT <= 5 and MAX_ENTRIES <= 7"
#endif

#define self _pid
#define BIT(position) (1 << (position))
#define HAS(set, position) (((set) >> (position)) & 1)
#define ALL_NODES (BIT(NODE_COUNT) - 1)
#define COUNT_NODES(set) (HAS(set, 0) + HAS(set, 1) + HAS(set, 2) + HAS(set, 3) + HAS(set, 4))
#define IS_MAJORITY(nodes, voters) (2 * COUNT_NODES((nodes) & (voters)) > COUNT_NODES(voters))
#define IS_PREFIX(prefix_id, entry_id) (prefix_id == 0 || HAS(prefix_ids[entry_id], prefix_id))

typedef Directory {
  byte generation; /* An index of `generations`. */
  byte voters = ALL_NODES;
  byte last_id;
  byte pending_plan; /* Committed, but the other files are not yet rewritten. 0 if there is none. */
  bool is_unconfirmed /* Emptied, or a copy that its node detects. */
}

/* Generation 0 has no plan. */
typedef Generation {
  byte id;
  byte recovery_count;
  byte survivors;
  byte selected_id;
  byte summarized_ids[NODE_COUNT];
  byte summarized_generations[NODE_COUNT];
  byte replaced_directories; /* Survivors whose directory identity differs from their summary's. */
  byte replaced_in_backup;
  /* Only for the assertions and the fault model. */
  byte acknowledged_id;
  byte applied_nodes; /* The plan has changed a directory of theirs, and no image has undone that. */
  byte lost_nodes;
  byte image_nodes
}

Directory directories[NODE_COUNT];
Directory backups[NODE_COUNT];
Generation generations[MAX_PLANS + 1];
byte prefix_ids[MAX_ENTRIES + 1];
byte acknowledged_ids, newest_id, plan_count, disk_fault_count;
byte active_nodes = ALL_NODES;
byte replaced_since_backup;
bool has_backup;
byte choice;

hidden byte peer, plan_index, peers, outranking_nodes, intact_nodes, is_permitted;
hidden byte generation_has_one_history, generation_extends_selected_log;
hidden byte log_keeps_acknowledged_writes, plan_acts_once, write_is_unreachable;

#define OWN directories[self]
#define OWN_GENERATION generations[OWN.generation]
#define GET_VOTERS(generation) (generation == 0 -> ALL_NODES : generations[generation].survivors)

inline copy_directory(target, source) {
  target.generation = source.generation;
  target.voters = source.voters;
  target.last_id = source.last_id;
  target.pending_plan = source.pending_plan;
  target.is_unconfirmed = source.is_unconfirmed
}

/* Sets `peers` to the nodes that pass the handshake, and outranking_nodes and intact_nodes. */
inline poll_nodes() {
  peers = 0;
  outranking_nodes = 0;
  intact_nodes = 0;
  for (peer : 0 .. NODE_COUNT - 1) {
    peers = peers | ((directories[peer].pending_plan == 0 &&
                      (!HANDSHAKE_COMPARES_GENERATIONS ||
                       generations[directories[peer].generation].id == OWN_GENERATION.id)) << peer);
    outranking_nodes = outranking_nodes | ((directories[peer].last_id > OWN.last_id) << peer);
    intact_nodes = intact_nodes | ((!directories[peer].is_unconfirmed) << peer)
  }
}

#define HAS_WRITES_OF(log_id, other_id) ((prefix_ids[other_id] & acknowledged_ids & ~prefix_ids[log_id]) == 0)

inline check_log_replacement(old_id, new_id) {
  log_keeps_acknowledged_writes = HAS_WRITES_OF(new_id, old_id);
  assert(log_keeps_acknowledged_writes)
}

/* The followers store the leader's log, and become active. */
inline replicate_log(followers) {
  for (peer : 0 .. NODE_COUNT - 1) {
    if
    :: HAS(followers, peer) ->
      check_log_replacement(directories[peer].last_id, OWN.last_id);
      directories[peer].last_id = OWN.last_id;
      directories[peer].is_unconfirmed = false
    :: else
    fi
  }
  active_nodes = active_nodes | followers;
  OWN_GENERATION.lost_nodes = OWN_GENERATION.lost_nodes & ~followers;
  OWN_GENERATION.image_nodes = OWN_GENERATION.image_nodes & ~followers
}

/* Clients tell generations apart only by their ids. */
inline check_leader_log() {
  for (plan_index : 0 .. plan_count) {
    generation_has_one_history = generations[plan_index].id != OWN_GENERATION.id ||
                                 IS_PREFIX(generations[plan_index].acknowledged_id, OWN.last_id);
    assert(generation_has_one_history)
  }
  generation_extends_selected_log = IS_PREFIX(OWN_GENERATION.selected_id, OWN.last_id);
  assert(generation_extends_selected_log)
}

inline run_recovery_election() {
  poll_nodes();
  if
  :: (OWN.voters & (~peers | outranking_nodes)) == 0 && !IS_MAJORITY(~intact_nodes, OWN.voters) &&
     (!ELECTION_NEEDS_SELECTED_LOG || IS_PREFIX(OWN_GENERATION.selected_id, OWN.last_id)) ->
    check_leader_log();
    replicate_log(OWN.voters)
  :: else
  fi
}

inline acknowledge_write() {
  acknowledged_ids = acknowledged_ids | BIT(newest_id);
  OWN_GENERATION.acknowledged_id = newest_id;
  write_is_unreachable = !REPORTS_REPEATED_RECOVERY;
  for (plan_index : 0 .. MAX_PLANS) {
    write_is_unreachable =
        write_is_unreachable || !HAS(prefix_ids[newest_id], generations[plan_index].acknowledged_id)
  }
  write_is_unreachable = write_is_unreachable && !(REPORTS_CONCURRENT_GENERATIONS &&
                                                   OWN.generation == 0 && generations[1].acknowledged_id != 0);
  assert(write_is_unreachable)
}

/* The active nodes among `quorum` elect this node, which appends an entry. If `is_committed`, all of
 * `quorum` store it, which admits the inactive ones. */
inline append_entry(quorum, is_committed) {
  poll_nodes();
  if
  :: (quorum & ~(peers & OWN.voters)) == 0 &&
     IS_MAJORITY(quorum & active_nodes & ~outranking_nodes, OWN.voters) ->
    check_leader_log();
    newest_id++;
    prefix_ids[newest_id] = prefix_ids[OWN.last_id] | BIT(newest_id);
    OWN.last_id = newest_id;
    if
    :: is_committed -> replicate_log(quorum); acknowledge_write()
    :: else
    fi
  :: else
  fi
}

#define NEW_PLAN generations[plan_count]
#define GET_SUMMARY(node, old_node, field) (node == old_node -> backups[node].field : directories[node].field)
#define GET_LOG_RANK(node, old_node) \
  (generations[GET_SUMMARY(node, old_node, generation)].recovery_count * (MAX_ENTRIES + 1) + \
   GET_SUMMARY(node, old_node, last_id))

/* This node has the selected log. The summary of `old_node`, if that is a node, dates from the backup.
 * The nodes can restart and rejoin after their summaries, so active_nodes stays unchanged. */
inline create_plan(nodes, old_node) {
  is_permitted = old_node == NODE_COUNT || (has_backup && HAS(nodes, old_node));
  for (peer : 0 .. NODE_COUNT - 1) {
    is_permitted =
        is_permitted && !(HAS(nodes, peer) && GET_SUMMARY(peer, old_node, pending_plan) != 0) &&
        (!HAS(nodes, peer) ||
         (GET_LOG_RANK(peer, old_node) <= GET_LOG_RANK(self, old_node)
              -> !REFUSES_CONTRADICTING_LOGS ||
                 HAS_WRITES_OF(GET_SUMMARY(self, old_node, last_id), GET_SUMMARY(peer, old_node, last_id))
              : !SELECTS_HIGHEST_LOG))
  }
  if
  :: is_permitted ->
    plan_count++;
    NEW_PLAN.recovery_count = generations[GET_SUMMARY(self, old_node, generation)].recovery_count + 1;
    NEW_PLAN.id = (DRAWS_RANDOM_ID -> plan_count : NEW_PLAN.recovery_count);
    NEW_PLAN.survivors = nodes;
    NEW_PLAN.selected_id = GET_SUMMARY(self, old_node, last_id);
    NEW_PLAN.replaced_directories = replaced_since_backup & nodes & BIT(old_node);
    NEW_PLAN.replaced_in_backup = replaced_since_backup & nodes & ~BIT(old_node);
    for (peer : 0 .. NODE_COUNT - 1) {
      NEW_PLAN.summarized_ids[peer] = (HAS(nodes, peer) -> GET_SUMMARY(peer, old_node, last_id) : 0);
      NEW_PLAN.summarized_generations[peer] = (HAS(nodes, peer) -> GET_SUMMARY(peer, old_node, generation) : 0)
    }
  :: else
  fi
}

#define MATCHES_SUMMARY(plan) \
  ((!SUMMARY_HAS_LOG_POSITION || OWN.last_id == generations[plan].summarized_ids[self]) && \
   (!SUMMARY_HAS_GENERATION || OWN.generation == generations[plan].summarized_generations[self]) && \
   (!SUMMARY_HAS_DIRECTORY_IDENTITY || !HAS(generations[plan].replaced_directories, self)))

/* The node is stopped, since the command holds the directory's lock. If `is_interrupted`, the command
 * crashes before its commit. */
inline apply_plan(plan, is_interrupted) {
  active_nodes = active_nodes & ~BIT(self);
  if
  :: OWN.generation == plan -> OWN.is_unconfirmed = OWN.is_unconfirmed && REPEATED_APPLY_CHANGES_NOTHING
  :: OWN.generation != plan && MATCHES_SUMMARY(plan) && is_interrupted ->
    OWN.voters = (APPLY_IS_ATOMIC -> OWN.voters : generations[plan].survivors)
  :: OWN.generation != plan && MATCHES_SUMMARY(plan) && !is_interrupted ->
    plan_acts_once = !HAS(generations[plan].applied_nodes, self);
    assert(plan_acts_once);
    check_log_replacement(OWN.last_id, generations[plan].selected_id);
    generations[plan].applied_nodes = generations[plan].applied_nodes | BIT(self);
    OWN.pending_plan = plan
  :: else
  fi
}

/* The rest of the command, or after a crash the first step of any start. */
inline finish_recovery() {
  OWN.generation = OWN.pending_plan;
  OWN.pending_plan = 0;
  OWN.voters = OWN_GENERATION.survivors;
  OWN.is_unconfirmed = FINISH_CHECKS_DIRECTORY_IDENTITY && HAS(OWN_GENERATION.replaced_directories, self)
}

inline save_directories() {
  has_backup = true;
  for (peer : 0 .. NODE_COUNT - 1) { copy_directory(backups[peer], directories[peer]) }
  for (plan_index : 1 .. plan_count) {
    generations[plan_index].replaced_in_backup = generations[plan_index].replaced_directories
  }
}

#define SET_OWN_BIT(set, value) set = (set & ~BIT(self)) | ((value) << self)

/* Sets is_permitted, and then records the fault. The fault model: while a voter of a generation runs
 * from an image, the voters with lost disks are no majority. Detectable faults are unlimited. */
inline lose_disk(is_image) {
  is_permitted = true;
  for (plan_index : 0 .. plan_count) {
    is_permitted = is_permitted &&
                   !(LIMITS_IMAGES && (is_image || (generations[plan_index].image_nodes & ~BIT(self)) != 0) &&
                     IS_MAJORITY(generations[plan_index].lost_nodes | BIT(self), GET_VOTERS(plan_index)))
  }
  if
  :: is_permitted ->
    disk_fault_count++;
    SET_OWN_BIT(active_nodes, false);
    SET_OWN_BIT(replaced_since_backup, has_backup && !is_image);
    for (plan_index : 0 .. plan_count) {
      if
      :: HAS(GET_VOTERS(plan_index), self) ->
        SET_OWN_BIT(generations[plan_index].lost_nodes, true);
        SET_OWN_BIT(generations[plan_index].image_nodes, is_image);
        SET_OWN_BIT(generations[plan_index].replaced_directories,
                    !is_image || HAS(generations[plan_index].replaced_in_backup, self));
        SET_OWN_BIT(generations[plan_index].applied_nodes,
                    !is_image && HAS(generations[plan_index].applied_nodes, self))
      :: else
      fi
    }
  :: else
  fi
}

inline restore_directory(is_image) {
  lose_disk(is_image);
  if
  :: is_permitted ->
    copy_directory(OWN, backups[self]);
    OWN.is_unconfirmed = OWN.is_unconfirmed || !is_image
  :: else
  fi
}

inline adopt_generation(seed) {
  active_nodes = active_nodes & ~BIT(self);
  OWN.generation = directories[seed].generation;
  OWN.voters = directories[seed].voters;
  OWN.last_id = 0;
  OWN.pending_plan = 0;
  OWN.is_unconfirmed = true
}

inline join_with_empty_directory(seed) {
  lose_disk(false);
  if
  :: is_permitted -> adopt_generation(seed)
  :: else
  fi
}

#define IS_SUCCESSOR(node) \
  (generations[directories[node].generation].recovery_count > OWN_GENERATION.recovery_count)
inline join_successor(seed) {
  check_log_replacement(OWN.last_id, generations[directories[seed].generation].selected_id);
  adopt_generation(seed)
}

active [NODE_COUNT] proctype run_node() {
  do
  :: atomic {
      if
      :: HAS(active_nodes, self) && newest_id < MAX_ENTRIES ->
        CHOOSE_VALUE(2 * ALL_NODES + 1);
        RUN_ACTION(HAS(choice / 2, self), append_entry((choice / 2), choice % 2))
      :: OWN.pending_plan != 0 -> RUN_ACTION(true, finish_recovery())
      :: HAS(OWN.voters, self) -> RUN_ACTION(true, run_recovery_election())
      :: plan_count < MAX_PLANS ->
        CHOOSE_VALUE((NODE_COUNT << NODE_COUNT) + ALL_NODES);
        RUN_ACTION(HAS(choice, self), create_plan((choice & ALL_NODES), (choice >> NODE_COUNT)))
      :: plan_count > 0 && OWN.pending_plan == 0 ->
        CHOOSE_VALUE(2 * plan_count + 1);
        RUN_ACTION(HAS(generations[choice / 2].survivors, self), apply_plan(choice / 2, (choice % 2)))
      :: HAS_BACKUP && !has_backup -> RUN_ACTION(true, save_directories())
      :: has_backup && disk_fault_count < MAX_DISK_FAULTS ->
        CHOOSE_VALUE(1);
        RUN_ACTION(true, restore_directory(choice))
      :: disk_fault_count < MAX_DISK_FAULTS ->
        CHOOSE_VALUE(NODE_COUNT - 1);
        RUN_ACTION(choice != self, join_with_empty_directory(choice))
      :: !ONLY_EMPTY_NODES_JOIN ->
        CHOOSE_VALUE(NODE_COUNT - 1);
        RUN_ACTION(IS_SUCCESSOR(choice), join_successor(choice))
      fi
    }
  od
}
