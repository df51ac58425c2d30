"""What can be asked for from the command line: the same of `run`, `reference` and `submit`."""

import json
import os
import resource

import pytest

from tests.command import bondchain, result_of, shared_cluster, workload

EVERYTHING = [
    *("--observe", "energy = 0.5 Z0 Z1 - X3", "--observe", "Y2", "--correlations", "ZX 0-3", "--entropies"),
    *("--spectrum", 4, "--amplitude", "0110000001", "--shots", 20, "--seed", 9),
    *("--start-bits", "1100000000", "--every-layers", 5, "--max-bond", "4,8"),
]
VARIES = ("timing", "counts", "timeline", "origin", "ladder")


@pytest.fixture(scope="module")
def circuit(tmp_path_factory):
    return workload("lab", tmp_path_factory.mktemp("circuit"), 10, 12)


@pytest.fixture(scope="module")
def environment(tmp_path_factory):
    with shared_cluster(tmp_path_factory.mktemp("cluster")) as where:
        yield os.environ | {"BONDCHAIN_SERVER": where["server"], "BONDCHAIN_TOKEN": where["token"]}


def answers(record):
    rungs = [record, *record["ladder"]]
    return [{key: value for key, value in rung.items() if key not in VARIES} for rung in rungs]


def test_all_three_commands_give_the_same_answers(circuit, environment, tmp_path):
    expected = result_of("reference", circuit, tmp_path, *EVERYTHING)
    assert list(expected["observables"]) == ["energy", "Y2"] and expected["series"]["layers"] == [
        0,
        5,
        10,
        12,
    ]
    assert all(expected[key] for key in ("correlations", "entropies", "spectra", "amplitudes", "samples"))
    assert [max(rung["bond_dimensions"]) for rung in expected["ladder"]] == [4, 8]

    assert answers(result_of("run", circuit, tmp_path, *EVERYTHING, "--nodes", 3)) == answers(expected)
    runs = bondchain("submit", circuit, *EVERYTHING, env=environment, check=True).stdout.split()
    shown = bondchain("result", *runs, "--wait", "--out", tmp_path / "out.json", env=environment, check=True)
    assert answers(json.loads((tmp_path / "out.json").read_text())) == answers(expected)
    row = next(line for line in shown.stdout.splitlines() if line.startswith("Y2"))
    low, high = (rung["observables"]["Y2"] for rung in expected["ladder"])
    verdict = f"not converged from layer {expected['not_converged_from']['Y2']}"
    estimate = f"{expected['error_estimates']['Y2']:.1e}"
    assert row.split(maxsplit=4)[1:] == [f"{low:.3f}", f"{high:.3f}", estimate, verdict]


def test_all_three_commands_give_the_same_error_bars(environment, tmp_path):
    circuit = workload("ising", tmp_path, 14, 30)
    settings = "--max-bond", 32, "--error-bars", "--observe", "Z6", "--every-layers", 10
    expected = result_of("reference", circuit, tmp_path, *settings)
    bar = expected["error_bars"]["Z6"]
    assert [rung["settings"]["max_bond"] for rung in expected["ladder"]] == [16, 32]
    assert 1e-4 < bar == expected["series"]["error_bars"]["Z6"][-1] and not expected["probes"]

    assert answers(result_of("run", circuit, tmp_path, *settings, "--nodes", 2)) == answers(expected)
    runs = bondchain("submit", circuit, *settings, env=environment, check=True).stdout.split()
    assert f"± {bar:.1e}" in bondchain("result", *runs, "--wait", env=environment, check=True).stdout


def test_all_three_commands_choose_the_same_caps_for_a_tolerance(environment, tmp_path):
    circuit = workload("ising", tmp_path, 14, 30)
    settings = "--max-bond", 200, "--tolerance", 1e-4, "--every-layers", 10, "--correlations", "ZZ 4-6"
    expected = result_of("reference", circuit, tmp_path, *settings)
    assert expected["tolerance_met"] and max(expected["error_bars"].values()) < 1e-4
    assert len(expected["rungs"]) > 2 and expected["rungs"][-1]["widest"] < 200

    assert answers(result_of("run", circuit, tmp_path, *settings, "--nodes", 2)) == answers(expected)
    (run,) = bondchain("submit", circuit, *settings, env=environment, check=True).stdout.split()
    bondchain("result", run, "--wait", "--out", tmp_path / "out.json", env=environment, check=True)
    assert answers(json.loads((tmp_path / "out.json").read_text())) == answers(expected)
    assert (
        f"(bond {expected['rungs'][-1]['widest']}): largest bar"
        in bondchain("status", run, env=environment, check=True).stdout
    )


def test_only_a_tolerance_does_without_a_bond_cap(circuit, tmp_path):
    assert result_of("run", circuit, tmp_path, "--tolerance", 1e-3)["tolerance_met"]
    assert "--max-bond" in bondchain("run", circuit).stderr


def test_a_ladder_in_a_folder_is_extended_without_running_its_rungs_again(circuit, tmp_path):
    where = "--dir", tmp_path / "run", "--nodes", 2
    assert not result_of("run", circuit, tmp_path, "--max-bond", 4, "--dir", tmp_path / "plain")["ladder"]
    with_bars = "--max-bond", 4, "--error-bars"
    grown = result_of("run", circuit, tmp_path, *with_bars, "--dir", tmp_path / "plain")
    assert grown["error_bars"] == result_of("reference", circuit, tmp_path, *with_bars)["error_bars"]
    shorter = result_of("run", circuit, tmp_path, "--max-bond", "4,6", *where)
    longer = result_of("run", circuit, tmp_path, "--max-bond", "4,6,8", *where)
    assert longer["ladder"][0]["timing"]["gates_s"] == shorter["ladder"][0]["timing"]["gates_s"]
    refused = bondchain("run", circuit, "--max-bond", "5,6,8", *where)
    assert refused.returncode == 2 and "other settings" in refused.stderr

    denser = result_of("run", circuit, tmp_path, "--max-bond", "4,5,6,8", *where)
    expected = result_of("reference", circuit, tmp_path, "--max-bond", "4,5,6,8")
    digests = [[rung["state_digest"] for rung in each["ladder"]] for each in (denser, expected)]
    assert digests[0] == digests[1] and denser["error_bars"] == expected["error_bars"]
    assert denser["ladder"][2]["timing"]["gates_s"] == longer["ladder"][1]["timing"]["gates_s"]
    assert denser["counts"]["restarts"] == 0 and bondchain("verify", *where[:2]).returncode == 0


def test_a_saved_state_is_the_same_from_each_command_and_can_be_continued(circuit, environment, tmp_path):
    result_of("reference", circuit, tmp_path, "--max-bond", 4, "--save-state", tmp_path / "a")
    result_of("run", circuit, tmp_path, "--max-bond", 4, "--save-state", tmp_path / "b", "--nodes", 3)
    run = bondchain("submit", circuit, "--max-bond", 4, "--keep-state", env=environment).stdout.strip()
    bondchain("result", run, "--wait", "--save-state", tmp_path / "c", env=environment, check=True)
    afresh, *continued = (
        result_of("reference", circuit, tmp_path, "--max-bond", 8, *start)["state_digest"]
        for start in [(), *(("--start-state", tmp_path / name) for name in "abc")]
    )
    assert len(set(continued)) == 1 and afresh not in continued


@pytest.mark.parametrize(
    ("arguments", "message"),
    [
        (["run", "--max-bond", "4,x"], "64,128,256"),
        (["run", "--max-bond", 4, "--spectrum", 9], "no bond 9"),
        (["run", "--max-bond", 4, "--start-state", "/nowhere"], "not a saved state"),
        (["run", "--max-bond", 4, "--save-state", "/"], "already exists"),
        (["submit", "--max-bond", 4, "--start-bits", "01x"], "not a bit string"),
        (["submit", "--max-bond", "4,8", "--keep-state", "--stop-below-fidelity", 0.5], "stop early"),
    ],
)
def test_bad_input_gets_one_message(arguments, message, circuit, environment):
    done = bondchain(*arguments, circuit, env=environment)
    assert (done.returncode, done.stdout) == (2, "")
    assert message in done.stderr and "To fix" in done.stderr and "Traceback" not in done.stderr


@pytest.mark.parametrize("option", ["--out", "--save-state"])
def test_a_result_is_printed_although_its_file_or_its_state_cannot_be_written(option, tmp_path):
    def limit_files() -> None:
        resource.setrlimit(resource.RLIMIT_FSIZE, (2**16, 2**16))

    wide = workload("lab", tmp_path, 20, 12)
    asked = "--max-bond", 32, "--observe", "Z0", "--shots", 5000, option, tmp_path / "saved"
    done = bondchain("reference", wide, *asked, preexec_fn=limit_files)
    assert done.returncode == 2 and "Z0" in done.stdout and not (tmp_path / "saved").exists()
    assert "File too large" in done.stderr and "Traceback" not in done.stderr


def test_a_cap_with_a_separator_of_thousands_is_not_taken_for_two(circuit):
    done = bondchain("reference", circuit, "--max-bond", "1,024")
    assert done.returncode == 2 and "1024" in done.stderr


def test_out_overwrites_no_input(tmp_path):
    circuit, listed, result = (
        workload("lab", tmp_path, 4, 2),
        tmp_path / "listed.txt",
        tmp_path / "result.json",
    )
    listed.write_text("Z0\n")
    (link := tmp_path / "link").symlink_to(listed)
    run = "run", circuit, "--max-bond", 4, "--observables", listed
    bondchain(*run, "--out", result, "--save-state", tmp_path / "state", check=True)
    for words, out in (run, circuit), (run, link), (("report", result), result):
        before, done = out.read_bytes(), bondchain(*words, "--out", out)
        assert done.returncode == 2 and "would overwrite" in done.stderr and out.read_bytes() == before
    bondchain("run", circuit, "--after", result, "--out", result, check=True)
