"""The files of a machine: how they are named, and an index of their names.

    r7/input/<digest>-<size>.program         what was submitted; kept on two machines
    r7/work/<digest>-<size>.program          a working copy, on each machine that computes
    r7/checkpoint-12/<digest>-<size>.npz     a shard
    r7/begun-12/<digest>-<size>.begun        a batch of a list, as far as it had got at checkpoint 12
    r7/points/<digest>-<size>.3.point        what attempt 3 read at one layer
    identity/...                             the folder's marks: see cluster/disks.py
    DRAINED                                  the disk may be wiped: see leader/drains.py

A job's first run has the job's id, r7. A further one, such as r7_64, has its own checkpoints and points, and
shares the inputs and working copies of the first.

A name says what the bytes must be, so a file can be checked by itself and never changes. Folders are deleted
whole, and only once the store says that they will never be needed again, so an order to delete does no harm
however late it is carried out. The same goes for a point that an attempt wrote but never saved: its name has
the attempt's number, so no later one can be taken for it.

A machine that has the same bytes under another name copies them from there: see `sharing_key`.
"""

import re
from collections.abc import Collection, Iterable

from msgspec import UNSET, Struct, UnsetType

from bondchain.schemas.shards import content_of, is_old_name, suffix_of

PARTIAL = ".part"  # The suffix of a file that is still being written.
DAMAGED = ".damaged"  # Added to the name of a file with wrong bytes. It shows that this copy is lost.
UNREADABLE = ".unreadable"  # Added to the name of a file that the disk has failed to read. It is no copy.
MARKS = "identity"  # The folder of the marks.
PROGRESS = f"{MARKS}/progress-"  # How the folders of those in cluster/lineage.py begin.
FRESH = f"{MARKS}/fresh-"  # How the folders of the marks that are renewed begin: see cluster/disks.py.
DRAINED = "DRAINED"  # That file is in no listing: an inventory tells of it by itself.
PARALLEL_TRANSFERS = 4  # How many files a machine fetches at once.
PARALLEL_GUEST_TRANSFERS = 2  # Of those. A guest can make a copy take for ever.

# A name comes from another machine and is joined to a path, so nothing but these forms may reach a disk.
FOLDER = re.compile(r"\w{1,200}/[\w-]{1,200}", re.ASCII)
CONTENT = re.compile(r"([0-9a-f]{32}){1,2}-\d{1,15}(\.\d{1,9})?\.[a-z]{1,16}", re.ASCII)
WHOLE_NAME = re.compile(f"{FOLDER.pattern}/{CONTENT.pattern}", re.ASCII)
# Whatever a machine lists: also files that are being written, and those that are set aside.
NAME = re.compile(
    rf"{WHOLE_NAME.pattern}(\{UNREADABLE}|\{DAMAGED})?|{FOLDER.pattern}/[0-9a-f]+\{PARTIAL}", re.ASCII
)


class FetchError(OSError):
    """The other machine did not deliver. It says nothing about this machine's disk."""


def sharing_key(name: str) -> str:
    """Files with the same key hold the same bytes, so any of them can stand in for another.

    Jobs share only programs and requests, which a coordinator has named from their bytes. A node can claim to
    have written any other content, and would then be sent another job's file as if it were its own.
    A name of release 0.1 is trusted only for its own run, as its digest can be forged (schemas/shards.py).
    """
    if is_old_name(name):
        return f"{run_of(name)}/{content_of(name)}"
    if name.endswith((".program", ".request")):
        return content_of(name)
    return f"{job_of(run_of(name))}/{content_of(name)}"


def is_sound(listed: str) -> bool:
    """Of a name that a machine lists: the file is whole, and nothing is known against it."""
    return not listed.endswith((PARTIAL, UNREADABLE, DAMAGED))


def folder_of(name: str) -> str:
    return name.rpartition("/")[0]


def run_of(name: str) -> str:
    """The first part of a name: a run's id, or the folder of a coordinator's uploads."""
    return name.partition("/")[0]


def job_of(run: str) -> str:
    return run.partition("_")[0]


def job_number(run: str) -> int:
    """7 for r7 and for r7_64. 0 for a folder that is no run's."""
    job = job_of(run)
    return int(job[1:]) if job[:1] == "r" and job[1:].isdecimal() and len(job) <= 10 else 0


def store_mark_folder(store_id: str) -> str:
    return f"{MARKS}/store-{store_id}"


def size_of(name: str) -> int:
    return int(name.rpartition("-")[2].partition(".")[0])


def attempt_of(name: str) -> int | None:
    """The attempt that wrote a point or a batch. None for any other file, and for those of release 0.1."""
    match content_of(name).split("."):
        case [_, attempt, _] if attempt.isdecimal():
            return int(attempt)
    return None


def input_name(run: str, content: str) -> str:
    return f"{job_of(run)}/input/{content}"


def is_input(name: str) -> bool:
    return name == input_name(run_of(name), content_of(name))


def work_name(run: str, content: str) -> str:
    return f"{job_of(run)}/work/{content}"


def begun_folder(run: str, serial: int) -> str:
    return f"{run}/begun-{serial}"


def checkpoint_folder(run: str, serial: int) -> str:
    return f"{run}/checkpoint-{serial}"


def points_folder(run: str) -> str:
    return f"{run}/points"


def could_be_written(name: str, folder: str, suffix: str) -> bool:
    """Is this a name that a node could have got by writing a file with this suffix to this folder?"""
    is_in_place = folder_of(name) == folder and suffix_of(name) == suffix
    return is_in_place and WHOLE_NAME.fullmatch(name) is not None


class Transfer(Struct, frozen=True):
    """Hold the file `name`. If it is not there yet, copy it from `origin`."""

    name: str
    origin: str
    address: str | None  # Of the file server that has `origin`; None for this machine.
    is_from_guest: bool = False
    must_read: bool | UnsetType = UNSET  # Even if it is there: see `Replicator.check`.
    permit: str = ""  # To show to the file server: see permits.py.


class Listing:
    """The names of one machine's files, indexed so that no question about them takes longer as they pile up.

    A file keeper has one for its disk, and the leader has a copy of each file keeper's.
    """

    def __init__(self, names: Iterable[str] = ()) -> None:
        self._by_run: dict[str, set[str]] = {}
        self._by_content: dict[str, list[str]] = {}
        self.count = 0
        for name in names:
            self.add(name)

    def __contains__(self, name: str) -> bool:
        return name in self._by_run.get(run_of(name), ())

    def add(self, name: str) -> None:
        names = self._by_run.setdefault(run_of(name), set())
        if name not in names:
            names.add(name)
            self.count += 1
            self._by_content.setdefault(sharing_key(name), []).append(name)

    def discard(self, name: str) -> None:
        if name not in self:
            return
        run, content = run_of(name), sharing_key(name)
        self.count -= 1
        self._by_run[run].remove(name)
        self._by_content[content].remove(name)
        if not self._by_run[run]:
            del self._by_run[run]
        if not self._by_content[content]:
            del self._by_content[content]

    def runs(self) -> Collection[str]:
        return self._by_run.keys()

    def of_run(self, run: str) -> Collection[str]:
        return self._by_run.get(run, ())

    def has_content(self, name: str) -> bool:
        """Is there a file here, under any name, that holds the same bytes as `name`?"""
        return sharing_key(name) in self._by_content

    def name_for(self, name: str) -> str:
        """A file here with the same content as `name`: itself if possible, or else one of the same run."""
        likely = name, input_name(run_of(name), content_of(name))
        return next((each for each in likely if each in self), self._by_content[sharing_key(name)][0])
