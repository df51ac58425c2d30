"""Names of files that do not depend on the last bits of their numbers.

A name has a digest of the file's bytes, and their count. Names are sorted and hashed to choose what is copied
first, and where to. So one last bit in one tensor would change the rest of a story, and perhaps its verdict.
"""

import zlib
from contextlib import contextmanager
from functools import partial
from unittest.mock import Mock, patch

from blake3 import blake3

from bondchain.schemas.shards import content_of, digest_like, is_old_name


@contextmanager
def seeded_digests(seed):
    """A digest comes from the seed, and from how many other contents have been named before.

    As with a real one, two files have the same digest only if they have the same bytes.
    """
    seeded = {}  # By the real digest.

    class SeededDigest:
        def __init__(self, like):
            self._like, self._real = like, digest_like(like)
            self.update = self._real.update

        def hexdigest(self):
            real = self._real.hexdigest()
            is_from_outside = is_old_name(self._like) or content_of(self._like).startswith(real)
            if is_from_outside:
                return real
            if not self._like and real not in seeded:
                seeded[real] = blake3(f"{seed} {len(seeded)}".encode()).hexdigest()
            return seeded.get(real, real)

    with (
        patch("bondchain.schemas.shards.digest_like", SeededDigest),
        patch("bondchain.runtime.poured_file.digest_like", SeededDigest),
    ):
        yield


@contextmanager
def uncompressed_programs():
    """A program holds checksums of its matrices, which compress a few bytes better or worse by chance."""
    store = partial(zlib.compress, level=0)
    with (
        patch("bondchain.mps.pages.deflate", store),
        patch("bondchain.mps.writer.zlib", Mock(compress=store)),
    ):
        yield
