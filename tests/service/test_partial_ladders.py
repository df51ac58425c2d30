"""The caps of a ladder run side by side. A row of its partial result still has values of one time only."""

import itertools
import json
import re
import warnings
from functools import partial

import numpy as np
import pytest
from msgspec.structs import replace
from qiskit import QuantumCircuit

import bondchain
from bondchain.launch.one_host import read_store
from bondchain.results.tables import describe
from bondchain.runtime.store.store import read_ledger
from bondchain.service.assembling import Assembly

CAPS, STEP_COUNT, NAMES = (2, 4, 8), 4, ["Z3", "X4 X5"]


def kicked(step_count):
    circuit = QuantumCircuit(10)
    for _ in range(step_count):
        circuit.rx(0.5, range(10))
        for first in 0, 1:
            circuit.rzz(0.6, range(first, 9, 2), range(first + 1, 10, 2))
        circuit.barrier()
    return circuit


def run(step_count, caps, **options):
    with warnings.catch_warnings(action="ignore"):
        return bondchain.run(kicked(step_count), caps, NAMES, progress=False, **options)


@pytest.fixture(scope="module")
def finished(tmp_path_factory):
    folder = tmp_path_factory.mktemp("ladder") / "run"
    return folder, run(STEP_COUNT, CAPS, at_barriers=True, dir=folder, nodes=1)


def partial_result(folder, step_counts):
    """No real cluster can be held with each cap at a chosen step, so the ledger is put back to that."""
    ledger = read_ledger(partial(read_store, folder))
    job = ledger.job(ledger.find("operator", "run"))
    for cap, step_count in zip(CAPS, step_counts, strict=True):
        saved = ledger.saved[job.runs[cap]]
        assert len(saved.points) == STEP_COUNT
        ledger.saved[job.runs[cap]] = replace(saved, points=saved.points[:step_count])
    return Assembly(ledger, job.id).result(lambda name: next(folder.glob(f"machines/*/{name}")).open("rb"))


def printed_rows(text):
    """For each table of observables: the gate index that it names, its caps, and its values of Z3."""
    for table in text.split("\n\n"):
        if caps := re.findall(r" cap (\d+)", table if "\nZ3 " in table else ""):
            cells = re.search(r"\nZ3 (.*)", table)[1].split()
            time = re.match(r"values after (\d+) of", table)
            yield time and int(time[1]), dict(zip(map(int, caps), map(float, cells), strict=False))


@pytest.mark.parametrize("step_counts", list(itertools.product((1, 2, 4), repeat=3)))
def test_every_output_compares_the_caps_at_one_time_and_keeps_what_lies_beyond(finished, step_counts):
    folder, whole = finished
    found, common = partial_result(folder, step_counts), min(step_counts)
    gate_indices, curves = whole.series.gate_indices, {each.max_bond: each.series for each in whole.ladder}

    assert [each.gate_index for each in (found, *found.ladder)] == [gate_indices[common - 1]] * 4
    assert {each["gate_index"] for each in json.loads(found.to_json())["ladder"]} == {found.gate_index}
    for rung in found.ladder:
        assert np.array_equal(rung.series.values, curves[rung.max_bond].values[:common])
        assert np.array_equal(rung.values, curves[rung.max_bond].values[common - 1])
    assert np.array_equal(found.errors, whole.series.errors[common - 1], equal_nan=True)
    assert np.isfinite(found.drift).all()

    further = {cap: count for cap, count in zip(CAPS, step_counts, strict=True) if count > common}
    assert {each.max_bond: len(each.series) for each in found.ahead} == further
    tables = list(printed_rows(describe(found)))
    assert len(tables) == len(set(step_counts))
    for gate_index, values in tables:
        at = gate_indices.index(gate_index or found.gate_index)
        assert values == pytest.approx({cap: curves[cap].values[at, 0] for cap in values}, abs=6e-3)


def test_caps_that_have_stopped_at_different_gates_are_printed_apart():
    result = run(8, (1, 8), at_barriers=True, stop_below_fidelity=0.5)
    small, large = result.ladder
    assert small.gate_index < large.gate_index
    tables = {time: list(values) for time, values in printed_rows(describe(result))}
    assert tables == {small.gate_index: [1], large.gate_index: [8]}


def test_caps_that_may_stop_early_are_compared_at_one_time_too(tmp_path):
    whole = run(STEP_COUNT, CAPS, at_barriers=True, stop_below_fidelity=1e-6, dir=tmp_path / "run", nodes=1)
    found = partial_result(tmp_path / "run", (4, 1, 3))
    assert np.array_equal(found.series.errors, whole.series.errors[:1]) and not found.not_converged_from
    assert {each.max_bond: len(each.series) for each in found.ahead} == {2: 4, 8: 3}
