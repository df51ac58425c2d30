"""Extreme values in every field that a researcher or a guest may send, against a real leader.

Afterwards no process has ended, the leader is the same, no file outside the sender's runs has been touched,
and a colleague's run that was under way has the reference's bits.
"""

import json
import time
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import contextmanager

import msgspec
import psutil
import pytest

from bondchain.circuit.options import CompileOptions
from bondchain.circuit.sandbox.parent import compile_file
from bondchain.config import keys
from bondchain.config.certificates import Holder, issue
from bondchain.launch import one_host
from bondchain.mps.gate import Truncation
from bondchain.mps.program import Program
from bondchain.protocol.names import short_id
from bondchain.readout.request import Request
from bondchain.reference.loop import run_reference
from bondchain.runtime.net.stream import Trust
from bondchain.schemas.submission import Tuning
from tests.command import workload
from tests.etcd_cluster import eventually
from tests.faults.harm.extremes import CANARY, DEEP, LyingGuest, changed, variants
from tests.service import clusters
from tests.service.clusters import bell, submission


def reference_digest(circuit, max_bond):
    compile_file(circuit, path := circuit.with_suffix(".program"), CompileOptions())
    with path.open("rb") as file:
        return run_reference(Program(file), Truncation(max_bond), Request())[0].state_digest


@contextmanager
def unharmed_cluster(folder):
    """The colleague's run is r1."""
    with clusters.one_host(folder / "cluster") as cluster:
        (canary := cluster.folder / CANARY).parent.mkdir()
        canary.write_text("alive")
        colleague, circuit = cluster.user().client, workload("lab", folder, 16, 3000)
        run = colleague.submit(circuit, submission(16))
        eventually(lambda: colleague.status(run).gates_done)
        inputs, before = (
            list(cluster.folder.glob("machines/*/r1-*/input/*")),
            one_host.processes(cluster.folder),
        )
        try:
            yield cluster
            assert colleague.wait(run).state_digest == reference_digest(circuit, 16)
            assert colleague.status(run).attempt == 1
            assert {each.pid for each in one_host.processes(cluster.folder)} == {each.pid for each in before}
            assert list(canary.parent.iterdir()) == [canary] and all(path.exists() for path in inputs)
        finally:
            log = (cluster.folder / "log").read_text()
            assert "ended with" not in log and log.count("leading, in term") <= 2, log[
                -3000:
            ]  # It starts twice.


def all_can_be_seen(cluster, run):
    """A value that gets through must not keep the operator from seeing what goes on."""
    operator = cluster.operator
    operator.status(run), operator.runs(), operator.machines(), operator.queue(), operator.timeline(run)


def lying_guest(cluster):
    authority = keys._credentials_in(cluster.config.keys_dir / keys.AUTHORITY)
    return LyingGuest(Trust(issue(authority, Holder("guests", "guest"))))


def test_every_field_of_a_submission(tmp_path):
    request = Request(("Z0",), ("ZZ",), spectra=(0,), amplitudes=("000",), shots=1, seed=1, every_layers=9000)
    tuning = Tuning(checkpoint_every_s=1.0, run_ahead_layers=2**20)
    plain = msgspec.to_builtins(submission(2, request=request, tuning=tuning))
    plain = json.loads(json.dumps(plain))
    cases = [changed(plain, *each) for each in variants(plain)]
    ladder = {"ladder": {"caps": [2], "tolerance": 0.1}}
    cases += [plain | changed(ladder, *each) for each in variants(ladder["ladder"], ("ladder",))]
    with unharmed_cluster(tmp_path) as cluster:
        mallory, runs = cluster.user(), []
        for number, case in enumerate(cases):
            case = case | {"key": str(number)} if case.get("key") == plain["key"] else case
            answer = mallory.http.post("/runs", files={"submission": json.dumps(case), "circuit": DEEP})
            assert answer.status_code in (200, 422), (case, answer.text)
            runs += [answer.json()["run"]] if answer.is_success else []
        assert len(runs) > 30
        for run in runs:
            mallory.client.wait(run)


@pytest.mark.parametrize("third", range(3))
def test_every_field_of_a_report(tmp_path, third):
    with unharmed_cluster(tmp_path) as cluster:
        guest, mallory, leader = lying_guest(cluster), cluster.user().client, cluster.config.coordinators[0]
        address, run = f"{leader.host}:{leader.port}", "r2"

        def takes_part():
            nonlocal run
            run = guest.full_id(run)
            guest.say(address, guest.report(run))
            return run in guest.plans and any(each.run == run for each in guest.orders.assignments)

        def submit():
            """The guest goes on reporting meanwhile. If it is silent, the run goes to honest nodes."""
            with ThreadPoolExecutor(1) as pool:
                submitted = pool.submit(mallory.submit, bell(tmp_path), submission())
                while not wait([submitted], 0.05).done:
                    takes_part()
            return submitted.result()

        def takes_part_again():
            nonlocal run
            if (status := mallory.status(run)).state in ("failed", "done") or status.set_aside:
                run = submit()
            return takes_part()

        eventually(lambda: takes_part() or guest.orders.file_orders)
        run = submit()
        assert short_id(run) == "r2"
        cases = list(variants(guest.report(run)))[third::3]
        for place, value in sorted(cases, key=lambda case: ends_its_part(case[0])):
            if not ends_its_part(place):
                eventually(takes_part_again)
            guest.say(address, changed(guest.report(run), place, value))
            time.sleep(0.02)  # For a tick.
            all_can_be_seen(cluster, run)
        cluster.operator.declare("guests", "revoked")


def ends_its_part(place):
    """0, unless a lie here may get the guest avoided. 2 if its later reports may not be heard."""
    if {"serial", "echo", "incarnation"} & set(place):
        return 2
    return int(bool({"stuck", "disk_errors", "core_share", "slow_sync_s", "name", "machine"} & set(place)))


def test_every_field_of_a_packet(tmp_path):
    with unharmed_cluster(tmp_path) as cluster:
        guest = lying_guest(cluster)
        node = next(each for each in one_host.processes(cluster.folder) if each.name == "n0")
        (address,) = [
            f"{each.laddr.ip}:{each.laddr.port}"
            for each in psutil.Process(node.pid).net_connections()
            if each.status == psutil.CONN_LISTEN
        ]
        packet = guest.packet(cluster.operator.status("r1").id, node.name)
        for place, value in variants(packet):
            guest.say(address, changed(packet, place, value))
