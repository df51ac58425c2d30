"""P24, P14, P13a: a shot depends only on the seed and its number, and has the bits of the reference.

The scene: 16 shots of a circuit that measures in the middle, with `--sample-series`. `run` and `reference`
must give the same samples at each point, and `--trajectory 1` those of shot 1.
The control leaves the measurement out, and so has no trajectory to ask for.
"""

from pathlib import Path

from common import CONTROL, cli, main

import bondchain

CIRCUIT = f"""OPENQASM 2.0;
include "qelib1.inc";
qreg q[20];
creg c[1];
h q;
barrier q;
{"" if CONTROL else "measure q[0] -> c[0];"}
h q[0];
barrier q;
cz q[0], q[1];
"""


def samples(command, *words):
    shared = "--max-bond", 4, "--seed", 1, "--at-barriers", "--sample-series", "--out", "out.json"
    cli(command, "circuit.qasm", *shared, *words)
    return bondchain.load("out.json").series.samples


def scene():
    Path("circuit.qasm").write_text(CIRCUIT)
    found, wanted = samples("run", "--shots", 16, "--nodes", 1), samples("reference", "--shots", 16)
    count = (found != wanted).any(axis=(0, 2)).sum()
    is_shot = CONTROL or (samples("run", "--shots", 1, "--trajectory", 1)[:, 0] == found[:, 1]).all()
    are_twins = (found[:-1, 0] == found[:-1, 1]).all()
    return count or not is_shot, (
        f"{count} of 16 shots differ from the reference's; --trajectory 1 is shot 1: {is_shot}; "
        f"shots 0 and 1 have the same 40 random bits: {are_twins}"
    )


main(scene)
