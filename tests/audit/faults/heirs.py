"""What may happen to a kept state at the worst moment: while it is being copied for a job, its *heir*."""

import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from dataclasses import replace

from tests.audit.cluster import GRACE_S, wait_for
from tests.audit.faults import DISK, fault
from tests.audit.faults.leaving import drain_until_it_says_so, wipe_and_serve
from tests.audit.faults.nemesis import Nemesis
from tests.audit.witness import job_of


def _kill_the_leader(nemesis: Nemesis, holders: list[str]) -> None:
    with nemesis.off(nemesis.pick("leader")):
        time.sleep(GRACE_S)


def _empty_a_disk(nemesis: Nemesis, holders: list[str]) -> None:
    nemesis.line["victims"].append(holders[0])  # It may be a coordinator.
    with nemesis.off(holders[0]):
        nemesis.cluster.wipe(holders[0])


def _drain_and_wipe(nemesis: Nemesis, holders: list[str]) -> None:
    victims = [name for name in holders if name in nemesis.cluster.workers][:2]
    if victims and drain_until_it_says_so(nemesis, victims):
        wipe_and_serve(nemesis, victims)


@contextmanager
def _slow_disks(nemesis: Nemesis) -> Iterator[None]:
    signs = [nemesis.cluster.sign(name, "slow") for name in nemesis.cluster.workers]
    for sign in signs:
        sign.touch()
    yield
    for sign in signs:
        sign.unlink()


@fault("a kept state is deleted as it is copied")
@fault("a kept state is extended as it is copied", extends=True)
@fault("a kept state loses its leader as it is copied", harm=_kill_the_leader)
@fault("a kept state loses a disk as it is copied", DISK, harm=_empty_a_disk)
@fault("a kept state's holders are drained as it is copied", DISK, harm=_drain_and_wipe)
def contest(
    nemesis: Nemesis, harm: Callable[[Nemesis, list[str]], None] = lambda *_: None, extends: bool = False
) -> None:
    """Its owner keeps trying to delete or extend the first run, and so does that as soon as it is allowed."""
    visitor, disks = nemesis.visitor, nemesis.cluster.folder / "disks"
    run = (submit := visitor.plan(job := nemesis.load.catalogue["contested"], {}))(intent="new")
    visitor.follow(run, job, [])
    heir = visitor.collect(run, job)
    visitor.caller.ask("history", run)
    shards = {file: own for file, own in nemesis.holders().items() if job_of(file) == run and ".npz" in file}
    shard, holders = nemesis.rng.choice(sorted(shards.items()))
    earlier = set(disks.glob(copies := f"*/files/*/input/{shard.rpartition('/')[2]}"))

    def give_up_the_state() -> bool:
        if extends:
            return bool(submit(replace(job, name="contested, with more caps", caps=(20, 40, 44)), "extend"))
        return visitor.caller.ask("delete", run)["code"] != 409

    nemesis.take(*nemesis.cluster.workers)
    with ThreadPoolExecutor() as pool:
        with _slow_disks(nemesis):
            confirmed = pool.submit(visitor.plan(heir, {}), intent="new")
            first = wait_for(lambda: set(disks.glob(copies)) - earlier, 30, 0.02)
            nemesis.line["missed"] = not first or confirmed.done()
            holders.sort(key=lambda name: not any(path.is_relative_to(disks / name) for path in first))
            given_up = pool.submit(wait_for, give_up_the_state, 120, 0.02)
            time.sleep(0.2)
        harm(nemesis, holders)
        if not given_up.result():
            nemesis.trouble(f"{run} could be neither deleted nor extended for 120 s")
    nemesis.load.operator().prune()
    if confirmed.result():
        visitor.see_through(confirmed.result(), heir)
    if extends:
        visitor.see_through(run, nemesis.load.jobs[nemesis.load.kept[run]])
    else:
        del nemesis.load.kept[run]
