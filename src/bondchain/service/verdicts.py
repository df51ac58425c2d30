"""The verdict that status gives on a tolerance which the ledger calls met, but the result may not.

The ledger has the verdict of its day, but a result always gets today's bars, and those may miss the tolerance
(results/policies.py). So may a value that had lost its bar in an earlier series (results/joining.py).
So status takes such a verdict from the result, and gives none until it has that.
"""

from collections.abc import Mapping
from functools import partial
from pathlib import Path

from msgspec.structs import replace

from bondchain.reference.fingerprint import own_arithmetic
from bondchain.results.arithmetic import Scope, part_for
from bondchain.results.compact import compacted
from bondchain.results.ladder import Climb
from bondchain.runtime.workshop import Workshop, in_child
from bondchain.schemas.status import Status
from bondchain.service.assembling import Assembly, Open, Results, open_checked


def has_unsure_verdict(status: Status, joins_series: bool) -> bool:
    if not (status.climb and status.climb.tolerance_met):
        return False
    own = own_arithmetic(Scope.RESULTS)
    return joins_series or part_for(Scope.RESULTS, status.arithmetic or "") != part_for(Scope.RESULTS, own)


def with_verdict(status: Status, verdict: Climb | None) -> Status:
    assert status.climb
    if verdict is None:
        return replace(status, climb=Climb(status.climb.rungs))
    return status if verdict.tolerance_met else replace(status, climb=verdict)


def verdict_of(assembly: Assembly, open_file: Open) -> Climb:
    result = assembly.result(open_file, compacted)
    return Climb(result.rungs, tolerance_met=result.tolerance_met)


def fetch_verdict(assembly: Assembly, results: Results, workshop: Workshop) -> Climb:
    """From the files on the cluster's machines. It blocks."""
    names = assembly.read_whole + assembly.programs
    queue = workshop.queue_for(names, assembly.is_laborious)

    def judge(paths: Mapping[str, Path], _: Path) -> Climb:
        open_file = partial(open_checked, paths)
        return in_child(verdict_of, assembly, open_file) if queue else verdict_of(assembly, open_file)

    return queue.submit(results.work_on, names, judge).result() if queue else results.work_on(names, judge)
