# The PostgreSQL connector

A hand-written bridge from PostGIS ran below 50,000 rows/s, resurrected a deleted link when it replayed its slot after a crash,
and could not use UUID keys. [Source offsets](source-offsets.md) end the replay. This entry records the other decisions.
The rejected options were rejected by reasoning and by PostgreSQL's source (`proto.c`, `pgoutput.c`, `logical.c`); none was built or timed.

## What replication does not say

A `TRUNCATE` message has no keys. After a lost slot, nothing names the rows that were deleted meanwhile. An update omits a
value that is stored out of line, which happens even to a key of 96 bytes if a geometry fills the row.

| Option | Verdict |
|---|---|
| Delete all links of the service | Also deletes those of other writers, such as built fibre |
| Require `REPLICA IDENTITY FULL` | Logs each geometry at each reprice, and does not solve `TRUNCATE` |
| Read an omitted site from the table | Returns a later value when the connector lags |
| Read it from the service | A row with a NULL cost is not there |
| **A registry of link ids in PostgreSQL**, with the partition, and the sites if they are text | Exact. Costs one row per key, and a lookup per update if sites are text |

The registry keeps deleted ids, because a restored service may hold them again. It therefore grows with every key that has ever existed.
If PostgreSQL itself loses transactions, the registry loses their ids too. The connector detects that and stops, but cannot repair it.

## Two stores that must agree

If the registry commits before the service stores a request, a replay reads a registry that is ahead of the stream. If it commits
afterwards, a lost slot leaves links that it does not know. So the updates commit to an outbox together with the registry, and are sent from there.

The outbox replaced three other planned mechanisms: a position inside a transaction, a temporary file to validate a large
transaction before its first request, and a resumable copy. Its chunk number in the offset also shows which side has lost data.
A direct path for batches that leave the registry unchanged was dropped for that reason. The price is one commit per batch and 33 bytes per
update. A copy is also not sent until it has been read completely, and does not use the bulk path: for 1.5 million UUID links,
PostgreSQL took 20 s and the service 3 s.

## Keys

Ids from a sequence need a lookup of three keys for each update, and a second index. A hash needs neither: the mapping is only written for a new key,
and its primary key detects a collision. With 61 bits, 408 million keys have a 4% chance of one collision, so colliding keys are hashed again.

## The publication

It has no column list, although that would omit geometries: PostgreSQL refuses the user's own updates once a column list
does not cover the replica identity. It does not publish through the partition root, which suppresses the `TRUNCATE` of a partition.

`ALTER TYPE ... USING`, `ATTACH`, `DETACH` and `DROP` of a partition change rows without a message. Event triggers would need a superuser. So each commit
compares a hash of the relevant catalog rows, with their `xmin`, and a difference causes a copy. So does, needlessly, a new empty partition.

## Migrations

`tests/integration/test_postgres_migrations.py` showed five wrong assumptions, each of which let the service differ from the table without an error:

| Assumption | Counterexample | Correction |
|---|---|---|
| An equal catalog hash means equal partitions | A partition is created, filled and dropped between two checks, and its links stay | The publication lists the partitions instead of their root |
| A published table is logged | A partition is set `UNLOGGED`, filled, and set `LOGGED` | The same: PostgreSQL refuses this only for a listed table |
| A unique index stays | With the primary key dropped, `SET link_id = link_id + 1` lost 49 of 50 links | The hash includes the index |
| The publication has no other tables | `ADD TABLES IN SCHEMA` stored their rows as links | The stream ignores other relations |
| The stream can start at the service's offset | A restored database reuses the LSNs that an idle offset has passed, so its changes were skipped | It starts at the later of the outbox's last transaction and the slot's position |

Validating each row change also stopped the connector at valid transactions, such as a swap of keys. Invalid and duplicate rows now wait in
memory until the commit. A hash of the replica identity's values tells which of two rows with one key a later change refers to.

## Harm to the database

An independent tester (a model) found two ways in which the connector stopped the user's application.

**PostgreSQL 18 refused `UPDATE` and `DELETE`** on a table with `REPLICA IDENTITY FULL` and a generated column. Its `CheckCmdReplicaIdentity` has four conditions:

| Condition | How the connector avoids it |
|---|---|
| A row filter on a column outside the replica identity | It has no filter |
| A column list that does not cover the identity | It has no list |
| An unpublished generated column in the identity | `publish_generated_columns = stored`. No option publishes a virtual column, so that table is refused before any change. |
| No identity | The table is refused. That check preceded the publication, and a concurrent `ALTER TABLE` could pass between them. It is now repeated in the publication's transaction. |

A later `ALTER TABLE` can still create the last two. Only an event trigger could prevent that, and it needs a superuser.

**A fast shutdown waited for the connector's `--timeout`** while the cluster was down, because the walsender ends only when its client has confirmed all that was sent.

| Option | Outcome |
|---|---|
| Report the received LSN as written, and no flushed one | Not built: a full queue receives nothing more |
| Close the stream whenever a write is slow | Not built: it needs a threshold, and each reconnection decodes the log again |
| Close the stream when an idle SQL session ends | Built. A fast shutdown ends those sessions first. It costs one connection, which the copy needs too. |

The first test passed without the fix: the connector notices the shutdown by itself unless it already waits for the cluster. The test now awaits that state.

## libpq

A second executable would have to be installed, found and given the same flags. `dlopen` takes about 30 lines, and keeps one binary.

## Measurements

[performance.md](../docs/performance.md) has the rates. The machine was shared, and the decoder's own rate varied by up to 70% between runs.

The first run gave 65,000 UUID reprices/s against the decoder's 150,000, with 1 million links. The benchmark was wrong: the connector's slot still
had to read the log of the preceding copy, and the decoder's new slot did not. With equal starting points the rates were 164,000 and 134,000.

New UUID keys are limited by two inserts per row: 5.9 µs for the mapping and 4.7 µs for the registry, with 1 million links. They already run
on separate connections. With 3 million links, inserts reach 74,000 to 89,000 rows/s and miss the goal. Several connections for the mapping were not tried;
the registry cannot have them, since it shares the outbox's transaction.

Ten mutations of the connector, such as resuming at the slot's LSN or skipping the deletes of a new copy, each failed a test.
The process-level tests passed with PostgreSQL 15 and 18.
