# The entry of an existing data directory was never synced

| | |
|---|---|
| Found by | A tester (a model), from reading. No power loss was reproduced; the tests show that the syncs were missing. |
| Symptom | POSIX lets a power loss drop a directory that the operator has just created, with all the synced files in it. The same held for the directories of `backup` and `security init`. A node also could not create its directory in a parent that it may write but not read. |
| Cause | A parent was synced only by the process that created the directory. |
| Fix | `SyncDirectoryPath` syncs each ancestor of the resolved path up to the mount point, since `mkdir -p` may have created several. `fsync` needs a readable directory, so `syncfs` replaces it otherwise. It runs at every start: a killed first start or a `mv` leaves an unsynced entry too. |
| Test | `tests/regression/test_directory_sync.py` makes each of these syncs fail, and expects the error. |
| Cost | One `fsync` per ancestor at each start. With an unreadable ancestor, the start waits for all dirty pages of the file system. Neither was measured. |
