"""Promised: a file of observables that could be read in two ways is refused.

The scene: a file for `--observables` breaks a named sum before each +, as a string may. The name then
stands for only the first line, and the others are observables of their own, such as "+ Z1". A refusal is
sound too. The control has the sum in one line.

The cause: `read_observables` in frontend/text_files.py takes a line that begins with + for a new
observable.

Found by a model, in an independent test of the clients and connectors.
"""

# The outcome is deterministic, so the expected failure is strict.

import bondchain
from tests.open_bugs.circuit_files import head
from tests.open_bugs.scenes import CONTROL, call, file_of, main, no_scene, said


def scene():
    listed = file_of((" " if CONTROL else "\n  ").join(["energy = Z0", "+ Z1", "+ Z2\n"]), "observables.txt")
    done = call("run", file_of(head(3)), "--max-bond", 4, "--observables", listed, "--out", "out.json")
    if done.returncode != 0:
        return (False, said(done)) if done.returncode == 2 and not CONTROL else no_scene(said(done))
    found = bondchain.load("out.json").observables
    return abs(found["energy"] - 3) > 1e-9, f"the energy is 3, and the result has {found}"


main(scene)
