"""Open bugs of tokens, restores, checkpoints and a node's process."""

import io
import os
import shutil
from contextlib import suppress
from datetime import UTC, datetime, timedelta

import pytest
from qiskit import QuantumCircuit

import bondchain
from bondchain import BadInput
from bondchain.circuit.compiler import program_of
from bondchain.circuit.options import CompileOptions
from bondchain.config import certificates
from bondchain.launch.one_host import HostCluster, HostOptions
from bondchain.mps.program import Program
from tests.circuit.sandbox.test_confinement import confined, needs_landlock, upload  # noqa: F401
from tests.command import bondchain as command
from tests.launch.test_backups import config, restore  # noqa: F401
from tests.open_bugs.marks import StillThere, demand, given, open_bug
from tests.reference.test_checkpoint import COUNT, save_at
from tests.release.make_measuring_run import JOBS
from tests.release.make_old_clusters import unpack
from tests.runtime.net.test_stream import is_heard, listen
from tests.service.clusters import Cluster, bell, files_in, one_host, submission
from tests.service.test_old_store_and_revocations import host_put_back
from tests.trusts import trust_of


@open_bug("progress is served while tokens wait for the machines", raises=StillThere)
def test_after_a_snapshot_a_revoked_token_gets_nothing(tmp_path):
    with host_put_back(tmp_path / "cluster") as (_, eve, _):
        codes = [eve.get(path, params={"stale": True}).status_code for path in ("/runs", "/runs/r1")]
    demand(set(codes) <= {401, 503}, codes)


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can write into another login's folder")
@open_bug("a restore does not look at the folder's owner", raises=StillThere)
def test_a_restore_by_root_leaves_no_store_that_its_login_cannot_read(config, tmp_path):  # noqa: F811
    folder, nobody = config.sqlite_path.parent, 65534
    for path in folder, *folder.rglob("*"):
        os.chown(path, nobody, nobody)
    with suppress(BadInput):
        restore(config, tmp_path / "backup")
    demand(config.sqlite_path.stat().st_uid == nobody)


@open_bug("the chain is caught in the middle of a measurement", raises=StillThere)
def test_each_saved_checkpoint_of_a_run_that_measures_is_taken_as_a_start(tmp_path):
    circuit, refusals = QuantumCircuit(COUNT, 1), []
    for layer in range(12):
        circuit.u(1.1, 0.4, 0.9, range(COUNT))
        circuit.cz(range(layer % 2, COUNT - 1, 2), range(layer % 2 + 1, COUNT, 2))
        if layer in (7, 9):
            circuit.measure(layer % COUNT, 0)
    data = program_of(circuit, CompileOptions(keep_order=True))
    for layer in range(1, Program(io.BytesIO(data)).depth + 1):
        save_at(layer, data, folder := tmp_path / str(layer))
        try:
            bondchain.run(QuantumCircuit(COUNT), 16, "Z5", start_state=folder, progress=False)
        except BadInput as refusal:
            refusals.append(str(refusal))
    demand(not refusals, refusals)


@open_bug("there is only one disk", raises=StillThere)
def test_what_one_host_calls_saved_on_two_machines_is_on_two_disks(tmp_path):
    with one_host(tmp_path / "cluster") as cluster:
        client = cluster.user().client
        client.wait(run := client.submit(bell(tmp_path), submission(keep_state=True)))
        given(shards := files_in(cluster.folder / "machines", ".npz"), "a state is kept")
        disks = {each.stat().st_dev for each in shards}
        demand(len(disks) >= 2 or client.status(run).saved_on_machines < 2)


@open_bug("today's compiler makes another program of it", raises=StillThere)
def test_the_command_of_an_earlier_release_finds_its_finished_job(tmp_path):
    unpack("b0c0a14-measuring", tmp_path)
    with one_host(tmp_path / "cluster") as cluster:
        again = command("submit", *JOBS[4].split(), "--dir", cluster.folder, cwd=tmp_path)
    given(again.returncode == 0 or "same key" in again.stderr, f"only the key is refused: {again.stderr}")
    demand(again.returncode == 0)


@needs_landlock
@open_bug("Landlock does not cover `stat`", raises=StillThere)
def test_the_parser_of_an_upload_cannot_learn_the_size_of_another_file(upload):  # noqa: F811
    done = confined([], upload, "os.stat('../secret')")
    demand("PermissionError" in done.stderr)


@open_bug("the copy brings its own note of the last job", raises=StillThere)
def test_a_short_id_is_not_given_again_after_a_plain_copy_is_put_back(tmp_path):
    def submit(started):
        client = Cluster(folder, started.config).user().client
        client.wait(run := client.submit(bell(tmp_path), submission()))
        return run.partition("-")[0]

    options = HostOptions(1, machines=2, folder=(folder := tmp_path / "cluster"))
    with HostCluster(options) as started:
        submit(started)
    copy = shutil.copytree(folder, tmp_path / "copy")
    with HostCluster(options) as started:
        first = submit(started)
    shutil.rmtree(folder)
    copy.rename(folder)
    with HostCluster(options) as started:
        demand(submit(started) != first, first)


@open_bug("streams check the date from which a certificate is valid", raises=StillThere)
def test_a_clock_that_is_before_the_certificates_shuts_no_machine_out(monkeypatch):
    """To move their first date past the clock is the same as to set the clock back."""
    address, heard = listen()
    given(is_heard(trust_of("m1"), address, heard), "a machine is heard at first")
    monkeypatch.setattr(certificates, "VALID_FROM", datetime.now(UTC) + timedelta(days=365))
    demand(is_heard(trust_of("m1"), address, heard))
