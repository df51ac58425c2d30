"""Giving up a checkpoint that is out of reach, once waiting for it has cost as much as computing it again.

Nobody knows whether a silent machine will be back in a second or in a week. This is the ski-rental problem,
and its answer is to wait for as long as the alternative would take, and then to take the alternative. The run
loses at most about twice what it would have lost had it known the future.

Only checkpoints are retired. A run's inputs cannot be computed again and its readings have been confirmed to
their owner, so neither is ever given up for being out of reach.
"""

from collections.abc import Sequence

from msgspec import Struct

from bondchain.protocol.cluster.replication import name_sites
from bondchain.protocol.cluster.roster import Roster
from bondchain.protocol.drafts import Draft
from bondchain.protocol.ledger import Manifest, Run, Saved, starting_shards
from bondchain.schemas.shards import Shard

# However cheap a checkpoint is, it is waited for this many grace periods. Retiring cannot be undone, and the
# machines of a cluster that starts again do not all come up in the same second.
LEAST_WAIT_GRACE_PERIODS = 3


class Fallback(Struct, frozen=True):
    """The newest state that can be reached, when newer checkpoints cannot."""

    gate_index: int
    skipped: tuple[Manifest, ...]  # The newer ones, newest first.
    recompute_s: float  # How long it would take to get from here to the newest of them.
    wait_s: float  # For how long they must be out of reach before they are retired.


def shards_out_of_reach(roster: Roster, shards: Sequence[Shard]) -> list[Shard]:
    return [shard for shard in shards if not roster.places(shard.file)]


def find_fallback(run: Run, saved: Saved, roster: Roster, threads: int) -> Fallback | None:
    """What the run could go on from with so many threads. None if no checkpoint is in the way of that."""
    older = next((each for each in saved.manifests if not shards_out_of_reach(roster, each.shards)), None)
    skipped = saved.manifests[: saved.manifests.index(older)] if older else saved.manifests
    needed = list(run.program_and_request)
    if older is None:
        needed += [shard.file for shard in starting_shards(run, saved, 0) or ()]
    if not skipped or not all(map(roster.places, needed)):
        return None
    newest = skipped[0]
    took_s = newest.computed_s - (older.computed_s if older else 0.0)
    recompute_s = took_s * max(1.0, newest.threads / threads)
    wait_s = max(recompute_s, LEAST_WAIT_GRACE_PERIODS * roster.grace_s)
    return Fallback(older.gate_index if older else 0, skipped, recompute_s, wait_s)


def retire_if_overdue(draft: Draft, roster: Roster, fallback: Fallback) -> bool:
    """Retire the checkpoints that stand in the way of the fallback, if they have been waited for enough."""
    saved, skipped = draft.saved, fallback.skipped

    def missed_s(shard: Shard) -> float:
        """Since any of its holders could be asked for it, even one that has since been declared gone."""
        holders = saved.copies[shard.file]
        silent = [machine for machine in holders if roster.has(machine, shard.file) is None]
        unlisted = [machine for machine in holders if not roster.is_listed(machine)]
        return min(map(roster.unlisted_s, silent + unlisted)) if silent else 0.0

    # A checkpoint has been out of reach for as long as any one of its shards has.
    longest_missed = [max(shards_out_of_reach(roster, each.shards), key=missed_s) for each in skipped]
    if min(map(missed_s, longest_missed)) <= fallback.wait_s:
        return False
    for manifest, shard in zip(skipped, longest_missed, strict=True):
        machines = saved.copies[shard.file]
        draft.record(
            "retired",
            gate_index=manifest.gate_index,
            reason=f"sites {name_sites(shard.sites)} on {', '.join(machines)} have been out of reach for "
            f"{missed_s(shard):.0f} s, and computing them again takes about {fallback.recompute_s:.0f} s",
            machines=machines,
            out_of_reach_s=missed_s(shard),
            recompute_s=fallback.recompute_s,
            fallback_gate_index=fallback.gate_index,
        )
    draft.save(manifests=saved.manifests[len(skipped) :])
    return True
