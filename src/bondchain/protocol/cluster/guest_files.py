"""What the files that guests name may take of other machines' disks.

A file's name says its size, and whoever is ordered to copy it writes so many bytes before it can check them.
So each *piece of work* has an allowance: a checkpoint, the points of an attempt, a batch, or a checkpoint of
a batch. All the names that guests have ever given for it count, since a copy stays until its folder is dead.

An allowance is several times what the run's settings could need. A guest that passes it is not listened to.
"""

import math
from collections import Counter
from collections.abc import Iterable, Iterator, Mapping
from functools import cache
from typing import NamedTuple

from bondchain.mps.program import Program
from bondchain.protocol.cluster.backoff import Why
from bondchain.protocol.cluster.roster import IGNORE_FOR_S, Roster
from bondchain.protocol.files import size_of
from bondchain.protocol.ledger import AttemptPlan, Batch, Inputs, Participant
from bondchain.protocol.messages import RunReport
from bondchain.protocol.placement.memory import most_state_bytes
from bondchain.readout.request import FIDELITY_CHECKS, Request, reading_layers
from bondchain.results.members import Member, MemberList

SITE_IN_SHARD_BYTES = 2**12  # Beside its tensor.
SITE_IN_POINT_BYTES = 2**10  # Its bond, its errors, its probes and its cuts.
CLASSICAL_BIT_BYTES = 4  # On each site that holds it.
ANY_FILE_BYTES = 2**18  # For whatever else any file has.
LARGEST_RESULT_BYTES = 2**30  # 64 bytes for each of the numbers that a request may ask for.
SCHMIDT_VALUE_BYTES = 16
START_GROWTH = 64  # A start state may have bonds above the cap, and another basis may undo its blocks.
RESULTS_IN_BOOKMARK = 64  # Those of the groups of shots that are yet to be joined: see reference/members.py.
MOST_RUNGS = 64
MOST_TRIES = 8  # At one batch. It may be dealt again, and its file then has other timings.


class _Work(NamedTuple):
    """A piece of work, with its allowance."""

    kind: str
    serial: int  # Of its checkpoint, or else of the attempt.
    batch: Batch | None
    most_bytes: int
    most_files: int


class FileAllowance:
    """Of one run."""

    def __init__(self, inputs: Inputs, opened: tuple[Program, Request] | MemberList, roster: Roster) -> None:
        self._roster, self._max_bond = roster, inputs.truncation.max_bond
        self._start_bytes = sum(size_of(shard.file) for shard in inputs.start)
        self._listed = opened if isinstance(opened, MemberList) else None
        self._batch_bytes: dict[tuple[Batch, int], tuple[int, int]] = {}  # What `_bytes_of` has found.
        if not isinstance(opened, MemberList):
            program, request = opened
            self._site_count = program.site_count
            self._point_count = len(reading_layers(request, program.header))
            bit_count = len(program.header.wiring.measured_qubits) if program.is_dynamic else 0
            bits_bytes = program.site_count * bit_count * CLASSICAL_BIT_BYTES
            self._shards_bytes = self._state_bytes(program.site_count) + bits_bytes
            self._points_bytes = LARGEST_RESULT_BYTES + self._point_count * (
                ANY_FILE_BYTES + self._point_bytes(program.site_count, request)
            )
        self._named: dict[_Work, dict[str, str]] = {}  # The files of each, with the machine that named them.

    def check(self, plan: AttemptPlan, reports: Mapping[str, RunReport]) -> None:
        """Call it before anything is decided from these reports. It may have the roster forget machines."""
        roster, before, grown = self._roster, self._named, set[_Work]()
        self._named = {}
        for name in (name for name, participant in plan.participants.items() if participant.guest):
            for work, files in self._work_of(plan, plan.participants[name], reports.get(name)):
                named = self._named.setdefault(work, before.get(work, {}))
                for file in (file for file in files if file not in named):
                    named[file] = roster.machine_of(name)
                    grown.add(work)
        for work in grown:
            while liar := _liar(work, self._named[work]):
                self._named[work] = {file: by for file, by in self._named[work].items() if by != liar}
                roster.ignore(liar)
                roster.backoff.add(liar, Why.FALSE_NAME, IGNORE_FOR_S)

    def _work_of(
        self, plan: AttemptPlan, own: Participant, report: RunReport | None
    ) -> Iterator[tuple[_Work, Iterable[str]]]:
        """All that the leader would copy for this participant, with the files that it names for that."""
        serial = own.checkpoint_serial
        about_serial = report if report and report.checkpoint_serial == serial else None
        if self._listed is None:
            points = _Work("points", plan.attempt, None, self._points_bytes, 2 * self._point_count)
            yield points, (point.file for point in (report.points if report else ()))
            for pending in plan.pending_checkpoints:
                shards = _Work("shards", pending.serial, None, self._shards_bytes, 2 * self._site_count)
                written = report and report.about(pending.serial)
                yield shards, written.files if written else ()
        for batch in own.batches:
            results_bytes, begun_bytes = self._bytes_of(batch, len(plan.shots_apart))
            results = _Work("results", plan.attempt, batch, MOST_TRIES * results_bytes, MOST_TRIES)
            yield results, (each.file for each in (report.batches if report else ()) if each.batch == batch)
            begun = (
                each.file for each in (about_serial.begun if about_serial else ()) if each.batch == batch
            )
            yield _Work("begun", serial, batch, begun_bytes, MOST_TRIES), begun

    def _bytes_of(self, batch: Batch, apart_count: int) -> tuple[int, int]:
        """At most: of its results, and of a checkpoint in which all its members are under way."""
        assert self._listed is not None
        if (batch, apart_count) not in self._batch_bytes:
            results_bytes = states_bytes = ANY_FILE_BYTES
            state_bytes = cache(self._state_bytes)
            for member in self._listed.members[batch.first : batch.stop]:
                # The shots on either side of one that is set apart cannot all be joined.
                result_count = max(1, min(member.shot_count, 2 * RESULTS_IN_BOOKMARK * apart_count))
                results_bytes += result_count * self._result_bytes(member)
                rung_count = MOST_RUNGS if member.ladder else 1
                checks_bytes = rung_count * FIDELITY_CHECKS * SITE_IN_POINT_BYTES * member.site_count
                states_bytes += state_bytes(member.site_count) + checks_bytes
            self._batch_bytes[batch, apart_count] = (
                results_bytes,
                states_bytes + RESULTS_IN_BOOKMARK * results_bytes,
            )
        return self._batch_bytes[batch, apart_count]

    def _state_bytes(self, site_count: int) -> int:
        """Only from |0...0> are the bonds near the ends of the chain sure to be narrow."""
        at_cap_bytes = site_count * 32 * self._max_bond**2
        tensors_bytes = at_cap_bytes if self._start_bytes else most_state_bytes(site_count, self._max_bond)
        beside_bytes = ANY_FILE_BYTES + site_count * SITE_IN_SHARD_BYTES + START_GROWTH * self._start_bytes
        return 2 * tensors_bytes + beside_bytes

    def _point_bytes(self, site_count: int, request: Request) -> int:
        """Beside the values that were asked for."""
        widest = self._widest_bond(site_count)
        return site_count * SITE_IN_POINT_BYTES + len(request.spectra) * widest * SCHMIDT_VALUE_BYTES

    def _result_bytes(self, member: Member) -> int:
        values_bytes = (member.result_share + member.sample_share) * LARGEST_RESULT_BYTES
        rung_count = MOST_RUNGS if member.ladder else 1
        return int(values_bytes) + ANY_FILE_BYTES + rung_count * member.site_count * SITE_IN_SHARD_BYTES

    def _widest_bond(self, site_count: int) -> int:
        return min(self._max_bond, 1 << min(site_count // 2, 31)) + math.isqrt(
            START_GROWTH * self._start_bytes
        )


def _liar(work: _Work, named: Mapping[str, str]) -> str | None:
    """If these files are beyond the allowance, the machine that has named most of them."""
    sizes_bytes = Counter[str]()
    for file, machine in named.items():
        sizes_bytes[machine] += size_of(file)
    for taken, most in (sizes_bytes, work.most_bytes), (Counter(named.values()), work.most_files):
        if taken.total() > most:
            return taken.most_common(1)[0][0]
    return None
