"""A series, as its owner sees it, while cuts jump and processes are killed."""

import json
import os
import signal
from pathlib import Path

import pytest
from msgspec.structs import replace

from bondchain.client import Client
from bondchain.errors import RunFailed
from bondchain.frontend.display import Display
from bondchain.frontend.execution import Execution, SeriesFeed
from bondchain.frontend.job import JobDescription
from bondchain.frontend.options import make_job
from bondchain.launch import one_host
from bondchain.launch.one_host import HostOptions
from bondchain.mps.gate import Truncation
from bondchain.primitives.jobs import Launcher
from bondchain.readout.request import Request
from bondchain.reference.loop import run_job
from bondchain.results.ladder import Ladder
from bondchain.results.result import Result
from bondchain.results.tolerance import judge
from bondchain.schemas.submission import Tuning
from tests.command import bondchain, workload
from tests.faults.cluster import wait_for
from tests.faults.scene import Traps

REQUEST = Request(every_layers=10, entropies=True, start_bits="01" * 12)
STRIDE = 100  # Layers between two blows. The run is held there, so no blow can come too late.
VICTIMS = ["node", "coordinator", "everything", "node", "node"]
RUN = "r1"


class PowerCut(Exception):
    pass


def kill(victim: str, folder, client: Client) -> None:
    """Only once the run has a checkpoint and all its nodes, so that each blow is felt."""

    def is_well():
        status = client.status(RUN)
        return status if status.state == "running" and status.saved_gate_index else None

    status = wait_for("a checkpoint", is_well)
    for process in one_host.processes(folder):
        if victim == "everything" or process.name == {"node": status.nodes[0], "coordinator": "c0"}[victim]:
            os.kill(process.pid, signal.SIGKILL)
    if victim == "node":
        wait_for("a restart", lambda: client.status(RUN).attempt > status.attempt)


@pytest.mark.parametrize("ladder", [None, Ladder((6, 12))], ids=["alone", "beside a smaller cap"])
def test_no_point_is_missing_or_doubled(tmp_path, monkeypatch, ladder):
    circuit, folder = workload("lab", tmp_path, 24, STRIDE * (len(VICTIMS) + 1)), tmp_path / "run"
    job = JobDescription(circuit, Truncation(12), replace(REQUEST, probes=True), ladder=ladder)
    expected = Execution(job, Display(quiet=True)).in_this_process()
    traps, victims, seen = Traps(tmp_path / "traps"), list(VICTIMS), []
    for setting in traps.launcher[1:]:
        monkeypatch.setenv(*setting.split("=", 1))
    traps.put("shuffle")
    traps.put("hold", layer=STRIDE)

    def strike(so_far: Result) -> None:
        seen.append(so_far.series)
        held_at = STRIDE * (len(VICTIMS) - len(victims) + 1)
        if victims and so_far.series.layers[-1] >= held_at - STRIDE / 2:
            kill(victim := victims.pop(0), folder, Client.as_operator(one_host.load_config(folder), 240))
            traps.put("hold", layer=held_at + STRIDE)
            if victim == "everything":
                raise PowerCut

    def run(nodes: int):
        execution = Execution(job, Display(), Tuning(checkpoint_every_s=0), strike)
        return execution.on_this_host(HostOptions(nodes, machines=2, folder=folder))

    with pytest.raises(PowerCut):
        run(nodes=4)
    before_cut, result = len(seen), run(nodes=3)

    history = list(map(json.loads, bondchain("history", RUN, "--dir", folder).stdout.splitlines()))
    own = (event for event in history if event.get("member", 12) == 12)
    restarts = [event["gate_index"] for event in own if event["event"] == "restart"]
    assert not victims and len(restarts) >= 4 and min(restarts) > 0 and result.counts.layout_epochs > 8

    whole = expected.series
    assert whole.layers.tolist() == list(range(0, expected.depth + 1, 10))
    for ours, theirs in zip([result, *result.ladder], [expected, *expected.ladder], strict=True):
        assert (ours.series, ours.state_digest) == (theirs.series, theirs.state_digest)
    counts = [len(series.layers) for series in seen]
    for series, count in zip(seen, counts, strict=True):
        assert series.plain_observables == {
            key: values[:count] for key, values in whole.plain_observables.items()
        }
    assert counts[before_cut] >= counts[before_cut - 1], "a point that had been shown was lost"
    assert all(told == sorted(set(told)) for told in (counts[:before_cut], counts[before_cut:]))


def test_no_point_of_a_ladder_is_told_before_the_smaller_cap_has_read_it(tmp_path):
    ladder, request = Ladder((2, 4)), Request(every_layers=2)
    job = JobDescription(workload("ising", tmp_path, 6, 4), Truncation(4), request, ladder=ladder)
    whole = Execution(job, Display(quiet=True)).in_this_process()
    smaller, larger = whole.ladder
    told = []
    feed = SeriesFeed(told.append)
    ahead = replace(whole, ladder=(replace(smaller, plain_series=None), larger))
    assert not feed.fetch(lambda: replace(whole, ladder=()), ladder)
    assert not feed.fetch(lambda: ahead, ladder) and not told
    assert feed.fetch(lambda: whole, ladder)
    assert told == [whole]


def test_a_program_that_changes_under_a_run_in_this_process_gives_no_result(tmp_path, monkeypatch):
    def damage_and_run(program, *arguments, **options):
        with execution._compiled.path.open("r+b") as file:
            file.seek(64)  # In the first matrix, which has no checksum of its own.
            file.write(bytes(8) + b"\x3f" * 8)
        return run_job(program, *arguments, **options)

    monkeypatch.setattr("bondchain.runtime.checked_file.BLOCK_BYTES", 64)
    monkeypatch.setattr("bondchain.frontend.execution.run_job", damage_and_run)
    execution = Execution(
        JobDescription(workload("lab", tmp_path, 12, 4), Truncation(4)), Display(quiet=True)
    )
    with pytest.raises(RunFailed, match="damaged while it was open"):
        execution.in_this_process()


def test_a_tolerance_is_not_met_if_the_bars_have_since_become_wider(tmp_path, monkeypatch):
    def wider(results):
        judged = judge(results)
        result = replace(judged.result, error_bars=dict.fromkeys(judged.result.error_bars, 0.5))
        return judged._replace(result=result, misses={"bars": judged.misses["bars"]._replace(error=1.0)})

    monkeypatch.setattr("bondchain.results.policies.judge", wider)  # The search has its own.
    circuit, request = workload("ising", tmp_path, 6, 4), Request(observables=("Z0",))
    job = JobDescription(circuit, Truncation(32), request, ladder=Ladder((32,), 0.01))
    result = Execution(job, Display(quiet=True)).in_this_process()
    assert result.tolerance_met is False and "a bar is 5.0e-01" in result.warnings[-1]


@pytest.mark.parametrize("lend", [True, False])
def test_whether_to_lend_reaches_the_submission_of_a_job_and_of_a_list(lend):
    job = make_job(Path("circuit.qasm"), 8, (), lend=lend)
    for each in job, job.for_each([job.circuit] * 2), Launcher(8, lend=lend).template:
        assert each.submission("key", Tuning(balance=False)).tuning == Tuning(balance=False, lend=lend)
