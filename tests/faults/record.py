"""The record of a trial: JSON lines, in any files under one folder. README.md lists their kinds."""

import json
import secrets
import threading
import time
from pathlib import Path
from typing import Any

Line = dict[str, Any]

# The kinds of fault that the checker, too, knows by name.
CONTROL = "no fault"  # Shows how much of the time lost is only the noise of a busy host.
FLAPPING = "a link that flaps"
KEEPS_CRASHING = "a machine that keeps crashing"
LONG_CUT = "long cut between the leader and the nodes"
REVOKED = "revoke a machine"
STARVED = "a starved machine"
SLOW_DISK = "a slow disk"
WORKERS_CUT = "workers cut off from each other"

ATTACKER = "mallory"  # The one user who does not repeat a submission until it is confirmed.


class Record:
    """One writer's file. Any thread may add to it."""

    def __init__(self, folder: Path, writer: str) -> None:
        folder.mkdir(parents=True, exist_ok=True)
        self.folder = folder
        self._path = folder / f"{writer}-{secrets.token_hex(4)}.jsonl"
        self._lock = threading.Lock()

    def add(self, kind: str, **fields: Any) -> Line:
        line = {"kind": kind, "time": time.time(), **fields}
        with self._lock, self._path.open("a") as file:
            file.write(json.dumps(line) + "\n")
        return line


def read(folder: Path) -> list[Line]:
    """Every line, oldest first. A writer that was killed may have left half of its last one."""
    texts = (text for path in folder.rglob("*.jsonl") for text in path.read_text().splitlines())
    return sorted((json.loads(text) for text in texts if text.endswith("}")), key=lambda line: line["time"])
