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
        theirs = _lineages_of_stray(f"{run.id}_{outline.member_count + len(ordered)}", roster)
        ordered.append(waiting.pop(min(theirs & waiting.keys(), default=next(iter(waiting)))))
    draft.update(spec=replace(run.spec, outline=replace(outline, shots_apart=tuple(ordered))), plan=None)


def _lineage_of_shot(run: Run, apart: ShotApart) -> str:
    inputs = replace(run.spec.inputs, member=apart.member, shot=apart.shot)
    return lineage_of(replace(run, spec=replace(run.spec, inputs=inputs, outline=None), earlier=()))


def _lineages_of_stray(run: str, roster: Roster) -> set[str]:
    holders = filter(roster.machines.is_listed, roster.strays.holders.get(run, ()))
    return {lineage_in(name) for each in holders for name in roster.machines[each].files.of_run(run)}
