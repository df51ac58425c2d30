from typer.testing import CliRunner

import bondchain
from bondchain.cli.app import app_for
from bondchain.client import Client
from bondchain.errors import Unreachable
from bondchain.frontend import remote
from bondchain.reference.state import load_state
from tests.command import result_of, workload
from tests.service.clusters import bell, one_host, submission


def test_a_large_file_is_compiled_before_it_is_sent_and_gives_the_same_bits(tmp_path, monkeypatch):
    circuit, settings = workload("lab", tmp_path, 12, 20), ["--max-bond", "8", "--shots", "4", "--seed", "1"]
    expected = result_of("reference", circuit, tmp_path, *settings)
    compiled, compile_job = [], remote.compile_job
    monkeypatch.setattr(remote, "COMPILED_HERE_FROM_BYTES", 1)
    monkeypatch.setattr(remote, "compile_job", lambda *given: compiled.append(given) or compile_job(*given))
    with one_host(folder := tmp_path / "cluster") as cluster:
        done = CliRunner().invoke(
            app_for("submit"), ["submit", str(circuit), *settings, "--dir", str(folder)]
        )
        result = cluster.operator.wait(done.stdout.strip())
    assert compiled and (result.state_digest, result.plain_samples) == (
        expected["state_digest"],
        expected["samples"],
    )


def fail_once(monkeypatch, *names):
    """Each of these calls of a client finds an outage that outlasts its patience."""

    def with_outage(call):
        outages = [Unreachable("the cluster cannot answer now.")]

        def patched(client, *given, **options):
            is_a_poll = call is status and (len(given) > 1 or options)
            if outages and not is_a_poll:
                raise outages.pop()
            return call(client, *given, **options)

        return patched

    status = Client.status
    for name in names:
        monkeypatch.setattr(Client, name, with_outage(getattr(Client, name)))


def test_waiting_outlasts_an_outage_that_begins_after_the_result_is_there(tmp_path, monkeypatch):
    with one_host(folder := tmp_path / "cluster") as cluster:
        run = cluster.operator.submit(bell(tmp_path), submission(keep_state=True))
        fail_once(monkeypatch, "status", "timeline", "_fetch")
        asked = ["result", run, "--wait", "--save-state", str(tmp_path / "fetched"), "--dir", str(folder)]
        assert CliRunner().invoke(app_for("result"), asked).exit_code == 0
        assert len(load_state(tmp_path / "fetched")) == 2

        fail_once(monkeypatch, "timeline")
        access = {"server": cluster.urls[0], "token": cluster.user().token}
        assert not bondchain.run(bell(tmp_path), 4, save_state=tmp_path / "saved", **access).warnings
        assert len(load_state(tmp_path / "saved")) == 2
