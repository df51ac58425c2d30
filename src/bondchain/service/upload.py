"""Receiving a multipart body straight into files, so that its size costs no memory and holds nobody up."""

import asyncio
import errno
import re
from collections.abc import Iterable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass, field
from pathlib import Path

from blake3 import blake3
from multipart import MultipartError, MultipartSegment, PushMultipartParser, parse_options_header
from starlette.requests import Request

from bondchain.errors import BadInput
from bondchain.runtime.disk_room import room_of
from bondchain.runtime.meant_file import changed_by_the_disk
from bondchain.runtime.trash import Trash
from bondchain.schemas.refusals import Busy, TooLarge

MOST_PARTS = 20_000
COPIES_OF_UPLOAD = 3  # On the leader's disk at one time: as sent, as checked, and in the run's folder.
_BLOCK_BYTES = 4096  # What even the smallest file takes.
_SAVED_SHARD = re.compile(r"sites-[0-9]{6}\.npz\Z")


@dataclass
class Upload:
    """The parts of a form, each in a file of its own."""

    folder: Path
    parts: dict[str, list[Path]] = field(default_factory=dict)  # By the part's name, which may be repeated.
    hashers: dict[Path, blake3] = field(default_factory=dict)  # Each has had its part's bytes as they came.

    def only(self, name: str) -> Path:
        if len(paths := self.parts.get(name, [])) != 1:
            raise BadInput(f"the form needs one part named {name}, and has {len(paths)}.")
        return paths[0]

    def digest(self) -> bytes:
        """Two uploads have the same one only if they have the same parts."""
        digests = [(name, self.hashers[path].digest()) for name in self.parts for path in self.parts[name]]
        return blake3(repr(digests).encode()).digest()

    @contextmanager
    def checked(self) -> Iterator[None]:
        """Raise OSError if the disk has changed a part. A damaged circuit may well be a valid one.

        Whoever uses the parts may move or rewrite them, but a circuit that is compiled stays as it is. So
        that is checked again afterwards, and also before its sender is blamed for it.
        """
        self.check(self.hashers)
        try:
            yield
        finally:
            self.check(filter(Path.exists, self.parts.get("circuit", ())))

    def read(self, path: Path) -> bytes:
        """A part, as it was sent. Raises OSError if the disk gives anything else."""
        if blake3(data := path.read_bytes()).digest() != self.hashers[path].digest():
            raise changed_by_the_disk()
        return data

    def check(self, paths: Iterable[Path]) -> None:
        for path in paths:
            hasher = blake3()
            with path.open("rb") as file:  # In pieces, as a mapped file would count as our memory.
                while piece := file.read(2**20):
                    hasher.update(piece)
            if hasher.digest() != self.hashers[path].digest():
                raise changed_by_the_disk()


def check_size(size: int, most_bytes: float) -> None:
    if size > most_bytes:
        raise TooLarge(
            f"the upload is larger than this cluster's limit of {most_bytes:,} bytes.\n"
            "  To fix: ask the operator to submit it, or to raise `upload_bytes` in the cluster's file."
        )


class BeyondShare(OSError):
    """The upload would take too much of the disk, even with an empty trash."""


class DiskShare:
    """What one upload takes of the disk. `held` is shared by all the uploads of its sender.

    Bytes count as they arrive, whatever size was declared. A sender's uploads together stop at a third of the
    space that would be free without them. That leaves room for their copies, and for everybody else.
    """

    def __init__(self, folder: Path, held: dict[Path, int], trash: Trash) -> None:
        self.folder, self._held, self._trash = folder, held, trash

    def check_room(self, more_bytes: int) -> None:
        own_bytes, held_bytes = self._held.get(self.folder, 0), sum(self._held.copy().values())
        free_bytes = room_of(self.folder).free_bytes
        if (free_bytes + held_bytes) // COPIES_OF_UPLOAD < held_bytes + more_bytes:
            free_bytes += self._trash.shared_size_bytes()
        allowed_bytes = (free_bytes + held_bytes) // COPIES_OF_UPLOAD
        if own_bytes + more_bytes > allowed_bytes:
            raise BeyondShare(errno.ENOSPC, "too little space is left")
        if held_bytes + more_bytes > allowed_bytes:
            raise Busy("your other submissions under way take all the disk space that you may use")

    def take(self, more_bytes: int) -> None:
        self.check_room(more_bytes)
        self._trash.make_room(more_bytes)
        self._held[self.folder] = self._held.get(self.folder, 0) + more_bytes

    def release(self) -> None:
        self._held.pop(self.folder, None)


async def receive(request: Request, share: DiskShare, most_bytes: float) -> Upload:
    """The connection drops a client that stalls.

    Of the names that a client gives its files, only that of a saved shard is kept: see `site.may_be_raw`.
    """
    kind, options = parse_options_header(request.headers.get("content-type", ""))
    if kind != "multipart/form-data" or not options.get("boundary"):
        raise BadInput("the body must be multipart/form-data.")
    upload, size = Upload(share.folder), 0
    paths: list[Path] = []  # The last is that of the part which is arriving.

    def write(chunk: bytes) -> None:
        share.take(len(chunk))
        for event in parser.parse(chunk):
            if isinstance(event, MultipartSegment):
                share.take(_BLOCK_BYTES)
                kept_name = _SAVED_SHARD.search(event.filename or "")
                paths.append(share.folder / f"upload{len(paths)}{kept_name[0] if kept_name else ''}")
                paths[-1].touch(exist_ok=False)
                upload.parts.setdefault(event.name or "", []).append(paths[-1])
                upload.hashers[paths[-1]] = blake3()
            elif event:
                upload.hashers[paths[-1]].update(event)
                with paths[-1].open("ab") as file:
                    file.write(event)

    try:
        # Closing the parser checks that the form is complete. Half a circuit may well be a valid one.
        with PushMultipartParser(options["boundary"], max_segment_count=MOST_PARTS) as parser:
            async for chunk in request.stream():
                size += len(chunk)
                check_size(size, most_bytes)
                await asyncio.to_thread(write, chunk)
    except MultipartError as error:
        raise BadInput(f"the form is malformed or cut short: {error}.") from None
    return upload
