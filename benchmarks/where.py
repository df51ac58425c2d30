"""A prototype: time the hot region on one node, and say where its wall time went."""

import json
import os
import subprocess
import sys
import tempfile
import time
from collections import defaultdict
from pathlib import Path

from benchmarks.large_bonds import time_job
from benchmarks.lending import quench_of
from bondchain.mps.native import kernel

folder = Path(tempfile.mkdtemp())
os.environ |= {"BONDCHAIN_TRACE": str(folder), "BONDCHAIN_SAMPLES": str(folder / "samples")}
quench = quench_of("hot_region", int(sys.argv[1]), 10, 0)
job = time_job(quench, ["--nodes", "1", "--threads", sys.argv[2]])
print(kernel.library._name[-40:-30], {k: round(v, 1) for k, v in job.result["timing"].items() if isinstance(v, float)})
print(Path("/sys/kernel/mm/transparent_hugepage/enabled").read_text().strip())
rows = [json.loads(line) for line in next(folder.glob("n0*")).read_text().splitlines()]
began, spans, layers = rows[0][1], defaultdict(list), defaultdict(list)
for row in rows:
    if row[0] == "Worked" and row[5] != "deciding":
        spans[row[5]].append(row)
        if row[5] == "gates" and row[2] > 0.05:
            layers[row[6][4]].append(row)
for label, own in spans.items():
    if sum(r[2] for r in own) > 0.2:
        first, last = min(r[1] for r in own) - began, max(r[1] + r[2] for r in own) - began
        print(f"{label} {first:.1f}-{last:.1f} n={len(own)} wall={sum(r[2] for r in own):.1f}", end="; ")
print("\nlayers", *(f"{k}:{max(r[1] + r[2] for r in own) - began:.1f}/{max(r[2] for r in own):.2f}" for k, own in sorted(layers.items())))
if (folder / "samples").exists():
    by_cores, *lines = (folder / "samples").read_text().splitlines()
    symbols = [line.split() for line in subprocess.check_output(["nm", kernel.library._name], text=True).splitlines()]
    names = {int(s[0], 16): s[2] for s in symbols if len(s) == 3}
    base = next(at for at, name in names.items() if name == "monotonic_s")
    print("s with 0,1,2,4,8,16,32+ cores:", by_cores)
    found = sorted(((float(w), float(c), names[base + int(at)]) for at, w, c in map(str.split, lines)), reverse=True)
    print(*(f"{name.removesuffix('_task')} {w:.2f}/{c:.1f}" for w, c, name in found[:16]), sep=", ")
