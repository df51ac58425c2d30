"""Giving a program to each point of a sweep that has been set apart.

In a batch, a point is only its angles, and its worker compiles it. A run's nodes, its leader and whoever
fetches its result must all read the same program, whatever their processors and releases. So the leader has
the point compiled once, as at a submission, and saves that program among the job's inputs.
"""

from msgspec.structs import replace

from bondchain.protocol.cluster.giving_up import take_back
from bondchain.protocol.cluster.machines import FileCopy
from bondchain.protocol.cluster.replication import Replicator
from bondchain.protocol.cluster.roster import Roster
from bondchain.protocol.drafts import JobDraft
from bondchain.protocol.effects import Emit
from bondchain.protocol.files import input_name
from bondchain.protocol.leader.adopted_shots import with_compiled
from bondchain.protocol.leader.binding import arithmetic_of
from bondchain.protocol.leader.reads import BackgroundRead
from bondchain.protocol.ledger import GivenUp
from bondchain.protocol.tasks import CompilePoint
from bondchain.results.members import PointProgram, ShotApart

COMPILE_AGAIN_AFTER_S = 30.0  # A file that is still not saved may have been lost before it was copied.
CANNOT_BE_MADE_AGAIN = (
    "every copy of the compiled circuit of point {} is gone, and this coordinator compiles it differently; "
    "submit the job under a new key"
)


class PointPrograms:
    """One for each JobController. It compiles one point at a time."""

    def __init__(self, roster: Roster, replicator: Replicator, emit: Emit) -> None:
        self._roster, self._replicator = roster, replicator
        self._compiling = BackgroundRead(roster.clock, emit)
        self._unsaved: dict[int, PointProgram] = {}  # By member. They are on this machine's disk.
        self._compiled_s = 0.0

    def provide(self, draft: JobDraft) -> None:
        """See to the first point that lacks a saved program."""
        first, roster = draft.runs[0], self._roster
        if not (point := next(iter(points_without_program(draft)), None)):
            return
        program = self._unsaved.get(point.member)
        if program is None or roster.clock.waited_s(self._compiled_s) > COMPILE_AGAIN_AFTER_S:
            self._compile(draft, point)
        if program and point.program and program.content != point.program.content:
            draft.end("failed", CANNOT_BE_MADE_AGAIN.format(point.member))
        elif program:
            name = input_name(first.run.id, program.content)
            if holders := self._replicator.secure(name, point.member, FileCopy(roster.own_machine, name)):
                if point.program:
                    take_back(first, GivenUp(inputs=(name,)), {name: holders}, roster)
                else:
                    _note_program(draft, replace(point, program=program), roster)
                    first.save({name: holders})
                del self._unsaved[point.member]

    def finish(self, task: CompilePoint, result: PointProgram) -> None:
        if self._compiling.finish(task, result):
            self._unsaved[task.number], self._compiled_s = result, self._roster.clock.now_s

    def _compile(self, draft: JobDraft, point: ShotApart) -> None:
        job, names = draft.entry, draft.entry.program_and_request
        are_here = [self._replicator.bring(name, self._roster.own_machine) for name in names]
        if all(are_here) and self._compiling.may_begin:
            arithmetic = arithmetic_of(job, draft.runs[0].run) or ""
            self._compiling.begin(CompilePoint(names, point.member, arithmetic, run=job.id))


def points_without_program(draft: JobDraft) -> list[ShotApart]:
    """They have had none yet, or every copy is lost."""
    first = draft.runs[0]
    outline, copies = first.run.spec.outline, first.saved.copies

    def is_saved(program: PointProgram | None) -> bool:
        return program is not None and input_name(first.run.id, program.content) in copies

    apart = outline.shots_apart if outline else ()
    return [each for each in apart if each.is_point and not is_saved(each.program)]


def _note_program(draft: JobDraft, point: ShotApart, roster: Roster) -> None:
    """In the first run's outline, which the job takes over in the same commit."""
    first = draft.runs[0]
    spec = first.run.spec
    assert spec.outline is not None
    apart = with_compiled(point, first.run, roster)
    first.update(spec=replace(spec, outline=replace(spec.outline, shots_apart=apart)))
