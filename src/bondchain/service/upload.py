"""Receiving a multipart body straight into files, so that its size costs no memory and holds nobody up."""

import asyncio
import shutil
from dataclasses import dataclass, field
from pathlib import Path
from typing import IO

from python_multipart.exceptions import FormParserError
from python_multipart.multipart import MultipartParser, parse_options_header
from starlette.requests import Request

from bondchain.errors import BadInput
from bondchain.service.refusals import Busy, TooLarge

MOST_PARTS = 20_000
COPIES_OF_UPLOAD = 3  # On the leader's disk at one time: as sent, as checked, and in the run's folder.
_BLOCK_BYTES = 4096  # What even the smallest file takes.
_HEADER_BYTES = 4096


@dataclass
class Upload:
    folder: Path
    parts: dict[str, list[Path]] = field(default_factory=dict)

    def only(self, name: str) -> Path:
        if len(paths := self.parts.get(name, [])) != 1:
            raise BadInput(f"the form needs one part named {name}, and has {len(paths)}.")
        return paths[0]


def check_size(size: int, most_bytes: float) -> None:
    if size > most_bytes:
        raise TooLarge(f"the upload is larger than this cluster's limit of {most_bytes:,} bytes")


class DiskShare:
    """What one upload takes of the disk. `held` is shared by all the uploads of its sender.

    Bytes count as they arrive, whatever size was declared. A sender's uploads together stop at a third of the
    space that would be free without them. That leaves room for their copies, and for everybody else.
    """

    def __init__(self, folder: Path, held: dict[Path, int]) -> None:
        self.folder, self._held = folder, held

    def check_room(self, more_bytes: int) -> None:
        own_bytes, held_bytes = self._held.get(self.folder, 0), sum(self._held.copy().values())
        allowed_bytes = (shutil.disk_usage(self.folder).free + held_bytes) // COPIES_OF_UPLOAD
        if own_bytes + more_bytes > allowed_bytes:
            raise OSError("too little space is left")
        if held_bytes + more_bytes > allowed_bytes:
            raise Busy("your other submissions under way take all the disk space that you may use")

    def take(self, more_bytes: int) -> None:
        self.check_room(more_bytes)
        self._held[self.folder] = self._held.get(self.folder, 0) + more_bytes

    def release(self) -> None:
        self._held.pop(self.folder, None)


async def receive(request: Request, share: DiskShare, most_bytes: float) -> Upload:
    """The names that the client gives its files are never used. The connection drops a client that stalls."""
    kind, options = parse_options_header(request.headers.get("content-type"))
    if kind != b"multipart/form-data" or not options.get(b"boundary"):
        raise BadInput("the body must be multipart/form-data.")
    writer, size = _Writer(share), 0
    try:
        parser = writer.parser(options[b"boundary"])

        def write(chunk: bytes) -> None:
            share.take(len(chunk))
            parser.write(chunk)

        async for chunk in request.stream():
            check_size(size := size + len(chunk), most_bytes)
            await asyncio.to_thread(write, chunk)
    except FormParserError as error:
        raise BadInput(f"the form is malformed: {error}.") from None
    finally:
        writer.close()
    if not writer.ended:  # Half a circuit may well be a valid one.
        raise BadInput("the form is cut short.")
    return writer.upload


class _Writer:
    def __init__(self, share: DiskShare) -> None:
        self.upload, self.ended, self._share = Upload(share.folder), False, share
        self._headers, self._count = bytearray(), 0
        self._file: IO[bytes] | None = None

    def parser(self, boundary: bytes) -> MultipartParser:
        return MultipartParser(
            boundary,
            {
                "on_header_begin": lambda: self._add_to_headers(b"\n", 0, 1),
                "on_header_field": self._add_to_headers,
                "on_header_value": self._add_to_headers,
                "on_headers_finished": self._begin_part,
                "on_part_data": self._write,
                "on_part_end": self.close,
                "on_end": lambda: setattr(self, "ended", True),
            },
        )

    def close(self) -> None:
        file, self._file = self._file, None
        if file:
            file.close()

    def _add_to_headers(self, data: bytes, start: int, end: int) -> None:
        self._headers += data[start:end]
        if len(self._headers) > _HEADER_BYTES:
            raise BadInput("a part of the form has headers that are too long.")

    def _begin_part(self) -> None:
        lines, self._headers = bytes(self._headers).split(b"\n"), bytearray()
        disposition = next((line for line in lines if line.lower().startswith(b"content-disposition")), b"")
        name = parse_options_header(disposition)[1].get(b"name", b"").decode(errors="replace")
        self._count += 1
        if self._count > MOST_PARTS:
            raise BadInput(f"the form has more than {MOST_PARTS:,} parts.")
        self._share.take(_BLOCK_BYTES)
        path = self.upload.folder / f"upload{self._count}"
        self.upload.parts.setdefault(name, []).append(path)
        self._file = path.open("xb")

    def _write(self, data: bytes, start: int, end: int) -> None:
        assert self._file is not None
        self._file.write(data[start:end])
