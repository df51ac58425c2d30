"""What a stall is, and the reasons that people are given when a run cannot start or cannot save.

The stalls of an attempt that is under way are found in health.py.
docs/operating/troubleshooting.md lists all the reasons.
"""

from collections.abc import Iterable, Sequence

from msgspec import Struct

from bondchain.protocol.cluster.disks import why_foreign
from bondchain.protocol.cluster.losses import if_replaced, name_sites, why_lacking
from bondchain.protocol.cluster.roster import Roster
from bondchain.protocol.cluster.saving_elsewhere import cannot_save
from bondchain.protocol.cluster.slowness import HUNG_WRITE_S
from bondchain.protocol.drafts import Draft
from bondchain.protocol.ledger import AttemptPlan, Run
from bondchain.protocol.names import job_of
from bondchain.protocol.placement.memory import LEAST_FOOTPRINT
from bondchain.protocol.placement.speeds import Worker
from bondchain.protocol.run.escalation import REBOOT_S
from bondchain.protocol.run.participants import Reports
from bondchain.protocol.run.quarantine import Loss
from bondchain.results.arithmetic import within
from bondchain.schemas.shards import Shard

OUTDATED_PROGRAM = (
    "an earlier release compiled the run, and its compiler gave wrong answers for some circuits. "
    "Submit it again with the same key: it goes on if today's compiler makes an equal program of it. "
    "Either way, it keeps all that it has saved. If the circuit is gone, `bondchain resume RUN "
    "--keep-program` goes on unchecked"
)


class Stall(Struct, frozen=True):
    """Why a run makes no progress. Status calls such a run paused."""

    reason: str
    unreachable: tuple[str, ...] = ()  # The nodes that it waits for.
    give_up: bool = False  # Waiting is over: the attempt must end.
    loss: Loss | None = None  # Set if the attempt is given up for something that the run may have caused.


def why_silent(roster: Roster, silent: tuple[str, ...]) -> Stall:
    """For a run that waits for these nodes. A revoked one will not come back, and the run is not to blame."""
    for node in roster.identities(silent):
        if roster.machines.is_revoked(node.machine):
            return Stall(f"{node.machine} was revoked", silent, give_up=True)
    return Stall(f"no answer from {name_some(silent)}", silent)


def why_no_node_can_run(run: Run, roster: Roster) -> Stall | None:
    """None if the run merely waits its turn."""
    if run.needs_new_program:
        return Stall(OUTDATED_PROGRAM)
    if arithmetics := roster.arithmetics():
        if reason := roster.over_quota.get(run.spec.owner):
            return Stall(reason)
        if (run.arithmetic or roster.usual_arithmetic()) in (None, *arithmetics):
            return None
        if run.arithmetic is None:
            return _why_usual_machines_are_awaited(roster)
        return Stall(
            f"the run is bound to arithmetic {within(run.policy.scope_of_work, run.arithmetic)}, and no node "
            "computes the same bits. Start nodes with the same bondchain, NumPy and OPENBLAS_CORETYPE as "
            f"those that began it, or say `bondchain resume {job_of(run.id)} --new-arithmetic` to go on from "
            "what it has saved"
        )
    expected = (name for name in roster.nodes if not roster.machines.is_revoked(roster.machine_of(name)))
    if silent := tuple(name for name in expected if not roster.responsive(name)):
        return Stall(
            f"no node is available: there is no answer from {name_some(silent)}. "
            "If they are running, the network cuts them off from the coordinators; if not, start them",
            silent,
        )
    return Stall(why_foreign(roster) or "no node is available. Start one, or end a drain")


def _why_usual_machines_are_awaited(roster: Roster) -> Stall:
    usual = roster.usual_arithmetic()
    nodes = [node.identity for node in roster.nodes.values() if node.identity.arithmetic == usual]
    awaited = [who for who in nodes if who.threads and who.machine not in roster.declared.states]
    return Stall(
        f"waiting for {name_some(sorted({who.machine for who in awaited}))}, as the nodes that are up have "
        "other arithmetic than most, and only they could finish the run. To begin it there all the same, "
        "`bondchain machine drain` those that are away",
        tuple(who.name for who in awaited if not roster.responsive(who.name)),
    )


def why_memory_is_awaited(run: Run, roster: Roster, state_bytes: int) -> Stall | None:
    """For a run that cannot fit without machines that were given notice, while they may only be rebooting.

    After that it is tried on the others, since only a measurement may lead to a verdict (escalation.py).
    """
    alike = {name: node for name, node in roster.nodes.items() if node.identity.arithmetic == run.arithmetic}
    away = {
        node.identity.machine
        for name, node in alike.items()
        if node.report.leaving and node.identity.threads and roster.silence_s(name) < REBOOT_S
    } - roster.declared.states.keys()
    if not away:
        return None
    at_hand = roster.workers_with_any_disk()
    at_hand_bytes = sum(each.memory_bytes for each in at_hand if each.name in alike)
    if LEAST_FOOTPRINT * state_bytes <= at_hand_bytes:
        return None
    return Stall(f"the run needs the memory of {name_some(sorted(away))}, and is saved until that is back")


def why_last_copies_are_awaited(machines: set[str]) -> Stall | None:
    """For a run that needs the links of these machines, which were given notice. None if there are none."""
    reason = f"the run waits while saved files are copied from {name_some(sorted(machines))}, which will stop"
    return Stall(reason) if machines else None


def sick_machines_of(plan: AttemptPlan, roster: Roster) -> set[str]:
    """Those that hold up the attempt's checkpoints."""
    sick = roster.excluded_machines() & {who.machine for who in roster.identities(plan.participants)}
    return {machine for machine in sick if cannot_save(roster, machine)}


def why_disks_are_awaited(machines: set[str]) -> str:
    return f"a checkpoint waits for the disk of {name_some(sorted(machines))}"


def why_reading_must_wait(reports: Reports, workers: list[Worker], roster: Roster) -> Stall | None:
    """For a reading on a sick disk whose machine the run keeps for its memory."""
    holders = {
        each.machine for each in workers if each.name in reports and reports[each.name].is_writing_point
    }
    sick = sorted(machine for machine in holders if cannot_save(roster, machine))
    return Stall(f"a reading waits for the disk of {name_some(sick)}") if sick else None


def why_nothing_is_decided(roster: Roster) -> Stall | None:
    """Controllers find no stalls while a commit is under way, so a status has to ask this itself."""
    if roster.clock.now_s - roster.store_idle_s < HUNG_WRITE_S:
        return None
    return Stall("the leader waits for the store to take a write. Look at the disks that hold the store")


def why_nothing_is_saved(roster: Roster) -> str:
    enough = (
        "a machine has" if roster.machines.copy_count == 1 else f"{roster.machines.copy_count} machines have"
    )
    return _still_listing(roster, sorted(roster.machines)) or (
        f"the result cannot be saved until {enough} a working disk. "
        "Bring a machine back, add one, end a drain, or free some space"
    )


def why_not_loadable(roster: Roster, draft: Draft, shards: Iterable[Shard]) -> Stall | None:
    """For a run whose attempt needs these shards. None if all are in reach."""
    if not (absent := [shard for shard in dict.fromkeys(shards) if not roster.machines.places(shard.file)]):
        return None
    holders = sorted({machine for shard in absent for machine in draft.holders_of(shard.file)})
    nodes = (name for name in roster.nodes if roster.machine_of(name) in holders)
    silent = tuple(name for name in nodes if not roster.responsive(name))
    # A note holds no sites, but none can be loaded without it.
    sites = name_sites({site for shard in absent for site in shard.sites}) or "of the start state or the bra"
    return Stall(why_sites_are_missing(roster, sites, holders, [shard.file for shard in absent]), silent)


def why_sites_are_missing(roster: Roster, sites: str, holders: list[str], files: Sequence[str] = ()) -> str:
    where = f"sites {sites} are saved only on {', '.join(holders)}"
    if listing := _still_listing(roster, holders):
        return listing
    if any(map(roster.machines.is_listed, holders)):
        return f"{where}, {why_lacking(roster, files, holders)}{if_replaced(roster, files, holders)}"
    return (
        f"{where}, which cannot be reached. Bring one of them back; or, if they are lost for good, "
        "end the wait with `bondchain machine gone NAME`"
    )


def _still_listing(roster: Roster, machines: list[str]) -> str:
    """A machine whose file keeper is new is not lost, and nobody should be told to give it up."""
    with_keeper = [name for name in machines if name in roster.machines and roster.machines[name].keeper]
    listing = [name for name in with_keeper if roster.machines.is_listing(name)]
    return f"waiting for {name_some(listing)} to list the files on disk" if listing else ""


def name_some(names: Sequence[str]) -> str:
    return ", ".join(names[:8]) + (f" and {len(names) - 8} more" if len(names) > 8 else "")
