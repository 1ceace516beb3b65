# Model checking of the log

Release 0.1.0 let two replaced members and one old disk elect a second log. Its safety argument had been
checked only by simulation. The repair (stored history records, a census before a recovery election, and a
gate before each member list) was therefore modelled in Promela while it was being implemented, and searched
with spin 6.5.2. The model is `tests/model`. It checks the design, not the C++ code.

## The fault model that was verified

At every moment:

1. Lost disks (empty, old or erased, until the member is active again) are a minority of the voters of the
   last committed list, and of every list proposed since, even an overwritten one. If the last committed
   list added a voter, that also holds for the list before it.
2. At most F nodes run from an old copy and have not been confirmed again. F = max(1, (v - 1) / 2), where v
   is the smallest voter count that the configuration allows.

Any other nodes may be empty, stale or unreachable. One case is excluded: nodes have joined since the candidate's
map, and its census completes only because *all* established nodes of that map answer. That needs an empty
disk among them, or a map with one established node. An old disk from a one-node cluster is such a case, so
only listening protects against it, and the model gives listening no effect.

## What the first design lacked

Each row has a counterexample with its switch set to 0. The first four rules and the first clause were derived
while choosing the abstraction, and spin confirmed them. The overwritten list was spin's finding.

| Switch | Rule | Counterexample without it |
|---|---|---|
| `RECORD_HAS_TERM` | A record names the term of its commit index. | Ordinary elections start no timeline, so a deposed leader's uncommitted entries reach the record's index. |
| `CENSUS_FOLLOWS_VOTER_BOOTS` | Answers are newer than the boots of all voters. | A candidate keeps its answers while a member is replaced and two disks fail. |
| `ESTABLISHES_WHOLE_MAP` | The established limit rises only to the end of the map. | The gate counts 5 nodes; the candidate's map has 3 established of 6. |
| `CONFIRMATION_STORES_MAP` | A confirmed node has stored the current map too. | An emptied witness of a join counts again, with the map from before it. |
| `GATE_COVERS_LEADER_TERM` | The gate also waits for the first entry of the leader's term. | Of ABCD, a deposed leader proposes ABC and its successor commits ABD. C erases its log and B gets an old disk. ABC contains all the evidence that the gate required. |
| `LIMITS_PREVIOUS_LIST` | Clause of the fault model | AB becomes ABC on A and C. A loses its disk, and AB recovers. |
| `LIMITS_OVERWRITTEN_LISTS` | Clause of the fault model | Of ABC, deposed A proposes AB. B and C commit, B gets an old disk, and AB recovers. |

The design's own rules are each necessary too: `GATES_MEMBER_CHANGES`, `GATES_ESTABLISHMENT`,
`COUNTS_ONLY_CONFIRMED`, `CENSUS_HAS_MARGIN`, `COMPARES_EVIDENCE` and, beyond the fault model,
`RECORD_HAS_TIMELINE`. So is the exclusion (`EXCLUDES_FORMER_MAP`): after growth from 3 nodes to 4, one old,
one empty and one stale disk lose an entry. With the release's rules the model finds the reported scenario, and a
smaller one with a single replacement.

Two counterexamples are too slow for the test suite. That of `CONFIRMATION_STORES_MAP` took 997,528 states. That of
`ESTABLISHES_WHOLE_MAP` was not reached in three searches of 120 to 200 s. It took 110,489 states in a copy of the
model with fixed witnesses (nodes 0 and 1 for the map; 0, 3 and 4 for the list) and one establishment, of 5 nodes.

## Exhaustive searches

None has a violation. Each stores full states, without bitstate hashing, and took at most 12 minutes on one core of a
loaded machine. *Lists* counts member lists after the first; a replacement takes two. Unless the order is *any*, the leader
adds the next node and removes its lowest follower. *Elections* counts leaders that run after the first; in every state
one further election is checked. In a *delayed* election each vote is a step of its own. Disk faults are unlimited in
number unless one is given; *late* ones follow the last list. All rows but those marked * use `MINIMIZES_RECORDS`.

| Nodes | Voters | Lists | Elections | Disk faults | Other | States |
|---|---|---|---|---|---|---|
| 5 | 3-4 | 4 | 0 | | | 2,472,117 |
| 5 | 3-4 | 4 | 0 | late | * | 1,090,989 |
| 5 | 3-4 | 4 | 0 | | Restarts with intact disks | 23,940,365 |
| 5 | 3-4 | 4 | 0 | | Census before the pre-vote | 9,883,687 |
| 6 | 3-4 | 4 | 0 | | | 15,433,406 |
| 5 | 3-4 | 3, any | 0 | | | 6,446,067 |
| 5 | 3-5 | 3 | 0 | | | 4,593,409 |
| 7 | 5-6 | 2 | 0 | 2, late | F = 2 | 2,246,914 |
| 5 | 3-4 | 2 | 1 | | | 20,090,342 |
| 5 | 3-4 | 3 | 1 | 2 | | 34,231,119 |
| 5 | 3-4 | 4 | 1 | 1 | | 12,752,423 |
| 5 | 3-4 | 4 | 1 | 2, late | | 9,608,553 |
| 5 | 5-4 | 1 | 1 | 2 | F = 1 | 7,935,481 |
| 4 | 3-4 | 3, any | 1 | | | 20,201,248 |
| 4 | 3-4 | 4, any | 1 | 1 | | 9,276,486 |
| 4 | 3-4 | 3 | 2 | 1 | | 11,809,165 |
| 4 | 3-4 | 3 | 1 | 2 | Census before the pre-vote | 11,039,054 |
| 4 | 3-4 | 2 | 1 | 1, late | 2 writes * | 5,448,086 |
| 4 | 3-4 | 3 | 1 delayed | | | 6,384,181 |
| 4 | 3-4 | 2 | 1 and 1 delayed | 1 | | 17,279,992 |
| 3 | 1-3 | 3, any | 1 and 1 delayed | | | 5,138,607 |
| 3 | 3 | 0 | 1 and 1 delayed | | Restarts with intact disks | 1,339,673 |
| 3, then 5 | 3-4 | 2 | 0 | | | 25,301,306 |
| 3, then 4 | 3-4 | 2 | 1 | 1, late | | 7,944,009 |
| 4 | 3-4 | 2 | 0 | | Beyond the fault model * | 2,686,883 |
| 3 | 3 | 0 | 1 | | Beyond the fault model, 1 write * | 1,360,401 |

The rows without an election ran before the last rule and the last clause were added. Neither has an effect with a single
term; the first row was repeated afterwards and has the same count.

## The abstraction

- There are no messages. A step is one exchange, and no step is forced, so any subset of nodes is reachable. Votes and
  acknowledgements still count after their sender has restarted.
- Entries form one tree, so a log, a record and a map are one byte each.
- A node stores evidence only when a gate or its confirmation requires it, and answers a census from its disk. An empty or old disk has
  the oldest record and map. A removed member erases its log without storing why.
- The census takes the largest set of nodes that would not stop the candidate, instead of enumerating subsets.

It omits:

- Time and listening, forced recoveries, corruption, snapshots, founding, provisional ids, and the removal of nodes from the map.
- Which of two diverged histories is superseded. Beyond the fault model a node only refuses a leader that lacks its record. The
  assertion there is close to the rule itself; what it adds is that a timeline, a term and an index identify one entry.
- A census whose answers arrive at different times. There the bound F must hold for the answers of one census.
- The entries for a target and for an admission, which is one atomic round here; appends of part of a log; a leader's unsynced entries.

## Attempts and wrong guesses

- The first search ended after 21,527 states without a violation, because the first leader could not propose a list. A test
  now requires that a recovery election after two replacements is reachable.
- One counterexample for the release was spurious: every list had the intact-disk threshold of a list without a target.
- Each gate chooses one of ten majorities of 5 nodes, and the records remembered every choice. Only the last gate's evidence
  is needed, so `MINIMIZES_RECORDS` discards the rest, which only adds executions.
- Spin refuses breadth-first search with hidden variables, so `--minimize` shortens counterexamples iteratively.
- More nodes and two full replacements seemed the hardest case, and 16 larger searches of up to 25 million states passed. The overwritten list
  appeared after 2,073 states, with 3 nodes, in the first search that combined three lists with a change of leader. The bounds
  above may hide another such fault.
