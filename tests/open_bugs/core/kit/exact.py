"""exact.py FOLDER SEED SECONDS [FAULT,FAULT|none]: chains of jobs under faults, held against state vectors.

A chain of qubits is made of blocks that never meet, so a wide run has an exact answer. Each job goes on from
the one before. An odd seed has SQLite, and an even one etcd. `exact.py FOLDER` only checks the record again.
"""

import json
import os
import random
import signal
import sys
import threading
import time
import traceback
import warnings
from collections import Counter, defaultdict
from pathlib import Path

import numpy as np
from common import Cluster, go_private, sh, wait_for
from qiskit import QuantumCircuit
from qiskit.circuit import Parameter

import bondchain
from bondchain.client import Client

PAULIS = {"X": np.array([[0, 1], [1, 0]]), "Y": np.array([[0, -1j], [1j, 0]]), "Z": np.diag([1, -1])}
FORMS = ["plain", "plain", "ladder", "climb", "list", "sweep", "shots", "shot"]
HARM = "failed", "set_aside", "error", "retired", "member_failed", "lost", "extension_failed"


class Vectors:
    """One state vector for each block. `places` has each qubit's block and axis."""

    def __init__(self, places, blocks):
        self.places, self.blocks = places, list(blocks)

    def copy(self):
        return Vectors(self.places, self.blocks)

    def times(self, letters, qubits):
        other = self.copy()
        for letter, qubit in zip(letters, qubits, strict=True):
            block, axis = self.places[qubit]
            turned = np.tensordot(PAULIS[letter], other.blocks[block], (1, axis))
            other.blocks[block] = np.moveaxis(turned, 0, axis)
        return other

    def overlap(self, ket):
        return np.prod([np.vdot(*pair) for pair in zip(self.blocks, ket.blocks, strict=True)])

    def values(self, strings):
        return [self.overlap(self.times(*each)).real for each in strings]

    def play(self, steps, strings, scale=1.0, bits=()):
        """Returns the values after each step."""
        rows, bits = [], iter(bits)
        for step in steps:
            for letters, qubits, angle in step:
                at = self.places[qubits[0]][0]
                own, turned = self.blocks[at], self.times(letters, qubits).blocks[at]
                if angle is None:
                    own = own + (1 - 2 * int(next(bits))) * turned
                    self.blocks[at] = own / np.linalg.norm(own)
                else:
                    self.blocks[at] = (
                        np.cos(scale * angle / 2) * own - 1j * np.sin(scale * angle / 2) * turned
                    )
            rows.append(self.values(strings))
        return rows


def draw_steps(own, blocks, model, count, depth, measures=False):
    def layer(parity):
        for block in blocks:
            for pair in zip(block[parity::2], block[parity + 1 :: 2], strict=False):
                angle = own.uniform(0.2, 1.2)
                if model == "charge":
                    yield from [("XX", pair, angle), ("YY", pair, angle), ("ZZ", pair, angle / 3)]
                else:
                    field, coupling = {"parity": ("X", "ZZ"), "none": (own.choice("YZ"), "XX")}[model]
                    yield from [(field, (qubit,), own.uniform(0.3, 2)) for qubit in pair]
                    yield coupling, pair, angle

    def step():
        gates = [*layer(0)] + [("Z", (own.choice(own.choice(blocks)),), None)] * measures
        gates += [("ZZ", tuple(own.sample(own.choice(blocks), 2)), 0.4)] * (own.random() < 0.15)
        return gates + [gate for at in range(1, depth + 1) for gate in layer(at % 2)]

    return [step() for _ in range(count)]


def circuit_of(steps, width, scale=1.0):
    circuit = QuantumCircuit(width, sum(gate[2] is None for step in steps for gate in step))
    bits = iter(circuit.clbits)
    for step in steps:
        for letters, qubits, angle in step:
            if angle is None:
                circuit.measure(qubits[0], next(bits))
            else:
                getattr(circuit, "r" + letters.lower())(scale * angle, *qubits)
        circuit.barrier()
    return circuit


def story(name, where, client, note):
    """Up to four jobs, each from the state of the last one that kept one."""
    own = random.Random(name)
    count, size, depth = own.choice([(1, 6, 2), (1, 8, 2), (2, 7, 3), (1, 12, 6), (6, 10, 8), (8, 12, 14)])
    width, model, cap = count * size, own.choice(["charge", "parity", "none"]), 4096
    order = own.sample(range(width), width) if count <= 2 and own.random() < 0.4 else list(range(width))
    blocks = [order[at : at + size] for at in range(0, width, size)]
    bits, zeros = [own.randrange(2) for _ in order], [np.zeros([2] * size, complex) for _ in blocks]
    for block, vector in zip(blocks, zeros, strict=True):
        vector[tuple(bits[qubit] for qubit in block)] = 1
    exact = Vectors({qubit: divmod(at, size) for at, qubit in enumerate(order)}, zeros)
    strings = [(each, sorted(own.sample(own.choice(blocks), len(each)))) for each in ("Z", "X", "XY", "ZZ")]
    readings = {"observables": [" ".join(map("{}{}".format, *each)) for each in strings]}
    readings |= {"at_barriers": own.random() < 0.7, "precision": "double", "cutoff": 1e-24}
    last, past, runs = None, [], []
    for stage in range(own.randrange(1, 5)):
        form, link = own.choice(FORMS), own.choice(["after", "after", "kept", "fetched"]) if last else "bits"
        is_many = form in ("list", "sweep")
        would_clash = last and (last.error_bars if "shot" in form else form == "ladder" and last.tolerance)
        link = "kept" if link == "after" and (is_many or would_clash) else link
        steps = draw_steps(own, blocks, model, own.randrange(1, 4), depth, form.startswith("shot"))
        options = {"after": last} if link == "after" else dict(readings)
        options |= {"max_bond": [own.choice([2, 4, 9]), cap] if form == "ladder" else cap}
        options |= {"keep_state": not is_many and form != "shots"}
        options |= {"climb": {"tolerance": 1e-7}, "shots": {"shots": 5}, "shot": {"shots": 1}}.get(form, {})
        scales = [own.uniform(0.3, 1) for _ in range(own.choice([2, 3 if count > 2 else 20]))]
        if form == "list":
            circuit = [circuit_of(steps, width, scale) for scale in scales]
        else:
            circuit = circuit_of(steps, width, Parameter("t") if form == "sweep" else 1.0)
            options |= {"parameters": [[each] for each in scales]} if form == "sweep" else {}
        told = {
            "story": name,
            "stage": stage,
            "form": form,
            "link": link,
            "width": width,
            "began": time.time(),
        }
        try:
            if link == "bits":
                options["start_bits"] = "".join(map(str, bits))
            elif link == "kept":
                options["start_state"] = last.state
                options |= {"bra": last.state} if is_many else {}
            elif link == "fetched":
                options["start_state"] = bondchain.State.from_arrays(last.state.to_arrays())
            result = bondchain.run(circuit, progress=False, **where, **options)
        except Exception as error:
            note("refusal", **told, what=f"{type(error).__name__}: {error}")
            break
        ways = [(scale, ()) for scale in scales] if is_many else [(1.0, ())]
        ways = [(1.0, row) for row in result.classical_bits] if form.startswith("shot") else ways
        ends = [exact.copy() for _ in ways]
        rows = np.array([end.play(steps, strings, *way) for end, way in zip(ends, ways, strict=True)])
        rows = rows if is_many else np.array([*past * (link == "after"), *rows.mean(axis=0)])
        pairs = {"values": (result.values, rows[..., -1, :])}
        if readings["at_barriers"]:
            pairs["series"] = result.series.values, rows
        if "bra" in options:
            overlaps = result.overlap, [exact.overlap(end) for end in ends]
            pairs["overlaps"] = [np.array(each).view(float) for each in overlaps]
        runs.append(run := max(client.runs(), key=lambda each: int(each.run[1:])).id)
        pairs = {key: [each.tolist() for each in pair] for key, pair in pairs.items()}
        events = [json.loads(line) for line in client.history(run).splitlines()]
        note("result", **told, run=run, pairs=pairs, error=result.truncation_error, events=events)
        if options["keep_state"]:
            last, exact, past = result, ends[0], list(rows)
        if result.truncation_error > 1e-18:
            break
    for run in runs:
        if own.random() < 0.5:
            client.delete(run)
            note("deleted", run=run)


def faults_of(c, rng):
    def last():
        time.sleep(rng.choice([0.5, 2, 4, 7, 12]))

    def kill(*names):
        c.kill(*names), last(), c.start(*names)

    def everything(_):
        kill(*c.hosts)

    def orphans(_):
        """The nodes write what no leader hears of, so the next one finds leftovers."""
        c.send(signal.SIGSTOP, *c.coordinators), time.sleep(2), c.kill(*c.hosts), c.up()

    def pause(name):
        c.send(signal.SIGSTOP, name), last(), c.send(signal.SIGCONT, name)

    def notice(name):
        c.running[name].terminate(), c.running[name].wait(100), kill(name)

    def cut(name):
        rest = [each for each in rng.choice([c.hosts, c.workers]) if each != name]
        mends = [c.cut(*way) for way in rng.sample([([name], rest), (rest, [name])], rng.choice([1, 2]))]
        last(), [mend() for mend in mends]

    def sick(name):
        mend = c.sicken(name, rng.choice([-1, -2, -3, 700]))
        last(), mend()

    def full(name):
        mend = c.fill(name)
        last(), mend()

    def empty(_, is_old=False):
        name = rng.choice(c.workers)
        files, copy = c.disk(name) / "files", c.folder / "old"
        if is_old:
            c.send(signal.SIGSTOP, name), sh(f"cp -a {files} {copy}"), c.send(signal.SIGCONT, name), last()
        c.kill(name), sh(f"rm -r {files}"), is_old and sh(f"mv {copy} {files}"), c.start(name)
        time.sleep(20)  # For the repairs, as only one disk may be lost at a time.

    def old(name):
        empty(name, is_old=True)

    return [kill, kill, everything, orphans, pause, notice, cut, sick, full, empty, old]


def campaign(folder, seed, seconds, only):
    folder.mkdir(parents=True)
    out, over, rng = (folder / "record").open("a", buffering=1), threading.Event(), random.Random(seed)
    c = Cluster(folder, {f"m{i}": (1 + (i < 1), 1) for i in range(7)}, coordinators=1 if seed % 2 else 3)
    urls, lock = [f"https://{c.hosts[each]}:7401" for each in c.coordinators], threading.Lock()
    os.environ["BONDCHAIN_CA"] = str(ca := folder / "keys/ca.crt")
    operator = Client(urls, c.token, 120, ca)

    def note(kind, **fields):
        with lock:
            out.write(json.dumps({"kind": kind, "time": time.time(), **fields}) + "\n")

    def user(name, token):
        client = Client(urls, token, 120, ca)
        for number in range(10**6):
            if over.is_set():
                return
            try:
                story(f"{seed}-{name}-{number}", {"server": ",".join(urls), "token": token}, client, note)
            except Exception:
                note("harness", what=traceback.format_exc()[-600:])

    faults = [each for each in faults_of(c, rng) if not only or each.__name__ in only]
    try:
        c.allow_sick_disks(), c.up()
        given = [(name, operator.create_token(name)) for name in ("ann", "bob", "cy")]
        users = [threading.Thread(target=user, args=each, daemon=True) for each in given]
        [each.start() for each in (*users, threading.Timer(seconds, over.set))]
        while not over.wait(rng.uniform(4, 10)):
            for fault in rng.sample(faults, min(1, len(faults))):
                began, victim = time.time(), rng.choice([*rng.sample(c.workers, 2), c.leader()])
                fault(victim)
                note("fault", fault=fault.__name__, who=victim, began=began)
        wait_for(lambda: not any(each.is_alive() for each in users), 120)
        time.sleep(8)
        for each in operator.runs():
            done = each.state == "done"
            note("again", run=each.id, values=operator.result(each.id).values.tolist() if done else str(each))
        on_disks = sorted({path.parts[-3] for path in folder.glob("disks/*/files/r*/*/*")})
        verified, stuck = c.cli("verify"), sum(each.is_alive() for each in users)
        note("end", stuck=stuck, on_disks=on_disks, code=verified.returncode, said=verified.stdout[-600:])
    finally:
        c.down()


def breaches_of_history(events, counts):
    newest, saved = defaultdict(int), set()
    for event in events:
        kind, member = event["event"], event.get("member")
        counts[f"event {kind}"] += 1
        if kind == "checkpoint":
            sites = sorted(site for shard in event["shards"] for site in shard["sites"])
            copies = min(len({copy["machine"] for copy in shard["copies"]}) for shard in event["shards"])
            if sites != list(range(len(sites))) or copies < 2 or event["gate_index"] < newest[member]:
                yield f"B1 {event}"
            newest[member] = event["gate_index"]
        elif kind == "restart" and "begun_gates" not in event and event["gate_index"] != newest[member]:
            yield f"B2 {event}"
        elif kind in ("member_cancelled", "member_done"):
            newest[member] = 0
        elif kind == "batch":
            if saved & (members := set(range(event["first"], event["stop"]))) or len(event["copies"]) < 2:
                yield f"P23 {event}"
            saved |= members
        elif kind in HARM:
            yield f"P32 {event}"


def breaches(folder, counts):
    given, deleted = {}, set()
    for line in map(json.loads, (folder / "record").open()):
        kind, who = (
            line["kind"],
            [line.get(key) for key in ("story", "stage", "form", "link", "width", "run")],
        )
        counts[f"{kind} {line.get('form', line.get('fault', ''))}".strip()] += 1
        if kind in ("refusal", "harness"):
            yield f"{kind} {who} {line['what']}"
        elif kind == "result":
            counts[f"from {line['link']}"] += 1
            given[line["run"]] = line["pairs"]["values"][0]
            for key, (got, right) in line["pairs"].items():
                counts[key] += np.size(right)
                off = abs(np.subtract(got, right)).max() if np.shape(got) == np.shape(right) else np.inf
                if not off < (1e-7 if line["form"] == "climb" else 1e-8):
                    yield f"B4 {who}: the {key} are off by {off}, with a truncation error of {line['error']}"
            yield from (f"{who} {each}" for each in breaches_of_history(line["events"], counts))
        elif kind == "deleted":
            deleted.add(line["run"])
        elif kind == "again":
            if line["run"] in deleted or given.pop(line["run"], line["values"]) != line["values"]:
                yield f"P51, P56 {line}"
        elif kind == "end":
            yield from (f"P51: {run} is gone" for run in given.keys() - deleted)
            yield from (f"P11: {run} is still on a disk" for run in deleted.intersection(line["on_disks"]))
            if line["stuck"] or line["code"]:
                yield f"P45, P68: {line['stuck']} users are stuck, and verify says {line['said']}"
    for log in folder.glob("*.log"):
        lines = log.read_text(errors="replace").splitlines()
        yield from (f"P45 {log.name}: {each[-400:]}" for each in lines if "Traceback" in each)


if __name__ == "__main__":
    warnings.simplefilter("ignore")
    if sys.argv[2:]:
        go_private()
        campaign(Path(sys.argv[1]), int(sys.argv[2]), float(sys.argv[3]), ",".join(sys.argv[4:]))
    tally = Counter()
    found = [each[:600] for each in breaches(Path(sys.argv[1]), tally)]
    print(*found[:30], dict(sorted(tally.items())), sep="\n", flush=True)
    os._exit(bool(found))
