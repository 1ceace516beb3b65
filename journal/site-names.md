# Site names

Planners name sites, and the forest and shards know only 64-bit ids. Names must work from any client,
survive every fault, and never share an id.

| Option | Verdict |
|---|---|
| A mapping file next to the CSV file | Other machines and the console lack it |
| Only a hash | No way back to the name, and a collision merges two sites silently |
| Names packed into the id | 8 to 12 characters; "Kaiserslautern" has 14 |
| A table in the log with consecutive ids | Every use needs a lookup first. After a restore an id could go to another name, and a client's cached id would then merge two sites |
| A new update type, with the names in the shards | No size limit, but it touches every epoch, checkpoint and slot transfer |
| **A hash, and a table in the log that refuses collisions** | Chosen. A cache can never be wrong, and epochs are untouched |

Only the last was built.

The id keeps 48 bits of the hash under a 16-bit tag. Without the tag, `names=true` would ask the leader about
every numeric site. A search through 40 million names found `site-12855586` and `site-34307493`, which collide;
the tests use them.

## The size limit

The table is part of every log snapshot. With a full one (250,000 names, 7.9 MiB), a truncation every second
and single writes for 8 s on an overloaded machine, the sixth longest and the longest write, in ms:

| | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| No names (one run) | 25, 45 | | |
| The index is rebuilt for each snapshot | 176, 200 | 116, 182 | 122, 153 |
| Only a lookup builds it | 140, 234 | 62, 78 | 57, 95 |

The first plan was a million names. That would bring the pause near the election timeout.

## Mistakes

- "Digits are an id" would merge the postal codes `01067` and `1067`. Only digits without a leading zero are.
- A later file whose first sites are `007` and `8` was then still read as ids, silently. It is now refused if
  `007` is a stored name. The first fix missed the single-pass parser, which accepted padded ids; a test against
  a cluster showed that.
- A query for an unknown name cannot just hash it: a typing error would give `connected: false`.
