"""Running the `bondchain` command as a user would."""

import json
import os
import shutil
import subprocess
import sys
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

BONDCHAIN = str(Path(sys.executable).with_name("bondchain"))
WORKLOADS = Path(__file__).parents[1] / "benchmarks" / "workloads.py"


def bondchain(*arguments: object, **options: Any) -> subprocess.CompletedProcess[str]:
    return subprocess.run([BONDCHAIN, *map(str, arguments)], capture_output=True, text=True, **options)


def empty_the_trash(folder: Path) -> None:
    """Of each data folder in a cluster, as if its 30 days were over. At least one must have some."""
    found = [Path(at, "trash") for at, folders, _ in os.walk(folder) if "trash" in folders]
    assert found
    for each in found:
        shutil.rmtree(each)


def result_of(command: str, circuit: Path, folder: Path, *arguments: object) -> dict[str, Any]:
    out = folder / f"{command}.json"
    done = bondchain(command, circuit, "--out", out, *arguments)
    assert done.returncode == 0, done.stderr
    return json.loads(out.read_text())


def workload(name: str, folder: Path, qubits: int, layers: int, seed: int = 0) -> Path:
    path = folder / f"{name}.qasm"
    sizes = ["--qubits", str(qubits), "--layers", str(layers), "--seed", str(seed)]
    subprocess.run([sys.executable, WORKLOADS, name, path, *sizes], check=True)
    return path


@contextmanager
def shared_cluster(folder: Path, nodes: int = 2) -> Iterator[dict[str, str]]:
    """Gives a researcher's `server` and `token`."""
    url = bondchain("cluster", "up", "--dir", folder, "--nodes", nodes, check=True).stdout.split()[-1]
    try:
        token = bondchain("token", "create", "ada", "--dir", folder, check=True).stdout.strip()
        yield {"server": url, "token": token}
    finally:
        bondchain("cluster", "down", "--dir", folder)
