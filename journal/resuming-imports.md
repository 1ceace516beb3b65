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
