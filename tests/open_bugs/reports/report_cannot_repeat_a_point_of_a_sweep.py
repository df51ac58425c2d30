"""Promised: a report has all that is needed to repeat the run.

A sweep of a QPY file has two points. `bondchain report` says to save one member and report that. The command
on that page, with the files that the page lists, must give that member's value. It is also enough
if the page's part "To repeat it" names the angle. The control binds the angle in the file.

Found by a model, in an independent test of the numerics.
"""

import html
import re
import shlex

import numpy as np
from qiskit import QuantumCircuit, qpy
from qiskit.circuit import Parameter

import bondchain
from tests.open_bugs.scenes import CONTROL, call, no_scene, report, run, said, scratch, verdict

ANGLE = 0.703125
circuit = QuantumCircuit(2)
circuit.ry(ANGLE if CONTROL else Parameter("angle"), 0)
circuit.cx(0, 1)
with scratch() as here:
    with (here / "sweep.qpy").open("wb") as file:
        qpy.dump(circuit, file)
    result = run(here / "sweep.qpy", 4, "Z1", parameters=None if CONTROL else [[0.2], [ANGLE]])
    part = report(result if CONTROL else result[1], here).partition("To repeat it")[2]
    if not (shown := re.search(r"<pre>(bondchain.*?)</pre>", part, re.S)):
        no_scene("the page has no command")
    if str(ANGLE) in part:
        verdict(False, "the page names the point's angle")
    for name, text in re.findall(r"<summary>([\w.-]+)</summary><pre>(.*?)</pre>", part, re.S):
        (here / name).write_text(html.unescape(text))
    words = shlex.split(html.unescape(shown[1]).replace("\\\n", " "))
    done = call(*words[1:], "--out", "again.json", cwd=here)
    if done.returncode != 0:
        verdict(True, f"the page lacks the angle, and `{shlex.join(words[:3])} ...` fails: {said(done)}")
    value = np.ravel(bondchain.load(here / "again.json").values)[0]
verdict(
    not abs(value - np.cos(ANGLE)) < 1e-9, f"the page's command gives {value:.6f} for {np.cos(ANGLE):.6f}"
)
