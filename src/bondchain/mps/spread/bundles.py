"""Blocks are cut out of bundles by their holders, and put together by whoever reads them."""

from collections.abc import Sequence

from msgspec import Struct

from bondchain.mps.site import Site
from bondchain.mps.spread.header import Bundle, BundleName, Header
from bondchain.mps.tensor import Array


class Excerpt(Struct, frozen=True, array_like=True):
    """What one reader wants of one bundle, in one message. Its holder needs no header to serve it."""

    number: int  # Among the excerpts of that reader.
    bundle: BundleName
    holder: str
    size_bytes: int
    copied_bytes: int  # What `cut` allocates. Only the bundle of a whole site can need any.


def excerpt_of_all(bundle: Bundle) -> Excerpt:
    """To move a bundle: `cut` gives its one array."""
    raise NotImplementedError


def cut(entries: Array, excerpt: Excerpt, is_sent: bool = True) -> list[Array]:
    """If they are sent, they are flat and contiguous. If not, they are always views."""
    raise NotImplementedError


class Gathering:
    """A spread site, as it is made whole."""

    def __init__(self, header: Header) -> None:
        self.excerpts: tuple[Excerpt, ...] = ()
        self.size_bytes = 0

    def place(self, number: int, blocks: Sequence[Array]) -> None:
        """Copy one excerpt into its place, with the GIL released. Several threads may do so at once."""
        raise NotImplementedError

    def site(self) -> Site:
        """Once each excerpt has been placed."""
        raise NotImplementedError
