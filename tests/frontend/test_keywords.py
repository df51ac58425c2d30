"""A caller in Python is told keywords, and a caller on the command line is told flags."""

import pytest
from qiskit import QuantumCircuit, qasm2

import bondchain
from bondchain.frontend.keywords import with_keywords
from bondchain.frontend.options import ACCURACY, READINGS, START_AND_TIMES
from bondchain.primitives import Sampler
from tests.command import bondchain as command


@pytest.mark.parametrize("option", ACCURACY + READINGS + START_AND_TIMES, ids=lambda option: option.name)
def test_each_flag_of_a_job_becomes_its_keyword(option):
    assert with_keywords(f"drop {option.flag}.") == f"drop `{option.name}`."


@pytest.mark.parametrize(
    ("message", "expected"),
    [
        ("run one shot: --shots 1 --trajectory K.", "run one shot: `shots=1` `trajectory=K`."),
        ("where --trust estimate stops", 'where `trust="estimate"` stops'),
        ("give max_bond (--max-bond), such as 64", "give max_bond, such as 64"),
        ("give this run its own --dir or --key.", "give this run its own `dir`."),
        ("`bondchain result r1` has it, with --save-state F.\nOr drop --seed", None),
        ("a file that --out wrote, such as my--shots.json or '--seed'", None),
    ],
)
def test_values_go_with_their_keywords_and_commands_stay_as_they_are(message, expected):
    assert with_keywords(message) == (expected or message.replace("drop --seed", "drop `seed`"))


def test_each_interface_names_the_option_in_its_own_way(tmp_path):
    circuit = QuantumCircuit(2, 1)
    circuit.h(0), circuit.measure(0, 0), circuit.cx(0, 1), circuit.measure(1, 0)
    for call in (
        lambda: bondchain.run(circuit, 4, "Z0", light_cone=True),
        lambda: bondchain.plan(circuit, 4, "Z0", light_cone=True),
    ):
        with pytest.raises(bondchain.BadInput, match="drop `light_cone`"):
            call()
    with pytest.raises(bondchain.BadInput, match=r"^`memory` leaves each node"):
        Sampler(max_bond=4, memory="1M").run([circuit]).result()
    qasm2.dump(circuit, tmp_path / "circuit.qasm")
    assert (
        "drop --light-cone"
        in command("run", tmp_path / "circuit.qasm", "--max-bond", 4, "--light-cone").stderr
    )


def test_a_warning_points_at_the_callers_line():
    circuit = QuantumCircuit(1)
    circuit.h(0), circuit.reset(0), circuit.h(0)
    with pytest.warns(UserWarning, match="one trajectory") as caught:
        bondchain.run(circuit, 2, progress=False)
    # The collector may find an earlier test's open file just now.
    assert {each.filename for each in caught if each.category is not ResourceWarning} == {__file__}
