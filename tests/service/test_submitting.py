"""Submissions: limits, quotas, retries, and that nobody waits for another's upload or circuit."""

import io
import os
import socket
import struct
import threading
import time
import zlib
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import ExitStack, nullcontext, suppress
from typing import get_type_hints
from unittest.mock import MagicMock, Mock

import msgspec
import numpy as np
import psutil
import pytest
from hypothesis import Phase, given, settings
from hypothesis import strategies as st
from msgspec import UnsetType
from msgspec.structs import replace

from bondchain.client import Client
from bondchain.config.cluster import UserLimits
from bondchain.errors import BadInput, NotSaved
from bondchain.frontend import remote
from bondchain.frontend.options import make_job
from bondchain.launch import one_host as local
from bondchain.mps.gate import Truncation
from bondchain.mps.site import write_sites, zero_site
from bondchain.mps.writer import write_program
from bondchain.protocol.drafts import Draft
from bondchain.protocol.effects import StoreRoom
from bondchain.protocol.ledger import Ledger, Saved
from bondchain.readout.request import Request
from bondchain.schemas.refusals import Refused
from bondchain.schemas.submission import Tuning
from bondchain.service.submitting import UNDER_WAY_PER_USER, Identities, Submissions
from bondchain.system import children
from tests.command import bondchain
from tests.etcd_cluster import eventually
from tests.processes import command_of
from tests.protocol.test_ledger import new_run
from tests.service.clusters import BELL, bell, files_in, one_host, submission

UPLOAD_BYTES = 100_000


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with one_host(tmp_path_factory.mktemp("intake"), upload_bytes=UPLOAD_BYTES, kept_runs=3) as cluster:
        yield cluster


def begin_upload(cluster, token: str, size: int) -> socket.socket:
    """Sends the headers, and not one byte of the body."""
    return cluster.connect(
        f"POST /runs HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer {token}\r\nContent-Length: {size}\r\n"
        "Content-Type: multipart/form-data; boundary=b\r\n\r\n"
    )


def test_a_stranger_or_a_large_upload_is_refused_before_its_body(cluster):
    with begin_upload(cluster, "wrong", 10**12) as link:
        assert link.recv(12) == b"HTTP/1.1 401"
    with begin_upload(cluster, cluster.user().token, UPLOAD_BYTES + 1) as link:
        assert link.recv(12) == b"HTTP/1.1 413"


def test_an_upload_that_hides_its_size_is_stopped_at_the_limit(cluster):
    head = b'--b\r\nContent-Disposition: form-data; name="circuit"\r\n\r\n'
    headers = {"Content-Type": "multipart/form-data; boundary=b"}
    answer = cluster.user().http.post("/runs", content=iter([head, *[b" " * 10_000] * 20]), headers=headers)
    assert answer.status_code == 413


def test_half_an_upload_is_no_run(cluster):
    user = cluster.user()
    request = user.http.build_request(
        "POST", "/runs", files={"submission": msgspec.json.encode(submission()), "circuit": BELL}
    )
    half = request.read().partition(b"cx q")[0]
    answer = user.http.post("/runs", content=half, headers={"Content-Type": request.headers["Content-Type"]})
    assert answer.status_code == 422 and "cut short" in answer.text


def test_an_upload_can_name_no_file_of_the_server(cluster, tmp_path):
    user, asked = cluster.user(), msgspec.json.encode(submission())
    (tmp_path / "secret.inc").write_text("gate secret a { }")
    circuit = f'OPENQASM 2.0;\ninclude "{tmp_path}/secret.inc";\nqreg q[1];\nsecret q[0];'
    files = {"submission": (f"{tmp_path}/written", asked), "circuit": ("../../written", circuit)}
    assert user.http.post("/runs", files=files).status_code == 422
    assert not files_in(tmp_path, "written") + files_in(cluster.folder, "written")


def program_of(matrix: np.ndarray, barrier_layers: tuple[int, ...] = ()) -> bytes:
    first = np.array([0])
    write_program(file := io.BytesIO(), 2, first, first, first, matrix[None], 0, barrier_layers)
    return file.getvalue()


def test_an_operators_program_is_checked_like_anyones(cluster, tmp_path):
    operator, path, sound = cluster.user(operator=True).client, tmp_path / "program", program_of(np.eye(4))
    one_bit_flipped = sound[:21] + bytes([sound[21] ^ 1]) + sound[22:]
    for data, words in [(program_of(np.ones((4, 4))), "not unitary"), (one_bit_flipped, "are damaged")]:
        path.write_bytes(data)
        with pytest.raises(BadInput, match=words):
            operator.submit(path, submission())


def test_no_table_of_an_uploaded_program_reaches_the_coordinator(cluster, tmp_path):
    operator, path, sound = cluster.user(operator=True).client, tmp_path / "program", program_of(np.eye(4))
    start = int.from_bytes(sound[-8:], "little")
    index = msgspec.msgpack.decode(zlib.decompress(sound[start:-8])) | {"census": b"not even compressed"}
    path.write_bytes(sound[:start] + zlib.compress(msgspec.msgpack.encode(index)) + sound[-8:])
    assert operator.status(operator.submit(path, submission()), wait_s=30).state == "done"
    assert "Traceback" not in (cluster.folder / "log").read_text()


def test_a_small_upload_cannot_hold_a_million_barriers(cluster, tmp_path):
    client, path = cluster.user().client, tmp_path / "circuit"
    asked = submission(request=Request(at_barriers=True))
    path.write_bytes(program_of(np.eye(4), (0,) * 10**6))
    with pytest.raises(BadInput, match="larger than any circuit's"):
        client.submit(path, asked)
    path.write_text(BELL + "barrier q;\n" * 100_001)
    with pytest.raises(BadInput, match="more than 100,000 barriers"):
        cluster.operator.submit(path, asked)


@pytest.mark.parametrize("size_bytes", [16 * 2**20, 32 * 2**20])
def test_a_hostile_start_state_takes_none_of_the_coordinators_memory(cluster, tmp_path, size_bytes):
    """The archive is all directory. Python makes objects of 13 times its size from that."""
    entry = struct.pack(
        "<4s4B4HL2L5H2L", b"PK\1\2", 20, 3, 20, *[0] * 3, *[999] * 3, 0, 0, 2, 0, 0, 0, *[999] * 3
    )
    directory = (entry + b"ab") * (size_bytes // len(entry))
    end = struct.pack("<4s4H2LH", b"PK\5\6", 0, 0, 1, 1, len(directory), 0, 0)
    (tmp_path / "hostile.npz").write_bytes(directory + end)
    before_bytes = cluster.peak_bytes()
    with pytest.raises(BadInput, match="more arrays" if size_bytes > 20 * 2**20 else "not a sound shard"):
        cluster.operator.submit(bell(tmp_path), submission(), start=tmp_path)
    assert cluster.peak_bytes() - before_bytes < size_bytes


def test_a_circuit_is_compiled_for_the_bases_of_its_start_state(cluster, tmp_path):
    step = "rzz(0.9) q[0],q[1]; rzz(0.9) q[2],q[3]; rzz(0.9) q[1],q[2]; rx(0.6) q;" * 4
    (tmp_path / "first.qasm").write_text(f"qreg q[4]; h q; {step}")
    (tmp_path / "second.qasm").write_text(f"qreg q[4]; {step}")
    bondchain("reference", tmp_path / "first.qasm", "--max-bond", 4, "--save-state", tmp_path / "state")
    client = cluster.user().client
    result = client.wait(client.submit(tmp_path / "second.qasm", submission(), start=tmp_path / "state"))
    assert result.symmetry.name == "Z2" and result.counts.block_gates == result.gate_count


def test_a_start_state_of_many_shards_is_joined_into_few(tmp_path):
    (state := tmp_path / "state").mkdir()
    for index in range(300):
        with (state / f"{index * 7 % 300:03}.npz").open("wb") as file:
            write_sites(file, [zero_site(index, "01" * 150)])
    (circuit := tmp_path / "wide.qasm").write_text(BELL.replace("q[2]", "q[300]"))
    with one_host(tmp_path / "cluster") as cluster:
        client = cluster.user().client
        result = client.wait(run := client.submit(circuit, submission(key="k"), start=state))
        assert client.submit(circuit, submission(key="k"), start=state) == run
    assert result.values[2:].tolist() == [1, -1] * 149
    assert len(list((tmp_path / "cluster").glob(f"machines/m0/{run}/input/*.npz"))) == 1


def test_a_refusal_is_short_and_names_have_no_control_characters(cluster, tmp_path):
    client = cluster.user().client
    (circuit := tmp_path / "long.qasm").write_text(BELL + "x" * 90_000 + " q[0];\n")
    with pytest.raises(BadInput) as refusal:
        client.submit(circuit, submission())
    assert len(str(refusal.value)) < 10_000
    with pytest.raises(BadInput, match="control character"):
        client.submit(bell(tmp_path), submission(request=Request(("\x1b]52;c;aGk\x07 = Z0",))))


def test_stalled_uploads_hold_up_only_their_own_sender(cluster, tmp_path):
    hogs, other = [cluster.user() for _ in range(4)], cluster.user()
    with ExitStack() as stack:
        for hog in hogs * UNDER_WAY_PER_USER:
            stack.enter_context(begin_upload(cluster, hog.token, 1000))
        eventually(lambda: all(hog.http.post("/runs").status_code == 429 for hog in hogs))
        assert other.client.wait(other.client.submit(bell(tmp_path), submission())).gate_count == 1
    eventually(lambda: hogs[0].http.post("/runs").status_code == 422)


def test_one_key_is_one_run_for_each_owner(cluster, tmp_path):
    first, second, circuit = cluster.user().client, cluster.user().client, bell(tmp_path)
    with ThreadPoolExecutor(24) as pool:
        (run,) = set(pool.map(lambda _: first.submit(circuit, submission(key="k")), range(24)))
    first.wait(run)
    assert first.submit(circuit, submission(key="k")) == run != second.submit(circuit, submission(key="k"))
    with pytest.raises(BadInput, match="same key"):
        first.submit(circuit, submission(max_bond=9, key="k"))
    assert len(first.runs()) == 1


@pytest.mark.parametrize("kind", ["samples", "shots", "trajectory", "list"])
def test_a_new_run_has_a_new_seed_whatever_its_key_and_a_repeat_keeps_its_own(cluster, tmp_path, kind):
    circuit, after = tmp_path / "coins.qasm", "" if kind in ("samples", "list") else "h q;"
    circuit.write_text(
        f'OPENQASM 2.0; include "qelib1.inc"; qreg q[6]; creg c[6]; h q; measure q->c; {after}'
    )
    options = {} if kind == "trajectory" else {"shots": 5}
    job = make_job(circuit, 4, (), **options)
    job = job.for_each([circuit] * 2) if kind == "list" else job

    def seed_of(client, name="coins"):
        run = remote.submit(client, job, job.submission("same", Tuning(), name=name))
        result = client.wait(run)
        return run, (result.members[0] if kind == "list" else result).seed

    ada, bob = cluster.user().client, cluster.user().client
    run, first = seed_of(ada)
    assert seed_of(ada, name="sent again, and so compiled again") == (run, first)
    ada.delete(run)
    assert len({first, seed_of(ada)[1], seed_of(bob)[1]}) == 3


def test_an_identity_that_was_drawn_in_one_term_serves_no_new_job_of_another():
    process = MagicMock()
    term = process.leading.return_value.__enter__.return_value
    term.ledger.find.return_value, identities = None, Identities(process)
    term.name = "first"
    drawn = identities.of("ada", "key")  # Its commit goes through, but the leader never hears that.
    assert identities.of("ada", "key") == drawn
    term.name = "third"  # The leader in between has deleted the job.
    assert identities.of("ada", "key") != drawn


def test_a_repeated_upload_is_not_compiled_again(cluster):
    user = cluster.user()
    files = {"submission": msgspec.json.encode(submission()), "circuit": BELL}
    receipt = user.http.post("/runs", files=files).json()
    [coordinator] = (each for each in local.processes(cluster.folder) if each.role == "coordinator")
    helpers = psutil.Process(coordinator.pid).children()
    [compiler] = (each for each in helpers if children.COMPILER in command_of(each))
    compiler.suspend()
    try:
        assert user.http.post("/runs", files=files, timeout=60).json() == receipt
    finally:
        compiler.resume()

    user.client.wait(receipt["run"])
    user.client.delete(receipt["run"])
    assert user.client.wait(run := user.http.post("/runs", files=files).json()["run"]).gate_count == 1
    assert run != receipt["run"]


def test_a_full_quota_refuses_new_runs_and_loses_no_old_one(cluster, tmp_path):
    client, circuit = cluster.user().client, bell(tmp_path)
    runs = [client.submit(circuit, submission(key=key)) for key in "abc"]
    with pytest.raises(BadInput, match=r"3 runs(.|\n)*bondchain delete"):
        client.submit(circuit, submission())
    assert client.submit(circuit, submission(key="c")) == runs[2]
    assert all(client.wait(run).gate_count == 1 for run in runs)

    client.delete(runs[0])
    eventually(lambda: not list(cluster.folder.glob(f"machines/*/{runs[0]}")))
    assert client.submit(circuit, submission()) not in runs


def test_submissions_that_are_sent_at_once_keep_to_the_quota(cluster, tmp_path):
    client, circuit = cluster.user().client, bell(tmp_path)

    def submit(key):
        try:
            return client.submit(circuit, submission(key=key))
        except BadInput as refusal:
            return refusal

    with ThreadPoolExecutor(8) as pool:
        refusals = [each for each in pool.map(submit, "abcdefgh") if isinstance(each, BadInput)]
    assert len(refusals) == 5 and all("you keep 3 runs" in str(each) for each in refusals)


@pytest.mark.parametrize("forgotten", [0, 9_950])
@pytest.mark.parametrize("is_crowded", [False, True])
def test_long_histories_count_against_their_owner_until_they_are_shortened(
    forgotten, is_crowded, monkeypatch
):
    """A hundred runs like these would take a third of etcd's room, with next to no files."""
    monkeypatch.setattr("bondchain.service.submitting.warm_up", Mock())
    job = replace(new_run().run, event=10_000, forgotten=forgotten, history_bytes=22 * 10**6)
    ledger = Ledger()
    for number in range(1 if is_crowded else 100):
        ledger.apply(Draft(replace(job, id=f"r{number + 1}"), Saved(), 0.0).changes(ledger))
    process = MagicMock(config=Mock(limits=UserLimits(), coordinators=["c0"]))
    process.roster.store_room = StoreRoom(is_crowded=is_crowded)
    process.leading().__enter__().ledger = ledger
    process.leading().__exit__.return_value = False
    with nullcontext() if forgotten else pytest.raises(Refused, match="histories"):
        Submissions(process, Mock())._check_quota("ada", "key")


def test_a_disk_error_is_told_clearly_and_the_same_submission_succeeds_later(tmp_path):
    with one_host(tmp_path / "cluster") as cluster:
        user, obstacle = cluster.user(), cluster.folder / "machines" / "m0" / "incoming_c0"
        obstacle.parent.mkdir(parents=True, exist_ok=True)
        obstacle.touch()
        with pytest.raises(NotSaved, match=r"m0 cannot write .* Nothing was queued"):
            Client(cluster.urls, user.token, patience_s=1).submit(bell(tmp_path), submission(key="k"))
        obstacle.unlink()
        assert user.client.submit(bell(tmp_path), submission(key="k")).startswith("r1-")


def test_a_run_on_this_host_tells_of_a_disk_error_instead_of_waiting(tmp_path):
    (tmp_path / "run" / "machines" / "m0").mkdir(parents=True)
    (tmp_path / "run" / "machines" / "m0" / "incoming_c0").touch()
    done = bondchain("run", bell(tmp_path), "--max-bond", 2, "--nodes", 1, "--dir", tmp_path / "run")
    assert done.returncode == 1 and "m0 cannot write" in done.stderr


def test_whatever_settings_fit_the_schema_are_refused_or_run_to_their_end(cluster, tmp_path):
    """A fuzzer's circuits never compile, so it never gets this far."""
    client, circuit = cluster.user().client, bell(tmp_path)
    whole = st.sampled_from([1, 1, 1, 2, 1000, 2**31 - 1, 0, -1, 2**31, 2**63, 2**64, 10**30])
    real = st.sampled_from([1e-14, 0.0, 5e-324, 0.5, 1 - 1e-16, 1.0, 1e18, 1e308])
    texts = st.lists(
        st.sampled_from(["Z0", "X0 Y1", "1e299 Z1", "ZZ", "XY 0-1", "01", "I", "", "\0"]), max_size=1
    )
    kinds = {int: whole, float: real, bool: st.booleans(), str: st.sampled_from(["", "10", "1", "2"])}
    kinds |= {
        int | None: whole,
        str | UnsetType: kinds[str],
        bool | UnsetType: kinds[bool],
        tuple[str, ...] | UnsetType: st.lists(
            st.sampled_from(["0", "1 0", "0-1", "X 0-1", "0 0", "9", ""]), max_size=1
        ),
        float | None: real,
        float | UnsetType: real,
        tuple[str, ...]: texts,
        tuple[int, ...]: st.lists(whole, max_size=1),
    }
    parts = {"truncation": Truncation, "request": Request, "tuning": Tuning}
    changes = [
        st.tuples(st.just(part), st.just(name), kinds[kind])
        for part, struct in parts.items()
        for name, kind in get_type_hints(struct).items()
    ]

    @settings(max_examples=120, deadline=None, database=None, phases=[Phase.generate])
    @given(st.lists(st.one_of(changes), min_size=1, max_size=3), st.booleans())
    def check(chosen, keep_state):
        with suppress(BadInput):
            asked = submission(keep_state=keep_state)
            for part, name, value in chosen:
                asked = replace(asked, **{part: replace(getattr(asked, part), **{name: value})})
            run = client.submit(circuit, asked)
            assert client.status(run, wait_s=30).state == "done" and client.result(run).gate_count == 1
            client.delete(run)

    before = local.processes(cluster.folder)
    check()
    assert client.runs() == [] and local.processes(cluster.folder) == before
    assert "Traceback" not in (cluster.folder / "log").read_text()


def test_a_researchers_word_that_a_program_is_freshly_compiled_counts_for_nothing(cluster, tmp_path):
    (path := tmp_path / "program").write_bytes(program_of(2 * np.eye(4)))
    with pytest.raises(BadInput, match="not unitary"):
        cluster.user().client.submit(path, submission(freshly_compiled=True))


def test_a_later_leader_does_not_compile_a_confirmed_upload_again(tmp_path):
    """It would show, since the second leader may compile for no time at all."""
    files = {"submission": msgspec.json.encode(submission()), "circuit": BELL}
    with one_host(tmp_path / "cluster") as first:
        receipt = first.user("ada").http.post("/runs", files=files).json()
    with one_host(tmp_path / "cluster", compile_s=1e-9) as second:
        second.wait_for_files()
        assert second.user("ada").http.post("/runs", files=files).json() == receipt


SLOW_SCAN = """
import os, time
from bondchain.runtime.disk import Disk
def scan(disk, known, scan=Disk.scan):
    while os.path.exists({hold!r}):
        time.sleep(0.05)
    return scan(disk, known)
Disk.scan = scan
"""


@pytest.mark.xfail(reason="an open bug", raises=AssertionError, strict=True)
def test_a_later_leader_does_not_compile_a_repeat_while_machines_list_their_files(tmp_path, monkeypatch):
    files = {"submission": msgspec.json.encode(submission()), "circuit": BELL}
    with one_host(tmp_path / "cluster") as first:
        receipt = first.user("ada").http.post("/runs", files=files).json()
    (hold := tmp_path / "hold").touch()
    (tmp_path / "sitecustomize.py").write_text(SLOW_SCAN.format(hold=str(hold)))
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=os.pathsep)
    with one_host(tmp_path / "cluster", compile_s=1e-9) as second:
        ada = second.user("ada")
        eventually(lambda: local.has_all_nodes(second.config, second.operator.machines()))  # None is off.
        (release := threading.Timer(20, hold.unlink)).start()  # It may answer at once, or wait for the lists.
        answer = ada.http.post("/runs", files=files).json()
        release.cancel(), hold.unlink(missing_ok=True)
        assert answer == receipt


def test_millions_of_values_in_the_settings_take_none_of_the_coordinators_memory(cluster):
    operator, before_bytes = cluster.user(operator=True).http, cluster.peak_bytes()
    settings = msgspec.json.encode(submission(request=Request(("ab",) * 3_300_000)))
    answer = operator.post("/runs", files={"submission": settings, "circuit": BELL})
    assert answer.status_code == 422 and cluster.peak_bytes() < before_bytes + 2**27


def test_the_only_coordinator_of_a_host_refuses_no_call_for_having_stalled(tmp_path):
    """A busy host can stall a process for longer than the lease of coordinators that have rivals."""
    with one_host(tmp_path / "cluster") as cluster, ThreadPoolExecutor(8) as pool:
        (pid,) = [each.pid for each in local.processes(cluster.folder) if each.role == "coordinator"]
        coordinator, http = psutil.Process(pid), cluster.user().http
        forms = [{"submission": msgspec.json.encode(submission()), "circuit": BELL} for _ in range(8)]
        calls = [pool.submit(http.post, "/runs", files=form) for form in forms]
        for _ in range(4):
            wait(calls, 0.15)
            coordinator.suspend()
            time.sleep(2.2)
            coordinator.resume()
        assert [call.result().text for call in calls if not call.result().is_success] == []
