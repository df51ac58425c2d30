"""Input that is a little unusual is read as it was meant, or else refused."""

import json
import subprocess

import msgspec
import numpy as np
import pytest
from qiskit import QuantumCircuit
from qiskit.primitives import ObservablesArray
from qiskit.quantum_info import SparseObservable

from bondchain import BadInput, State
from bondchain.frontend.text_files import read_observables
from bondchain.primitives import Estimator
from bondchain.readout.request import Request
from bondchain.results.members import ListedCircuit, write_list
from tests.command import BONDCHAIN
from tests.service.clusters import bell, one_host, submission
from tests.service.researcher import Researcher
from tests.stages import run


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with one_host(tmp_path_factory.mktemp("cluster")) as cluster:
        yield cluster


def test_a_named_sum_goes_on_in_indented_lines(tmp_path):
    (path := tmp_path / "list").write_text("+Z0\n-Z1\ne = Z0\n  + Z1\n# The field.\n\t- 2 X0\n-x = X1\n")
    assert read_observables(path) == ["+Z0", "-Z1", "e = Z0 + Z1 - 2 X0", "-x = X1"]
    path.write_text("e = Z0\n- Z1\n")
    with pytest.raises(BadInput, match="list:2: this line may belong"):
        read_observables(path)


def test_a_name_may_repeat_the_factors_of_a_weighted_observable():
    assert run(QuantumCircuit(2), 2, "n0,up = 2 n0", start_bits="10").observables == {"n0,up": 2}


def test_a_range_of_qubits_is_not_taken_for_a_difference():
    assert run(QuantumCircuit(3), 2, ["Z0 - 2", "Z0-2 Z1", "Z0-0.5"]).values == pytest.approx([-1, -1, 0.5])
    with pytest.raises(BadInput, match="several observables"):
        run(QuantumCircuit(3), 2, "Z0-2")


def test_a_cluster_refuses_two_observables_in_one_string_but_takes_any_name(cluster, tmp_path):
    ada, circuit, request = Researcher(cluster, tmp_path), bell(tmp_path), Request(("a = Z0, b = Z1",))
    with pytest.raises(BadInput, match="several observables"):
        ada.client.submit(circuit, submission(request=request))
    with (tmp_path / "list").open("wb") as file:
        members = write_list(file, [ListedCircuit("one", request, None, circuit.read_bytes())], None)
    with pytest.raises(BadInput, match="several observables"):
        ada.client.submit(tmp_path / "list", submission(), None, members)
    for given in circuit, [circuit, circuit]:
        assert ada.run(given, 2, {"a=Z0, b": "Z0 Z1"}).values == pytest.approx(1)


def test_the_server_checks_observables_unless_it_is_told_that_their_names_were_apart(cluster, tmp_path):
    ada, asked = Researcher(cluster, tmp_path), submission(request=Request(("n0,tot = n0 + n1",)))

    def post(fields):
        files = {"submission": json.dumps(fields), "circuit": bell(tmp_path).read_bytes()}
        return ada.user.http.post("/runs", files=files)

    as_client = msgspec.to_builtins(asked)
    by_hand = {name: as_client[name] for name in ("key", "name", "truncation", "request")}
    assert "several observables" in post(by_hand).text
    assert "several observables" in post(as_client).text
    told = post(by_hand | {"has_separate_names": True})
    assert ada.client.wait(told.json()["run"]).observables == pytest.approx({"n0,tot": 1})


def test_a_state_is_saved_to_a_string_and_read_beside_the_files_of_a_mac(cluster, tmp_path):
    ada = Researcher(cluster, tmp_path)
    ada.client.wait(job := ada.client.submit(bell(tmp_path), submission(keep_state=True)))
    ada.client.save_state(job, str(folder := tmp_path / "state"))
    (folder / "._sites-000000.npz").write_bytes(b"\0\5\x16\7")
    assert State.load(folder).bond_dimensions == [2]
    assert ada.run(QuantumCircuit(2), 2, "X0 X1", start_state=folder).values == pytest.approx([1])


def test_the_estimator_refuses_a_non_hermitian_observable_that_skipped_validation():
    (given := np.empty(1, object))[0] = SparseObservable("Z") * (1 + 1j)
    with pytest.raises(ValueError, match="Non-Hermitian"):
        Estimator(2).run([(QuantumCircuit(1), ObservablesArray(given, validate=False))])


@pytest.mark.parametrize(
    "one", ["9007199254740993 - 9007199254740992", "94906267 * 94906267 - 94906266 * 94906268"]
)
def test_a_plain_file_keeps_all_digits_of_an_integer(one, tmp_path):
    (path := tmp_path / "c.qasm").write_text(f'OPENQASM 3.0; include "stdgates.inc"; qubit q; rx({one}) q;')
    assert run(path, 2).values == pytest.approx([np.cos(1)])


def test_a_file_may_be_the_standard_input_and_has_only_one_start(tmp_path):
    words = [
        BONDCHAIN,
        "run",
        "/dev/stdin",
        "--max-bond",
        "2",
        "--observe",
        "X0 X1",
        "--out",
        tmp_path / "out",
    ]
    with bell(tmp_path).open() as file:
        subprocess.run(words, stdin=file, check=True)
        twice = subprocess.run(
            [*words, "--start-bits=01", "--start-bits=10"], stdin=file, capture_output=True
        )
    assert json.loads((tmp_path / "out").read_text())["observables"] == pytest.approx({"X0 X1": 1})
    assert twice.returncode == 2 and b"--start-bits is given 2 times" in twice.stderr
