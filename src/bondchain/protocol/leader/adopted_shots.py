"""Another store's batches may leave out shots that it has set apart. To adopt those, a list does the same."""

from collections.abc import Iterable

from msgspec.structs import replace

from bondchain.protocol.cluster.leftovers import lineage_in, lineage_of
from bondchain.protocol.cluster.roster import Roster
from bondchain.protocol.drafts import Draft
from bondchain.protocol.ledger import Run
from bondchain.results.members import ShotApart


def set_apart(draft: Draft, shots: Iterable[ShotApart], roster: Roster) -> None:
    """Their runs get the other store's numbers, as far as the disks show those, and so can adopt its work."""
    run, outline = draft.run, draft.run.spec.outline
    assert outline is not None
    waiting, ordered = {_lineage_of_shot(run, each): each for each in shots}, list(outline.shots_apart)
    while waiting:
        theirs = _lineages_at(len(ordered), run, roster)
        ordered.append(waiting.pop(min(theirs & waiting.keys(), default=next(iter(waiting)))))
    draft.update(spec=replace(run.spec, outline=replace(outline, shots_apart=tuple(ordered))), plan=None)


def with_compiled(point: ShotApart, run: Run, roster: Roster) -> tuple[ShotApart, ...]:
    """The shots that the list has set apart, now that this point has its program.

    Only that gives the point a lineage. Points that await theirs have no runs yet, so it can trade places
    with one: for the other store's number, or else for one that the other store's runs do not have.
    """
    assert run.spec.outline is not None
    apart, lineage = list(run.spec.outline.shots_apart), _lineage_of_shot(run, point)
    theirs = {at: _lineages_at(at, run, roster) for at, each in enumerate(apart) if each.awaits_program}
    own = next(at for at in theirs if apart[at].member == point.member)
    best = min(theirs, key=lambda at: (lineage not in theirs[at], bool(theirs[at]), at != own))
    apart[own], apart[best] = apart[best], point
    return tuple(apart)


def _lineage_of_shot(run: Run, apart: ShotApart) -> str:
    program = apart.program.content if apart.program else run.spec.inputs.program
    inputs = replace(run.spec.inputs, program=program, member=apart.member, shot=apart.shot)
    return lineage_of(replace(run, spec=replace(run.spec, inputs=inputs, outline=None), earlier=()))


def _lineages_at(place: int, run: Run, roster: Roster) -> set[str]:
    """Of the files of the stray run that the shot at this place would become."""
    assert run.spec.outline is not None
    stray = f"{run.id}_{run.spec.outline.member_count + place}"
    holders = filter(roster.machines.is_listed, roster.strays.holders.get(stray, ()))
    return {lineage_in(name) for each in holders for name in roster.machines[each].files.of_run(stray)}
