# The backup of a full cluster did not fit into an equal one

**Found by** an independent tester of the operator's tools (a model). The [first response](bug-restore-names-no-memory-remedy.md) only named the remedy.

**Symptom.** Nine clusters with nodes of 150 MiB to 1 GiB were filled until `memory_full`, backed up, and restored into equal ones. One restore
stopped with `memory_full`: a node of 400 MiB had taken 570,000 links between mostly new sites, and its equal took 510,000.

| Cause | Fix |
|---|---|
| A node passes its threshold by the pending puts, and their number varies. The restore stopped at the threshold. | While a restore is incomplete, a node counts as full only once it has used the margin for those puts. Within that margin, the pending puts must fit into its rest, or be one request. |
| Fewer than a million updates were restored by ordinary epochs, which need more memory than the bulk run of the source. | A restore uses a bulk run from 100,000 updates on, if they are at least as many as it has stored. |

| Tried or considered | Result |
|---|---|
| Only the margin | 510,000 links by ordinary epochs |
| Only the bulk run | 510,000 links too; both together gave 570,000 |
| A margin of at most 10% of the limit | One of four restores of the first case still failed. With up to 55 MB on a small forest node, none of 12 did. |
| A bulk run only for the slots' links | No effect: a small backup has all links in its `updates` file |
| No memory check during a restore | Not built. A target that is too small would be killed at every start instead of naming the remedy. |

**Left open then.** A node can serve without the memory for its reserves, as after a restart with a lower limit. An equal node does not accept its backup.

**Tests.** `test_backup_of_a_full_node_fits_into_an_equal_node`. `test_backup_of_a_node_without_its_reserves_fits_into_an_equal_node` passes since [memory-account](memory-account.md).

**Cost.** A restore that is too large stops closer to the limit: with two graphs, nodes of 150 and 300 MiB peaked at up to 131 and 255 MiB.
