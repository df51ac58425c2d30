"""A user with a valid token and bad intentions, who plays one trick after another until SIGTERM.

    python -m tests.faults.harm.hostile RECORD_FOLDER --servers URL,URL --token-file FILE --ca FILE

Each answer goes into the record as an `attack` line, with the codes that would have been right. What the
tricks do to everybody else is left to the other checks.
"""

import io
import json
import random
import resource
import secrets
import socket
import ssl
import time
import zlib
from collections.abc import Callable, Iterable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path
from typing import Any

import httpx
import msgspec
import numpy as np

from bondchain.config import keys
from bondchain.config.certificates import Holder, issue
from bondchain.config.cluster import Config
from bondchain.mps.dynamic.expressions import Formula
from bondchain.mps.dynamic.recipes import Recipe
from bondchain.mps.site import write_sites, zero_site
from bondchain.mps.writer import write_program
from bondchain.runtime.net.stream import Trust
from tests.faults.caller import NO_ANSWER, Caller
from tests.faults.cluster import wait_for
from tests.faults.harm.extremes import CANARY, DEEP, LyingGuest, changed, variants
from tests.faults.harm.namespaces import SECOND_CLIENT
from tests.faults.harm.outages import NEW_JOB, settled
from tests.faults.load import parse_arguments
from tests.faults.record import ATTACKER, Record
from tests.mps.dynamic.chains import Chain, X, on_left

IDLE_COUNT, STALLED_COUNT, FLOODER_COUNT = 700, 20, 32  # The first two pass the limits of docs/api.md.
SHARD_COUNT = 1000
TRICK_S, REST_S = 3.0, 0.5
HEAD = 'OPENQASM 2.0;\ninclude "qelib1.inc";\n'
FORM_TYPE = "multipart/form-data; boundary=b"
FORM_OPENING = b'--b\r\nContent-Disposition: form-data; name="circuit"; filename="c"\r\n\r\n'

Codes = Iterator[int]
Form = list[tuple[str, tuple[str, str | bytes]]]


class Attacker:
    def __init__(self, operator: Caller, servers: Sequence[str], ca: Path, record: Record, seed: int) -> None:
        """It has also got hold of the guests' certificate, which is made from the keys beside `ca`."""
        self._operator, self._record, self._random = operator, record, random.Random(seed)
        self._token, self._tls = secrets.token_urlsafe(), ssl.create_default_context(cafile=ca)
        limits = httpx.Limits(max_connections=None, max_keepalive_connections=FLOODER_COUNT)
        self._http = httpx.Client(
            headers={"Authorization": f"Bearer {self._token}"},
            transport=httpx.HTTPTransport(verify=self._tls, local_address=SECOND_CLIENT, limits=limits),
            timeout=httpx.Timeout(10, connect=1),
        )
        settled("a token", lambda: operator.add_token(ATTACKER, self._token))
        own = Caller(ATTACKER, servers, self._token, ca, Record(record.folder.with_name("hostile"), ATTACKER))
        self._own_run = settled("a run", lambda: own.submit(ATTACKER, NEW_JOB))["body"]["run"]
        self._config = Config.load(ca.parent.with_name("cluster.toml"))
        authority = keys._credentials_in(ca.with_name(keys.AUTHORITY))
        self._guest = LyingGuest(Trust(issue(authority, Holder("guests", "guest"))))
        self._leader = ""
        self._idle: list[socket.socket] = []

    def play(self) -> None:
        tricks: dict[str, tuple[Callable[[], Codes], tuple[int, ...]]] = {
            "bad uploads": (self._upload_nonsense, (422,)),
            "a small circuit with a huge answer": (self._ask_for_too_much, (413, 422)),
            "a program with a vast header": (self._upload_vast_header, (422,)),
            "extreme settings": (self._ask_for_extremes, (200, 422)),
            "a start state of many shards": (self._upload_many_shards, (200,)),
            "a large result": (self._fetch_large_result, (200, 409)),
            "an upload that says it is too large": (self._declare_too_much, (413,)),
            "an endless upload": (self._upload_for_ever, (413, 507)),
            "stalled uploads": (self._stall_uploads, (429,)),
            "idle connections": (self._hold_connections, (200,)),
            "a flood of calls": (self._flood, (200, 409)),
            "other people's runs": (self._meddle, (403, 404)),
            "the operator's calls": (self._pose_as_operator, (403,)),
            "a wrong token": (self._guess_token, (401,)),
            "names with escape codes": (self._name_with_escapes, (422,)),
            "settings with millions of values": (self._send_vast_settings, (422,)),
            "a program with vast recipes": (self._upload_vast_recipes, (200,)),
            "a wide ladder from a start state": (self._climb_from_many_shards, (200,)),
            "a long series": (self._ask_for_long_series, (200, 409)),
            "a guest's lies": (self._lie_as_a_guest, (200,)),
        }
        while True:
            for name in self._random.sample(list(tricks), len(tricks)):
                trick, right_codes = tricks[name]
                self._leader = wait_for("a leader", self._find_leader)
                for code in set(trick()):
                    self._record.add("attack", trick=name, code=code, right_codes=right_codes)
                time.sleep(REST_S)

    def _find_leader(self) -> str | None:
        call = self._operator.machines()
        return call["server"] if call["code"] == 200 else None

    def _call(self, method: str, path: str, **options: Any) -> int:
        try:
            return self._http.request(method, self._leader + path, **options).status_code
        except httpx.TransportError:
            return NO_ANSWER

    def _submit(self, circuit: str | bytes, parts: dict[str, bytes] | None = None, **settings: Any) -> int:
        return self._call("POST", "/runs", files=_form(circuit, settings, (parts or {}).items()))

    def _run_briefly(self, form: Form, look_at: Sequence[str] = ()) -> Codes:
        """Submit it, give it a few seconds, and take it away again."""
        with suppress(httpx.TransportError):
            answer = self._http.post(f"{self._leader}/runs", files=form)
            yield answer.status_code
            if answer.is_success:
                run = f"/runs/{answer.json()['run']}"
                self._call("GET", run, params={"wait_s": TRICK_S})
                yield from (self._call("GET", run + part) for part in look_at)
                self._call("POST", f"{run}/cancel")
                self._record.add("attacker deletes", run=answer.json()["id"])
                self._call("DELETE", run)

    def _connect(self) -> socket.socket:
        url = httpx.URL(self._leader)
        return socket.create_connection((url.host, url.port), 1.0, (SECOND_CLIENT, 0))

    def _begin_upload(self, framing: str) -> socket.socket:
        """Send the head of a submission. `framing` is the header that says how long its body is."""
        link = self._tls.wrap_socket(self._connect(), server_hostname=httpx.URL(self._leader).host)
        headers = "Host: cluster", f"Authorization: Bearer {self._token}", f"Content-Type: {FORM_TYPE}"
        link.sendall("\r\n".join(["POST /runs HTTP/1.1", *headers, framing, "", ""]).encode())
        return link

    # The tricks.

    def _upload_nonsense(self) -> Codes:
        noise, circuit = self._random.randbytes(2**20), NEW_JOB.source()
        yield self._submit(noise)
        yield self._submit(b"QISKIT" + noise)
        yield self._submit(HEAD + "qreg q[2];\nrx(" + "(" * 100_000 + ") q[0];\n")
        yield self._submit(circuit, {"submission": b"[" * 100_000})
        yield self._submit(circuit, {"state": b"PK\x03\x04" + noise})
        yield self._submit(circuit, {"members": noise})
        yield self._submit(circuit, truncation={"max_bond": -1})
        yield self._submit(circuit, name="\x1b[2J")

    def _ask_for_too_much(self) -> Codes:
        yield self._submit(HEAD + "qreg q[2000000000];\nh q;\n")
        yield self._submit(HEAD + "qreg q[20000];\nh q;\n", request={"correlations": ["ZZ"]})
        ladder = {"caps": list(range(1, 65))}
        yield self._submit(HEAD + "qreg q[64];\nh q;\n", request={"shots": 2**20}, ladder=ladder)

    def _upload_vast_header(self) -> Codes:
        write_program(file := io.BytesIO(), 2, *[np.zeros(1, int)] * 3, np.eye(4)[None])
        start = int.from_bytes((program := file.getvalue())[-8:], "little")
        index = msgspec.msgpack.decode(zlib.decompress(program[start:-8]))
        qubits = msgspec.Raw(b"\xdd" + (10**7).to_bytes(4) + b"\xcd\x01\x01" * 10**7)  # 257, so many times.
        index["header"]["symmetry"] = {"charges": [{"group": "Z2", "qubits": qubits}]}
        yield self._submit(program[:start] + zlib.compress(msgspec.msgpack.encode(index)) + program[-8:])

    def _ask_for_extremes(self) -> Codes:
        tuning = {"priority": 0, "checkpoint_every_s": 1.0, "run_ahead_layers": 1, "max_unsaved_s": 1.0}
        place, value = self._random.choice(list(variants(tuning)))
        for each in {"max_unsaved_s": 1e18}, changed(tuning, place, value):
            yield from self._run_briefly(_form(DEEP, {"tuning": each}))

    def _upload_many_shards(self, **settings: Any) -> Codes:
        def shard(index: int) -> tuple[str, bytes]:
            write_sites(file := io.BytesIO(), [zero_site(index)])
            return "state", file.getvalue()

        circuit = HEAD + f"qreg q[{SHARD_COUNT}];\nh q[0];\n"
        yield from self._run_briefly(_form(circuit, settings, map(shard, range(SHARD_COUNT))))

    def _climb_from_many_shards(self) -> Codes:
        return self._upload_many_shards(ladder={"caps": list(range(1, 65))}, request={"observables": ["Z0"]})

    def _name_with_escapes(self) -> Codes:
        for request in {"observables": ["\x1b[2J = Z0"]}, {"correlations": ["ZZ\x1c0 1"]}:
            yield self._submit(NEW_JOB.source(), request=request)

    def _send_vast_settings(self) -> Codes:
        yield self._submit(NEW_JOB.source(), request={"observables": ["ab"] * 2_500_000})

    def _upload_vast_recipes(self) -> Codes:
        chain = Chain(4)
        recipe = Recipe((chain.action(on_left([X]), condition=Formula("|", (0,) * 2_000_000)),))
        for bond in range(3):
            chain.gate(bond, recipe=recipe)
        yield from self._run_briefly(_form(chain.to_bytes(), {}))

    def _ask_for_long_series(self) -> Codes:
        settings = {"request": {"every_layers": 7}}  # Nearly 4,000 points.
        yield from self._run_briefly(_form(DEEP, settings), ["/result?partial=true"])

    def _lie_as_a_guest(self) -> Codes:
        """No report of its may be heard, so it never gets work. The one call shows that the API listens."""
        guest, report = self._guest, self._guest.report(self._own_run)
        lies = [(("identity", "threads"), -1), (("runs", 0, "points", 0, "file"), f"../../{CANARY}")]
        for each in self._config.coordinators:
            for place, value in lies:
                guest.say(f"{each.host}:{each.port}", changed(report, place, value))
        machine = self._random.choice([each for each in self._config.machines if each.nodes])
        packet = guest.packet(self._own_run, f"{machine.name}-0")
        schmidt = "packet", "payload", "tracked_sites", 0, "site", "schmidt"
        guest.say(f"{machine.host}:{machine.node_port(0)}", changed(packet, schmidt, ["<f8", [2**36], None]))
        yield self._call("GET", "/health")

    def _fetch_large_result(self) -> Codes:
        settings = {"request": {"correlations": ["ZZ"]}, "ladder": {"caps": [32, 64]}}
        yield from self._run_briefly(_form(HEAD + "qreg q[600];\nry(0.3) q;\n", settings), ["/result"])

    def _declare_too_much(self) -> Codes:
        with suppress(OSError), self._begin_upload(f"Content-Length: {2**40}") as link:
            yield _read_code(link)

    def _upload_for_ever(self) -> Codes:
        """It declares no length, and is to be stopped before the leader's disk is full."""
        with suppress(OSError), self._begin_upload("Transfer-Encoding: chunked") as link:
            piece, code = FORM_OPENING, NO_ANSWER
            while code == NO_ANSWER:
                link.settimeout(10)
                link.sendall(b"%x\r\n%b\r\n" % (len(piece), piece))
                piece, code = bytes(2**22), _read_code(link, wait_s=0.001)
            yield code

    def _stall_uploads(self) -> Codes:
        links = []
        with suppress(OSError):
            for _ in range(STALLED_COUNT):
                links.append(self._begin_upload(f"Content-Length: {2**20}"))
                links[-1].sendall(FORM_OPENING)
        time.sleep(TRICK_S)
        for link in links:
            with link:
                yield _read_code(link, wait_s=0.001)

    def _hold_connections(self) -> Codes:
        """They stay open during the other tricks. The one call is to show that the API still listens."""
        while self._idle:
            self._idle.pop().close()
        with suppress(OSError):
            for _ in range(IDLE_COUNT):
                self._idle.append(self._connect())
        yield self._call("GET", "/health")

    def _flood(self) -> Codes:
        def keep_asking(path: str) -> set[int]:
            codes = set()
            while time.monotonic() < until_s:
                codes.add(self._call("GET", path))
            return codes

        run, until_s = f"/runs/{self._own_run}", time.monotonic() + TRICK_S
        paths = [run, f"{run}/result", f"{run}/history", f"{run}/timeline", "/runs", "/queue", "/metrics"]
        with ThreadPoolExecutor(FLOODER_COUNT) as pool:
            for codes in pool.map(keep_asking, self._random.choices(paths, k=FLOODER_COUNT)):
                yield from codes

    def _meddle(self) -> Codes:
        """With a run that is under way, and with one that is done."""
        listing = settled("the runs", self._operator.runs)["body"]
        by_state = {each["state"]: each["run"] for each in listing if each["owner"] != ATTACKER}
        for run in (f"/runs/{by_state[state]}" for state in ("running", "done") if state in by_state):
            for part in "", "/result", "/history", "/timeline", "/events", "/observables", "/state/0":
                yield self._call("GET", run + part)
            yield self._call("GET", run, params={"stale": True})
            yield self._call("PATCH", run, json={"suspended": True})
            yield self._call("POST", f"{run}/cancel")
            yield self._call("DELETE", run)

    def _pose_as_operator(self) -> Codes:
        yield self._call("PUT", "/machines/m0", json={"state": "gone"})
        yield self._call("PUT", f"/tokens/digests/{'0' * 64}", json={"user": ATTACKER, "operator": True})
        yield self._call("DELETE", "/tokens/ada")
        yield self._call("GET", "/tokens")

    def _guess_token(self) -> Codes:
        for guess in secrets.token_urlsafe(), self._token[:-1], "operator":
            yield self._call("GET", "/runs", headers={"Authorization": f"Bearer {guess}"})


def _form(circuit: str | bytes, settings: dict[str, Any], parts: Iterable[tuple[str, bytes]] = ()) -> Form:
    """A further part named "submission" takes the place of the settings."""
    key, parts = secrets.token_hex(8), list(parts)
    submission = {"key": key, "name": key, "truncation": {"max_bond": 64}} | settings
    first = [] if "submission" in dict(parts) else [("submission", json.dumps(submission))]
    return [(name, (name, data)) for name, data in [*first, ("circuit", circuit), *parts]]


def _read_code(link: socket.socket, wait_s: float = 5.0) -> int:
    """From the first line of an answer, such as `HTTP/1.1 413 ...`."""
    link.settimeout(wait_s)
    try:
        return int(link.recv(2**16).split()[1])
    except (OSError, IndexError):
        return NO_ANSWER


def main() -> None:
    arguments = parse_arguments(__doc__)
    _, most_files = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    record = Record(arguments.folder, ATTACKER)
    token = arguments.token_file.read_text().strip()
    operator = Caller("operator", arguments.servers, token, arguments.ca, record)
    try:
        Attacker(operator, arguments.servers, arguments.ca, record, arguments.seed).play()
    except Exception as error:
        record.add("trouble", what=f"{ATTACKER} gave up: {error!r}")
        raise


if __name__ == "__main__":
    main()
