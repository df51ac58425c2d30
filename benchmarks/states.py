"""What it costs to import, export, keep and go on from a state, beside three layers of gates on it.

    python -m benchmarks.states forms --bond 1024 --kind "U(1)"     in and out, in each form
    python -m benchmarks.states calls --bond 1024 --kind "U(1)"     from Python, by commands and on a cluster

The state comes from random gates, until its middle bonds are at the cap. Every state that comes back is read,
and must give the values of the first.
"""

import argparse
import os
import subprocess
import sys
import tempfile
import time
import warnings
from collections.abc import Callable
from contextlib import chdir
from functools import partial
from pathlib import Path
from typing import Any

import numpy as np
from qiskit import QuantumCircuit, qpy
from qiskit.circuit.library import XXPlusYYGate
from qiskit.quantum_info import random_unitary

import bondchain
from bondchain import State

run = partial(bondchain.run, progress=False)


def layers(kind: str, qubit_count: int, count: int, seed: int) -> QuantumCircuit:
    circuit, random = QuantumCircuit(qubit_count), np.random.default_rng(seed)
    for layer in range(count):
        for at in range(layer % 2, qubit_count - 1, 2):
            if kind == "dense":
                circuit.unitary(random_unitary(4, random), [at, at + 1])
            else:
                circuit.append(XXPlusYYGate(*random.uniform(1, 2.5, 2)), [at, at + 1])
                circuit.rzz(random.uniform(0, 2), at, at + 1)
    return circuit


def timed(name: str, call: Callable[[], Any]) -> Any:
    began_s, value = time.perf_counter(), call()
    print(f"{name}: {time.perf_counter() - began_s:.3f} s", flush=True)
    return value


def check(found: bondchain.Result, wanted: bondchain.Result) -> None:
    if not np.allclose(found.values, wanted.values, rtol=0, atol=1e-4):
        sys.exit("WRONG ANSWER")


def time_forms(first: bondchain.Result, three: QuantumCircuit) -> None:
    state, tiny = first.state, State.from_arrays([np.ones((1, 2, 1))] * 2)
    tiny.to_tenpy(), tiny.to_quimb()  # Their imports are not ours to time.
    timed("three layers", lambda: run(three, first.max_bond, start_state=state))
    theirs = timed("to_tenpy", state.to_tenpy)
    check((canonical := timed("from_tenpy", lambda: State.from_tenpy(theirs))).read(), first)
    timed("to_tenpy, canonical", canonical.to_tenpy)
    theirs = timed("to_quimb", state.to_quimb)
    check(timed("from_quimb", lambda: State.from_quimb(theirs)).read(), first)
    arrays = canonical.to_arrays()
    timed("from_arrays, canonical", lambda: State.from_arrays(arrays))
    timed("save", lambda: state.save("state"))
    timed("load", lambda: State.load("state"))
    timed("add_qubits", lambda: state.add_qubits(1, at=state.qubit_count // 2))
    timed("read", state.read)


def time_calls(first: bondchain.Result, three: QuantumCircuit) -> None:
    def say(line: str) -> str:
        command = [Path(sys.executable).with_name("bondchain"), *line.split()]
        return subprocess.run(command, capture_output=True, text=True, check=True).stdout.strip()

    def by_command(name: str, *lines: str) -> None:
        """The second line gets what the first has printed."""
        timed(name, lambda: say(lines[-1].format(*map(say, lines[:-1])) + " --out out.json"))
        check(bondchain.load("out.json"), wanted)

    cap, nothing = first.max_bond, QuantumCircuit(first.qubit_count)
    wanted = timed("Python: after", lambda: run(three, after=first))
    print(f"  of which gates and readings: {wanted.timing.gates_s + wanted.timing.readout_s:.3f} s")
    check(timed("Python: list of 3", lambda: run([three] * 3, cap, start_state=first))[2], wanted)
    with Path("three.qpy").open("wb") as file:
        qpy.dump(three, file)
    run(nothing, cap, start_state=first, save_state="state").save("first.json")
    by_command("command: run --after", "run three.qpy --after first.json")
    os.environ["BONDCHAIN_SERVER"] = say("cluster up --dir cluster --machines 2").split()[-1]
    try:
        os.environ["BONDCHAIN_TOKEN"] = say("token create ada --dir cluster")
        run(nothing, cap)  # The first job waits for the nodes.
        kept = timed("cluster: send and keep", lambda: run(nothing, cap, start_state=first, keep_state=True))
        timed("cluster: survey", lambda: kept.state.survey)
        check(timed("cluster: read", kept.state.read), first)
        check(timed("cluster: after", lambda: run(three, after=kept)), wanted)
        check(timed("cluster: list of 3", lambda: run([three] * 3, cap, start_state=kept))[2], wanted)
        by_command(
            "command: submit --after", f"submit three.qpy --after {kept.state.name}", "result {} --wait"
        )
        timed("cluster: fetch", lambda: kept.state.sites)
    finally:
        say("cluster down --dir cluster")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("what", nargs="+", choices=["forms", "calls"])
    parser.add_argument("--kind", choices=["dense", "U(1)"], default="U(1)")
    parser.add_argument("--bond", type=int, default=64)
    parser.add_argument("--qubits", type=int, default=28)
    args = parser.parse_args()
    warnings.simplefilter("ignore")
    circuit = layers(args.kind, args.qubits, args.bond.bit_length() // 2 * 2 + 2, seed=0)
    first = run(circuit, args.bond, start_bits=("01" * args.qubits)[: args.qubits], keep_state=True)
    size_bytes = sum(site.tensor.nbytes for site in first.state.sites)
    full_count = sum(first.bond_dimensions == args.bond)
    print(f"{args.kind}: {full_count} bonds of {args.bond}, {size_bytes / 1e6:.1f} MB")
    for what in args.what:
        with tempfile.TemporaryDirectory() as scratch, chdir(scratch):
            (time_forms if what == "forms" else time_calls)(first, layers(args.kind, args.qubits, 3, seed=1))


if __name__ == "__main__":
    main()
