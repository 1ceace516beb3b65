# Resuming an import

`--skip-rows N` needed the message of the interrupted command. After `kill -9` there is none, and up to 8
requests have an unknown outcome.

| Option | Verdict |
|---|---|
| A state file with the session and the acknowledged rows; retry the rest | Undecidable once the session has expired. Needs a writable directory, and the same machine |
| The log keeps the last sequence of expired sessions | Exact until that record is evicted; still needs the state file |
| Compare the cluster's version with the last acknowledged one | Wrong with a second writer |
| **The log counts updates per input hash** | Chosen. Starting the job ends its previous session, so delayed requests and a paused process are refused |

Only the last was built. It costs three more commits per import.

Check: 10,200,000 rows, `kill -9` during the bulk run, and a wait until the session had expired. The same command
resumed after row 3,510,000 and ended at version 10,200,000 with the total of an uninterrupted import.

- `--skip-rows` first raised the job's count. A run that then failed left a count of rows that nobody had
  stored. It is now part of the key.
- A pipe cannot be hashed in advance. Resuming by its first block would be a guess, so a match only stops the
  command and names the job.
- Evicting the oldest job would turn a resumption into a silent repetition, so a full table refuses new jobs.

## Other updates since the interruption

The first design assumed that the same content means the same intent. Interrupt `import p.csv`, import an edited
`q.csv`, and import `p.csv` to go back: it resumed after row N and exited 0, and rows 1 to N kept the values of `q.csv`.

| Option | Verdict |
|---|---|
| Expire jobs | Still wrong before the timeout, and a silent repetition after it |
| Restart after other updates | Applies rows twice and reverts a second writer's changes |
| Record the job's last version | Misses updates between the job's requests |
| Refuse only if the same links were updated | Needs the updates since the job began, which the log truncates |
| **Record the version before the job's first update** | Chosen. The log's version minus that one and the job's count is the number of other updates. Unless it is 0, `--resume`, `--restart` or `--job NAME` must decide |

The cost: beside a second writer, every resumption needs a flag, even if their links are disjoint. The leader computes
the number when it starts the job, because the version in the status may be stale. So a refused rerun also ends the
session of a run that is still active.

`--site-names` changes what `007` means but was missing from the key, and is now part of it.
