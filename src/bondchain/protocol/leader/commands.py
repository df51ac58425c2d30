"""What people ask of the leader. A command is answered once its effect is committed, and may be repeated."""

from collections.abc import Callable
from dataclasses import dataclass

from msgspec.structs import replace

from bondchain.protocol.ledger import UNFINISHED, Changes, Draft, Ledger, Run, Saved, Spec, erase, note_key
from bondchain.results.error_bars import smaller_cap
from bondchain.results.ladder import Ladder
from bondchain.schemas.refusals import Refused
from bondchain.schemas.shards import is_old_name
from bondchain.schemas.status import MachineState


@dataclass(frozen=True)
class Submit:
    spec: Spec
    folder: str  # On the leader's machine; it holds the inputs until the run is confirmed.


@dataclass(frozen=True)
class Cancel:
    run: str


@dataclass(frozen=True)
class Delete:
    run: str


@dataclass(frozen=True)
class Retune:
    """None leaves a setting as it is."""

    run: str
    priority: int | None = None
    held: bool | None = None


@dataclass(frozen=True)
class Declare:
    machine: str
    state: MachineState


@dataclass(frozen=True)
class Put:
    """Set or delete one of the ledger's notes, such as a token."""

    key: str
    value: bytes | None


Command = Submit | Cancel | Delete | Retune | Declare | Put


def carry_out(
    command: Command, ledger: Ledger, wall_s: float, is_answering: Callable[[str], bool]
) -> tuple[Changes, str]:
    """What to commit, and the id of the run that it is about, if any. Raises Refused."""
    match command:
        case Submit(spec):
            draft = _submit(ledger, spec, wall_s)
            changes = draft.changes(ledger)
            if draft.run.id not in ledger.runs:
                changes |= ledger.cluster_with(last_run=ledger.cluster.last_run + 1)
            return changes, draft.run.id
        case Cancel(name):
            _cancel(draft := _find(ledger, name, wall_s))
            return draft.changes(ledger), name
        case Retune(name):
            _retune(draft := _find(ledger, name, wall_s), command)
            return draft.changes(ledger), name
        case Delete(name):
            if (run := _find(ledger, name, wall_s).run).phase in UNFINISHED:
                raise Refused(f"run {name} has not ended; cancel it first")
            return erase(run), name
        case Declare(machine, state):
            if state == "gone" and is_answering(machine):
                raise Refused(f"{machine} is answering, so it is not gone; drain it instead")
            if machine in ledger.cluster.revoked and state in ("draining", "gone"):
                raise Refused(f"{machine} is revoked, so it has no work, and its files are given up already")
            others = {name: was for name, was in ledger.cluster.machines.items() if name != machine}
            machines = others if state == "serving" else others | {machine: state}
            return ledger.cluster_with(machines=machines), ""
        case Put(key, value):
            return {note_key(key): value}, ""


def run_named_by(command: Command, ledger: Ledger) -> Run | None:
    """The only run that the command reads or changes, if it exists yet."""
    match command:
        case Submit(spec):
            return ledger.find(spec.owner, spec.key)
        case Cancel(name) | Retune(name) | Delete(name):
            return ledger.runs.get(name)
    return None


def _find(ledger: Ledger, name: str, wall_s: float) -> Draft:
    if name not in ledger.runs:
        raise Refused(f"there is no run {name}")
    return Draft(ledger.runs[name], ledger.saved[name], wall_s)


def _cancel(draft: Draft) -> None:
    if draft.run.phase == "done":
        raise Refused(f"run {draft.run.id} is already done")
    if draft.run.phase != "cancelled":
        draft.end("cancelled")


def _retune(draft: Draft, command: Retune) -> None:
    run = draft.run
    if run.phase != "active":
        raise Refused(f"run {run.id} {'is not confirmed yet' if run.phase == 'staging' else 'has ended'}")
    if command.priority not in (None, run.spec.tuning.priority):
        draft.update(spec=replace(run.spec, tuning=replace(run.spec.tuning, priority=command.priority)))
    if command.held not in (None, run.held):
        draft.update(held=command.held)


def _submit(ledger: Ledger, spec: Spec, wall_s: float) -> Draft:
    """A new run; or the one with this owner and key, retuned or extended, and revived if it had failed."""
    if (run := ledger.find(spec.owner, spec.key)) is None:
        return Draft(Run(f"r{ledger.cluster.last_run + 1}", spec, wall_s), Saved(), wall_s)
    draft = Draft(run, ledger.saved[run.id], wall_s)
    if is_old_name(run.spec.inputs.program):
        raise Refused(
            f"run {run.id} has the same key or folder, and was submitted to an earlier release.\n"
            "  To fix: give this run its own --dir or --key. What the old one has saved can still be read."
        )
    if spec.ladder and _is_same_circuit_and_request(run.spec, spec):
        _check_can_give_error_bars(draft, spec.ladder)
    if not (_is_same_circuit_and_request(run.spec, spec) and _asks_for_no_less(run.spec, spec)):
        raise Refused(
            f"run {run.id} has the same key or folder, but another circuit or other settings.\n"
            "  To fix: repeat its command to go on with it, or give this run its own --dir or --key."
        )
    if spec.ladder and spec.ladder != run.spec.ladder and run.phase != "cancelled":
        draft.update(spec=replace(run.spec, ladder=spec.ladder), climb=None)
        draft.record("extended", caps=spec.ladder.caps, tolerance=spec.ladder.tolerance)
        if run.phase == "done":
            draft.update(phase="active", ended_at=None)
    if run.phase == "failed":
        draft.update(phase="staging", reason="", ended_at=None)
    if draft.run.phase not in ("done", "cancelled") and run.spec.tuning != spec.tuning:
        draft.update(spec=replace(draft.run.spec, tuning=spec.tuning))
    return draft


def _check_can_give_error_bars(draft: Draft, ladder: Ladder) -> None:
    """A cap that was run by itself read no probes. It may join a ladder, but no bar can rest on it."""
    has_probes = {rung.max_bond: rung.probes for rung in draft.saved.rungs}
    has_probes[draft.run.max_bond] = draft.run.spec.inputs.probes
    compared_caps = ladder.max_bond, smaller_cap(ladder.caps, ladder.max_bond)
    for cap, is_probed in has_probes.items():
        if not is_probed and (cap in compared_caps or ladder.tolerance is not None):
            raise Refused(
                f"run {draft.run.id} has the same key or folder, and ran bond cap {cap} without the readings "
                "that error bars need.\n"
                "  To fix: give this run its own --dir or --key. The earlier run stays as it is."
            )


def _is_same_circuit_and_request(old: Spec, new: Spec) -> bool:
    """Whether they differ in nothing but their bond caps and tuning."""
    truncation = replace(old.inputs.truncation, max_bond=new.inputs.truncation.max_bond)
    inputs = replace(old.inputs, truncation=truncation, probes=new.inputs.probes)
    return inputs == new.inputs and old.keep_state == new.keep_state


def _asks_for_no_less(old: Spec, new: Spec) -> bool:
    """The same run may be asked for more: for further caps, or for a smaller tolerance or a larger limit."""
    before, now = (spec.ladder or Ladder((spec.inputs.truncation.max_bond,)) for spec in (old, new))
    if before.tolerance is None or now.tolerance is None:
        return before.tolerance == now.tolerance and set(before.caps) <= set(now.caps)
    return now.tolerance <= before.tolerance and now.max_bond >= before.max_bond
