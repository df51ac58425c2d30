"""Make a new cluster look as if it had served for years, and see whether it keeps what it had."""

import random
import threading
from collections.abc import Iterator
from contextlib import contextmanager

from tests.faults.cluster import Cluster
from tests.faults.harm.kept_runs import add_copies
from tests.faults.harm.outages import expect_service_without, settled
from tests.faults.lookout import RECOVER_WITHIN_S

LONG_HISTORY_COUNT, LONG_HISTORY_EVENTS = 10, 10_000  # As many events as a history may have.
SAMPLE_COUNT = 200  # Of the results that are read in the end. The files of all are looked for.
VISIT_EVERY_S = 1.0


def age(cluster: Cluster, run_count: int) -> None:
    """Fill the cluster with copies of one finished run. The first few get long histories."""
    original = expect_service_without(cluster, [], RECOVER_WITHIN_S)
    long_lived = add_copies(cluster, {original: LONG_HISTORY_COUNT}, LONG_HISTORY_EVENTS)
    cluster.kept_runs = long_lived + add_copies(cluster, {original: run_count - LONG_HISTORY_COUNT})
    lengths = dict.fromkeys(long_lived, LONG_HISTORY_EVENTS)
    cluster.record.add("kept", original=original, runs=cluster.kept_runs, history_lengths=lengths)


@contextmanager
def visits(cluster: Cluster, seed: int) -> Iterator[None]:
    """Meanwhile somebody keeps reading old results and histories. Afterwards a sample is insisted on."""
    operator, draw, is_over = cluster.operator(), random.Random(seed), threading.Event()
    long_lived = cluster.kept_runs[:LONG_HISTORY_COUNT]

    def visit() -> None:
        while not is_over.wait(VISIT_EVERY_S):
            operator.result(draw.choice(cluster.kept_runs))
            if draw.random() < 0.1:
                operator.history(draw.choice(long_lived))

    (visitor := threading.Thread(target=visit)).start()
    try:
        yield
    finally:
        is_over.set()
        visitor.join()
    for run in long_lived:
        settled(f"the history of {run}", lambda run=run: operator.history(run), RECOVER_WITHIN_S)
    for run in draw.sample(cluster.kept_runs, SAMPLE_COUNT):
        settled(f"the result of {run}", lambda run=run: operator.result(run), RECOVER_WITHIN_S)
