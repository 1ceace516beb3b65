/* Compile-time parameters. Override one with `spin -DNAME=VALUE`. */

/* Bounds. Nodes 0 to FOUNDER_COUNT - 1 are the first voters, and node 0 is the first leader. */
#ifndef NODE_COUNT
#define NODE_COUNT 5 /* At most 7. */
#endif
#ifndef INITIAL_NODE_COUNT
#define INITIAL_NODE_COUNT NODE_COUNT /* The other nodes join later. */
#endif
#ifndef MAX_JOINS
#define MAX_JOINS 1 /* Entries that add nodes to the map. The last one adds all remaining nodes. */
#endif
#ifndef FOUNDER_COUNT
#define FOUNDER_COUNT 3
#endif
#ifndef MIN_VOTERS
#define MIN_VOTERS FOUNDER_COUNT
#endif
#ifndef MAX_VOTERS
#define MAX_VOTERS (FOUNDER_COUNT + 1)
#endif
#ifndef MAX_LISTS
#define MAX_LISTS 4 /* Member lists after the first. Replacing one voter takes two. */
#endif
#ifndef MAX_REMOVALS
#define MAX_REMOVALS 0 /* Entries that remove one node from the map. */
#endif
#ifndef MAX_WRITES
#define MAX_WRITES 0 /* Entries without effect. Every committed entry counts as acknowledged. */
#endif
#ifndef MAX_ELECTIONS
#define MAX_ELECTIONS 0 /* Atomic elections. One more is checked, but its leader does not run. */
#endif
#ifndef MAX_CANDIDACIES
#define MAX_CANDIDACIES 0 /* Elections in which each vote and the count are separate steps. */
#endif
#ifndef MAX_REJOIN_ENTRIES
#define MAX_REJOIN_ENTRIES 0 /* 0: a round of heartbeats replaces the entry of an admission. */
#endif
#ifndef MAX_TOKEN_COPIES
#define MAX_TOKEN_COPIES 0 /* Of the one resume token of an execution. The protocol has 1. */
#endif
#ifndef MAX_LOST_DISKS
#define MAX_LOST_DISKS 0 /* LogMembers.max_lost_disk_count. 0 is any minority of the voters. */
#endif
#ifndef MAX_SILENT_ELECTORS
#define MAX_SILENT_ELECTORS 0 /* Electors that a recovery election may omit. */
#endif
#ifndef MAX_DISK_FAULTS
#define MAX_DISK_FAULTS 0 /* Old and empty disks in one execution. 0 is unlimited. */
#endif

/* Optional behavior. Each switch that is 1 multiplies the state count. */
#ifndef HAS_ANY_CHANGE_ORDER
#define HAS_ANY_CHANGE_ORDER 0 /* 0: add the next higher id, remove the lowest follower. */
#endif
#ifndef HAS_CHANGES_DURING_GROWTH
#define HAS_CHANGES_DURING_GROWTH 1 /* 0: lists follow all joins and one establishment. */
#endif
#ifndef HAS_FAULTS_DURING_CHANGES
#define HAS_FAULTS_DURING_CHANGES 1 /* 0: disks fail only after the last list has committed. */
#endif
#ifndef HAS_DISK_IMAGES
#define HAS_DISK_IMAGES 1 /* 0: every old copy is a copy of the files, which its node detects. */
#endif
#ifndef HAS_LOG_ERASURE
#define HAS_LOG_ERASURE 1 /* 0: no removed member learns of its removal. */
#endif
#ifndef HAS_RECOVERY_OF_LATER_LISTS
#define HAS_RECOVERY_OF_LATER_LISTS 1 /* 0: only the founders hold recovery elections. */
#endif
#ifndef HAS_INTACT_RESTARTS
#define HAS_INTACT_RESTARTS 0 /* 0: a node restarts only with a disk fault or an erasure. */
#endif
#ifndef HAS_EARLY_STORES
#define HAS_EARLY_STORES 0 /* 0: a node stores its record only when a rule waits for that. */
#endif
#ifndef HAS_REMOVAL_CONFIRMATIONS
#define HAS_REMOVAL_CONFIRMATIONS 0 /* 0: every node is down when it is removed. */
#endif
#ifndef HAS_TARGET_ENTRIES
#define HAS_TARGET_ENTRIES 0 /* 0: no list only sets or clears the target of a change. */
#endif
#ifndef HAS_TOKEN_HANDOVER
#define HAS_TOKEN_HANDOVER 0 /* 0: the token stays on its host. 1: a peer holds it instead. */
#endif
#ifndef HAS_EARLY_CENSUS
#define HAS_EARLY_CENSUS 0 /* 0: the census and the pre-vote are one step. */
#endif

/* 1: a node's record holds only the entry that the last gate waited for, if any. Evidence only
 * ever disables steps, so this adds executions while it merges states. A counterexample that needs
 * it may be spurious. */
#ifndef MINIMIZES_RECORDS
#define MINIMIZES_RECORDS 0
#endif

/* 1: states that differ only in the ids of the nodes are merged; see symmetry.pml. */
#ifndef USES_SYMMETRY
#define USES_SYMMETRY 0
#endif

/* Protocol rules. USES_RELEASE_RULES=1 selects those of release 0.1.0. */
#ifndef USES_RELEASE_RULES
#define USES_RELEASE_RULES 0
#endif
#ifndef REJOINS_AFTER_RESTART
#define REJOINS_AFTER_RESTART 1
#endif
#ifndef RECOVERY_VOTE_DEACTIVATES
#define RECOVERY_VOTE_DEACTIVATES 1
#endif
#ifndef TOKEN_HAS_POSITION
#define TOKEN_HAS_POSITION 1 /* 0: the token resumes a member with any disk image. */
#endif
#ifndef TICKET_IS_SINGLE_USE
#define TICKET_IS_SINGLE_USE 1 /* 0: the holder accepts a duplicate of a deposit. */
#endif
#ifndef GRANT_NAMES_BOOT
#define GRANT_NAMES_BOOT 1 /* 0: a later boot accepts a duplicate of a grant. */
#endif
#ifndef RECOVERY_VOTE_VOIDS_TOKEN
#define RECOVERY_VOTE_VOIDS_TOKEN 1
#endif
#ifndef CHECKS_INCARNATION
#define CHECKS_INCARNATION 1
#endif
#ifndef ADOPTS_ONLY_STORED_INCARNATIONS
#define ADOPTS_ONLY_STORED_INCARNATIONS 1 /* 0: the token's incarnation is one term after its log. */
#endif
#ifndef POLLS_LEARNERS
#define POLLS_LEARNERS (!USES_RELEASE_RULES)
#endif
#ifndef POLLS_PREVIOUS_VOTERS
#define POLLS_PREVIOUS_VOTERS (!USES_RELEASE_RULES)
#endif
#ifndef GATES_MEMBER_CHANGES
#define GATES_MEMBER_CHANGES (!USES_RELEASE_RULES)
#endif
#ifndef GATE_COVERS_LEADER_TERM
#define GATE_COVERS_LEADER_TERM 1
#endif
#ifndef GATES_ESTABLISHMENT
#define GATES_ESTABLISHMENT (!USES_RELEASE_RULES)
#endif
#ifndef ESTABLISHES_WHOLE_MAP
#define ESTABLISHES_WHOLE_MAP 1
#endif
#ifndef COUNTS_ONLY_CONFIRMED
#define COUNTS_ONLY_CONFIRMED 1
#endif
#ifndef CONFIRMATION_STORES_MAP
#define CONFIRMATION_STORES_MAP 1
#endif
#ifndef CENSUS_HAS_MARGIN
#define CENSUS_HAS_MARGIN 1
#endif
#ifndef ACCEPTS_LIST_PROOF
#define ACCEPTS_LIST_PROOF HAS_TARGET_ENTRIES /* The proof relies on those entries. */
#endif
#ifndef LIST_PROOF_HAS_MARGIN
#define LIST_PROOF_HAS_MARGIN 1
#endif
#ifndef CENSUS_FOLLOWS_VOTER_BOOTS
#define CENSUS_FOLLOWS_VOTER_BOOTS 1
#endif
#ifndef COMPARES_EVIDENCE
#define COMPARES_EVIDENCE (!USES_RELEASE_RULES)
#endif
#ifndef RECORD_HAS_TERM
#define RECORD_HAS_TERM 1
#endif
#ifndef RECORD_HAS_TIMELINE
#define RECORD_HAS_TIMELINE 1
#endif

/* The fault model; see faults.pml. */
#ifndef LIMITS_FAULTS
#define LIMITS_FAULTS 1 /* 0: any disks fail, and only log_contains_evidence is asserted. */
#endif
#ifndef EXCLUDES_IMAGE_OF_FORMER_MAP
#define EXCLUDES_IMAGE_OF_FORMER_MAP 1
#endif
#ifndef EXCLUDES_IMAGE_OF_LAST_NODE
#define EXCLUDES_IMAGE_OF_LAST_NODE 1
#endif
#ifndef GATE_ALWAYS_NEEDS_MAJORITY
#define GATE_ALWAYS_NEEDS_MAJORITY 1 /* 0: all nodes that remain in the map suffice too. */
#endif
#ifndef GATE_COUNTS_REMOVED_NODES
#define GATE_COUNTS_REMOVED_NODES 1
#endif
#ifndef STORES_REMOVAL_BEFORE_CONFIRMING
#define STORES_REMOVAL_BEFORE_CONFIRMING 1
#endif
#ifndef TRACKS_UNWITNESSED_VOTERS
#define TRACKS_UNWITNESSED_VOTERS 1
#endif

/* 0 disables an assertion on the winner of an election, so that a later assertion can fail. */
#ifndef ASSERTS_LEADER_LOG
#define ASSERTS_LEADER_LOG 1
#endif
#ifndef ASSERTS_LEADER_TERM
#define ASSERTS_LEADER_TERM 1
#endif

/* 1: report a recovery election after the last change and with a lost disk as a violation. */
#ifndef REPORTS_RECOVERY
#define REPORTS_RECOVERY 0
#endif
/* 1: the same for a recovery election of restarted members, with a silent one and a lost disk. */
#ifndef REPORTS_PARTIAL_RECOVERY
#define REPORTS_PARTIAL_RECOVERY 0
#endif
/* 1: the same for an ordinary election that needs the vote of a resumed member. */
#ifndef REPORTS_RESUMED_VOTE
#define REPORTS_RESUMED_VOTE 0
#endif
