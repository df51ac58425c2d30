"""A client of the HTTP API that records every call and every answer. It uses none of bondchain's code."""

import hashlib
import http.client
import json
import os
import secrets
import ssl
import subprocess
import threading
import time
from collections import defaultdict
from typing import Any

from tests.audit.cluster import COORDINATORS, RESEARCHERS, Cluster
from tests.audit.jobs import BONDCHAIN
from tests.audit.record import Line

NO_ANSWER = 0
UNSETTLED = NO_ANSWER, 429, 503, 507  # Ask again. The call may or may not have taken effect.
PATIENCE_S = 150
TIMEOUTS_S = {"submit": 20, "result": 10, "partial": 10, "prune": 60, "aside": 20}
UNRECORDED = "processes", "bonds", "swings", "nodes_reason"  # Of a status.
about_to: defaultdict[str, threading.Event] = defaultdict(threading.Event)  # Set as a call begins, by its op.


class GaveUp(Exception):
    pass


class Caller:
    def __init__(self, cluster: Cluster, who: str, token: str, address: str = RESEARCHERS) -> None:
        self.cluster, self.who, self.token, self.address = cluster, who, token, address
        self.last_ticket = ""
        self.server, self._trust = COORDINATORS[0], ssl.create_default_context(cafile=cluster.ca)

    def once(self, server: str, op: str, method: str, path: str, send: Any = None, **about: Any) -> Line:
        """`send` is JSON, or a list of the parts of a form. The line that is returned has the whole body."""
        headers = {"Authorization": f"Bearer {self.token}"}
        if "ticket" in about:
            headers["Bondchain-Ticket"] = about["ticket"]
        data = json.dumps(send).encode() if isinstance(send, dict) else None
        if isinstance(send, list):
            mark = secrets.token_hex(16)
            headers["Content-Type"] = f"multipart/form-data; boundary={mark}"
            head = '--{0}\r\nContent-Disposition: form-data; name="{1}"; filename="{1}"\r\n\r\n'
            data = b"".join(head.format(mark, name).encode() + part + b"\r\n" for name, part in send)
            data += f"--{mark}--\r\n".encode()
        connection = http.client.HTTPSConnection(
            self.cluster.hosts[server],
            7401,
            timeout=1.5,
            source_address=(self.address, 0),
            context=self._trust,
        )
        began, code, body = time.time(), NO_ANSWER, None
        try:
            connection.connect()
            connection.sock.settimeout(TIMEOUTS_S.get(op, 3))
            about_to[op].set()
            connection.request(method, path, data, headers)
            answer = connection.getresponse()
            raw, code = answer.read(), answer.status
            self.last_ticket = answer.getheader("Bondchain-Ticket", "")
            body = _decode(raw, is_lines=op.endswith("history") and code == 200)
        except (OSError, http.client.HTTPException) as error:
            body = repr(error)
        finally:
            connection.close()
        call = {"op": op, "who": self.who, "server": server, "began": began, "code": code, **about}
        return self._note(call, body)

    def _note(self, call: Line, body: Any) -> Line:
        record, kept = self.cluster.record, body
        if call["code"] == 200 and call["op"] == "look":
            kept = None
        elif call["code"] == 200 and call["op"] == "status":
            kept = {name: value for name, value in body.items() if name not in UNRECORDED}
        elif call["code"] == 200 and call["op"] == "history":
            kept = list(map(record.keep, body))
        elif call["code"] == 200 and call["op"] in ("result", "partial", "machines"):
            kept = record.keep(_without_times(body))
        return record.add("call", **call, body=kept) | {"body": body}

    def insist(self, op: str, method: str, path: str, send: Any = None, **about: Any) -> Line:
        began = time.time()
        while (call := self.once(self.server, op, method, path, send, **about))["code"] in UNSETTLED:
            if self._was_shut_out_since(began):
                began = time.time()
            if time.time() - began > PATIENCE_S:
                raise GaveUp(
                    f"{self.who} tried {method} {path} for {PATIENCE_S} s: {call['code']} {call['body']}"
                )
            self.server = COORDINATORS[(COORDINATORS.index(self.server) + 1) % len(COORDINATORS)]
            time.sleep(0.1)
        return call

    def _was_shut_out_since(self, since: float) -> bool:
        """If the researchers are shut out, this waits until they are let in."""
        if self.address != RESEARCHERS:
            return False
        self.cluster.is_open.wait()
        return self.cluster.opened_at > since

    def ask(self, op: str, run: str, **about: Any) -> Line:
        """A call about one run."""
        method, tail, send = {
            "status": ("GET", "", None),
            "history": ("GET", "/history", None),
            "result": ("GET", "/result", None),
            "partial": ("GET", "/result?partial=true", None),
            "suspend": ("PATCH", "", {"suspended": True}),
            "resume": ("PATCH", "", {"suspended": False}),
            "accept": ("PATCH", "", {"accept_estimate": True}),
            "prioritise": ("PATCH", "", {"priority": 3}),
            "cancel": ("POST", "/cancel", None),
            "cancel extension": ("POST", "/cancel", None),
            "delete": ("DELETE", "", None),
        }[op]
        return self.insist(op, method, f"/runs/{run}{tail}", send, run=run, **about)

    def command(self, op: str, *words: str, **about: Any) -> Line:
        """The command line, with its own client. Exit code 1 means "ask again", and 2 is a refusal."""
        servers = ",".join(f"https://{self.cluster.hosts[name]}:7401" for name in COORDINATORS)
        reach = {
            "BONDCHAIN_SERVER": servers,
            "BONDCHAIN_TOKEN": self.token,
            "BONDCHAIN_CA": str(self.cluster.ca),
        }
        tries_left = PATIENCE_S // 30
        while tries_left:
            began = time.time()
            try:
                done = subprocess.run(
                    [*BONDCHAIN, *words],
                    env=os.environ | reach,
                    capture_output=True,
                    text=True,
                    timeout=PATIENCE_S,
                )
            except subprocess.TimeoutExpired:
                if self._was_shut_out_since(began):
                    continue
                break
            code = 500 if "Traceback" in done.stderr else {0: 200, 1: 503}.get(done.returncode, 422)
            body = {"run": done.stdout.strip()} if op == "submit" and code == 200 else done.stderr[-2000:]
            call = {"op": op, "who": self.who, "server": "command", "began": began, "code": code, **about}
            if (line := self._note(call, body))["code"] not in UNSETTLED:
                return line
            tries_left -= not self._was_shut_out_since(began)
        raise GaveUp(f"`bondchain {words[0]}` of {self.who} did not get through: {about}")

    # For operators.

    def create_token(self, user: str) -> "Caller":
        token = secrets.token_urlsafe(24)
        digest = hashlib.sha256(token.encode()).hexdigest()
        self.insist("create token", "PUT", f"/tokens/digests/{digest}", {"user": user}, user=user)
        return Caller(self.cluster, user, token)

    def revoke(self, user: str) -> None:
        self.insist("revoke", "DELETE", f"/tokens/{user}", user=user)

    def prune(self) -> Line:
        return self.insist("prune", "POST", "/store/prune", {"strays": True})["body"]

    def leader(self) -> str:
        self.insist("me", "GET", "/me")
        return self.server


def _decode(raw: bytes, is_lines: bool) -> Any:
    try:
        if is_lines:
            return [json.loads(line) for line in raw.splitlines()]
        return _by_full_ids(json.loads(raw or "null"))
    except ValueError:
        return raw[:1000].decode(errors="replace")


def _by_full_ids(body: Any) -> Any:
    """The record names each run by its full id, as the disks do. The short one must be how that begins."""
    if isinstance(body, list) and body and isinstance(body[0], dict) and "id" in body[0]:
        return list(map(_by_full_ids, body))
    if isinstance(body, dict) and "run" in body and "id" in body:
        assert body["id"].partition("-")[0] == body["run"], body
        return body | {"run": body["id"]}
    return body


def _without_times(body: Any) -> Any:
    """So that equal answers are kept once."""
    if isinstance(body, list):
        return [_without_times(each) for each in body] if body and isinstance(body[0], dict) else body
    if isinstance(body, dict):
        return {
            name: _without_times(each)
            for name, each in body.items()
            if name not in ("timing", "busy_s", "lent_s", "link")
        }
    return body
