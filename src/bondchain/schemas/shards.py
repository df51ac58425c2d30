"""Shards, and names that say what a file's bytes must be, by which a client can check what it has fetched.

The last part of a name is `<digest>-<size>.<suffix>`. Users choose the bytes of programs, requests and start
states, so the digest is BLAKE3, for which nobody can make two files with one name. Release 0.1 used XXH3, for
which anybody can. A name with that shorter digest is an *old name*.
"""

from collections.abc import Iterable
from typing import IO

import xxhash
from blake3 import blake3
from msgspec import Struct

OLD_DIGEST_LENGTH = 32  # Hexadecimal digits. BLAKE3 has 64.
_HASH_CHUNK_BYTES = 2**20


class Shard(Struct, frozen=True):
    """A file that holds some sites of a state."""

    file: str
    sites: tuple[int, ...]


def content_of(name: str) -> str:
    """The last part of a name. It gives the digest and the size of the file's bytes."""
    return name.rpartition("/")[2]


def is_old_name(name: str) -> bool:
    return content_of(name).find("-") == OLD_DIGEST_LENGTH


def suffix_of(name: str) -> str:
    return "." + content_of(name).partition(".")[2]


def digest_like(name: str) -> xxhash.xxh3_128 | blake3:
    """A fresh digest, of the kind that this name has."""
    return xxhash.xxh3_128() if is_old_name(name) else blake3()


def content_name(file: IO[bytes], suffix: str, like: str = "") -> str:
    """What a file with these bytes is called, by the same hash as the name `like`. Leaves it at its start."""
    file.seek(0)
    name = name_of_chunks(iter(lambda: file.read(_HASH_CHUNK_BYTES), b""), suffix, like)
    file.seek(0)
    return name


def name_of_chunks(chunks: Iterable[bytes], suffix: str, like: str = "") -> str:
    """As `content_name`, of bytes that come a piece at a time."""
    digest, size = digest_like(like), 0
    for chunk in chunks:
        digest.update(chunk)
        size += len(chunk)
    return f"{digest.hexdigest()}-{size}{suffix}"


def fits_name(file: IO[bytes], name: str) -> bool:
    """Does the file hold the bytes that this name stands for? Leaves it at its start."""
    return content_name(file, suffix_of(name), like=name) == content_of(name)
