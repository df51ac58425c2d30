"""One of the target's jobs on a cluster that is already up, against its exact answer.

    BONDCHAIN_CONFIG=cluster.toml python -m benchmarks.cluster.target two_charges FOLDER [--bond N]

It reads every Z, and ZZ and XX on every bond, with default settings. It prints a line of progress every few
seconds, and leaves in FOLDER the circuit, every status that it saw, the history and the result.
Take a machine away while it runs, to see what that costs.
"""

import argparse
import json
import math
import subprocess
import sys
import time
from pathlib import Path
from typing import Any

from benchmarks.large_bonds import ERROR_PER_ROOT_OF_TAIL, write
from benchmarks.quenches import Quench
from benchmarks.target_jobs import TARGET

COMMAND = str(Path(sys.executable).absolute().with_name("bondchain"))
LOOK_EVERY_S = 10
SIZES = ("qubits", "bond", "layers")


def call(words: str, folder: Path) -> str:
    return subprocess.check_output([COMMAND, *words.split()], cwd=folder, text=True)


def show(status: dict[str, Any]) -> None:
    print(
        f"{status['seen_at'] - status['submitted_at']:5.0f} s {status['phase'] or status['state']},",
        f"gate {status['gates_done']}/{status['gate_count']}, saved {status['saved_gate_index']},",
        f"bond {status['largest_bond']}, {len(status['nodes'])} owners, {len(status['lenders'])} members,",
        f"attempt {status['attempt']}, {status['time_left_s'] or math.nan:.0f} s left",
        *filter(None, [status["reason"], *status["warnings"]]),
        flush=True,
    )


def follow(run: str, folder: Path, most_s: float = math.inf) -> None:
    """Until the result is in the folder. After `most_s` that is the best so far, and the run goes on."""
    end_s = time.monotonic() + most_s
    wait = [COMMAND, "result", run, "--wait", "--out", "result.json"]
    with (folder / "statuses.jsonl").open("w") as record, (folder / "log").open("w") as log:
        waiting = subprocess.Popen(wait, cwd=folder, stdout=log, stderr=log)
        while True:
            try:
                if waiting.wait(LOOK_EVERY_S):
                    sys.exit(f"The run gave no result. See {folder / 'log'}.")
                return
            except subprocess.TimeoutExpired:
                status = json.loads(call(f"status {run} --json", folder)) | {"seen_at": time.time()}
                print(json.dumps(status), file=record, flush=True)
                show(status)
            if time.monotonic() > end_s:
                waiting.terminate()
                call(f"result {run} --partial --out result.json", folder)
                return


def run_and_check(quench: Quench, folder: Path) -> bool:
    write(quench, folder)
    began_s, kind = time.monotonic(), quench.kind
    run = call(f"submit {kind}.qasm --observables {kind}.txt --max-bond {quench.bond}", folder).strip()
    follow(run, folder)
    wall_s = time.monotonic() - began_s
    (folder / "history.jsonl").write_text(call(f"history {run}", folder))
    result, exact = json.loads((folder / "result.json").read_text()), quench.exact_values()
    error = max(abs(result["observables"][name] - value) for name, value in exact.items())
    bond = max(result["bond_dimensions"])
    print(f"{wall_s:.0f} s at bond {bond}. The worst of {len(exact)} values is off by {error:.1e}.")
    print(result["state_digest"], result["timing"], result["counts"], sep="\n")
    return error < ERROR_PER_ROOT_OF_TAIL * quench.tail**0.5 and bond == quench.bond


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("job", choices=list(TARGET))
    parser.add_argument("folder", type=Path)
    for size in SIZES:
        parser.add_argument(f"--{size}", type=int, help="instead of the target's, for a rehearsal")
    parser.add_argument("--seed", type=int, default=0, help="another one gives a new circuit")
    given = parser.parse_args()
    job = TARGET[given.job]._replace(**{size: value for size in SIZES if (value := getattr(given, size))})
    if not run_and_check(job.quench(given.seed), given.folder):
        sys.exit("That is wrong.")


if __name__ == "__main__":
    main()
