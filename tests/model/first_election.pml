/* Elections among empty logs, as in Raft::HasRecoveryQuorum. The first leader stores one entry. Any
 * disks can be emptied, and any files of a log damaged: its synced end, its segment, or both.
 *
 * Assertions: election_erases_no_evidence and minority_blocks_no_election. */

#include "parameters.pml"
#include "actions.pml"

#ifndef ACCEPTS_DAMAGED_FOUNDERS
#define ACCEPTS_DAMAGED_FOUNDERS 1
#endif
#ifndef CHECKS_LOST_INDEX
#define CHECKS_LOST_INDEX 1
#endif
#ifndef CHECKS_ENTRY_FILES
#define CHECKS_ENTRY_FILES 1
#endif

#define ABSENT 0
#define READABLE 1
#define CORRUPT 2

typedef Disk {
  bool has_joined;
  byte segment;
  bool has_lost_entries;  /* Its replay has failed. */
  bool has_synced_index;  /* Its synced end is readable, and shows the entry. */
  bool has_had_fault
}

Disk disks[NODE_COUNT];
bool has_leader, is_acknowledged;
byte stored_count, choice;

hidden byte peer, readable_count, evidence_count, fault_count, founder_count, undamaged_count, intact_count;
hidden byte has_quorum, election_erases_no_evidence, minority_blocks_no_election;

#define OWN_DISK disks[_pid]
#define MIN_INTACT_COUNT (NODE_COUNT - NODE_COUNT / 2)
#define IS_FOUNDER(disk) \
  ((ACCEPTS_DAMAGED_FOUNDERS || !disk.has_lost_entries) && !(CHECKS_LOST_INDEX && disk.has_synced_index) && \
   !(CHECKS_ENTRY_FILES && disk.segment == CORRUPT))

inline count_disks() {
  readable_count = 0; evidence_count = 0; fault_count = 0;
  founder_count = 0; undamaged_count = 0; intact_count = 0;
  for (peer : 0 .. NODE_COUNT - 1) {
    readable_count = readable_count + (disks[peer].segment == READABLE);
    evidence_count = evidence_count + (disks[peer].segment != ABSENT || disks[peer].has_synced_index);
    fault_count = fault_count + disks[peer].has_had_fault;
    founder_count = founder_count + IS_FOUNDER(disks[peer]);
    undamaged_count = undamaged_count + !disks[peer].has_lost_entries;
    intact_count = intact_count + (disks[peer].has_joined && !disks[peer].has_lost_entries)
  }
}

/* The first `choice` nodes store their votes, and the candidate wins if all do. A voter with a
 * readable entry refuses; log.pml has its own election. */
inline hold_election() {
  count_disks();
  has_quorum = (founder_count == NODE_COUNT -> undamaged_count : intact_count) >= MIN_INTACT_COUNT;
  minority_blocks_no_election = has_quorum || readable_count > 0 || 2 * fault_count >= NODE_COUNT;
  assert(minority_blocks_no_election);
  if
  :: has_quorum && readable_count == 0 ->
    election_erases_no_evidence = !is_acknowledged || evidence_count == 0;
    assert(election_erases_no_evidence);
    for (peer : 0 .. NODE_COUNT - 1) { disks[peer].has_joined = disks[peer].has_joined || peer < choice }
    has_leader = choice == NODE_COUNT;
    is_acknowledged = false;
    stored_count = 0
  :: else
  fi
}

inline store_entry() {
  OWN_DISK.has_joined = true;
  OWN_DISK.segment = READABLE;
  OWN_DISK.has_lost_entries = false;
  OWN_DISK.has_synced_index = true;
  stored_count++;
  is_acknowledged = 2 * stored_count > NODE_COUNT
}

/* Each fault ends the leader's term. */
inline damage_disk(new_segment, keeps_synced_end) {
  has_leader = false;
  OWN_DISK.has_had_fault = true;
  OWN_DISK.has_lost_entries = true;
  OWN_DISK.segment = new_segment;
  OWN_DISK.has_synced_index = OWN_DISK.has_synced_index && keeps_synced_end
}

inline empty_disk() {
  damage_disk(ABSENT, false);
  OWN_DISK.has_joined = false;
  OWN_DISK.has_lost_entries = false
}

active [NODE_COUNT] proctype run_node() {
  do
  :: atomic { _pid == 0 && !has_leader -> CHOOSE_VALUE(NODE_COUNT); RUN_ACTION(true, hold_election()) }
  :: RUN_ACTION(has_leader && OWN_DISK.segment != READABLE, store_entry())
  :: RUN_ACTION(true, damage_disk(OWN_DISK.segment, false))
  :: RUN_ACTION(OWN_DISK.segment == READABLE, damage_disk(CORRUPT, true))
  :: RUN_ACTION(OWN_DISK.segment == READABLE, damage_disk(ABSENT, true))
  :: RUN_ACTION(true, empty_disk())
  od
}
