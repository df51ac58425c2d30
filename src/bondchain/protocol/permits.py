"""Who may fetch a file: a coordinator, and otherwise only whoever the leader has ordered to.

Each node draws a key as it starts, and tells it to the coordinators alone. With a transfer the leader sends a
*permit*, which it makes from the source's key and the file's name. So the source needs no orders of its own
to check it, and cannot be behind. A permit ends with its node. Before that it needs no expiry, as whoever has
it could have kept the file instead.
"""

from hashlib import blake2b

KEY_BYTES = 32


def permit_for(key: bytes, name: str) -> str:
    return blake2b(name.encode(), key=key, digest_size=16).hexdigest()
