"""Extreme values in every field of the other parts of a submission. test_extremes.py says what must hold.

Those parts are a list's members, a sweep's shape, a program's header, a noise model and a start state.
"""

import io
import json
import zlib

import msgspec
import numpy as np
import pytest
from msgspec.structs import replace
from qiskit import QuantumCircuit
from qiskit.circuit import Parameter

from bondchain.circuit.options import CompileOptions
from bondchain.circuit.readers.sweep import read_sweep
from bondchain.circuit.shape import MAGIC
from bondchain.mps.site import SCALARS, write_sites, zero_site
from bondchain.readout.request import Request
from bondchain.results.ladder import Ladder
from bondchain.results.members import Member, MemberList
from tests.circuit.programs import compiled_bytes
from tests.faults.harm.extremes import REALS, changed, variants
from tests.faults.scenes.test_extremes import unharmed_cluster
from tests.service.clusters import BELL, submission

REQUEST = Request(("Z0",), ("ZZ",), spectra=(0,), amplitudes=("00",), shots=1, seed=1, start_digest="0")
MEASURED = BELL + "creg c[2];\nmeasure q[0] -> c[0];\nif (c==1) x q[1];\nbarrier q;\nmeasure q[1] -> c[0];\n"
FLIP = [[{"name": name, "qubits": [0]}] for name in ("id", "x")]
DAMPING = [[{"name": "kraus", "qubits": [0], "params": [[[1.0, 0.0], [0.0, 0.8]], [[0.0, 0.6], [0.0, 0.0]]]}]]
NOISE = [
    {
        "type": "qerror",
        "operations": ["h"],
        "gate_qubits": [[0]],
        "instructions": FLIP,
        "probabilities": [0.9, 0.1],
    },
    {"type": "qerror", "operations": ["x"], "instructions": DAMPING, "probabilities": [1.0]},
    {"type": "roerror", "operations": ["measure"], "probabilities": [[0.9, 0.1], [0.1, 0.9]]},
]


def lies(tree):
    """The honest tree comes first."""
    return [
        ((), tree),
        *((place, changed(tree, place, value)) for place, value in variants(tree, most_items=4)),
    ]


def as_tree(value):
    return msgspec.msgpack.decode(msgspec.msgpack.encode(value))


def lists():
    program = compiled_bytes(BELL)
    member = Member("a", len(program), 0, 1, Ladder((4, 8)))
    tree = as_tree(MemberList((member,), (REQUEST,)))
    tree["members"][0] = as_tree(msgspec.structs.asdict(member))  # With the fields that have their defaults.
    for place, lie in lies(tree):
        yield place, {}, {"circuit": program, "members": msgspec.msgpack.encode(lie)}


def shapes():
    (circuit := QuantumCircuit(2, 1)).rx(Parameter("a") + 1, 0)
    circuit.rzz(0.3, 0, 1)
    circuit.measure(1, 0)
    shape, (angles, _) = read_sweep(circuit, np.array([[0.5], [0.6]]), CompileOptions())
    for place, lie in lies(as_tree(shape)):
        member = Member("a", angles.nbytes, 0, shape=0)
        listed = MemberList((member,), (Request(shots=1),), shapes=(MAGIC + msgspec.msgpack.encode(lie),))
        yield place, {}, {"circuit": angles.tobytes(), "members": msgspec.msgpack.encode(listed)}


def headers():
    """The digest is of the old kind, which is not checked."""
    program = compiled_bytes(MEASURED, keep_barriers=True)
    start = int.from_bytes(program[-8:], "little")
    index = msgspec.msgpack.decode(zlib.decompress(program[start:-8]))
    index["header"] |= {"digest": "0" * 32, "every_barriers": 1, "every_layers": 1, "speeds": [1.0]}
    index["header"] |= {"earlier_values": [[1, 0, 0, -1]], "start_order": [0, 1], "qubit_order": [0, 1]}
    index["header"]["wiring"] |= {"final_layout": [1, 0]}
    charges = [{"group": "Z2", "qubits": [0]}]
    index["header"]["symmetry"] = {
        "name": "Z2",
        "gate_count": 1,
        "broken_at": [1, 0],
        "charges": charges,
        "cleared": 0.0,
    }

    def upload(place, lie, **series):
        parts = {"circuit": program[:start] + zlib.compress(msgspec.msgpack.encode(lie)) + program[-8:]}
        return place, {"request": Request(shots=1, stop_below_fidelity=0.1, **series)}, parts

    for place, lie in lies(index):
        yield upload(place, lie, at_barriers=True, every_layers=1)
        if {"every_layers", "keeps_barriers"} & set(place):  # That series refuses those lies.
            yield upload(place, lie)
        if "every_layers" in place and type(claimed := lie["header"].get("every_layers")) is int:
            yield upload(place, lie, at_barriers=True, every_layers=claimed)
    del index["header"]["every_layers"]
    for place, lie in lies(index):
        yield upload(place, lie, at_barriers=True)


def noise_models():
    program = MEASURED.replace("barrier q;", "")
    for place, lie in lies({"errors": NOISE}):
        yield place, {"noise": json.dumps(lie), "request": Request(shots=1)}, {"circuit": program}


def start_states():
    fields = [(name, REALS if SCALARS[name].kind == "f" else (2**40, 2**64 - 1)) for name in SCALARS.names]
    wrong = [{name: value} for name, values in fields for value in values]
    for lie in [{}, *wrong, {"bits": (0, 2**32 - 1)}, *({"schmidt": np.array([each])} for each in REALS)]:
        write_sites(file := io.BytesIO(), [zero_site(0), replace(zero_site(1), **lie)])
        yield lie, {"ladder": Ladder((4, 8))}, {"circuit": BELL, "state": file.getvalue()}


def numbers_beyond_64_bits():
    """JSON has those, and the store's format does not."""
    plain = json.loads(msgspec.json.encode(submission(request=replace(REQUEST, every_layers=1))))
    yield (), {}, {"circuit": BELL}
    for place in (place for place, value in variants(plain) if value == 2**63 - 1 or value == 1e308):
        for value in 2**64, -(2**63) - 1, 10**400:
            yield place, {}, {"circuit": BELL, "submission": json.dumps(changed(plain, place, value))}


@pytest.mark.parametrize(
    "cases", [lists, shapes, headers, noise_models, start_states, numbers_beyond_64_bits]
)
def test_every_field_of(tmp_path, cases):
    with unharmed_cluster(tmp_path) as cluster:
        mallory, runs, wrong = cluster.user(), {}, []
        mallory.http.headers["Connection"] = "close"  # An idle one might be closed just as it is used again.
        for place, settings, parts in cases():
            form = {"submission": msgspec.json.encode(submission(**settings))} | parts
            answer = mallory.http.post("/runs", files=form)
            if answer.is_success:
                runs[answer.json()["run"]] = place
            elif answer.status_code != 422 or not runs:  # The first is honest.
                wrong.append((place, answer.status_code, answer.text[:200]))
        for run, place in runs.items():
            while (status := mallory.client.status(run, wait_s=10)).ended_at is None:
                pass
            answers = [mallory.http.get(f"/runs/{run}/{part}") for part in ("result", "history", "timeline")]
            if status.state != "done" or not all(
                each.is_success and "\\u001b" not in each.text for each in answers
            ):
                wrong.append((place, status.reason, [each.status_code for each in answers]))
        assert not wrong, "\n".join(map(str, wrong))
