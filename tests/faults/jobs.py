"""The circuits that trials run, and what the one-node reference makes of them at every layer."""

import json
import subprocess
import sys
import tempfile
from collections.abc import Mapping, Sequence
from functools import cache
from pathlib import Path
from typing import Any, NamedTuple

import msgspec
import numpy as np
from xxhash import xxh3_128

from benchmarks import workloads
from bondchain.circuit.compiler import compile_circuit
from bondchain.circuit.options import CompileOptions
from bondchain.circuit.sandbox.parent import compile_file
from bondchain.mps.gate import Truncation
from bondchain.mps.program import Program
from bondchain.mps.site import Site, stored_arrays, zero_site
from bondchain.readout.request import Request
from bondchain.reference.fingerprint import own_arithmetic
from bondchain.reference.loop import run_job, run_reference
from bondchain.results.arithmetic import Scope
from bondchain.results.ladder import Ladder, truncation_of_rung
from bondchain.results.mixture import average
from bondchain.results.policies import policy_for
from tests.mps.dynamic.chains import random_chain

BONDCHAIN = [sys.executable, "-m", "bondchain.cli"]


class Job(NamedTuple):
    workload: str
    qubits: int
    layers: int
    max_bond: int
    seed: int = 0
    every_layers: int | None = None
    tolerance: float | None = None  # With one, the run climbs in the threshold, and `max_bond` is a limit.
    shots: int = 0  # With these, so many trajectories are the members of one job.
    points: int = 0  # With these, the workload is "sweep": one circuit with parameters, at so many values.
    threshold: float = 0.0
    exact_readout: bool = False
    rung: int = 0  # With this number, it is one rung of the climb to `max_bond`.

    @property
    def truncation(self) -> Truncation:
        asked = Truncation(self.max_bond, 1e-14, threshold=self.threshold)
        return truncation_of_rung(asked, self.rung) if self.rung else asked

    @property
    def is_in_batches(self) -> bool:
        return bool(self.shots or self.points)

    @property
    def has_members(self) -> bool:
        return self.is_in_batches or bool(self.tolerance)

    @property
    def is_trajectory(self) -> bool:
        """Then `layers` counts rounds of gates and of something dynamic, and `seed` also draws outcomes."""
        return self.workload == "trajectory"

    def source(self) -> bytes:
        if self.is_trajectory:
            return bytes(random_chain(self.seed, self.qubits, self.layers).to_bytes())
        return self.values().tobytes() if self.points else self.qasm().encode()

    def values(self) -> np.ndarray:
        """A row of two angles for each point of a sweep."""
        return np.random.default_rng(self.seed).uniform(0.2, 1.3, (self.points, 2)).astype("<f8")

    def kicked_ising(self, angles: Sequence[float] = ()) -> str:
        """The circuit of a sweep, in OpenQASM 3. Without `angles`, it has them as its parameters."""
        coupling, kick = [repr(float(angle)) for angle in angles] or ["coupling", "kick"]
        lines = ["OPENQASM 3.0;", 'include "stdgates.inc";', f"qubit[{self.qubits}] q;"]
        lines += [] if len(angles) else ["input float coupling;", "input float kick;"]
        for layer in range(self.layers):
            lines += [f"rx({kick}) q[{qubit}];" for qubit in range(self.qubits)]
            lines += [f"cp({coupling}) q[{k}], q[{k + 1}];" for k in range(layer % 2, self.qubits - 1, 2)]
        return "\n".join(lines) + "\n"

    def member_list(self) -> bytes:
        """The part `members` of a sweep's submission, written from docs/api.md."""
        point = {"size_bytes": self.values()[0].nbytes, "request": 0, "shape": 0, "seed": 0}
        members = [point | {"name": f"point {number}"} for number in range(self.points)]
        shapes = [self.kicked_ising().encode()]
        return msgspec.msgpack.encode({"members": members, "requests": [{}], "shapes": shapes})

    def qasm(self) -> str:
        return "\n".join(workloads.statements(self.workload, self.qubits, self.layers, self.seed)) + "\n"


# The trap "harmful gate" knows this circuit by its width, which no other has.
HARMFUL_JOB = Job("lab", qubits=13, layers=50, max_bond=8)


class Reference(NamedTuple):
    result: dict[str, Any]
    # Each site's digest, at each gate index where a layer begins. A job with members has none.
    sites: dict[int, list[str]]


def site_digest(scalars: Mapping[str, Any], shard: Mapping[str, np.ndarray]) -> str:
    """Written from docs/formats.md, so that it shares no mistake with the package."""
    index = int(scalars["index"])
    stored = [shard[key] for name in ("tensor", "table", "blocks") if (key := f"{name}_{index}") in shard]
    shape = stored[0].shape
    if len(stored) == 2:
        left_count, right_count, _, *sizes = stored[0].tolist()
        shape = sum(sizes[:left_count]), 2, sum(sizes[left_count : left_count + right_count])
    counts = [*(int(scalars[name]) for name in ("index", "clock", "layer", "history")), *shape]
    errors = [scalars["discarded"], scalars["log_fidelity"]]
    arrays = np.array(counts, "<u8"), np.array(errors, "<f8"), *stored, shard[f"schmidt_{index}"]
    arrays += (shard[f"bits_{index}"],) if f"bits_{index}" in shard else ()
    return xxh3_128(b"".join(array.tobytes() for array in arrays)).hexdigest()


def state_digest(site_digests: Sequence[str]) -> str:
    return xxh3_128(bytes.fromhex("".join(site_digests))).hexdigest()


@cache
def reference(job: Job) -> Reference:
    """One pass of the reference's loop gives what `reference --until` would give at every layer."""

    def digests(sites: Sequence[Site]) -> list[str]:
        arrays = {
            f"{name}_{s.index}": array
            for s in sites
            for name, array in (stored_arrays(s.tensor) | {"schmidt": s.schmidt}).items()
        }
        arrays |= {f"bits_{site.index}": np.array(site.bits, "<u4") for site in sites}
        return [site_digest(msgspec.structs.asdict(site), arrays) for site in sites]

    def on_gate(done: int, sites: Sequence[Site]) -> None:
        if done in starts:
            found[done] = digests(sites)

    if job.points:
        return Reference({"members": [_result_at(job, angles) for angles in job.values()]}, {})
    with tempfile.TemporaryDirectory() as scratch:
        source, compiled = Path(scratch) / "circuit.qasm", Path(scratch) / "program"
        source.write_bytes(job.source())
        options = CompileOptions(every_layers=job.every_layers, notes_turns=bool(job.tolerance))
        compile_file(source, compiled, options)
        with compiled.open("rb") as file:
            program, request = (
                Program(file),
                Request(every_layers=job.every_layers, exact_readout=job.exact_readout),
            )
            if job.is_trajectory:
                request = Request(seed=job.seed)
            if job.shots:
                shots = (Request(seed=job.seed, shots=1, trajectory=number) for number in range(job.shots))
                result = average(run_reference(program, job.truncation, shot)[0] for shot in shots)
                # A mean also depends on the rules for averaging, so it names one more part than its shots.
                result = msgspec.structs.replace(result, arithmetic=own_arithmetic(Scope.RESULTS))
                return Reference(json.loads(msgspec.json.encode(result)), {})
            if job.tolerance:
                ladder = Ladder((job.max_bond,), job.tolerance)
                result, _ = run_job(program, policy_for(ladder, job.truncation), request)
                return Reference(json.loads(msgspec.json.encode(result)), {})
            starts = set(program.layer_starts.tolist())
            found = {0: digests([zero_site(index) for index in range(program.site_count)])}
            result, _ = run_reference(program, job.truncation, request, on_gate=on_gate)
    return Reference(json.loads(msgspec.json.encode(result)), found)


def _result_at(sweep: Job, angles: Sequence[float]) -> dict[str, Any]:
    """That of a plain circuit with these angles written into it, which no code for sweeps has touched."""
    with tempfile.TemporaryDirectory() as scratch:
        source, compiled = Path(scratch) / "circuit.qasm", Path(scratch) / "program"
        source.write_text(sweep.kicked_ising(angles))
        compile_circuit(source, compiled, CompileOptions(max_bond=sweep.max_bond))
        with compiled.open("rb") as file:
            result, _ = run_reference(Program(file), sweep.truncation, Request())
    return json.loads(msgspec.json.encode(result))


def digest_until(job: Job, gate_index: int) -> str:
    """What the command `bondchain reference --until` says."""
    with tempfile.TemporaryDirectory() as scratch:
        source, out = Path(scratch) / "circuit.qasm", Path(scratch) / "result.json"
        source.write_bytes(job.source())
        options = [f"--max-bond={job.max_bond}", f"--until={gate_index}", f"--out={out}"]
        options += [f"--every-layers={job.every_layers}"] * (job.every_layers is not None)
        options += [f"--threshold={job.threshold}"] * bool(job.threshold)
        options += [f"--seed={job.seed}"] * job.is_trajectory
        subprocess.run([*BONDCHAIN, "reference", source, *options], check=True, capture_output=True)
        return str(json.loads(out.read_text())["state_digest"])
