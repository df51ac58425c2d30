from typer.testing import CliRunner

from bondchain.cli.app import app_for
from bondchain.frontend import remote
from tests.command import result_of, workload
from tests.service.clusters import one_host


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
