"""Promised: no observable is dropped in silence (P99).

The scene: a line of an `--observables` file is `a=1e-3 Z0, b=Z1`. Only Z1 is read, and all before it is its
name. The control has the weight 0.001, and is refused as several observables.

Found by a model, in an independent test of the fixes. The cause: `run_together._SUM` knows no exponent,
imaginary weight or constant term.
"""

# The outcome is deterministic, so the expected failure is strict.

import bondchain
from tests.open_bugs.scenes import CONTROL, call, file_of, main, no_scene, said


def scene():
    circuit = file_of('OPENQASM 2.0; include "qelib1.inc"; qreg q[2]; x q[0];')
    listed = file_of(f"a={'0.001' if CONTROL else '1e-3'} Z0, b=Z1\n", "observables.txt")
    done = call("run", circuit, "--max-bond", 4, "--observables", listed, "--out", "out.json")
    if "several observables" in done.stderr:
        return False, said(done)
    if done.returncode != 0:
        no_scene(said(done))
    found = bondchain.load("out.json").observables
    return len(found) != 2, f"two observables gave {found}"


main(scene)
