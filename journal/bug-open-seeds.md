# Simulator seeds in which the cluster does not recover

**Found by** runs of fresh seeds. No answer is wrong in any of them, and none is fixed.

| Seeds | Log | Cause |
|---|---|---|
| `--old-disks` 9107569, 9108638 | After a second forced recovery, no epoch commits across its version gap. | Not traced. The gap is new since d7e3101. |
| `--old-disks` 9108733 | In the same incident, the log waits for a member. | Not traced, and without a test. |

Of 10,000 seeds per mode on d160195, 0 failed without a flag, 2 with `--resize`, 2 with `--bulk` ([fixed](bug-slot-behind-small-history.md)) and 3 with `--old-disks`.

**Test.** `tests/regression/test_open_seeds.py`, expected to fail.
