"""The files of a machine: how they are named, and an index of their names.

    RUN/input/<digest>-<size>.program                what was submitted; kept on two machines
    RUN/work/<digest>-<size>.program                 a working copy, on each machine that computes
    RUN/checkpoint-12-TAG-LINEAGE-layer-80/<digest>-<size>.npz       a shard of checkpoint 12, at layer 80
    RUN/begun-12-TAG/<digest>-<size>.LABEL.begun     a batch of a list, as it was at checkpoint 12
    RUN/points/<digest>-<size>.3.TAG.LABEL.point     what attempt 3 read at one layer
    identity/...                                     the folder's marks: see cluster/disks.py
    DRAINED                                          the disk may be wiped: see leader/drains.py
    trash/...                                        what was deleted or pruned: see runtime/trash.py

RUN is a run's full id. TAG is that of the term which named the checkpoint or began the attempt (names.py).
LINEAGE and the `Label` say enough of the work for another store to adopt it (cluster/leftovers.py). Earlier
releases' names lack them, and one with the empty tag has no layer either. Each run has its own checkpoints
and points, but a job's further runs share the inputs and working copies of its first.

A name says what the bytes must be, so a file can be checked by itself and never changes.
cluster/unneeded.py says which files may be erased.

A machine that has the same bytes under another name copies them from there: see `sharing_key`.
"""

import re
from collections.abc import Collection, Iterable
from functools import lru_cache
from typing import NamedTuple

from msgspec import UNSET, Struct, UnsetType

from bondchain.protocol.names import TAG, job_of, tagged
from bondchain.schemas.shards import content_of, is_old_name

PARTIAL = ".part"  # The suffix of a file that is still being written.
DAMAGED = ".damaged"  # Added to the name of a file that gave wrong bytes. This copy then counts as lost.
UNREADABLE = ".unreadable"  # Added to the name of a file that the disk has failed to read. It is no copy.
MARKS = "identity"  # The folder of the marks.
FRESH = f"{MARKS}/fresh-"  # How the folders of the marks that are renewed begin: see cluster/disks.py.
FORMATTED = f"{MARKS}/formatted"  # The folder of the mark of `bondchain format`.
# What that command writes. A leader gives a longer, random mark to a folder that an earlier release has used.
FORMAT_TEXT = b"formatted"
LASTING_MARKS = (
    f"{MARKS}/store-",
    f"{MARKS}/machine-",
)  # How the folders of those that tell disks apart begin.
DRAINED = "DRAINED"  # That file is in no listing: an inventory tells of it by itself.
TRASH = "trash"  # Its files are in no listing. An inventory tells only which jobs it has.
FEW_FILES = 8  # Of one run on one machine.
PARALLEL_TRANSFERS = 4  # How many files a machine fetches at once.
PARALLEL_GUEST_TRANSFERS = 2  # Of those. A guest can make a copy take for ever.

# A name comes from another machine and is joined to a path, so nothing but these forms may reach a disk.
FOLDER = re.compile(r"\w[\w-]{0,199}/[\w-]{1,200}", re.ASCII)
_LINEAGE = "[0-9a-f]{12}"
_LABEL = rf"\.({_LINEAGE})((?:_\d{{1,18}}){{2,4}})"
CONTENT = re.compile(
    rf"([0-9a-f]{{32}}){{1,2}}-\d{{1,15}}(\.\d{{1,9}}(\.{TAG})?)?({_LABEL})?\.[a-z]{{1,16}}", re.ASCII
)
WHOLE_NAME = re.compile(f"{FOLDER.pattern}/{CONTENT.pattern}", re.ASCII)
# Whatever a machine lists: also files that are being written, and those that are set aside.
NAME = re.compile(
    rf"{WHOLE_NAME.pattern}(\{UNREADABLE}|\{DAMAGED})?|{FOLDER.pattern}/[0-9a-f]+\{PARTIAL}", re.ASCII
)
_CHECKPOINT = re.compile(
    rf"[^/]+/(checkpoint|begun)-(\d{{1,19}})(?:-({TAG})(?:-({_LINEAGE}))?(?:-layer-(\d{{1,19}}))?)?", re.ASCII
)
_POINT = re.compile(
    rf"[^/]+/points/[^/.]+\.(\d{{1,9}})(?:\.({TAG}))?(?:{_LABEL})?\.(?:point|batch)", re.ASCII
)
_LABELLED = re.compile(rf"{_LABEL}\.(point|batch|begun)\Z", re.ASCII)


class FetchError(OSError):
    """The other machine did not deliver. It says nothing about this machine's disk."""


@lru_cache(4096)  # The leader asks several times at each tick for each shard of a pending checkpoint.
def sharing_key(name: str) -> str:
    """Files with the same key hold the same bytes, so any of them can stand in for another.

    Jobs share only programs and requests, which a coordinator has named from their bytes. A node can claim to
    have written any other content, and would then be sent another job's file as if it were its own.
    A name of release 0.1 is trusted only for its own run, as its digest can be forged (schemas/shards.py).
    Most kept files are points. Their keys are spelled as their names, so that the leader holds one string.
    """
    if is_old_name(name):
        return f"{run_of(name)}/{content_of(name)}"
    if name.endswith((".program", ".request")):
        return content_of(name)
    return f"{job_of(run_of(name))}/points/{content_of(name)}"


def is_sound(listed: str) -> bool:
    """Of a name that a machine lists: the file is whole, and nothing is known against it."""
    return not listed.endswith((PARTIAL, UNREADABLE, DAMAGED))


def folder_of(name: str) -> str:
    return name.rpartition("/")[0]


def run_of(name: str) -> str:
    """The first part of a name: a run's id, or the folder of a coordinator's uploads."""
    return name.partition("/")[0]


def store_mark_folder(store_id: str) -> str:
    return f"{MARKS}/store-{store_id}"


def trash_label(job: str, pruner: str) -> str:
    """The leader knows an entry of a trash by its job, and by the tag of any term that pruned it."""
    return f"{job}.{pruner}" if pruner else job


def is_formatted(marks: Iterable[str]) -> bool:
    """Is the folder with these marks known to be a real disk? See cluster/disks.py."""
    return any(mark.startswith((FORMATTED, store_mark_folder(""))) for mark in marks)


def is_vouched_for(marks: Iterable[str]) -> bool:
    """Has the operator formatted it? An earlier release may have put its marks on a bare mount point."""
    return any(mark.startswith(FORMATTED) and f"-{len(FORMAT_TEXT)}.mark" in mark for mark in marks)


def unsynced_name(name: str) -> str:
    """What a large shard is called while it waits for its disk. It is served meanwhile."""
    return f"{folder_of(name)}/{content_of(name).partition('-')[0]}{PARTIAL}"


def size_of(name: str) -> int:
    return int(name.rpartition("-")[2].partition(".")[0])


def attempt_of(name: str) -> tuple[int, str] | None:
    """The number and tag of the attempt that wrote a point or a batch.

    None for any other file, and for those of release 0.1.
    """
    found = _POINT.fullmatch(name)
    return (int(found[1]), found[2] or "") if found else None


def input_name(run: str, content: str) -> str:
    return f"{job_of(run)}/input/{content}"


def is_input(name: str) -> bool:
    return name == input_name(run_of(name), content_of(name))


def work_name(run: str, content: str) -> str:
    return f"{job_of(run)}/work/{content}"


def working_copy_of(name: str) -> str:
    return work_name(run_of(name), content_of(name))


def begun_folder(run: str, serial: int, tag: str) -> str:
    return tagged(f"{run}/begun-{serial}", tag)


def checkpoint_folder(run: str, serial: int, tag: str, layer: int, lineage: str = "") -> str:
    folder = f"{run}/checkpoint-{serial}"
    return f"{folder}-{tagged(tag, lineage)}-layer-{layer}" if tag else folder


def points_folder(run: str) -> str:
    return f"{run}/points"


class Label(NamedTuple):
    """The end of a name, which says all that the ledger notes of the file. Its numbers are

    of a point                   its layer, and 1 if it is final or else 0
    of several points            the same of the last, and how many there are
    of a batch                   its first member, its stop, and the gates that it has left out
    of a batch that is begun     its first member, its stop, the members that are done, and the gates
    """

    kind: str  # "point", "batch" or "begun".
    lineage: str  # Empty for an attempt that an earlier release began. Then the name has only the kind.
    numbers: tuple[int, ...]

    @property
    def suffix(self) -> str:
        label = "_".join([self.lineage, *map(str, self.numbers)])
        return f".{label}.{self.kind}" if self.lineage else f".{self.kind}"

    @property
    def point_count(self) -> int:
        return self.numbers[2] if len(self.numbers) > 2 else 1

    @classmethod
    def parse(cls, name: str) -> "Label | None":
        if (found := _LABELLED.search(name)) is None:
            return None
        label = cls(found[3], found[1], tuple(map(int, found[2].split("_")[1:])))
        lengths = {"point": (2, 3), "batch": (3,), "begun": (4,)}[label.kind]
        return label if len(label.numbers) in lengths else None


def point_suffix(attempt: int, tag: str, label: Label) -> str:
    """Also that of a batch."""
    return f".{attempt}.{tag}{label.suffix}" if tag else f".{attempt}{label.suffix}"


class CheckpointName(NamedTuple):
    """What the name of a checkpoint's folder says."""

    kind: str  # "checkpoint" for one of sites, and "begun" for one of batches.
    serial: int
    tag: str
    layer: int | None
    lineage: str

    @classmethod
    def parse(cls, path: str) -> "CheckpointName | None":
        """None for any other folder, and for a file."""
        if (found := _CHECKPOINT.fullmatch(path)) is None:
            return None
        kind, serial, tag, lineage, layer = found.groups("")
        return cls(kind, int(serial), tag, int(layer) if layer else None, lineage)


def is_of_checkpoint(name: str, run: str, kind: str, serial: int, suffix: str) -> bool:
    """Is this a name that a node could have got by writing a file with this suffix for such a checkpoint?"""
    folder = CheckpointName.parse(folder_of(name))
    is_in_place = folder is not None and (run_of(name), folder.kind, folder.serial) == (run, kind, serial)
    return is_in_place and name.endswith(suffix) and WHOLE_NAME.fullmatch(name) is not None


def is_of_attempt(name: str, run: str, attempt: int, kind: str) -> bool:
    """Likewise, by writing a point or a batch in this attempt."""
    writer = attempt_of(name)
    is_in_place = writer is not None and (run_of(name), writer[0]) == (run, attempt)
    return is_in_place and name.endswith(f".{kind}") and WHOLE_NAME.fullmatch(name) is not None


class Transfer(Struct, frozen=True):
    """Hold the file `name`. If it is not there yet, copy it from `origin`."""

    name: str
    origin: str
    address: str | None  # Of the file server that has `origin`; None for this machine.
    is_from_guest: bool = False
    must_read: bool | UnsetType = UNSET  # Even if it is there: see `Replicator.check`.
    permit: str = ""  # To show to the file server: see permits.py.
    must_summarise: bool | UnsetType = UNSET  # A file that the ledger does not name: see leader/adoption.py.


class Listing:
    """The names of one machine's files, indexed so that no question about them takes longer as they pile up.

    A file keeper has one for its disk, and the leader has a copy of each file keeper's. Most runs have few
    files, and most contents one name, so those take the least room: a tuple, and the name itself.
    """

    def __init__(self, names: Iterable[str] = (), strings: dict[str, str] | None = None) -> None:
        """Listings that are given the same `strings` hold each name only once between them."""
        self._by_run: dict[str, tuple[str, ...] | set[str]] = {}
        self._by_content: dict[str, str | list[str]] = {}
        self._strings, self.count = strings, 0
        for name in names:
            self.add(name)

    def __contains__(self, name: str) -> bool:
        return name in self._by_run.get(run_of(name), ())

    def shared(self, string: str) -> str:
        return string if self._strings is None else self._strings.setdefault(string, string)

    def add(self, name: str) -> None:
        if name in (names := self._by_run.get(run := run_of(name), ())):
            return
        name, content = self.shared(name), self.shared(sharing_key(name))
        self.count += 1
        if isinstance(names, set):
            names.add(name)
        else:
            self._by_run[self.shared(run)] = (*names, name) if len(names) < FEW_FILES else {*names, name}
        if isinstance(alike := self._by_content.get(content), list):
            alike.append(name)
        else:
            self._by_content[content] = name if alike is None else [alike, name]

    def discard(self, name: str) -> None:
        if name not in self:
            return
        run, content, unused = run_of(name), sharing_key(name), [name]
        self.count -= 1
        if len(names := self._by_run[run]) == 1:
            del self._by_run[run]
            unused.append(run)
        elif isinstance(names, set):
            names.remove(name)
        else:
            self._by_run[run] = tuple(each for each in names if each != name)
        if isinstance(alike := self._by_content[content], list) and len(alike) > 1:
            alike.remove(name)
        else:
            del self._by_content[content]
            unused.append(content)
        if self._strings:  # Other listings may still hold some of these, unshared.
            for string in unused:
                self._strings.pop(string, None)

    def runs(self) -> Collection[str]:
        return self._by_run.keys()

    def of_run(self, run: str) -> Collection[str]:
        return self._by_run.get(run, ())

    def sharing_keys(self) -> Collection[str]:
        return self._by_content.keys()

    def has_content(self, name: str) -> bool:
        """Is there a file here, under any name, that holds the same bytes as `name`?"""
        return sharing_key(name) in self._by_content

    def name_for(self, name: str) -> str:
        """A file here with the same content as `name`: itself if possible, or else one of the same run."""
        likely = name, input_name(run_of(name), content_of(name))
        alike = self._by_content[sharing_key(name)]
        return next((each for each in likely if each in self), alike if isinstance(alike, str) else alike[0])
