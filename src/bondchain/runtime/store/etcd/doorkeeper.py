"""The *doorkeeper*: a small process beside etcd that hangs up on a flood of connections.

etcd lets any number of callers stall in their handshakes, and ends once it has no file left. We cannot see
who has shown a certificate. But etcd tells a stranger nothing beyond its half of the handshake, so those to
whom it has sent the most are ours. They stay, and so do the newest, who may still be shaking hands.

Run as a program, with etcd's ports and then its command, this starts the doorkeeper and becomes that command.
It imports only the standard library, so that it starts quickly and stays small.
"""

import ctypes
import errno
import os
import resource
import select
import socket
import struct
import sys
from collections.abc import Collection, Iterator
from contextlib import suppress

_LOOK_EVERY_S = 0.01
_MOST_OF_EACH_KIND = 512  # Of the newest callers, and of the others. Nor more than an eighth of etcd's files.
_PIDFD_GETFD, _PR_SET_PTRACER = 438, 0x59616D61  # The same on x86-64 and ARM64.
_TCP_INFO = struct.Struct("B119xQ")  # Of Linux's `tcp_info`: the state, and the bytes that the peer has had.
_ESTABLISHED = 1

_libc = ctypes.CDLL(None, use_errno=True)


def with_doorkeeper(ports: Collection[int], command: list[str]) -> list[str]:
    return [sys.executable, "-IS", __file__, ",".join(map(str, ports)), *command]


class _Doorkeeper:
    def __init__(self, pid: int, ports: Collection[int]) -> None:
        self._pid, self._process, self._ports = pid, os.pidfd_open(pid), ports
        self._sent_bytes: dict[int, int] = {}  # To each caller, by the inode of its socket. Oldest first.

    def run(self) -> None:
        """Until etcd has ended."""
        while not select.select([self._process], [], [], _LOOK_EVERY_S)[0]:
            most_files, _ = resource.prlimit(self._pid, resource.RLIMIT_NOFILE)
            kept_count = min(_MOST_OF_EACH_KIND, most_files // 8)
            numbers = [int(name) for name in os.listdir(f"/proc/{self._pid}/fd")]  # noqa: PTH208
            if len(numbers) > 2 * kept_count:
                self._thin_out(numbers, kept_count)

    def _thin_out(self, numbers: list[int], kept_count: int) -> None:
        found, number_of = {}, {}
        for number, inode, link in self._sockets(numbers):
            state, sent_bytes = _TCP_INFO.unpack(
                link.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _TCP_INFO.size)
            )
            if state == _ESTABLISHED and link.getsockname()[1] in self._ports:
                found[inode], number_of[inode] = sent_bytes, number
        self._sent_bytes = {inode: 0 for inode in self._sent_bytes if inode in found} | found
        older = sorted(list(self._sent_bytes)[:-kept_count], key=self._sent_bytes.__getitem__)
        unwanted = set(older[:-kept_count])
        for _, inode, link in self._sockets([number_of[inode] for inode in unwanted]):
            if inode in unwanted:  # The number may be another's by now.
                with suppress(OSError):
                    link.shutdown(socket.SHUT_RDWR)

    def _sockets(self, numbers: list[int]) -> Iterator[tuple[int, int, socket.socket]]:
        """Those of etcd's files that are TCP sockets: each one's number, its inode, and a handle to it."""
        for number in numbers:
            handle = _libc.syscall(_PIDFD_GETFD, self._process, number, 0)
            if handle < 0:
                if (code := ctypes.get_errno()) != errno.EBADF:  # That one has just been closed.
                    raise OSError(code, os.strerror(code))
                continue
            try:
                link = socket.socket(fileno=handle)
            except OSError:
                os.close(handle)
                continue
            with link:
                if link.family in (socket.AF_INET, socket.AF_INET6) and link.type == socket.SOCK_STREAM:
                    yield number, os.fstat(handle).st_ino, link


def _main(ports: str, *command: str) -> None:
    _, most_files = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))  # For what comes between two looks.
    etcd_pid = os.getpid()
    if doorkeeper_pid := os.fork():
        _libc.prctl(_PR_SET_PTRACER, ctypes.c_ulong(doorkeeper_pid), 0, 0, 0)  # Else only a parent may look.
        os.execv(command[0], command)
    try:
        _Doorkeeper(etcd_pid, [int(port) for port in ports.split(",")]).run()
    except (ProcessLookupError, FileNotFoundError):
        pass  # etcd has just ended.
    except OSError as error:
        sys.exit(f"bondchain cannot bound the connections to etcd: {error}")


if __name__ == "__main__":
    _main(*sys.argv[1:])
