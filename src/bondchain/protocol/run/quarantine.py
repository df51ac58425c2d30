"""Whose fault is it that an attempt was lost, and what follows for the run?

Two mistakes are possible. Restarting a harmful run for ever takes other people's runs down with it. Failing a
healthy run because machines died under it throws away days of work. So there are two steps, with very
different standards of proof:

- A run is *isolated* on mere suspicion. It then shares no node with another run, which costs only time. It is
  released once it has got past the trouble and has run well for a while, longer each time.
- A run is *failed* only on evidence. A run is deterministic, so one that is at fault fails at the same spot
  on every machine and never gets past it, while chance strikes anywhere. A run is too large only if it ran
  out of memory alone, with all the nodes that could help.

Small gates run in batches, and a batch is a large target for chance. So the layers where a run has just
failed are run again one gate at a time, and only failures at the very same gate add up.

A kill is evidence only if the kernel says that it was for lack of memory (runtime/recorder.py). Anybody can
send any other kill, and one that comes a fixed time after each restart even hits the same gate every time.
So those kills, like machines that fall silent or lose power, can isolate a run but never fail it.
"""

from collections import Counter
from dataclasses import dataclass

from msgspec.structs import replace

from bondchain.protocol.cluster.backoff import Why
from bondchain.protocol.cluster.roster import KnownNode, Roster
from bondchain.protocol.failures import Failure, Spot, Strike, Suspicion
from bondchain.protocol.ledger import Draft, Run
from bondchain.protocol.placement.scheduler import Isolation
from bondchain.system.memory import HOW_TO_NEED_LESS

STRIKES_KEPT = 8
EVIDENCE = "error", "crash", "oom kill"  # The failures that a run may bring about at the same spot each time.
MACHINES_TO_CONVICT = 3  # Or all that there are. Two sick machines are not unheard of.
REPEATS_TO_CONVICT = 3
# Other programs may have taken the memory, a lone machine may be sick, and an exception's cause may pass.
REPEATS_ON_WEAK_EVIDENCE = 5
FIRST_PROBATION_S = 10.0  # It grows fourfold with each isolation,
LONGEST_PROBATION_S = 3600.0  # up to this.
LONGEST_BACKOFF_S = 30.0
AWAY_S = 120.0  # A node that has been silent for longer is not waited for by a run that needs more memory.
LARGER_BY = 1.1  # A node must have this much more memory than another to be worth a try.


@dataclass(frozen=True)
class Loss:
    """A node was lost to an attempt, or gave up its part."""

    node: str
    failure: Failure | None = None  # None if nothing is known about what the node was doing.


@dataclass(frozen=True)
class Reach:
    """How far an attempt has got."""

    passed_layer: int  # All gates and readings below it are done.
    front_layer: int  # No site is beyond it.


class Blame:
    """One for each run. It holds only a timer, which a new leader starts again. The rest is in the store."""

    def __init__(self, roster: Roster) -> None:
        self._roster = roster
        self._well_since_s: float | None = None

    def isolation(self, run: Run) -> Isolation | None:
        suspicion = run.suspicion
        if not suspicion.is_isolated:
            return None
        struck = _machines_to_avoid(suspicion.strikes)
        avoided = frozenset(
            node.identity.name
            for node in self._candidates(run)
            if node.identity.machine in struck or not _is_larger(node, suspicion.too_small_bytes)
        )
        occupied = frozenset(name for name, node in self._roster.nodes.items() if node.runs.keys() - {run.id})
        return Isolation(avoided, suspicion.least_threads, occupied)

    def see_start(self) -> None:
        self._well_since_s = None

    def see_progress(self, draft: Draft, reach: Reach) -> None:
        """Release a run that has left its trouble behind."""
        suspicion, now_s = draft.run.suspicion, self._roster.clock.now_s
        if not suspicion.lost_attempts or reach.passed_layer <= suspicion.trouble_layer:
            return
        if self._well_since_s is None:
            self._well_since_s = now_s
        probation_s = FIRST_PROBATION_S * 4 ** min(max(suspicion.isolation_count - 1, 0), 10)
        if now_s - self._well_since_s >= min(probation_s, LONGEST_PROBATION_S):
            draft.update(suspicion=Suspicion(isolation_count=suspicion.isolation_count))
            if suspicion.is_isolated:
                draft.record("released")

    def see_loss(self, draft: Draft, loss: Loss, reach: Reach, granted: tuple[str, ...]) -> None:
        """Note that the attempt on the `granted` nodes is lost. This may isolate the run, or end it."""
        before, failure = draft.run.suspicion, loss.failure
        if failure and failure.kind == "bad input":
            draft.end("failed", failure.text)
            return
        suspicion = self._with_loss(before, loss, reach)
        verdict = ""
        if failure and failure.kind == "too large":
            if before.is_isolated:
                suspicion, verdict = self._ask_for_more_memory(draft.run, suspicion, granted)
        elif failure and failure.kind != "killed":
            repeats = _repeats(suspicion)
            verdict = self._verdict(repeats) if self._are_enough(draft.run, repeats) else ""
            self._back_off(draft.run, len(repeats))

        is_suspect = suspicion.lost_attempts > 1 or (failure is not None and failure.kind != "crowded")
        if is_suspect and not before.is_isolated:
            suspicion = replace(suspicion, is_isolated=True, isolation_count=before.isolation_count + 1)
            draft.record("isolated", reason=why_isolated(suspicion))
        if verdict:  # If it is submitted again, it starts in isolation, and with a clean record.
            suspicion = replace(suspicion, strikes=(), least_threads=0, too_small_bytes=0)
            draft.end("failed", verdict)
        draft.update(suspicion=suspicion)

    def _with_loss(self, suspicion: Suspicion, loss: Loss, reach: Reach) -> Suspicion:
        strikes, layers = suspicion.strikes, [suspicion.trouble_layer, reach.front_layer]
        if loss.failure:
            machine = self._roster.nodes[loss.node].identity.machine
            strike = Strike(loss.failure, loss.node, machine)
            strikes = (*strikes, strike)[-STRIKES_KEPT:]
            layers += [spot.last_layer for spot in loss.failure.spots]
        return replace(
            suspicion,
            lost_attempts=suspicion.lost_attempts + 1,
            trouble_layer=max(layers),
            passed_layer=max(suspicion.passed_layer, reach.passed_layer),
            strikes=strikes,
        )

    def _are_enough(self, run: Run, repeats: list[Strike]) -> bool:
        """Do these failures at one spot show that the machines are not the cause?"""
        if not repeats or (kind := repeats[-1].failure.kind) == "crowded":
            return False
        machine_count = len({strike.machine for strike in repeats})
        is_weak = kind != "crash" or machine_count == 1
        enough = REPEATS_ON_WEAK_EVIDENCE if is_weak else REPEATS_TO_CONVICT
        return len(repeats) >= enough and machine_count >= self._machines_to_convict(run)

    def _verdict(self, repeats: list[Strike]) -> str:
        failure, machines = repeats[-1].failure, sorted({strike.machine for strike in repeats})
        where = f" in {failure.spots[0]}" if failure.spots else ""
        fix = (
            HOW_TO_NEED_LESS
            if failure.kind == "oom kill"
            else f"this is probably a bug in bondchain. Please report it, with the log of {repeats[-1].node}."
        )
        what = "it fails" if failure.kind == "error" else "it kills its nodes"
        return (
            f"{what}: {len(repeats)} attempts ended{where}, on {', '.join(machines)}. "
            f"The last, on {repeats[-1].node}: {failure.text}.\n  To fix: {fix} {_WHAT_IS_KEPT}"
        )

    def _machines_to_convict(self, run: Run) -> int:
        """One machine's word is taken only if there is no other. A third is asked if one is at hand."""
        candidates, working = self._candidates(run), {worker.name for worker in self._roster.workers()}
        known = {node.identity.machine for node in candidates}
        at_hand = {node.identity.machine for node in candidates if node.identity.name in working}
        return max(min(2, len(known)), min(MACHINES_TO_CONVICT, len(at_hand)))

    def _back_off(self, run: Run, repeat_count: int) -> None:
        """Give a machine that is sick or crowded the time to recover."""
        if repeat_count > 1:
            for_s = min(2.0 ** (repeat_count - 2), LONGEST_BACKOFF_S)
            self._roster.backoff.add(run.id, Why.MAY_FAIL_AGAIN, for_s)

    def _ask_for_more_memory(
        self, run: Run, suspicion: Suspicion, granted: tuple[str, ...]
    ) -> tuple[Suspicion, str]:
        """It ran out of memory alone. Try more nodes, then larger ones. With neither left, give a verdict."""
        strike, roster = suspicion.strikes[-1], self._roster
        nodes = [node for node in self._candidates(run) if roster.silence_s(node.identity.name) < AWAY_S]
        useful = [node for node in nodes if _is_larger(node, suspicion.too_small_bytes)]
        threads = sum(node.identity.threads for node in nodes if node.identity.name in granted)
        failed_bytes = roster.nodes[strike.node].memory_bytes
        is_one_task = strike.failure.needed_bytes > strike.failure.held_bytes  # More nodes cannot share it.
        if not is_one_task and any(node.identity.name not in granted for node in useful):
            wider = replace(suspicion, least_threads=max(2 * threads, suspicion.least_threads))
        elif any(_is_larger(node, failed_bytes) for node in nodes):
            wider = replace(suspicion, too_small_bytes=max(failed_bytes, suspicion.too_small_bytes))
        else:
            return suspicion, (
                f"the bonds have outgrown the memory, even with {'a node' if is_one_task else 'every node'} "
                f"to itself. {strike.node} was {strike.failure.text}.\n"
                f"  To fix: {HOW_TO_NEED_LESS} {_WHAT_IS_KEPT}"
            )
        if wider == suspicion:  # What it asked for last time is not to be had just now.
            roster.backoff.add(run.id, Why.MAY_FAIL_AGAIN, LONGEST_BACKOFF_S)
        return wider, ""

    def _candidates(self, run: Run) -> list[KnownNode]:
        """The nodes that could compute for the run, whether or not they answer just now."""
        return [
            node
            for node in self._roster.nodes.values()
            if node.identity.threads
            and node.identity.arithmetic == run.arithmetic
            and node.identity.machine not in self._roster.declared
        ]


_WHAT_IS_KEPT = "Its checkpoints are kept: submitting it again resumes it."


def why_isolated(suspicion: Suspicion) -> str:
    if not suspicion.strikes:
        return f"{suspicion.lost_attempts} attempts in a row lost a node"
    strike = suspicion.strikes[-1]
    where = f", in {strike.failure.spots[0]}" if strike.failure.spots else ""
    return f"{strike.node}: {strike.failure.text}{where}"


def suspect_layers(suspicion: Suspicion) -> tuple[int, int]:
    """The start and stop of the layers whose gates and readings the next attempt must run one at a time."""
    failures = [strike.failure for strike in suspicion.strikes if strike.failure.kind != "killed"]
    spots = [spot for failure in failures[-1:] for spot in failure.spots if spot.work != "load"]
    if not spots:
        return 0, 0
    return min(spot.first_layer for spot in spots), max(spot.last_layer for spot in spots) + 1


def _repeats(suspicion: Suspicion) -> list[Strike]:
    """The strikes that are like the newest one, itself included."""
    newest = suspicion.strikes[-1].failure
    alike = [strike for strike in suspicion.strikes if strike.failure.kind == newest.kind]
    if newest.kind == "crowded":
        return alike
    if not newest.spots:
        return [strike for strike in alike if strike.failure == newest]
    # Work that has once been done without harm is cleared. Not so a load: it may be of another checkpoint.
    spots = [
        spot for spot in newest.spots if spot.last_layer >= suspicion.passed_layer or spot.work == "load"
    ]
    return max((_strikes_at(spot, alike) for spot in spots if not spot.is_batch), key=len, default=[])


def _strikes_at(spot: Spot, strikes: list[Strike]) -> list[Strike]:
    """Those at exactly this spot, after at most one batch that included it: the one that led there."""
    exact = [strike for strike in strikes if spot in strike.failure.spots]
    near = [
        strike for strike in strikes if strike not in exact and any(map(spot.overlaps, strike.failure.spots))
    ]
    return near[-1:] + exact


def _machines_to_avoid(strikes: tuple[Strike, ...]) -> set[str]:
    """Trying elsewhere tells a sick machine from a harmful run. One kill is too common to be worth it."""
    kill_counts = Counter(strike.machine for strike in strikes if strike.failure.kind == "killed")
    killed_again = {machine for machine, count in kill_counts.items() if count > 1}
    return killed_again | {strike.machine for strike in strikes if strike.failure.kind in EVIDENCE}


def _is_larger(node: KnownNode, size_bytes: int) -> bool:
    return node.memory_bytes > LARGER_BY * size_bytes
