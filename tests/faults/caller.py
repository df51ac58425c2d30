"""A client of the HTTP API that records all that it sends and gets back. It shares no code with ours."""

import hashlib
import json
import ssl
import time
from collections.abc import Sequence
from pathlib import Path
from typing import Any
from zlib import crc32

import httpx

from tests.faults.jobs import Job
from tests.faults.record import Line, Record

NO_ANSWER = 0  # In place of an HTTP status: the request may or may not have taken effect.
UNSETTLED = (NO_ANSWER, 429, 503, 507)  # All of these mean: ask again.
STATUS_FIELDS = (
    *("state", "reason", "gates_done", "gate_count", "saved_gate_index", "unreachable", "stale"),
    *("warnings", "unsaved_s", "member_count", "max_bond", "climb", "nodes", "phase", "phase_done"),
    *("checkpoint_count", "restart_count", "swings"),
)


class Caller:
    """Call it from one thread. Each method tries every server once, and returns the last call's line."""

    def __init__(self, who: str, servers: Sequence[str], token: str, ca: Path | None, record: Record) -> None:
        self.most_ended_runs: int | None = None  # That a list of runs is to have.
        self.who, self._servers, self._record = who, list(servers), record
        self._histories: dict[str, list[Line]] = {}
        self._http = httpx.Client(
            headers={"Authorization": f"Bearer {token}"},
            verify=ssl.create_default_context(cafile=ca) if ca else False,
            trust_env=False,
        )

    def submit(self, key: str, job: Job, keep_state: bool = False, **tuning: Any) -> Line:
        """The request's seed changes only a trajectory, but gives each run a file that no other run has."""
        seed = job.seed if job.is_trajectory else crc32(key.encode())
        submission = {
            "key": key,
            "name": key,
            "truncation": {"max_bond": job.max_bond, "cutoff": 1e-14},
            "request": {
                "every_layers": job.every_layers,
                "seed": seed,
                "shots": job.shots,
                "exact_readout": job.exact_readout,
            },
            "tuning": tuning,
        }
        if job.threshold:
            submission["truncation"]["threshold"] = job.threshold
        if keep_state:
            submission["keep_state"] = True
        if job.tolerance:
            submission["ladder"] = {"caps": [job.max_bond], "tolerance": job.tolerance}
        files = {"submission": ("submission", json.dumps(submission)), "circuit": ("circuit", job.source())}
        if job.points:
            files["members"] = "members", job.member_list()
            del submission["request"]
        about = {"key": key, "job": job, "tuning": tuning}
        return self._call("submit", "POST", "/runs", about, wait_s=20, files=files)

    def status(self, run: str, stale: bool = False) -> Line:
        return self._call(
            "status", "GET", f"/runs/{run}", {"run": run}, params={"stale": True} if stale else {}
        )

    def history(self, run: str) -> Line:
        return self._call("history", "GET", f"/runs/{run}/history", {"run": run}, wait_s=5)

    def result(self, run: str) -> Line:
        return self._call("result", "GET", f"/runs/{run}/result", {"run": run}, wait_s=5)

    def cancel(self, run: str) -> Line:
        return self._call("cancel", "POST", f"/runs/{run}/cancel", {"run": run}, wait_s=5)

    def delete(self, run: str) -> Line:
        return self._call("delete", "DELETE", f"/runs/{run}", {"run": run}, wait_s=5)

    def runs(self) -> Line:
        params = {"limit": self.most_ended_runs} if self.most_ended_runs else {}
        return self._call("runs", "GET", "/runs", {}, wait_s=5, params=params)

    def machines(self, stale: bool = False) -> Line:
        return self._call("machines", "GET", "/machines", {}, params={"stale": True} if stale else {})

    def declare(self, machine: str, state: str) -> Line:
        about = {"machine": machine, "state": state}
        return self._call("declare", "PUT", f"/machines/{machine}", about, wait_s=5, json={"state": state})

    def add_token(self, user: str, token: str) -> Line:
        path = f"/tokens/digests/{hashlib.sha256(token.encode()).hexdigest()}"
        return self._call("token", "PUT", path, {"user": user}, wait_s=5, json={"user": user})

    def _call(
        self, op: str, method: str, path: str, about: Line, wait_s: float = 1.0, **options: Any
    ) -> Line:
        """`op` and `about` describe the call in the record. A server that fails goes to the back."""
        for _ in range(len(self._servers)):
            server, began = self._servers[0], time.time()
            try:
                timeout = httpx.Timeout(wait_s, connect=0.5 + wait_s / 10)
                response = self._http.request(method, server + path, timeout=timeout, **options)
                code, body = response.status_code, _parse(op, response)
            except httpx.TransportError as error:
                code, body = NO_ANSWER, repr(error)
            kept = self._abridge(op, about, body) if code == 200 else body
            line = self._record.add(
                "call", op=op, who=self.who, server=server, began=began, **about, code=code, body=kept
            )
            if code not in UNSETTLED:
                break
            self._servers.append(self._servers.pop(0))
        return line | {"body": body}

    def _abridge(self, op: str, about: Line, body: Any) -> Any:
        """Leave out what is only for display, and the part of a history that was recorded before."""
        match op:
            case "status":
                return {name: body[name] for name in STATUS_FIELDS}
            case "runs":
                return [{name: run[name] for name in ("run", "name", "state")} for run in body]
            case "history":
                before, self._histories[about["run"]] = self._histories.get(about["run"], []), body
                same = len(before) if body[: len(before)] == before else 0
                return {"same": same, "new": body[same:]}
            case "token" | "machines":
                return None
        return body


def _by_full_ids(body: Any) -> Any:
    """The record names each run by its full id, as the disks do. The short one must be how that begins."""
    if isinstance(body, list) and body and isinstance(body[0], dict) and "id" in body[0]:
        return list(map(_by_full_ids, body))
    if isinstance(body, dict) and "run" in body and "id" in body:
        assert body["id"].partition("-")[0] == body["run"], body
        return body | {"run": body["id"]}
    return body


def _parse(op: str, response: httpx.Response) -> Any:
    if not response.is_success:
        return response.text
    if op == "history":
        return [json.loads(text) for text in response.text.splitlines()]
    return _by_full_ids(response.json()) if response.content else None
