"""`bondchain plan`. Its trials end by the clock, so only what any length of trial gives is checked here."""

import json

import pytest

from tests.command import bondchain, workload


def planned(*arguments):
    done = bondchain("plan", *arguments, "--json")
    assert done.returncode == 0, done.stderr
    return json.loads(done.stdout)


def test_a_plan_names_the_symmetry_and_the_route_and_writes_nothing(tmp_path):
    circuit, out, state = workload("heisenberg", tmp_path, 12, 10), tmp_path / "out", tmp_path / "state"
    done = bondchain("plan", circuit, "--max-bond", "8", "--out", out, "--save-state", state, "--dir", out)
    assert done.returncode == 0 and "U(1)" in done.stdout and "no swaps" in done.stdout
    assert not (out.exists() or state.exists())


@pytest.mark.parametrize(
    "options",
    [
        "--max-bond 16,32 --every-layers 2 --entropies",
        "--tolerance 1e-2 --nodes 2 --no-lend",
        "--max-bond 32 --light-cone --observe Z3 --cores 768",
        "--max-bond 32 --shots 1000 --correlations ZZ --stop-below-fidelity 0.5",
    ],
)
def test_a_plan_takes_the_options_of_run(options, tmp_path):
    plan = planned(workload("ising", tmp_path, 12, 12), *options.split())
    assert plan["seconds"] > 0 and plan["usable_cores"] >= 1
    assert plan["peak_bytes"] >= plan["least_bytes"] > plan["state_bytes"] > 0


def test_bad_input_is_refused_as_by_run(tmp_path):
    done = bondchain("plan", workload("ising", tmp_path, 4, 2), "--max-bond", "8", "--observe", "Z9")
    assert (done.returncode, done.stdout) == (2, "") and "Traceback" not in done.stderr


def test_a_plan_for_a_cluster_has_its_cores(tmp_path):
    circuit, folder = workload("ising", tmp_path, 12, 12), tmp_path / "cluster"
    assert bondchain("cluster", "up", "--dir", folder, "--nodes", "2", "--threads", "3").returncode == 0
    try:
        plan = planned(circuit, "--max-bond", "16", "--dir", folder)
    finally:
        bondchain("cluster", "down", "--dir", folder)
    assert plan["cores"] == 6 and "cluster" in plan["where"]
