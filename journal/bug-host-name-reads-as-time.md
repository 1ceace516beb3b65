# A backup to `nas01:30` wrote a local directory

**Found by** a developer (a model), as the remainder of [the fix for URLs](bug-url-becomes-local-directory.md).

**Cause.** Any colon between two digits that read as a time made a path local.

**Fix.** The colon must belong to a date with a time, such as `2030-01-31T23:59` or `20300131_23:59`.

**Cost.** A name with only a time, such as `backup-23:59`, now needs the prefix `./`. It cannot be told from a path on the host `backup-23`.

**Test.** `test_remote_paths_of_other_programs_are_refused`.
