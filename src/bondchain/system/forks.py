"""Letting a program fork while a thread of ours works in the background.

The child has only the thread that forked. Any lock that another held stays locked, and any module that
another was importing stays half made. Libraries import lazily too, so importing ahead would not be enough.
"""

import _imp
import functools
import os
import sys
import threading
import time
import traceback
from collections.abc import Iterator
from contextlib import contextmanager

LONGEST_WAIT_S = 30.0  # An import may itself be waiting for the thread that forks.
# Their code holds locks of the whole process. That of threadpoolctl is the dynamic loader's.
_LOCKING_MODULES = {"importlib._bootstrap", "_frozen_importlib", "tempfile", "threadpoolctl"}

_working: set[int] = set()  # These two hold threads, by their identifiers.
_forking: set[int] = set()


@contextmanager
def in_background() -> Iterator[None]:
    """Meanwhile, a fork by another thread waits for a moment at which this one can be left behind."""
    _working.add(own := threading.get_ident())
    try:
        yield
    finally:
        _working.discard(own)


def _holds_a_lock(thread: int) -> bool:
    top = sys._current_frames().get(thread)
    frames = traceback.walk_stack(top) if top else ()
    return any(frame.f_globals.get("__name__") in _LOCKING_MODULES for frame, _ in frames)


def _before_fork() -> None:
    """It ends with the interpreter's import lock, so that no import begins before the fork."""
    if not (others := _working - {threading.get_ident()}):
        return
    deadline_s = time.monotonic() + LONGEST_WAIT_S
    while True:
        _imp.acquire_lock()
        _forking.add(threading.get_ident())
        if not any(map(_holds_a_lock, others)) or time.monotonic() > deadline_s:
            return
        _let_imports_begin()
        time.sleep(0.002)


def _let_imports_begin() -> None:
    if threading.get_ident() in _forking:
        _forking.remove(threading.get_ident())
        _imp.release_lock()


def _in_child() -> None:
    if threading.get_ident() in _forking and sys.version_info < (3, 12):
        _unlock_cached_properties()
    _working.intersection_update({threading.get_ident()})
    _let_imports_begin()


def _unlock_cached_properties() -> None:
    """In Python 3.11 each has one lock for all instances, which is held while a value is computed."""
    kinds, seen = [object], set[int]()
    while kinds:
        if id(kind := kinds.pop()) not in seen:
            seen.add(id(kind))
            kinds += type.__subclasses__(kind)
            for each in vars(kind).values():
                if type(each) is functools.cached_property:
                    vars(each)["lock"] = threading.RLock()


os.register_at_fork(before=_before_fork, after_in_parent=_let_imports_begin, after_in_child=_in_child)
