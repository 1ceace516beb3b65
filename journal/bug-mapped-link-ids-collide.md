# Links of two sources got one id

| | |
|---|---|
| Found by | An independent tester (a model). |
| Symptom | One source's link replaced the other's. With 400 million keys in two sources the probability was 1.7%. |
| Cause | Each source detected collisions only among its own keys, but all hashed into one range of 61 bits. |
| Fix | In format 2 of the state, 16 of those bits are a hash of the source's name, and a name with another source's range is refused. A state of format 1 keeps its mapping. So does a connector that is set up again while the cluster has its earlier links, which a sample of 10,000 keys reveals. |
| Not chosen | A number that the cluster assigns would change when a connector is removed and set up again, and its links would exist twice. |
| Test | `test_postgres_tables.py`: `test_link_keys_of_two_sources_get_different_ids`, `test_source_name_with_the_id_range_of_another_source_is_refused`; `test_postgres_upgrade.py` |
| Cost | About 2,300 of 400 million keys are hashed twice. |

## Site keys, and link keys of format 1

These keep the shared range: equal site keys must have one id in all sources, and 0.2.0 must compute the same link ids after a rollback.
Two site keys with one hash, which a search for a collision found, merged two sites. That gives a wrong tree.

**Fix within a database.** A new key is also hashed again if another source's table has its id for another key. Release 0.2.0 reads such ids from the table.
An advisory lock orders the insertions; without it, two keys of one transaction still collided. Only tables of the same owner are read, since another role's
policy could run code. Two sources with ranges of their own share the lock, and look nothing up. `test_connector_link_ids.py` has the tests.

An independent tester (a model) then removed the source with the colliding key. A further source gave the rehashed site key its first id, so one site became two.
A site key is therefore also hashed again if another source has done so, which takes one scan of that source's index of rehashed keys per batch.

**Cost.** Three more round trips for each batch with new keys, and one index lookup for each such key and other source. The table has the seconds for the first copies of three sources
with 500,000 UUID links and 50,000 sites each, in alternating runs on an overloaded machine. The noise exceeds the difference.

| Other sources | Before | After |
|---|---|---|
| 0 | 7.8, 8.3, 9.6 | 7.1, 10.4, 12.3 |
| 1 | 6.7, 9.1, 10.6 | 7.8, 10.5, 9.6 |
| 2 | 7.2, 10.6, 11.1 | 9.4, 11.7, 9.3 |

Concurrent copies record their site keys one batch at a time. The first version of the lock let [a frozen connector block the others](bug-frozen-connector-blocks-successor.md).

**Still open** between databases or roles, as the expected failures of that test show, and for ids that have already collided, or that a running 0.2.0 assigns. Such sources share only the cluster. The first option below was built for link keys, and then reverted.

| Option | Why it fails |
|---|---|
| Ask the cluster whether a new key's id is in use | It stores neither a key nor a writer. For a site, use by an equal key is the normal case. For a link, it may be the source's own, after lost transactions or a new setup, and a second id would duplicate it. A link with a NULL cost is not there at all. |
| Register the keys in the cluster | It needs a replicated table of every key, whereas the catalog of site names holds 250,000. That is a new feature and a new log format. |
| Give each database its own range of site ids | Equal keys of two sources would be two sites, which is a wrong tree every time. |
| Give new sources link ranges below 3 × 2^61 | It would work between a new source and one of 0.2.0, but not for sites or two sources of 0.2.0. It breaks the documented range, on which other writers may rely. |

**The attempt** is the commit "Try the cluster as the arbiter of new link ids". After a source's copy, each batch of new link keys asked the cluster for their ids if another source's
range overlapped, and a key whose id was in use was hashed again. `test_link_keys_of_two_earlier_sources_get_different_ids` then passed with two databases.
But `test_link_that_a_removed_connector_has_left_keeps_its_id_beside_an_earlier_source` failed: after a connector was set up again and its table was reloaded, the link existed twice.
That happens for every such key, whereas a collision needs hundreds of millions. Comparing the sites would not help, since that row's sites had changed.
A fix needs a claim of each id that names its key, stored in the shards and set only if absent. That is a new kind of record in the log, the checkpoints and the backups.
