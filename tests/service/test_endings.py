"""A finished run's status and timeline agree with its result, also if no leader saw it end."""

import os
import signal
import threading
from contextlib import suppress

import pytest

from bondchain.launch.inspection import status_in
from bondchain.launch.one_host import processes
from bondchain.schemas.submission import Tuning
from bondchain.service import slow_reads
from bondchain.service.endings import PointTotals
from bondchain.service.slow_reads import SlowReads
from tests.command import workload
from tests.etcd_cluster import eventually
from tests.service.clusters import files_in, one_host, submission


def test_a_run_that_finds_its_final_point_on_the_disk_has_the_numbers_of_its_result(tmp_path):
    with one_host(tmp_path / "cluster", nodes=1, machines=1) as cluster:
        client, pids = cluster.operator, {each.role: each.pid for each in processes(cluster.folder)}
        needs_no_orders = submission(64, tuning=Tuning(run_ahead_layers=100))
        run = client.submit(workload("lab", tmp_path, 40, 24), needs_no_orders)
        eventually(lambda: client.status(run).gates_done)
        os.kill(pids["coordinator"], signal.SIGSTOP)
        try:
            eventually(lambda: files_in(cluster.folder, ".point"))
        finally:
            for role in "node", "coordinator":
                with suppress(ProcessLookupError):
                    os.kill(pids[role], signal.SIGKILL)
        result, live, frame = client.wait(run), client.status(run), client.timeline(run)[-1]
    for told in live, status_in(cluster.folder, run), frame:
        assert told.truncation_error == pytest.approx(result.truncation_error) and told.truncation_error
        assert told.log_fidelity_pessimistic == pytest.approx(result.log_fidelity_pessimistic)
        assert (told.gates_done, list(told.bonds)) == (result.gate_index, list(result.bond_dimensions))


def test_a_slow_read_goes_on_for_the_next_call_and_one_that_fails_is_tried_again(monkeypatch):
    may_answer, outcomes = threading.Event(), [PointTotals(7), OSError()]

    def read(_):
        may_answer.wait()
        if isinstance(outcome := outcomes.pop(), Exception):
            raise outcome
        return outcome

    monkeypatch.setattr(slow_reads, "PATIENCE_S", 0)
    found = SlowReads(read)
    while_it_hangs = [found.get("point") for _ in range(3)]
    may_answer.set()
    assert while_it_hangs == [None] * 3
    assert eventually(lambda: found.get("point")) == found.get("point") == PointTotals(7)
