"""Run a circuit of a family at each of its caps, and keep the results in a file beside the exact values."""

import functools
import zlib
from itertools import pairwise
from pathlib import Path

import msgspec
import numpy as np
from qiskit import QuantumCircuit

from benchmarks.calibration.exact import ORACLES, add_gates
from benchmarks.calibration.families import Family, Steps
from bondchain.frontend.display import Display
from bondchain.frontend.execution import Execution
from bondchain.frontend.job import JobDescription
from bondchain.mps.gate import Truncation
from bondchain.readout.request import Request, observable_name, parse_observable, parse_table
from bondchain.results.ladder import truncation_of_rung
from bondchain.results.result import Result

EAGLE_MAGNETISATION = 0.4528  # Kim et al. computed it exactly, from each qubit's light cone.


class Ladder(msgspec.Struct):
    family: str
    rungs: list[Result]
    exact_observables: dict[str, list[float]]  # As in a series.
    exact_correlations: dict[str, list[list[list[float]]]]


def request_for(family: Family, rng: np.random.Generator) -> Request:
    """The first word of an observable's name is its kind: local, string or sum."""
    n = family.qubits
    sums = {"mean Z": [(1 / n, f"Z{i}") for i in range(n)]}
    if family.oracle == "published":
        return Request(_named_sums(sums), at_barriers=True, probes=True)
    sums |= {
        "mean X": [(1 / n, f"X{i}") for i in range(n)],
        "staggered Z": [((-1) ** i / n, f"Z{i}") for i in range(n)],
        "mean ZZ": [(1 / n, f"Z{i} Z{i + 1}") for i in range(n - 1)],
        "hopping": [(1 / n, f"{p}{i} {p}{i + 1}") for i in range(n - 1) for p in "XY"],
        "left half": [(2 / n, f"Z{i}") for i in range(n // 2)],
        "random ZZ": [(rng.normal() / n, f"Z{i} Z{i + 2}") for i in range(n - 2)],
    }
    local = [f"{p}{i}" for i in range(n) for p in "XYZ"]
    local += [f"{p}{i} {q}{i + 1}" for i in range(n - 1) for p in "XYZ" for q in "XYZ"]
    shapes = [ends + inner * (size - 2) + ends for size in (4, 8, 16) for ends, inner in ("ZZ", "XZ", "XX")]
    strings = [
        " ".join(f"{letter}{first + at}" for at, letter in enumerate(shape))
        for shape in shapes
        for first in np.unique(np.linspace(0, n - len(shape), 5).astype(int))
    ]
    named = [f"local {text} = {text}" for text in local] + [f"string {text} = {text}" for text in strings]
    table = "ZZ " + " ".join(map(str, range(max(0, n // 2 - 12), min(n, n // 2 + 12), 2)))
    return Request((*named, *_named_sums(sums)), (table,), at_barriers=True, probes=True)


def _named_sums(sums: dict[str, list[tuple[float, str]]]) -> tuple[str, ...]:
    return tuple(
        f"sum {name} = " + " + ".join(f"{weight!r} {string}" for weight, string in terms)
        for name, terms in sums.items()
    )


def collect(
    name: str, family: Family, seed: int, path: Path, rule: str = "plain", threshold: float = 0
) -> None:
    """With a threshold there are three rungs, whose caps are mostly mere limits."""
    rng = np.random.default_rng([seed, zlib.crc32(name.encode())])
    steps, request = family.build(family.qubits, rng), request_for(family, rng)
    (ladder,) = ladders_of(name, family, steps, [request], rule, threshold)
    path.write_bytes(msgspec.msgpack.encode(ladder))


def ladders_of(
    name: str,
    family: Family,
    steps: Steps,
    requests: list[Request],
    rule: str = "plain",
    threshold: float = 0,
) -> list[Ladder]:
    """One for each request. They must all read the same values."""
    ends = [len(steps) * point // family.points for point in range(family.points + 1)]
    stretches = [[gate for step in steps[start:stop] for gate in step] for start, stop in pairwise(ends)]

    circuit = QuantumCircuit(family.qubits, name=name)
    for gates in stretches:
        add_gates(circuit, gates)
        circuit.barrier()
    exact, ladders = exact_series(family, stretches, requests[0]), []
    caps = [max(family.caps) * times for times in (1, 2, 4)] if threshold else sorted(family.caps)
    largest = Truncation(caps[-1], family.cutoff, rule=rule, threshold=threshold)
    for request in requests:
        probed = msgspec.structs.replace(request, probes=True)  # Separate runs keep their probes.
        truncations = (truncation_of_rung(largest, cap) for cap in caps)
        jobs = [JobDescription(circuit, truncation, probed) for truncation in truncations]
        ladders.append(
            Ladder(name, [Execution(job, Display(quiet=True)).in_this_process() for job in jobs], *exact)
        )
    return ladders


def exact_series(family: Family, stretches: Steps, request: Request) -> tuple[dict, dict]:
    if family.oracle == "published":
        return {"sum mean Z": [EAGLE_MAGNETISATION]}, {}
    n = family.qubits
    sums = {observable_name(text): parse_observable(text.split("=")[1], n) for text in request.observables}
    observables, tables = {name: [] for name in sums}, {table: [] for table in request.correlations}
    for oracle in ORACLES[family.oracle](n, stretches):
        value = functools.cache(oracle)
        for name, terms in sums.items():
            observables[name].append(float(sum(weight * value(string) for weight, string in terms)))
        for table, over_time in tables.items():
            qubits = parse_table(table, n).qubits
            pairs = [[tuple((qubit, "Z") for qubit in sorted({a, b})) for b in qubits] for a in qubits]
            over_time.append(
                [[float(value(pair)) if len(pair) == 2 else 1.0 for pair in row] for row in pairs]
            )
    return observables, tables


def load(path: Path) -> Ladder:
    return msgspec.msgpack.decode(path.read_bytes(), type=Ladder)
