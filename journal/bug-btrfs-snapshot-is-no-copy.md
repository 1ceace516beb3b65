# A node served an old version from a btrfs snapshot

**Found by** an independent tester (a model).

**Symptom.** A one-node cluster acknowledged version 2. Started from an earlier snapshot of its subvolume, it served version 1.

**Cause.** A snapshot keeps the inode numbers and birth times, by which a node [detects a copy](bug-old-copy-starts-second-history.md).

**Fix.** On btrfs, a file's origin also holds the id of its subvolume. A value that changes at a reboot would stop the whole cluster, so the candidates were checked against the kernel's source:

| Value | Result |
|---|---|
| `st_dev` | Rejected without a look: device numbers are assigned at boot or mount. |
| `f_fsid` of `statfs` | `btrfs_statfs` mixes the subvolume id into it, but also a file system id that is generated at mount for a cloned device. A patch on the btrfs list adds the device number. |
| The subvolume's UUID | `btrfs_read_root_item` generates a random one for a root item that an old kernel wrote. |
| The subvolume id, from `BTRFS_IOC_INO_LOOKUP` | Chosen. It is the subvolume's key on disk, and this form of the call needs no privilege. A new id is above all existing ones (`btrfs_init_root_free_objectid`), so no snapshot has that of its source. |

Other file systems record nothing new. An id of 0 matches any, so the files of release 5f70cec are no copies. The field precedes the others in the file, because
the `backup` of that release removes exactly the fields that it knows from the end of the block.

**What remains.** Snapshots that keep all recorded values; [log.md](../docs/log.md#restored-copies) lists them. ZFS was not tried.

**Tests.** `test_file_system_snapshots.py`, on loop-mounted images. It also mounts btrfs, ext4 and XFS from another device, and overlayfs a second time, and expects an ordinary start.
No test reboots a machine.

**Cost.** One `fstatfs` for each checkpoint file that is opened or written, and one `ioctl` on btrfs. A rollback of the whole system to a snapshot now makes its data directory a copy.
