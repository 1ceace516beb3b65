"""Makes an extracted data directory the original, so that a test can upgrade it in place.

Without this, a node takes it for a restored copy. docs/formats.md describes the checkpoint file.
"""

import ctypes
import struct
from pathlib import Path

HEADER_SIZE = 40
END_MARKER = 2**64 - 1
# The tags of the fixed64 fields 1001 to 1004 of CheckpointOrigin.
FILE_INODE_TAG, DIRECTORY_INODE_TAG = b"\xc9\x3e", b"\xd9\x3e"
IDENTITY_TAGS = (FILE_INODE_TAG, b"\xd1\x3e", DIRECTORY_INODE_TAG, b"\xe1\x3e")


def compute_checksum(data: bytes, seed: int) -> int:
    hash_bytes = ctypes.CDLL("libxxhash.so.0").XXH3_64bits_withSeed
    hash_bytes.argtypes = [ctypes.c_char_p, ctypes.c_size_t, ctypes.c_uint64]
    hash_bytes.restype = ctypes.c_uint64
    return int(hash_bytes(data, len(data), seed))


def replace_identity(first_block: bytes, path: Path) -> bytes:
    """Omits the birth times, so a node compares only the inode numbers."""
    prefix = first_block
    while prefix[-10:-8] in IDENTITY_TAGS:
        prefix = prefix[:-10]
    if prefix == first_block:  # The first two releases store no identity.
        return first_block
    statuses = {FILE_INODE_TAG: path.stat(), DIRECTORY_INODE_TAG: path.parent.stat()}
    return prefix + b"".join(
        tag + struct.pack("<Q", status.st_ino) for tag, status in statuses.items()
    )


def rewrite_origin(path: Path) -> None:
    contents = path.read_bytes()
    output, offset = contents[:HEADER_SIZE], HEADER_SIZE
    (checksum,) = struct.unpack("<Q", output[-8:])
    while offset < len(contents):
        (length,) = struct.unpack_from("<Q", contents, offset)
        block = contents[offset + 16 :][:length]
        is_first_block = offset == HEADER_SIZE
        offset += 16 + len(block)
        if is_first_block:
            block = replace_identity(block, path)
            length = len(block)
        checksum = compute_checksum(block, checksum ^ length)
        output += struct.pack("<QQ", length, checksum) + block
    path.write_bytes(output)


def mark_as_originals(directory: Path) -> None:
    """Applies to every data directory below `directory`."""
    for path in directory.glob("**/gateway/*"):
        if path.name in ("membership", "membership-copy", "history"):
            rewrite_origin(path)
