"""An operator's view of one run, which creeps along at little cost for as long as a test needs it to."""

import json
import os
import threading
from contextlib import suppress
from pathlib import Path
from typing import Any

from tests.command import bondchain, result_of, workload
from tests.faults.scene import Traps

SETTINGS = "--max-bond", 8, "--observe", "X3 Y4"
LAYERS = 4000


class LongRun:
    def __init__(
        self, folder: Path, cluster: tuple[str, Path], environment: dict[str, str] | None = None
    ) -> None:
        """`cluster` is the option that names it. Its processes must be started with `self.environment`."""
        self._folder, self._cluster = folder, cluster
        self._traps, self._finishing = Traps(folder / "traps"), threading.Event()
        traps = dict(setting.split("=", 1) for setting in self._traps.launcher[1:])
        self.environment = (environment or dict(os.environ)) | traps
        self._circuit = workload("lab", folder, qubits=24, layers=LAYERS)
        self._creeping = threading.Thread(target=self._creep, daemon=True)

    def __call__(self, *arguments: object, sbatch: tuple[str, ...] = ()) -> str:
        done = bondchain(*arguments, *self._cluster, "--", *sbatch, env=self.environment, timeout=300)
        assert done.returncode == 0, done.stderr
        return done.stdout.strip()

    def begin(self) -> None:
        self._traps.put("hold", layer=0)
        self._creeping.start()
        self.run = self("submit", self._circuit, *SETTINGS, "--no-balance")

    def status(self) -> dict[str, Any]:
        return json.loads(self("status", self.run, "--json"))

    def events(self, kind: str) -> list[dict[str, Any]]:
        lines = map(json.loads, self("history", self.run).splitlines())
        return [line for line in lines if line["event"] == kind]

    def finish(self) -> None:
        self._finishing.set()
        self._creeping.join()
        self._traps.remove("hold")
        self("result", self.run, "--wait", "--out", out := self._folder / "out.json")
        expected = result_of("reference", self._circuit, self._folder, *SETTINGS)
        assert json.loads(out.read_text())["state_digest"] == expected["state_digest"]

    def _creep(self) -> None:
        with suppress(FileNotFoundError):  # A test that needs no result has ended, and its folder is gone.
            for layer in range(LAYERS):
                self._traps.put("hold", layer=layer)
                if self._finishing.wait(0.2):
                    return
