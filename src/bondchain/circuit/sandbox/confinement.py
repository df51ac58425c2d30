"""Keeps the process that parses an upload away from the cluster's keys and from other users' files.

A filter takes away the calls that reach other processes and the network (system_calls.py). Files are taken
away by Landlock (`man 7 landlock`), which needs no privilege and costs nothing. Where the kernel lacks it,
the filter takes them away too, and a broker opens the same few that Landlock would allow (broker.py).
journal/sharing/parser-without-landlock.md says why the broker is not used everywhere.
"""

import ctypes
import errno
import os
import struct
import sys
import tempfile
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

from bondchain.circuit.sandbox.broker import start_broker
from bondchain.circuit.sandbox.system_calls import INSTRUCTION, filter_for_this_process

_CREATE_RULESET, _ADD_RULE, _RESTRICT_SELF = 444, 445, 446  # System calls, the same on every processor.
_ASK_VERSION, _RULE_PATH_BENEATH, _PR_SET_NO_NEW_PRIVS = 1, 1, 38
_PR_SET_SECCOMP, _SECCOMP_MODE_FILTER = 22, 2
_WRITE_FILE, _READ_FILE, _READ_FOLDER = 1 << 1, 1 << 2, 1 << 3
_REMOVE_FILE, _MAKE_FILE, _TRUNCATE = 1 << 5, 1 << 8, 1 << 14
# Python's modules come from sys.path. These are for native libraries, and for asking how much memory is left.
_LIBRARY_PATHS = "/lib", "/lib64", "/usr/lib", "/usr/lib64", "/usr/local/lib", "/etc/ld.so.cache"
_PROCESS_PATHS = "/proc/self", "/proc/meminfo", "/proc/cpuinfo", "/proc/stat"
_SYSTEM_PATHS = *_LIBRARY_PATHS, *_PROCESS_PATHS, "/dev/urandom", "/sys/fs/cgroup", "/sys/devices/system/cpu"
_KEY_SUFFIXES = ".key", ".pem", ".token"  # Of the secrets in config/keys.py.

_libc = ctypes.CDLL(None, use_errno=True)


class Unconfined(Exception):
    """This host cannot keep a process from the keys."""

    def __str__(self) -> str:
        return f"a host of the cluster has {self.args[0]}, so it cannot keep uploads from its keys"


def landlock_version() -> int:
    """0 if this kernel has none."""
    return max(0, int(_libc.syscall(_CREATE_RULESET, None, ctypes.c_size_t(0), _ASK_VERSION)))


def confine_to(folder: Path | None, keys_dir: bytes = b"") -> None:
    """From now on this thread can read and write plain files in `folder`, read our code, and nothing else.

    It cannot make links, through which its parent could be led to read a secret for it.
    Raises Unconfined, also if a key in `keys_dir` can still be read. The process can then go on, if it trusts
    its input.
    """
    keys = _keys_in(keys_dir)
    _checked(_libc.prctl(_PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0))
    if folder:
        tempfile.tempdir = str(folder)  # Importing Qiskit makes a temporary file.
    version = landlock_version()
    instructions = filter_for_this_process(has_broker=not version)
    if version:
        _restrict_files(folder, version)
    elif instructions:
        start_broker(_readable_paths(), folder)
    has_filter = bool(instructions) and _install_filter(instructions)
    if not (version or has_filter):
        raise Unconfined("neither Landlock nor seccomp")
    if any(map(_can_open, keys)):
        raise Unconfined("its keys among Python's packages or the system's libraries")


def _keys_in(keys_dir: bytes) -> list[Path]:
    with suppress(OSError):
        paths = Path(os.fsdecode(keys_dir)).iterdir() if keys_dir else ()
        return [path for path in paths if path.suffix in _KEY_SUFFIXES]
    return []


def _can_open(path: Path) -> bool:
    with suppress(OSError):
        os.close(os.open(path, os.O_RDONLY | os.O_NONBLOCK))
        return True
    return False


def _readable_paths() -> Iterator[Path]:
    """Only code is wanted of `sys.path`, which may also name a folder that has a cluster's keys in it."""
    libraries = Path(sys.prefix, "lib"), Path(sys.base_prefix, "lib")
    yield from (Path(__file__).parents[2], *libraries, Path(os.devnull), *map(Path, _SYSTEM_PATHS))
    for path in map(Path, filter(None, sys.path)):
        if not any(map(path.is_relative_to, libraries)):
            is_for_installed_packages = any(path.glob("*.dist-info"))
            yield from (
                [path] if is_for_installed_packages else (each.parent for each in path.glob("*/__init__.py"))
            )


def _install_filter(instructions: bytes) -> bool:
    """Says whether the kernel has taken it."""
    buffer = ctypes.create_string_buffer(instructions)
    program = struct.pack("HP", len(instructions) // INSTRUCTION.size, ctypes.addressof(buffer))
    result = _libc.prctl(_PR_SET_SECCOMP, _SECCOMP_MODE_FILTER, program, 0, 0)
    if ctypes.get_errno() != errno.EINVAL:  # That is the answer of a kernel without seccomp.
        _checked(result)
    return not result


def _restrict_files(folder: Path | None, version: int) -> None:
    file_rights = 2 ** {1: 13, 2: 14}.get(version, 15) - 1  # All that this version knows of.
    tcp_rights, signal_scopes = 0b11 * (version >= 4), 0b11 * (version >= 6)
    denied = struct.pack("3Q", file_rights, tcp_rights, signal_scopes)
    rules = _checked(_libc.syscall(_CREATE_RULESET, denied, ctypes.c_size_t(len(denied)), 0))

    def allow(path: Path, rights: int) -> None:
        handle = os.open(path, os.O_PATH)
        rule = struct.pack("=Qi", (rights | _READ_FOLDER * path.is_dir()) & file_rights, handle)
        _checked(_libc.syscall(_ADD_RULE, rules, _RULE_PATH_BENEATH, rule, 0))
        os.close(handle)

    for path in _readable_paths():
        with suppress(FileNotFoundError, PermissionError, NotADirectoryError):
            allow(path, _READ_FILE)
    allow(Path(os.devnull), _READ_FILE | _WRITE_FILE)
    if folder:
        allow(folder, _READ_FILE | _WRITE_FILE | _MAKE_FILE | _REMOVE_FILE | _TRUNCATE)
    _checked(_libc.syscall(_RESTRICT_SELF, rules, 0))
    os.close(rules)


def _checked(result: int) -> int:
    if result < 0:
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))
    return result
