"""Hamiltonians on a shared cluster: the same bits through a restart, and no way in for other matrices."""

import json
import os
import signal
from contextlib import suppress
from pathlib import Path

import numpy as np
import pytest
from msgspec.structs import replace

import bondchain
from bondchain import BadInput
from bondchain.circuit.compiler import write_compiled
from bondchain.circuit.models.model import MAGIC
from bondchain.circuit.options import CompileOptions
from bondchain.client import Client
from bondchain.frontend.job import JobDescription, write_sources
from bondchain.frontend.stopping import way_to_stop_in
from bondchain.hamiltonians.evolution import evolution_jobs
from bondchain.hamiltonians.ground import cooling_jobs
from bondchain.hamiltonians.jobs import Call
from bondchain.mps.gate import Truncation
from bondchain.results.cooling import UNCONFIRMED
from bondchain.results.ladder import Ladder
from bondchain.schemas.submission import Tuning
from tests.command import bondchain as command
from tests.faults.cluster import wait_for
from tests.faults.scene import Traps
from tests.hamiltonians import exact
from tests.hamiltonians.drawn import (
    Drawn,
    check_cooled,
    check_evolution,
    check_ground_state,
    check_is_canonical,
)

pytestmark = pytest.mark.filterwarnings("ignore::UserWarning")


class Shared:
    def __init__(self, folder):
        self.folder, self.traps = folder, Traps(folder / "traps")
        environment = os.environ | dict(each.split("=", 1) for each in self.traps.launcher[1:])
        arguments = "cluster", "up", "--dir", folder / "cluster", "--nodes", 2, "--machines", 2
        url = command(*arguments, env=environment, check=True).stdout.split()[-1]
        token = command("token", "create", "ada", "--dir", folder / "cluster", check=True).stdout.strip()
        self.where, self.client = (
            {"server": url, "token": token},
            Client.from_environment(server=url, token=token),
        )

    def __call__(self, *arguments):
        environment = os.environ | {f"BONDCHAIN_{name.upper()}": each for name, each in self.where.items()}
        done = command(*arguments, env=environment, timeout=600)
        assert done.returncode == 0, done.stderr
        return done.stdout.strip()

    def saved_runs(self, run):
        events = map(json.loads, self.client.history(run).splitlines())
        return {
            event.get("member") for event in events if event["event"] == "checkpoint" and event["gate_index"]
        }

    def through_a_restart(self, *arguments, saved_count=1, meanwhile=lambda run: None):
        """Its runs creep on until so many have a checkpoint. Then all nodes are killed."""
        self.traps.put("hold", layer=0)
        run, layers = self(*arguments, "--submit", "--checkpoint-every", 0), iter(range(1, 10**6))

        def is_saved():
            self.traps.put("hold", layer=next(layers))
            return len(self.saved_runs(run)) >= saved_count

        wait_for("checkpoints", is_saved)
        meanwhile(run)
        for process in json.loads(self("status", "--dir", self.folder / "cluster", "--json"))["processes"]:
            if process["role"] == "node":
                with suppress(ProcessLookupError):
                    os.kill(process["pid"], signal.SIGKILL)
        wait_for("a restart", lambda: self.client.status(run).restart_count)
        self.traps.remove("hold")
        result = self.client.wait(run)
        self("verify", "--dir", self.folder / "cluster")
        return run, result


@pytest.fixture
def shared(tmp_path):
    try:
        yield Shared(tmp_path)
    finally:
        command("cluster", "down", "--dir", tmp_path / "cluster")


def arguments_of(drawn, folder):
    (folder / "terms.txt").write_text(f"{exact.text(drawn.still)}\nmoving = {exact.text(drawn.moving)}")
    return folder / "terms.txt", "--max-bond", 32, "--start-bits", drawn.bits


def test_a_repeat_finds_its_evolution_after_the_run_that_it_started_from_is_deleted(shared, tmp_path):
    (terms := tmp_path / "terms.txt").write_text("Z0 Z1 + Z1 Z2\nX0 + X1 + X2")
    words = "evolve", terms, "--times", 1, "--max-bond", 4, "--submit"
    shared.client.wait(start := shared(*words, "--keep-state"))
    words += "--start-state", f"run:{start}", "--key", "second"
    shared.client.wait(run := shared(*words))
    shared.client.delete(start)
    assert shared(*words) == run
    with pytest.raises(AssertionError, match="there is no run"):
        shared(*words, "--step", 0.1)


def test_a_finished_evolution_cannot_be_given_bars_without_a_longer_step(tmp_path):
    options = {"step": 0.5, "progress": False, "dir": tmp_path / "run", "nodes": 1}
    first = bondchain.evolve("Z0 Z1 + Z1 Z2 + X0 + X1 + X2", [2, 4], 4, "Z0", **options)
    with pytest.raises(BadInput, match="own `dir`"):
        bondchain.evolve("Z0 Z1 + Z1 Z2 + X0 + X1 + X2", [2, 4], 4, "Z0", error_bars=True, **options)
    again = bondchain.evolve("Z0 Z1 + Z1 Z2 + X0 + X1 + X2", [2, 4], 4, "Z0", **options)
    assert again.state_digest == first.state_digest


def test_a_climb_in_a_folder_offers_no_repeat_that_would_change_its_step():
    climb, folder = Ladder((64,), 1e-3), Path("my run")
    assert "--trust estimate" in way_to_stop_in(folder, climb)
    assert way_to_stop_in(folder, replace(climb, has_longer_step=True)).endswith(
        "accept {run} --dir 'my run'"
    )


def test_evolutions_survive_a_restart(shared, tmp_path):
    for seed, flags, options, saved_count in [
        (0, ["--error-bars"], {"error_bars": True}, 3),
        (7, ["--tolerance", 1e-3, "--trust", "estimate"], {"tolerance": 1e-3, "trust": "estimate"}, 1),
    ]:
        drawn, times = Drawn.of(seed), [0, 2, 4, 6]
        arguments = (
            "evolve",
            *arguments_of(drawn, tmp_path),
            "--times",
            "0:6:2",
            "--drive",
            "moving = sin(t)",
            *flags,
        )

        def has_no_bar_too_soon(run):
            so_far = shared.client.result(run, partial=True)
            assert so_far.tolerance_met is None and not so_far.state_digest

        _, result = shared.through_a_restart(
            *arguments, saved_count=saved_count, meanwhile=has_no_bar_too_soon
        )
        hamiltonian = [exact.text(drawn.still), (exact.text(drawn.moving), np.sin)]
        here = bondchain.evolve(hamiltonian, times, 32, start_bits=drawn.bits, progress=False, **options)
        assert result.program_digest == here.program_digest
        assert (result.state_digest, result.step_error) == (here.state_digest, here.step_error)
        assert result.plain_series == here.plain_series and result.tolerance_met == here.tolerance_met
        still, moving = (exact.operator(each, drawn.count) for each in (drawn.still, drawn.moving))
        vectors = exact.evolved(still, [(moving, np.sin)], exact.vector_of_bits(drawn.bits), times)
        true = exact.means(
            [exact.operator([("Z", [at], 1)], drawn.count) for at in range(drawn.count)], vectors
        )
        assert (abs(result.series.values - true) <= result.series.estimated_errors + 1e-9).all()


@pytest.mark.parametrize("seed", [9, 3])
def test_cooling_survives_a_restart_and_all_its_states_are_canonical(shared, tmp_path, seed):
    drawn = Drawn.of(seed)
    drawn = drawn._replace(moving=[("Z", [0], 0.0)])

    def save_checkpoint(run):
        shared("result", run, "--checkpoint", "--save-state", tmp_path / "checkpoint")

    run, result = shared.through_a_restart(
        "ground-state", *arguments_of(drawn, tmp_path), meanwhile=save_checkpoint
    )
    check_is_canonical(bondchain.State.load(tmp_path / "checkpoint"))
    shared("result", run, "--save-state", tmp_path / "final")
    on_qubits = [exact.operator([("Z", [at], 1)], drawn.count) for at in range(drawn.count)]
    hamiltonian = exact.operator(drawn.still, drawn.count)
    check_cooled(result, bondchain.State.load(tmp_path / "final"), hamiltonian, drawn.bits, on_qubits)
    here = bondchain.ground_state(exact.text(drawn.still), 32, drawn.bits, progress=False)
    assert here.converged and (result.state_digest, result.energy) == (here.state_digest, here.energy)
    assert result.converged is False and result.warnings == [UNCONFIRMED]
    again = {"start_state": f"run:{run}", "progress": False, **shared.where}
    assert bondchain.ground_state(exact.text(drawn.still), 32, **again).converged
    options = {"times": 0.3, "max_bond": 32, "error_bars": True, "progress": False}
    there = bondchain.evolve("X0 X1 + Z1 Z2", start_state=f"run:{run}", **options, **shared.where)
    assert there.plain_series == bondchain.evolve("X0 X1 + Z1 Z2", start_state=here, **options).plain_series


def test_drawn_jobs_on_a_cluster(shared):
    for seed in range(100, 107):
        assert not check_evolution(seed, **shared.where)["beyond"]
    assert check_ground_state(101, **shared.where)["cooled"]


def test_a_kept_state_carries_the_error_of_its_steps(shared):
    def second_stage(**where):
        options = {"max_bond": 4, "progress": False, **where}
        first = bondchain.evolve("X0 X1 + X1 X2 + Z0 + Z1 + Z2", 5, step=0.3, keep_state=True, **options)
        return first.step_distance, bondchain.evolve("X0", 0.1, start_state=first, error_bars=True, **options)

    (distance, there), (_, here) = second_stage(**shared.where), second_stage()
    assert there.error_bars == here.error_bars and min(there.errors) > 2 * distance > 1e-6


def test_no_upload_brings_other_matrices_or_settings(shared, tmp_path):
    cooling = next(cooling_jobs(Call("X0 X1 + Z0", 4, None, {})))
    evolving = next(evolution_jobs(Call("X0 X1 + Z0", 4, None, {"error_bars": True}), [1]))

    def refused(words, job, content, **changes):
        (tmp_path / "upload").write_bytes(content)
        with pytest.raises(BadInput, match=words):
            shared.client.submit(tmp_path / "upload", replace(job.submission("key", Tuning()), **changes))

    for job in cooling, evolving:
        write_compiled(job.circuit, tmp_path / "program", CompileOptions(keep_barriers=True))
        refused("made from a Hamiltonian", job, (tmp_path / "program").read_bytes(), freshly_compiled=True)
    model = cooling.circuit.encoded()
    refused("double precision", cooling, model, truncation=Truncation(4))
    refused("one cap", cooling, model, ladder=Ladder((2, 4)))
    refused("read at its barriers", cooling, model, request=replace(cooling.request, at_barriers=False))
    refused("longer step", evolving, evolving.circuit.encoded(), ladder=Ladder((2, 4)))
    refused("malformed", cooling, MAGIC + b"nonsense")
    refused("do not exist", cooling, replace(cooling.circuit, qubit_count=1).encoded())
    refused("do not fit", cooling, replace(cooling.circuit, times=(1.0,)).encoded())
    (tmp_path / "model").write_bytes(model)
    listed = JobDescription(tmp_path / "model", cooling.truncation, cooling.request)
    listed = listed.for_each([tmp_path / "model"] * 2)
    members = write_sources(listed, tmp_path / "sources")
    with pytest.raises(BadInput, match="one of a list"):
        shared.client.submit(tmp_path / "sources", listed.submission("key", Tuning()), members=members)
