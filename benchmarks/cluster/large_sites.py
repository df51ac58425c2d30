"""Real sites with two charges go through gates, a migration, a checkpoint, a kill and a reading.

    python -m benchmarks.cluster.large_sites [--max-bond 32768] [--node-memory 16] [--threads 4]

The circuit is the shortest Hubbard chain whose middle reaches the bond. It runs twice on three pretend
machines. In the first run, the machine with the widest sites is drained during their gates. Once those sites
are in a checkpoint, a node is killed. Both runs must end in the same bits.
"""

import argparse
import json
import math
import os
import signal
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

from bondchain.errors import BadInput
from bondchain.launch import inspection
from bondchain.protocol.files import size_of
from bondchain.schemas.status import Status

COMMAND = str(Path(sys.executable).absolute().with_name("bondchain"))
DEFINITIONS = """OPENQASM 2.0;
include "qelib1.inc";
gate hop(t) a,b { cx a,b; rx(t) a; cz a,b; rx(-t) a; cz a,b; cx a,b; }
gate fswap a,b { cx a,b; cx b,a; cx a,b; cz a,b; }"""


def hubbard(max_bond: int) -> str:
    """Each half of a Trotter step quadruples the bonds. The last half begins with the middle at the cap."""
    doublings = math.ceil(math.log2(max_bond))
    qubits = 2 * doublings + 2
    lines = [DEFINITIONS, f"qreg q[{qubits}];", *(f"x q[{q}];" for q in range(qubits) if q % 4 in (0, 3))]
    for half_step in range(doublings // 2 + 2):
        lines += [f"cu1(-1.4) q[{q}],q[{q + 1}];" for q in range(0, qubits, 2)]
        for first in range(2 * (half_step % 2), qubits - 3, 4):
            a, b, c, d = (f"q[{first + k}]" for k in range(4))
            lines.append(f"fswap {b},{c}; hop(1.0) {a},{b}; hop(1.0) {c},{d}; fswap {b},{c};")
    return "\n".join(lines)


class Trial:
    def __init__(self, folder: Path, options: argparse.Namespace) -> None:
        self._folder, self._max_bond, self._began_s = folder, options.max_bond, time.monotonic()
        self._peak_bytes, self._longest_task_s, self._remarks = 0, 0.0, set[str]()
        (folder / "hubbard.qasm").write_text(hubbard(options.max_bond))
        job = (
            f"run hubbard.qasm --max-bond {options.max_bond} --nodes 3 --machines 3 --no-balance "
            f"--threads {options.threads} --memory {3 * options.node_memory}G --checkpoint-every 1 "
            "--dir run --out result.json"
        )
        with (folder / "log").open("w") as log:
            self.process = subprocess.Popen([COMMAND, *job.split()], cwd=folder, stdout=log, stderr=log)

    def disturb(self) -> None:
        self._wait_for("the bond is at the cap", lambda status: status.largest_bond == self._max_bond)
        self._call("machine drain m1")
        self._wait_for("n1 owns no sites", lambda status: "n1" not in status.nodes)
        moved = self._wait_for("n1 has handed on all its sites", lambda _: not self._has_run("m1"))
        assert moved.attempt == 1, "the drain has rolled the run back"
        count = moved.checkpoint_count + 2  # The first may have been named before the bond was at the cap.
        saved = self._wait_for(
            "two more checkpoints",
            lambda status: status.checkpoint_count >= count or status.saved_gate_index == status.gate_count,
        )
        events = map(json.loads, self._call("history").splitlines())
        shards = [event for event in events if event["event"] == "checkpoint"][-1]["shards"]
        sizes = [size_of(shard["file"]) / 2**30 for shard in shards]
        self._say(f"it has {sum(sizes):.2f} GiB, and its largest shard {max(sizes):.2f}. Killing n0")
        os.kill(next(each.pid for each in saved.processes if each.name == "n0"), signal.SIGKILL)
        self._wait_for(
            "work goes on", lambda status: status.attempt > 1 and status.phase in ("gates", "reading")
        )

    def result(self) -> dict:
        while self.process.poll() is None:
            self._look()
        if self.process.returncode:
            sys.exit((self._folder / "log").read_text())
        result = json.loads((self._folder / "result.json").read_text())
        self._call("verify")
        self._say(
            f"done: {result['symmetry']['name']} at bond {max(result['bond_dimensions'])}, digest "
            f"{result['state_digest'][:16]}, {result['counts']}, "
            f"gate CPU {result['timing']['kernel_cpu_s']:.0f} s, "
            f"longest task {self._longest_task_s:.0f} s, a node's peak {self._peak_bytes / 2**30:.1f} GiB"
        )
        return result

    def _wait_for(self, what: str, holds: Callable[[Status], bool]) -> Status:
        while not ((status := self._look()) and holds(status)):
            if self.process.poll() is not None:
                sys.exit(f"{(self._folder / 'log').read_text()}\nThe run ended before this: {what}.")
        self._say(f"{what}, at gate {status.gates_done} of {status.gate_count}")
        return status

    def _look(self) -> Status | None:
        time.sleep(0.2)
        try:
            status = inspection.status_in(self._folder / "run", None)
        except (BadInput, OSError):  # The cluster is starting or ending.
            return None
        for node in (each for each in status.processes if each.role == "node"):
            with suppress(OSError, IndexError):
                peak_kib = Path(f"/proc/{node.pid}/status").read_text().partition("VmHWM:")[2].split()[0]
                self._peak_bytes = max(self._peak_bytes, 1024 * int(peak_kib))
        self._longest_task_s = max([self._longest_task_s, *(task.elapsed_s for task in status.long_tasks)])
        for remark in {status.reason, *status.warnings} - {"", *self._remarks}:
            self._remarks.add(remark)
            self._say(f"status says: {remark}")
        return status

    def _has_run(self, machine: str) -> bool:
        machines = json.loads(self._call("machine list --json"))
        return any(node["runs"] for each in machines if each["name"] == machine for node in each["nodes"])

    def _call(self, words: str) -> str:
        return subprocess.check_output([COMMAND, *words.split(), "--dir", "run"], cwd=self._folder, text=True)

    def _say(self, line: str) -> None:
        print(f"{time.monotonic() - self._began_s:6.1f} s  {line}", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--max-bond", type=int, default=32768)
    parser.add_argument("--node-memory", type=int, default=16, help="GiB for each node")
    parser.add_argument("--threads", type=int, default=len(os.sched_getaffinity(0)), help="of each node")
    options, answers = parser.parse_args(), []
    for is_disturbed in True, False:
        print("With faults:" if is_disturbed else "Undisturbed:", flush=True)
        with tempfile.TemporaryDirectory(prefix="large-sites-") as folder:
            trial = Trial(Path(folder), options)
            try:
                if is_disturbed:
                    trial.disturb()
                result = trial.result()
            finally:
                trial.process.terminate()
                trial.process.wait()
        answers.append((result["state_digest"], result["observables"]))
    if answers[0] != answers[1]:
        sys.exit("The bits differ.")
    print("The bits are the same.")


if __name__ == "__main__":
    main()
