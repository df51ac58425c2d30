"""A large result is put together in a child, in little memory, and is the same as a small one would be."""

import os
import socket
import threading
import tracemalloc
from functools import partial

import msgspec
import numpy as np
import psutil
import pytest

from bondchain.launch import one_host as local
from bondchain.launch.one_host import read_store
from bondchain.protocol.files import size_of
from bondchain.protocol.ledger.blocks import POINTS_PER_BLOCK
from bondchain.readout.point import decode_points
from bondchain.readout.request import Request
from bondchain.results import compact, evidence
from bondchain.results.ladder import Ladder
from bondchain.results.result import Result
from bondchain.runtime.store.backup import Backup
from bondchain.runtime.store.store import ledger_from, read_ledger
from bondchain.runtime.workshop import IN_PROCESS_BYTES
from bondchain.schemas.answers import Values
from bondchain.service.assembling import Assembly, write_answer
from bondchain.service.saved_copy import SavedCopy
from tests.command import bondchain, workload
from tests.etcd_cluster import eventually
from tests.mps.dynamic.chains import random_chain
from tests.service.clusters import bell, one_host, submission

SERIES = Request(correlations=("ZZ", "XY"), entropies=True, spectra=(3,), shots=50, every_layers=2)
WIDE = 1000  # Qubits, whose table makes a result of 50 MB.


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with one_host(tmp_path_factory.mktemp("results"), nodes=3, machines=3) as cluster:
        yield cluster


def saved_files(cluster, run):
    assembly = Assembly(read_ledger(partial(read_store, cluster.folder)), run)
    names = assembly.read_whole + assembly.programs
    return assembly, {
        name: SavedCopy(next(cluster.folder.glob(f"machines/*/{name}")), name) for name in names
    }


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
    assembly, copies = saved_files(cluster, run)
    expected = msgspec.json.encode(assembly.result(lambda name: copies[name].open()))
    monkeypatch.setattr(evidence, "VALUES_AT_ONCE", 101)
    write_answer(assembly, copies, None, tmp_path / "answer")
    assert (tmp_path / "answer").read_bytes() == expected


def test_a_series_of_several_blocks_is_served_whole_and_is_in_a_backup(cluster, tmp_path):
    client, circuit = cluster.user().client, workload("lab", tmp_path, 6, 2 * POINTS_PER_BLOCK + 6)
    client.wait(run := client.submit(circuit, submission(4, request=Request(every_layers=1))))
    assembly, copies = saved_files(cluster, run)
    points = [point for name in assembly.read_whole[1:] for point in decode_points(copies[name].read())]
    result = client.result(run)
    assert len(points) == 2 * POINTS_PER_BLOCK + 7
    assert result.series.values.tolist() == [list(point.observables.values()) for point in points]
    assert list(result.discarded_weights) == points[-1].discarded_weights != []

    bondchain("store", "backup", tmp_path / "backup", "--dir", cluster.folder, check=True)
    with (tmp_path / "backup").open("rb") as file:
        ledger = ledger_from(Backup(file, "backup").ledger_keys, dict)
    assert ledger.saved[run].point_files == assembly.read_whole[1:] and len(ledger.block_keys(run)) == 2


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
    assembly, copies = saved_files(cluster, run)
    monkeypatch.setattr(evidence, "VALUES_AT_ONCE", evidence.VALUES_AT_ONCE * WIDE**2 // 2**24)
    tracemalloc.start()
    try:
        write_answer(assembly, copies, None, tmp_path / "answer")
        _, peak_bytes = tracemalloc.get_traced_memory()
    finally:
        tracemalloc.stop()
    assert peak_bytes * 2**24 / WIDE**2 < 1.5 * 2**30


def submit_list(cluster, *arguments):
    run = bondchain("submit", *arguments, "--dir", cluster.folder, check=True).stdout.strip()
    eventually(lambda: cluster.operator.status(run, 5).state == "done", 200)
    return saved_files(cluster, run)


def submit_sweep(cluster, folder, point_count, *options):
    (circuit := folder / "sweep.qasm").write_text(
        'OPENQASM 3.0;\ninclude "stdgates.inc";\ninput float a;\nqubit[16] q;\nry(a) q;\n'
        + "".join(f"cx q[{k}], q[{k + 1}];\nry(a) q[{k}];\nbarrier q;\n" for k in [3, 4, 3, 4])
    )
    np.save(folder / "points.npy", np.linspace(0.1, 1, point_count)[:, None])
    return submit_list(cluster, circuit, "--parameters", folder / "points.npy", *options)


@pytest.mark.parametrize("kind", ["sweep", "sweep with bars", "circuits with shots"])
def test_the_child_writes_the_very_bytes_of_a_list_too(cluster, tmp_path, monkeypatch, kind):
    if kind == "circuits with shots":
        (dynamic := tmp_path / "program").write_bytes(random_chain(0, 18, 6).to_bytes())
        circuits = dynamic, workload("lab", tmp_path, 8, 8), dynamic, bell(tmp_path)
        assembly, copies = submit_list(cluster, *circuits, "--max-bond=2", "--shots=300")
    else:
        caps = "--max-bond=1" if kind == "sweep" else "--max-bond=1,2"
        assembly, copies = submit_sweep(cluster, tmp_path, 9, caps, "--at-barriers", "--entropies")
    expected = msgspec.json.encode(result := assembly.result(lambda name: copies[name].open()))
    write_answer(assembly, copies, 3, tmp_path / "values")
    assert (tmp_path / "values").read_bytes() == msgspec.json.encode(values := Values.of(result, 3))
    assert values.table.left_out == len(result.members) - 3 and "The table ends after 3 rows." in values.notes
    for most_walked in 2, 1000:
        monkeypatch.setattr(compact, "MOST_WALKED", most_walked)
        write_answer(assembly, copies, None, tmp_path / "answer")
        assert (tmp_path / "answer").read_bytes() == expected


def test_the_child_does_not_hold_the_values_of_all_members_of_a_list(cluster, tmp_path):
    """The largest list has 50 million numbers, and as objects they would take 5 GB."""
    strings = [f"--observe={a}{i} Z{j}" for a in "XYZ" for j in range(16) for i in range(j)]
    assembly, copies = submit_sweep(cluster, tmp_path, 100, "--max-bond=2", *strings)
    largest_file_bytes = max(map(size_of, assembly.read_whole))
    tracemalloc.start()
    try:
        write_answer(assembly, copies, None, tmp_path / "answer")
        _, peak_bytes = tracemalloc.get_traced_memory()
    finally:
        tracemalloc.stop()
    assert peak_bytes < 3 * largest_file_bytes + 100 * 10_000


@pytest.mark.parametrize("circuit_count", [1, 2])
def test_the_child_does_not_hold_all_groups_of_shots_until_it_averages_them(cluster, tmp_path, circuit_count):
    (circuit := tmp_path / "program").write_bytes(random_chain(0, 18, 6).to_bytes())
    strings = [f"--observe={a}{i} Z{j}" for a in "XYZ" for j in range(16) for i in range(j)]
    options = "--max-bond=2", f"--shots={600 // circuit_count}", *strings
    assembly, copies = submit_list(cluster, *[circuit] * circuit_count, *options)
    largest_file_bytes = max(map(size_of, assembly.read_whole))
    tracemalloc.start()
    try:
        write_answer(assembly, copies, None, tmp_path / "answer")
        _, peak_bytes = tracemalloc.get_traced_memory()
    finally:
        tracemalloc.stop()
    assert peak_bytes < 3 * largest_file_bytes + 2**21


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


class Children:
    """Each child of the workshop leaves a mark as it starts, and then waits while `gate` exists."""

    def __init__(self, folder, monkeypatch):
        self.gate, self._begun = folder / "gate", folder / "begun"
        self._begun.mkdir()
        (folder / "sitecustomize.py").write_text(
            "import os, sys, time\n"
            "if 'bondchain.runtime.workshop' in sys.orig_argv:\n"
            f"    os.mkdir(f'{self._begun}/{{time.time_ns()}}')\n"
            f"    while os.path.exists('{self.gate}'):\n"
            "        time.sleep(0.02)\n"
        )
        monkeypatch.setenv("PYTHONPATH", str(folder), prepend=os.pathsep)

    def count(self):
        return len(list(self._begun.iterdir()))


def give_up_while_the_result_is_built(cluster, user, run, children):
    children.gate.touch()
    count = children.count()
    request = f"GET /runs/{run}/result HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer {user.token}\r\n\r\n"
    with cluster.connect(request) as link:
        eventually(lambda: children.count() > count)
        link.shutdown(socket.SHUT_WR)
        assert link.recv(1) == b""
    user.http.get("/me")  # The coordinator has noticed by the time that it answers this.


def test_a_long_ladder_is_built_in_a_child_and_once_for_all_tries_unless_it_changes(tmp_path, monkeypatch):
    """Its files are small, but in the leader its bars would hold up every other call."""
    children, circuit = Children(tmp_path, monkeypatch), workload("lab", tmp_path, 6, 60)
    asked = partial(submission, key="same", request=Request(every_layers=1))
    with one_host(tmp_path / "cluster") as cluster:
        user = cluster.user()
        run = user.client.submit(circuit, asked(3, ladder=Ladder((2, 3))))
        eventually(lambda: user.client.status(run, 5).state == "done")
        assert sum(map(size_of, saved_files(cluster, run)[0].read_whole)) < IN_PROCESS_BYTES

        give_up_while_the_result_is_built(cluster, user, run, children)
        children.gate.unlink()
        assert user.http.get(f"/runs/{run}/result").json()["settings"]["max_bond"] == 3
        assert children.count() == 1

        give_up_while_the_result_is_built(cluster, user, run, children)
        user.client.submit(circuit, asked(4, ladder=Ladder((2, 3, 4))))
        children.gate.unlink()
        eventually(lambda: user.client.status(run, 5).state == "done")
        assert user.http.get(f"/runs/{run}/result").json()["settings"]["max_bond"] == 4
