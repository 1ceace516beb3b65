# A backup to a URL wrote a local directory

**Found by** an independent tester (a model). `spantree backup s3://backups/nightly` exited with 0 after writing `./s3:/backups/nightly`,
and `restore --check` of the same URL confirmed it. The only backup would have been lost with its machine.

**Cause.** To the file system, a URL, `remote:path` and `-` are valid relative paths.

**Fix.** `ValidatePathOptions` checks every option whose type is a directory or a file, in all commands, before any of them runs.
Values from the TOML file and the environment pass through the same options. The Python package writes no path, and only reads its token and CA files.

| Rule | Result |
|---|---|
| Refuse `://` | Misses `host:backups` of scp and `remote:bucket` of rclone, which fail in the same way |
| Refuse a list of schemes | Never complete |
| Refuse a colon before the first slash, by which scp and rclone recognize a remote path | Refuses `backup-$(date -Is)`, a common name |
| The same, except for the colon of a time and for existing files | Chosen |
| Also accept existing directories | The bug has created exactly those, so a nightly job would continue to write there |

**What remains.** Release 0.2.0 took every `HH:MM` for a time, also in `nas01:30`. Requiring a date before it refused
`backup-23:59` and `backup-10.01.2027-15:12`, so scheduled backups could have failed after the upgrade. Now an `HH:MM` is remote only
if its hour directly follows two letters or ends an IPv4 address. So `backup23:59` is refused, and `nas-01:30` counts as local.
No rule can tell that from `backup-23:59`, so a directory of this form without a year or seconds gets a warning with its local path.

**Tests.** `test_path_options.py`.
