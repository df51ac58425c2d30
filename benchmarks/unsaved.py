"""The longest time without a checkpoint when cheap sites race ahead of a hot spot. Prints one line of JSON.

    unsaved.py --cores 4 -- --max-unsaved 12

The chain has bond 8, but for one region that jumps to 256 early on and stays there. That is like the lab's
jump from 64 to 1,024 with far shorter times, so the bound on unsaved work should be scaled too. What follows
`--` goes to `bondchain run`. Equal digests show equal answers.
"""

import argparse
import json
import random
import sys
import tempfile
from collections.abc import Iterator
from itertools import pairwise
from pathlib import Path

import workloads
from job import bondchain

WARM_UP_LAYERS, JUMP_LAYER, JUMP_LAYERS, HOT_SITES = 3, 10, 8, 20


def early_jump(qubits: int, layers: int, rng: random.Random) -> Iterator[workloads.Gate]:
    first = rng.randrange(qubits // 8)
    for layer in range(layers):
        for left in range(layer % 2, qubits - 1, 2):
            is_jumping = first <= left < first + HOT_SITES and 0 <= layer - JUMP_LAYER < JUMP_LAYERS
            yield (
                f"{'s' if is_jumping or layer < WARM_UP_LAYERS else 'w'}{rng.randrange(workloads.POOL)}",
                left,
            )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--qubits", type=int, default=600)
    parser.add_argument("--layers", type=int, default=300)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--cores", type=int, required=True)
    split = sys.argv.index("--") if "--" in sys.argv else len(sys.argv)
    args, settings = parser.parse_args(sys.argv[1:split]), sys.argv[split + 1 :]
    workloads.POOLED["early jump"] = early_jump
    with tempfile.TemporaryDirectory() as scratch:
        folder, out = Path(scratch, "cluster"), Path(scratch, "result.json")
        circuit = workloads.write(
            Path(scratch, "jump.qasm"), "early jump", args.qubits, args.layers, args.seed
        )
        cluster = ["--nodes", args.cores, "--machines", 2, "--dir", folder]
        bondchain("run", circuit, "--max-bond", 256, "--cutoff", 1e-10, *cluster, *settings, "--out", out)
        result = json.loads(out.read_text())
        events = [json.loads(line) for line in bondchain("history", "--dir", folder).splitlines()]
    saved_at = [each["time"] for each in events if each["event"] in ("submitted", "checkpoint", "done")]
    row = {
        "longest_gap_s": round(max(later - earlier for earlier, later in pairwise(saved_at)), 1),
        "gates_s": round(result["timing"]["gates_s"], 1),
        "checkpoint_layers": [each["layer"] for each in events if each["event"] == "checkpoint"],
        "layouts": result["counts"]["layout_epochs"],
        "kernel_cpu_s": round(result["timing"]["kernel_cpu_s"], 1),
        "digest": result["state_digest"][:8],
    }
    print(json.dumps(row))


if __name__ == "__main__":
    main()
