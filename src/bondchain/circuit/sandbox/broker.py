"""Opens files for a process that can open none itself.

The *broker* is a fork of that process, made before it has seen any upload. The filter traps each call that
would open, remove or rename a file, _trap.c sends it here, and the broker makes the call if it is allowed. So
lazy imports and native libraries work unchanged, and only seccomp is needed, which Linux has had since 3.5.

The confined process can make no link and no folder, so a path means the same when it is checked and used.
"""

import ctypes
import errno
import importlib.util
import os
import socket
import struct
from collections.abc import Iterable
from pathlib import Path

_OPEN, _REMOVE, _RENAME = range(3)  # As in _trap.c.
_HEAD, _ANSWER = struct.Struct("ii"), struct.Struct("i")
_LARGEST_REQUEST_BYTES = 2**14  # Linux takes no path of more than 4096.
_WRITING = os.O_ACCMODE | os.O_CREAT | os.O_TRUNC
_OWN_PROCESS = "/proc/self/"


def start_broker(readable: Iterable[Path], folder: Path | None) -> None:
    """It allows reading at and beneath these paths, and writing in the folder. It ends when we do."""
    trap = importlib.util.find_spec("bondchain.circuit.sandbox._trap")
    library = ctypes.CDLL(getattr(trap, "origin", ""), use_errno=True)
    rules = _Rules(readable, folder)
    ours, theirs = socket.socketpair(type=socket.SOCK_SEQPACKET)
    with theirs:
        if os.fork() == 0:
            try:
                os.closerange(
                    0, theirs.fileno()
                )  # Or whoever waits for one of them to close would not see it.
                os.closerange(theirs.fileno() + 1, os.sysconf("SC_OPEN_MAX"))
                _serve(theirs, rules)
            finally:
                os._exit(0)
    if library.send_traps_to(ours.detach()):
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))


class _Rules:
    """Make it in the process that they are for."""

    def __init__(self, readable: Iterable[Path], folder: Path | None) -> None:
        self._process = f"/proc/{os.getpid()}/"
        self._writable = (f"{folder.resolve()}/",) if folder else ()
        self._readable = self._writable + tuple(f"{path.resolve()}/" for path in readable)

    def checked(self, given: bytes, is_writing: bool) -> str:
        """The same path with no link in it. Raises OSError unless that is allowed."""
        path = os.fsdecode(given)
        if path.startswith(_OWN_PROCESS):
            path = self._process + path.removeprefix(_OWN_PROCESS)
        try:
            real = os.path.realpath(path, strict=True)
        except FileNotFoundError:
            folder, name = os.path.split(path)
            real = os.path.join(os.path.realpath(folder, strict=True), name)  # noqa: PTH118 - Path is slower
        if not (real.startswith(self._writable) if is_writing else f"{real}/".startswith(self._readable)):
            raise PermissionError(errno.EACCES, os.strerror(errno.EACCES))
        return real


def _serve(link: socket.socket, rules: _Rules) -> None:
    while request := link.recv(_LARGEST_REQUEST_BYTES):
        try:
            opened = _carry_out(request, rules)
        except OSError as error:
            link.send(_ANSWER.pack(error.errno or errno.EACCES))
            continue
        socket.send_fds(link, [_ANSWER.pack(0)], opened)
        for descriptor in opened:
            os.close(descriptor)


def _carry_out(request: bytes, rules: _Rules) -> list[int]:
    """Returns the descriptor, if a file was opened."""
    kind, flags = _HEAD.unpack_from(request)
    if request[_HEAD.size :].count(0) != 2:  # It was cut short.
        raise OSError(errno.ENAMETOOLONG, os.strerror(errno.ENAMETOOLONG))
    first, second, _ = request[_HEAD.size :].split(b"\0")
    if kind == _OPEN:
        is_writing = bool(flags & _WRITING) and first != os.devnull.encode()
        return [os.open(rules.checked(first, is_writing), flags | os.O_NOFOLLOW, 0o600)]
    if kind == _REMOVE:
        Path(rules.checked(first, is_writing=True)).unlink()
    elif kind == _RENAME:
        Path(rules.checked(first, is_writing=True)).replace(rules.checked(second, is_writing=True))
    return []
