# Versions that a restore has lost

A restore skips to a version above all old ones, so every old `min_version` was satisfied, also one whose write the
backup lacks.

| Option | Result |
|---|---|
| Refuse everything below the base version | Safe, but it also refuses clients that lost nothing. Used where 0.1.0 recorded no more. |
| Record the backup's version | Wrong after a second restore, whose backup version is above the first one's lost range |
| Record one range per restore, and pass them on in the manifest | Chosen |

The ranges travel in `LogBounds`, which a forest replica has before it answers anything. The cluster map reaches a node
independently of the restored forest, which would have left a window. `LogBounds` is copied as bytes, hence the limit of 8
ranges. The HTTP threads only compare with the base version, and forward older versions to the forest service.

A wrong guess: the first test expected the default Python client to report the loss. Its reads are linearizable and
carry no `min_version`, so they get the restored graph.
