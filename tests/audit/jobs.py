"""What the researchers submit, and what the command `bondchain reference` makes of it."""

import json
import math
import subprocess
import sys
import tempfile
from collections.abc import Iterator
from dataclasses import dataclass, field, replace
from pathlib import Path
from random import Random

import msgspec
import numpy as np

from tests.audit import fermions, witness

BONDCHAIN = [sys.executable, "-m", "bondchain.cli"]
QASM2, QASM3 = 'OPENQASM 2.0;\ninclude "qelib1.inc";', 'OPENQASM 3.0;\ninclude "stdgates.inc";'
FLAGS = {"observables": "observe", "spectra": "spectrum", "amplitudes": "amplitude"}
FLAGS |= {"density_matrices": "density_matrix", "charge_distributions": "charge_distribution"}


@dataclass(frozen=True)
class Job:
    name: str
    circuits: tuple[Path, ...]  # Several make a list.
    caps: tuple[int, ...]
    request: dict = field(default_factory=dict)
    cutoff: float = 1e-14
    threshold: float | None = None
    rule: str = "plain"  # Of truncation.
    precision: str = "auto"
    tolerance: float | None = None
    trust: str | None = None  # With "estimate", the tolerance is held against the estimates.
    noise: Path | None = None
    parameters: Path | None = None  # With these, it is a sweep.
    keeps_state: bool = False
    has_reference: bool = True  # Not if it is always cancelled or refused.
    start: Path | None = None
    sequels: tuple["Job", ...] = ()  # They go on from this job's saved state.
    heirs: tuple["Job", ...] = ()  # So do these, but on the cluster. Its run is then deleted.
    kept_by: str = ""  # Of an heir: that run. The reference goes by `start`, which has the same state.
    after: Path | None = None  # Of an heir that is given more steps: that run's result.
    is_echo: bool = False  # Its start state is also its bra.
    extensions: tuple["Job", ...] = ()  # They may be submitted under this job's key.
    verb: str = (
        ""  # "evolve" or "ground-state": the file then has a Hamiltonian, and only that command takes it.
    )
    exact: dict[str, list[float]] | None = None  # Its curves, from no code of bondchain.

    def options(self, is_for_cluster: bool = False) -> list[str]:
        """For `reference` and `submit`."""
        words = [*map(str, self.circuits), "--max-bond=" + ",".join(map(str, self.caps))]
        others = {"cutoff": self.cutoff, "tolerance": self.tolerance, "threshold": self.threshold}
        others |= {"noise": self.noise, "parameters": self.parameters, "start_state": self.start}
        others |= {
            "truncation": self.rule,
            "after": self.after,
            "trust": self.trust,
            "precision": self.precision,
        }
        if self.verb == "ground-state":
            del others["truncation"]
        if is_for_cluster and self.kept_by:
            others["start_state"] = f"run:{self.kept_by}"
        others["bra"] = others["start_state"] if self.is_echo else None
        for name, value in (self.request | others).items():
            flag = "--" + FLAGS.get(name, name).replace("_", "-")
            for each in value if isinstance(value, list) else [] if value is None else [value]:
                words.append(flag if each is True else f"{flag}={each}")
        return words

    def digest_of_state(self, folder: Path) -> str:
        """`evolve --save-state` sets the sites' clocks to 0, and `result --save-state` keeps them."""
        return witness.digest_of_folder(folder, with_clocks=not self.verb)

    def words_to_submit(self, name: str) -> list[str]:
        if not self.verb:
            return ["submit", *self.options(True), f"--name={name}"]
        (path := self.circuits[0].with_name(name)).write_bytes(
            self.circuits[0].read_bytes()
        )  # It names the run.
        return [self.verb, "--submit", *replace(self, circuits=(path,)).options(True)]

    def form(self, key: str, name: str, tuning: dict) -> list[tuple[str, bytes]]:
        """The parts of `POST /runs`, as docs/api.md tells of them."""
        truncation = {"max_bond": self.caps[-1], "cutoff": self.cutoff}
        truncation |= {"threshold": self.threshold} if self.threshold else {}
        settings = {
            "key": key,
            "name": name,
            "truncation": truncation | {"rule": self.rule, "precision": self.precision},
            "tuning": tuning,
        }
        settings["noise"] = self.noise.read_text() if self.noise else ""
        has_ladder = len(self.caps) > 1 or self.tolerance
        ladder = {"caps": self.caps, "tolerance": self.tolerance} if has_ladder else None
        if self.trust:
            ladder["trust"] = self.trust
        sources, shapes, parts = [path.read_bytes() for path in self.circuits], [], []
        if self.parameters:
            sources, shapes = [row.astype("<f8").tobytes() for row in np.load(self.parameters)], sources
        if len(sources) > 1:
            alike = {"request": 0, "seed": self.request.get("seed"), "ladder": ladder}
            alike["shape"] = 0 if shapes else None
            members = [alike | {"name": str(at), "size_bytes": len(each)} for at, each in enumerate(sources)]
            listed = {"members": members, "requests": [self.request | {"seed": None}], "shapes": shapes}
            parts.append(("members", msgspec.msgpack.encode(listed)))
        else:
            settings |= {"request": self.request, "ladder": ladder, "keep_state": self.keeps_state}
        if self.kept_by:
            settings["start_from"] = self.kept_by
        elif self.start:
            parts += [("state", path.read_bytes()) for path in sorted(self.start.glob("*.npz"))]
        if self.is_echo:
            settings |= {"bra_from": self.kept_by} if self.kept_by else {}
            parts += [("bra", shard) for part, shard in parts if part == "state"]
        if self.after:
            parts.append(("series", json.dumps(json.loads(self.after.read_text())["series"]).encode()))
        return [("submission", json.dumps(settings).encode()), ("circuit", b"".join(sources)), *parts]


WITH_DRIFT = "import bondchain.mps.gate as gate; gate.MOST_DRIFT = {drift!r}; import bondchain.cli.__main__"
FIRST_RUNG = 2**31  # A lower number of a member is a cap.


def settings_of_rung(number: int) -> tuple[int, float, float]:
    """The cap, threshold and drift that a climb's rung has in its number: see `Footing` in ladder.py."""
    rest, cap = divmod(number - FIRST_RUNG, 2**20)
    step, halvings = divmod(rest, 32)
    return cap + 1, math.ldexp(1.6e-3, -step), math.ldexp(1e-4, -halvings) if halvings < 31 else 0.0


def reference(job: Job, *options: str, program: list[str] = BONDCHAIN) -> dict:
    """The command `reference` takes no Hamiltonian, so one node runs that."""
    with tempfile.TemporaryDirectory() as scratch:
        out = Path(scratch, "result.json")
        verb = [job.verb, "--nodes=1"] if job.verb else ["reference"]
        command = [*program, *verb, *job.options(), *options, f"--out={out}"]
        done = subprocess.run(command, capture_output=True, text=True, timeout=900)
        if done.returncode:
            raise RuntimeError(f"the reference of {job.name} {options} failed: {done.stderr}")
        return json.loads(out.read_text())


def digest_at(job: Job, member: int | None, gate_index: int) -> str:
    """Of the reference's state at that gate. A run may get there even if it stops early, by running ahead."""
    program = BONDCHAIN
    if len(job.circuits) > 1:
        job = replace(job, circuits=(job.circuits[member],))
    elif job.name.endswith("shots"):
        job = replace(job, request=job.request | {"shots": 1, "trajectory": member})
    elif member and member >= FIRST_RUNG:  # No option sets its drift, so the command is run with a patch.
        cap, threshold, drift = settings_of_rung(member)
        job = replace(job, caps=(cap,), threshold=threshold, tolerance=None, trust=None)
        program = [sys.executable, "-c", WITH_DRIFT.format(drift=drift)]
    elif member:
        job = replace(job, caps=(member,), tolerance=None, trust=None)
    if "stop_below_fidelity" in job.request:  # Without the option, the compiler would make another program.
        job = replace(job, request=job.request | {"stop_below_fidelity": math.ulp(0)})
    return reference(job, f"--until={gate_index}", program=program)["state_digest"]


# Circuits.


def bonds(qubits: int, layer: int) -> range:
    return range(layer % 2, qubits - 1, 2)


def scrambling(rng: Random, a: int, b: int) -> str:
    turns = (f"u3({rng.uniform(0, 3):.4f},{rng.uniform(0, 6):.4f},{rng.uniform(0, 6):.4f})" for _ in "ab")
    return "{} q[{a}]; {} q[{b}]; cx q[{a}],q[{b}];".format(*turns, a=a, b=b)


def brickwork(rng: Random, qubits: int, layers: int, is_shuffled: bool = False) -> Iterator[str]:
    """Shuffled, it has distant gates, so that the compiler chooses another order."""
    order = rng.sample(range(qubits), qubits) if is_shuffled else range(qubits)
    yield f"{QASM2}\nqreg q[{qubits}];"
    for layer in range(layers):
        yield from (scrambling(rng, order[at], order[at + 1]) for at in bonds(qubits, layer))
        if is_shuffled and layer % 8 == 7:
            yield scrambling(rng, order[at := rng.randrange(qubits - 3)], order[at + 3])


def hot_spots(rng: Random, qubits: int, episodes: int, layers: int) -> Iterator[str]:
    """In each episode a region gets entangled, stays so under weak gates, and is disentangled again."""
    yield f"{QASM2}\nqreg q[{qubits}];"
    for _ in range(episodes):
        first = rng.randrange(qubits - 18)
        heat = [(first + at, rng.uniform(1, 2)) for layer in range(12) for at in bonds(18, layer)]
        yield from (f"ry({x}) q[{at}]; ry({x}) q[{at + 1}]; cz q[{at}],q[{at + 1}];" for at, x in heat)
        for layer in range(layers):
            yield from (f"rzz(1e-9) q[{at}],q[{at + 1}];" for at in bonds(qubits, layer))
        yield from (
            f"cz q[{at}],q[{at + 1}]; ry({-x}) q[{at}]; ry({-x}) q[{at + 1}];" for at, x in heat[::-1]
        )


def kicked(rng: Random, qubits: int, steps: int, kick: str = "", head: str = "") -> Iterator[str]:
    kick, coupling = kick or f"{rng.uniform(0.5, 0.7):.4f}", f"{rng.uniform(1.4, 1.8):.4f}"
    yield f"{QASM3}\n{head}qubit[{qubits}] q;"
    for _ in range(steps):
        yield from (f"rx({kick}) q[{at}];\nrz(0.3) q[{at}];" for at in range(qubits))
        yield from (f"cp({coupling}) q[{at}], q[{at + 1}];" for at in [*bonds(qubits, 0), *bonds(qubits, 1)])
        yield "barrier q;"


def heisenberg(rng: Random, qubits: int, layers: int, step: float) -> Iterator[str]:
    """It conserves a charge, so it goes by blocks."""
    turn = "rx(pi/2) a; rx(pi/2) b; rzz(t) a,b; rx(-pi/2) a; rx(-pi/2) b;"
    yield f"{QASM2}\ngate hop(t) a,b {{ rxx(t) a,b; {turn} rzz({rng.uniform(0.4, 1)}*t) a,b; }}"
    yield f"qreg q[{qubits}];"
    yield from (f"hop({step}) q[{at}],q[{at + 1}];" for layer in range(layers) for at in bonds(qubits, layer))


def one_hot_bond(rng: Random, qubits: int, passes: int) -> Iterator[str]:
    """The middle gets its full bonds. Then one large gate is ready at a time, so others are members."""
    yield from heisenberg(rng, qubits, qubits // 2 + 3, 0.8)
    middle = qubits // 2
    for _ in range(passes):
        yield from (f"hop({rng.uniform(0.5, 1):.4f}) q[{at}],q[{at + 1}];" for at in (middle - 1, middle))


def one_dense_bond(rng: Random, qubits: int, passes: int) -> Iterator[str]:
    """Likewise, but with no symmetry. Such a gate is one component, which can only be spread in slices."""
    yield from brickwork(rng, qubits, qubits + 1)
    middle = qubits // 2
    for _ in range(passes):
        yield from (scrambling(rng, at, at + 1) for at in (middle - 1, middle))


def grid_edges(rows: int, columns: int) -> list[tuple[int, int]]:
    along = [(at, at + 1) for at in range(rows * columns) if (at + 1) % columns]
    return along + [(at, at + columns) for at in range((rows - 1) * columns)]


def ising_grid(rng: Random, rows: int, columns: int, steps: int) -> Iterator[str]:
    """The gates of a step commute, so the compiler weaves it, and every other step ends in another order."""
    kick, coupling = f"{rng.uniform(0.5, 0.7):.4f}", f"{rng.uniform(0.4, 0.6):.4f}"
    yield f"{QASM2}\nqreg q[{rows * columns}];"
    for _ in range(steps):
        yield f"rx({kick}) q;"
        yield from (f"rzz({coupling}) q[{a}],q[{b}];" for a, b in grid_edges(rows, columns))
        yield "barrier q;"


def schwinger(rng: Random, qubits: int, steps: int) -> Iterator[str]:
    """Hopping, and `rzz` between all pairs by an angle that depends on the later qubit. That makes fans."""
    hopping, field = f"{rng.uniform(0.3, 0.5):.4f}", rng.uniform(0.01, 0.03)
    turn = "rx(pi/2) a; rx(pi/2) b; rzz(t) a,b; rx(-pi/2) a; rx(-pi/2) b;"
    yield f"{QASM2}\ngate hop(t) a,b {{ rxx(t) a,b; {turn} }}\nqreg q[{qubits}];"
    yield from (f"x q[{at}];" for at in range(1, qubits, 2))
    for _ in range(steps):
        yield from (f"hop({hopping}) q[{at}],q[{at + 1}];" for at in [*bonds(qubits, 0), *bonds(qubits, 1)])
        yield from (f"rzz({field * (qubits - b)}) q[{a}],q[{b}];" for b in range(qubits) for a in range(b))
        yield "barrier q;"


def monitored(rng: Random, qubits: int, layers: int) -> Iterator[str]:
    yield f"{QASM2}\nqreg q[{qubits}];\ncreg c[1];\ncreg d[{qubits}];"
    for layer in range(layers):
        yield from (scrambling(rng, at, at + 1) for at in bonds(qubits, layer))
        one, other, third = rng.sample(range(qubits), 3)
        if layer % 4 == 3:
            yield f"measure q[{one}] -> c[0];\nmeasure q[{other}] -> d[{other}];\nif(c==1) x q[{third}];"


def endless(rng: Random, qubits: int, steps: int, opening: str = "") -> Iterator[str]:
    yield f"{QASM3}\nqubit[{qubits}] q;\n{opening}for int step in [1:{steps}] {{"
    yield from (line for line in list(kicked(rng, qubits, 1))[1:-1])
    yield "}"


def noise_model(chance: float) -> str:
    errors = [[{"name": name, "qubits": [1]}] for name in ("id", "x", "z")]
    errors = [[{"name": "id", "qubits": [0]}, *each] for each in errors]
    error = {"type": "qerror", "operations": ["cx"], "instructions": errors}
    return json.dumps({"errors": [error | {"probabilities": [1 - 2 * chance, chance, chance]}]})


def catalogue(folder: Path, seed: int) -> dict[str, Job]:
    """By kind. Most take the reference a few seconds."""
    rng, jobs = Random(seed), {}
    folder.mkdir(parents=True)

    def save(text: Iterator[str] | str) -> Path:
        path = folder / f"{len(list(folder.iterdir()))}.txt"
        path.write_text(text if isinstance(text, str) else "\n".join(text) + "\n")
        return path

    def table(rows: int) -> Path:
        np.save(path := folder / f"{rows}.npy", [[rng.uniform(0.2, 1.3)] for _ in range(rows)])
        return path

    def make(kind: str, circuits: list[Iterator[str]], *caps: int, **fields: object) -> Job:
        return Job(kind, tuple(map(save, circuits)), caps, **fields)

    def add(*arguments: object, **fields: object) -> Job:
        job = make(*arguments, **fields)
        return jobs.setdefault(job.name, job)

    def extend(job: Job, changes: dict[str, dict]) -> None:
        jobs[job.name] = replace(
            job, extensions=tuple(replace(job, name=name, **each) for name, each in changes.items())
        )

    few, curve = {"observables": ["Z3", "X8 Y9", "e = 0.5 Z0 Z1 - X5"]}, {"at_barriers": True}
    drawn, shape = {"seed": rng.randrange(10**6)}, {"kick": "kick", "head": "input float kick;\n"}
    noise, neel = save(noise_model(0.02)), {"start_bits": "01" * 20}

    add("tiny", [brickwork(rng, 8, 6)], 8)
    add("hot spots", [hot_spots(rng, 64, 4, 200)], 64, cutoff=1e-10)
    add("plain", [brickwork(rng, 48, 300)], 48)
    everything = {"entropies": True, "spectra": [9], "correlations": ["ZZ 0-9 30"], "amplitudes": ["0" * 40]}
    add("series", [kicked(rng, 40, 70)], 48, request=few | curve | everything)
    add("samples", [brickwork(rng, 84, 60)], 56, request={"shots": 8000} | drawn)
    add(
        "reordered",
        [brickwork(rng, 36, 320, True)],
        48,
        request=few | {"shots": 20} | drawn,
        keeps_state=True,
    )
    add(
        "light cone", [kicked(rng, 300, 36)], 56, request={"observables": ["Z99", "X200"], "light_cone": True}
    )
    add("stops early", [kicked(rng, 40, 300)], 48, request=few | {"stop_below_fidelity": 1e-100})
    sequels = (
        make("continued", [heisenberg(rng, 40, 300, 0.03)], 128, request={"every_layers": 20}),
        make("continued ladder", [heisenberg(rng, 40, 120, 0.2)], 48, 96, request=few),
        make("continued shots", [monitored(rng, 40, 4)], 48, request=few | {"shots": 12} | drawn),
    )
    add("saved state", [heisenberg(rng, 40, 300, 0.3)], 96, request=neel, keeps_state=True, sequels=sequels)

    ladder = add("ladder", [kicked(rng, 32, 80)], 16, 32, 48, request=few | curve, keeps_state=True)
    extend(ladder, {"more caps": {"caps": (16, 24, 32, 48, 56)}, "a middle cap": {"caps": (16, 32, 40, 48)}})
    one_cap = add("one cap", [kicked(rng, 32, 60)], 16, request=few | curve, keeps_state=True)
    extend(one_cap, {"one cap, then three": {"caps": (16, 24, 48)}})
    add("error bars", [brickwork(rng, 40, 240)], 24, 48)
    loose = add("tolerance", [kicked(rng, 40, 36)], 96, request=few | curve, tolerance=0.05)
    extend(loose, {"less tolerance": {"tolerance": 0.01}})
    unmet = add("unmet tolerance", [kicked(rng, 24, 70)], 40, request=few, tolerance=0.001, keeps_state=True)
    extend(unmet, {"a larger limit": {"caps": (72,)}})

    small = [brickwork(rng, rng.randrange(10, 20), 50) for _ in range(80)]
    add("list", small, 16, request={"shots": 5} | drawn)
    large = [brickwork(rng, *size) for size in [(10, 9), (24, 400), (10, 9), (10, 9), (24, 300), (12, 9)]]
    add("list with large", large, 64, request=few)
    add("sweep", [kicked(rng, 14, 8, **shape)], 16, request=few, parameters=table(300))
    add("sweep with bars", [kicked(rng, 12, 8, **shape)], 8, 16, request=few | curve, parameters=table(80))
    add("noisy shots", [brickwork(rng, 12, 14)], 16, request=few | {"shots": 500} | drawn, noise=noise)
    add("large shots", [monitored(rng, 24, 140)], 64, request=few | {"shots": 3} | drawn)
    add("list of shots", [monitored(rng, 10, 12) for _ in range(4)], 16, request={"shots": 60} | drawn)
    add("trajectory", [monitored(rng, 32, 240)], 48, request={"shots": 1, "trajectory": 5} | drawn)
    add("marathon", [endless(rng, 24, 60_000)], 24, has_reference=False)  # It is cancelled at the end.
    toss = "bit c;\nh q[0];\nc = measure q[0];\n"
    add(
        "long shots",
        [endless(rng, 24, 1000, toss)],
        128,
        request={"shots": 1100} | drawn,
        has_reference=False,
    )
    add("long sweep", [kicked(rng, 14, 8, **shape)], 16, request=few, parameters=table(1200))
    add("exact series", [kicked(rng, 10, 12)], 32, request=few | curve)
    add("long series", [kicked(rng, 32, 900)], 48, request=few | {"every_layers": 120})

    add("woven grid", [ising_grid(rng, 5, 8, 25)], 48, request=few | curve, keeps_state=True)
    add("fans", [schwinger(rng, 32, 40)], 96, request=few | curve | {"entropies": True})
    energy = "e = " + " + ".join(f"Z{a} Z{b}" for a, b in grid_edges(6, 6))
    add("many cones", [ising_grid(rng, 6, 6, 3)], 64, request={"observables": [energy], "light_cone": True})
    add("compensated", [kicked(rng, 40, 60)], 48, request=few | curve, rule="compensated")
    add("long gates", [brickwork(rng, 22, 23)], 1024, request=few | {"entropies": True})
    points = add("many points", [kicked(rng, 20, 210)], 16, 32, request=few | curve, keeps_state=True)
    extend(points, {"many points, and a third cap": {"caps": (16, 32, 48)}})
    add("many angles", [brickwork(rng, 200, 680)], 4, request=few)  # So many that its program is packed.
    heirs = (
        make("more steps", [ising_grid(rng, 4, 6, 12)], 48, request=few | curve, keeps_state=True),
        make("heir ladder", [ising_grid(rng, 4, 6, 10)], 24, 48, request=few),
        make(
            "heir list", [ising_grid(rng, 4, 6, 1), *(kicked(rng, 24, 2) for _ in range(9))], 48, request=few
        ),
        make("heir sweep", [kicked(rng, 24, 2, **shape)], 48, request=few | curve, parameters=table(40)),
    )
    add("bequest", [ising_grid(rng, 4, 6, 9)], 48, request=few | curve, keeps_state=True, heirs=heirs)
    physics = curve | {"observables": ["Z3", "c+11 c2", "S+5 S-20"], "correlations": ["XZ 12 :"]}
    physics |= {"density_matrices": ["3 17", "9-11"], "charge_distributions": ["11", "X 4-9"]}
    physics |= {"shots": 30, "sample_series": True} | drawn
    echoes = (
        make("echo", [kicked(rng, 24, 60)], 48, request=physics, is_echo=True),
        make("echo ladder", [kicked(rng, 24, 30)], 24, 48, request=physics, is_echo=True),
        make(
            "echo sweep",
            [kicked(rng, 24, 2, **shape)],
            48,
            request=physics,
            parameters=table(20),
            is_echo=True,
        ),
    )
    kept_echoes = tuple(replace(each, name=f"kept {each.name}") for each in echoes)
    add("bra", [brickwork(rng, 24, 9, True)], 32, request=physics, keeps_state=True, sequels=echoes)
    add("kept bra", [kicked(rng, 24, 9)], 32, request=physics, keeps_state=True, heirs=kept_echoes)
    add(
        "spread gates", [one_hot_bond(rng, 22, 40)], 2048, request=few | {"start_bits": "01" * 11}, cutoff=0.0
    )
    add("trusted estimate", [kicked(rng, 40, 32)], 512, request=few | curve, tolerance=0.01, trust="estimate")
    rare = save(noise_model(0.002))  # Most shots then have no error, and share one trajectory.
    add("shared shots", [monitored(rng, 12, 4)], 16, request=few | {"shots": 1200} | drawn, noise=rare)
    rivals = tuple(replace(each, name=f"{each.name}, contested") for each in (*heirs, kept_echoes[0]))
    add("contested", [kicked(rng, 24, 14)], 20, 40, request=few | curve, keeps_state=True, heirs=rivals)
    add("dense spread gates", [one_dense_bond(rng, 22, 8)], 1024, request=few, precision="double")
    add("mixed precision", [ising_grid(rng, 1, 20, 30)], 256, request=few | curve, precision="mixed")
    often, traversed = {"every_layers": 2}, {"exact_readout": True}
    add("threshold", [kicked(rng, 40, 60)], 64, request=few | curve, threshold=1e-7, keeps_state=True)
    add("threshold by blocks", [heisenberg(rng, 40, 300, 0.1)], 96, request=neel | often, threshold=1e-7)
    add("threshold, traversed", [kicked(rng, 40, 40)], 64, request=few | curve | traversed, threshold=1e-6)
    add("local series", [kicked(rng, 48, 300)], 24, request=curve)
    add("traversed series", [kicked(rng, 32, 80)], 32, request=few | curve | traversed)

    def evolution(kind: str, end: float, *caps: int, **fields: object) -> None:
        chain = fermions.Chain.drawn(rng, 32)
        request, exact = chain.request(end), chain.curves(end)
        add(kind, [chain.terms()], *caps, request=request, exact=exact, verb="evolve", **fields)

    evolution("evolution", 8, 64, threshold=1e-8, keeps_state=True)
    evolution("evolution with bars", 5, 32, 64)
    evolution("evolution to a tolerance", 3, 256, tolerance=0.001, trust="estimate")
    spins = (f"0.25 {letter}{at} {letter}{at + 1}" for at in range(19) for letter in "XYZ")
    cooling = {"start_bits": "01" * 10, "cooling_time": 20}
    add("ground state", [spins], 24, request=cooling, verb="ground-state", keeps_state=True)
    return jobs
