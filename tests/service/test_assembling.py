"""A large result is put together in a child, in little memory, and is the same as a small one would be."""

import socket
import threading
import tracemalloc
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import suppress
from functools import partial

import msgspec
import psutil
import pytest

from bondchain.launch import one_host as local
from bondchain.launch.one_host import read_store
from bondchain.protocol.files import size_of
from bondchain.readout.request import Request
from bondchain.results import evidence
from bondchain.results.ladder import Ladder
from bondchain.results.result import Result
from bondchain.runtime.store.store import read_ledger
from bondchain.runtime.workshop import IN_PROCESS_BYTES
from bondchain.service.assembling import Assembly, write_answer
from tests.command import workload
from tests.etcd_cluster import eventually
from tests.mps.dynamic.chains import random_chain
from tests.service.clusters import one_host, submission

SERIES = Request(correlations=("ZZ", "XY"), entropies=True, spectra=(3,), shots=50, every_layers=2)
WIDE = 1000  # Qubits, whose table makes a result of 50 MB.


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with one_host(tmp_path_factory.mktemp("results"), nodes=3, machines=3) as cluster:
        yield cluster


def saved_files(cluster, run):
    assembly = Assembly(read_ledger(partial(read_store, cluster.folder)), run)
    names = assembly.read_whole + assembly.programs
    return assembly, {name: next(cluster.folder.glob(f"machines/*/{name}")) for name in names}


def submit_wide(client, folder, ladder):
    gates = "".join(f"ry({0.3 + k / WIDE}) q[{k}];\n" for k in range(WIDE))
    (circuit := folder / "wide.qasm").write_text(
        f'OPENQASM 2.0;\ninclude "qelib1.inc";\nqreg q[{WIDE}];\n{gates}'
    )
    run = client.submit(circuit, submission(4, ladder=ladder, request=Request(correlations=("ZZ",))))
    eventually(lambda: client.status(run, 5).state == "done", 200)
    return run


@pytest.mark.parametrize("kind", ["plain", "ladder", "tolerance", "shots"])
def test_the_child_writes_the_very_bytes_that_the_plain_way_gives(cluster, tmp_path, monkeypatch, kind):
    client, circuit = cluster.user().client, workload("lab", tmp_path, 24, 8)
    asked = {
        "plain": submission(4, request=SERIES),
        "ladder": submission(8, request=SERIES, ladder=Ladder((2, 4, 8))),
        "tolerance": submission(8, request=SERIES, ladder=Ladder((8,), 1e-2)),
        "shots": submission(4, request=Request(correlations=("ZZ",), entropies=True, shots=200)),
    }[kind]
    if kind == "shots":
        (circuit := tmp_path / "program").write_bytes(random_chain(0, 18, 6).to_bytes())
    client.wait(run := client.submit(circuit, asked))
    assembly, paths = saved_files(cluster, run)
    expected = msgspec.json.encode(assembly.result(lambda name: paths[name].open("rb")))
    monkeypatch.setattr(evidence, "VALUES_AT_ONCE", 101)
    write_answer(assembly, paths, None, tmp_path / "answer")
    assert (tmp_path / "answer").read_bytes() == expected


@pytest.mark.parametrize("ladder", [Ladder((2, 4)), Ladder((4,), 1e-3)], ids=["ladder", "tolerance"])
def test_a_large_result_takes_none_of_the_leaders_memory(cluster, tmp_path, ladder):
    client, before_bytes = cluster.user().client, cluster.peak_bytes()
    run = submit_wide(client, tmp_path, ladder)
    result = client.result(run)
    assert cluster.peak_bytes() - before_bytes < 60 * 2**20
    assert result.correlations["ZZ"].shape == result.correlation_error_bars["ZZ"].shape == (WIDE, WIDE)
    assert result.correlations["ZZ"][0, 1] == pytest.approx(result.values[0] * result.values[1])
    eventually(lambda: not list(cluster.folder.glob("machines/*/incoming_*/*")))


def test_the_child_needs_few_bytes_for_each_number(cluster, tmp_path, monkeypatch):
    """A ladder may have three tables of 2**24 numbers, and must fit in 2 GiB beside the leader."""
    run = submit_wide(cluster.user().client, tmp_path, Ladder((2, 3, 4)))
    assembly, paths = saved_files(cluster, run)
    monkeypatch.setattr(evidence, "VALUES_AT_ONCE", evidence.VALUES_AT_ONCE * WIDE**2 // 2**24)
    tracemalloc.start()
    try:
        write_answer(assembly, paths, None, tmp_path / "answer")
        _, peak_bytes = tracemalloc.get_traced_memory()
    finally:
        tracemalloc.stop()
    assert peak_bytes * 2**24 / WIDE**2 < 1.5 * 2**30


def test_a_child_that_is_killed_costs_the_client_only_another_try(cluster, tmp_path):
    client = cluster.user().client
    run = submit_wide(client, tmp_path, Ladder((2, 4)))
    (pid,) = [each.pid for each in local.processes(cluster.folder) if each.role == "coordinator"]

    def kill_a_child():
        children = [each for each in psutil.Process(pid).children() if "workshop" in "".join(each.cmdline())]
        return [each.kill() for each in children]

    killer = threading.Thread(target=eventually, args=[kill_a_child])
    killer.start()
    assert isinstance(client.result(run), Result)
    killer.join()


def coordinator_of(cluster):
    (pid,) = [each.pid for each in local.processes(cluster.folder) if each.role == "coordinator"]
    return psutil.Process(pid)


def working_children(cluster):
    found = []
    for child in coordinator_of(cluster).children():
        with suppress(psutil.Error):
            found += [child] * ("workshop" in "".join(child.cmdline()))
    return found


def leave_before_the_result_is_built(cluster, user, run):
    """Returns the child that builds it, which is stopped."""
    request = f"GET /runs/{run}/result HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer {user.token}\r\n\r\n"
    with cluster.connect(request) as link:
        (child,) = eventually(lambda: working_children(cluster))
        child.suspend()
        link.shutdown(socket.SHUT_WR)
        assert link.recv(1) == b""
    return child


def test_a_caller_who_gave_up_gets_what_was_built_meanwhile_unless_the_job_has_changed(cluster, tmp_path):
    (circuit := tmp_path / "h.qasm").write_text('OPENQASM 2.0;\ninclude "qelib1.inc";\nqreg q[64];\nh q;\n')
    user, asked = cluster.user(), partial(submission, key="same", request=Request(shots=2**16))
    run = user.client.submit(circuit, asked(2, ladder=Ladder((1, 2))))
    eventually(lambda: user.client.status(run, 5).state == "done")

    leave_before_the_result_is_built(cluster, user, run).resume()
    eventually(lambda: not working_children(cluster))
    with ThreadPoolExecutor(1) as caller:
        second_try = caller.submit(user.http.get, f"/runs/{run}/result")
        while not wait([second_try], 0.02).done:
            assert not working_children(cluster)
    assert len(second_try.result().json()["samples"]) == 2**16

    child = leave_before_the_result_is_built(cluster, user, run)
    user.client.submit(circuit, asked(4, ladder=Ladder((1, 2, 4))))
    child.resume()
    eventually(lambda: user.client.status(run, 5).state == "done")
    assert user.http.get(f"/runs/{run}/result").json()["settings"]["max_bond"] == 4


def test_the_bars_of_a_long_series_are_worked_out_in_a_child_however_small_its_files(cluster, tmp_path):
    """In the leader they would hold the interpreter, and every other call would wait."""
    client, request = cluster.user().client, Request(every_layers=1)
    run = client.submit(
        workload("lab", tmp_path, 6, 60), submission(4, request=request, ladder=Ladder((2, 4)))
    )
    eventually(lambda: client.status(run, 5).state == "done")
    assembly, _ = saved_files(cluster, run)
    assert sum(map(size_of, assembly.read_whole)) < IN_PROCESS_BYTES
    before_s = coordinator_of(cluster).cpu_times().children_user
    client.result(run)
    assert coordinator_of(cluster).cpu_times().children_user > before_s
