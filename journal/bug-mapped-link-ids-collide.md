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

## Other databases, servers and roles

**Fix.** A connector also looks its new keys up in other databases. It finds those of its own server by the sources' slots and offsets, and `--peer-database` names any others.
It reads another role's tables only by logging in as that role, since planning a query can already run the owner's code.
No lock spans two databases. So the lookup is repeated after the insertion: at least one of two concurrent sources sees the other, and exits before it uses the id.
The same comparison finds ids that have already collided. The error names two `DELETE` statements, after which a copy hashes the key again.
A source is invisible until it has a slot, so a first copy compares its site keys once more after creating that.

**Cost.** Two lookups for each new key and source in another database, and a connection to that database while there are new keys.
A database in `--peer-database` that is down delays the next new key, and everything after it.
The table has the seconds for the same three copies as above, now from three databases of one server.

| Other databases | Before | After |
|---|---|---|
| 0 | 9.8, 9.7, 10.6 | 8.5, 10.5, 10.8 |
| 1 | 10.0, 10.0, 9.9 | 9.0, 9.5, 11.4 |
| 2 | 9.3, 10.1, 8.7 | 11.4, 11.2, 11.1 |

**Still open** for a source that the connector cannot reach: one on another server or of another role without `--peer-database`, as the expected failure of that test shows.
It is also open for ids that a running 0.2.0 assigns, until the next copy, and for the links that a removed connector has left, whose key tables are gone. Such sources share only the cluster. Its content is the same whether two sources have
one site key or two colliding ones, so no connector can tell these cases apart. The first option below was built for link keys, and then reverted.

| Option | Why it fails |
|---|---|
| Ask the cluster whether a new key's id is in use | It stores neither a key nor a writer. For a site, use by an equal key is the normal case. For a link, it may be the source's own, after lost transactions or a new setup, and a second id would duplicate it. A link with a NULL cost is not there at all. |
| Register the keys in the cluster | It needs a replicated table of every key, whereas the catalog of site names holds 250,000. That is a new feature and a new log format. |
| Refuse a source that cannot reach the others | It would stop every setup of two servers that 0.2.0's manual describes, also where neither may have the other's password. The risk is 4 in 10 million with a million sites each. |
| Put each database's address into the offset | Any writer of the cluster could then make a connector send its password to another host. |
| Give each database its own range of site ids | Equal keys of two sources would be two sites, which is a wrong tree every time. |
| Give new sources link ranges below 3 × 2^61 | It would work between a new source and one of 0.2.0, but not for sites or two sources of 0.2.0. It breaks the documented range, on which other writers may rely. |

**The attempt** is the commit "Try the cluster as the arbiter of new link ids". After a source's copy, each batch of new link keys asked the cluster for their ids if another source's
range overlapped, and a key whose id was in use was hashed again. `test_link_keys_of_two_earlier_sources_get_different_ids` then passed with two databases.
But `test_link_that_a_removed_connector_has_left_keeps_its_id_beside_an_earlier_source` failed: after a connector was set up again and its table was reloaded, the link existed twice.
That happens for every such key, whereas a collision needs hundreds of millions. Comparing the sites would not help, since that row's sites had changed.
A fix needs a claim of each id that names its key, stored in the shards and set only if absent. That is a new kind of record in the log, the checkpoints and the backups.
