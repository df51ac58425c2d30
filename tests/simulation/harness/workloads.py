"""Small circuits of many shapes, each with what the one-node reference makes of it. Made once a process."""

import inspect
import io
from bisect import bisect_left
from functools import cache
from itertools import pairwise
from random import Random
from unittest.mock import patch

import msgspec
import numpy as np
from msgspec.structs import replace

from bondchain.mps.gate import Truncation
from bondchain.mps.program import Program
from bondchain.mps.site import Site, write_sites, zero_site
from bondchain.mps.tensor import MOST_BOND
from bondchain.mps.writer import write_program
from bondchain.protocol.ledger import Batch
from bondchain.readout.request import Request
from bondchain.readout.short_strings import site_digest
from bondchain.reference.loop import run_job, run_reference
from bondchain.reference.shot_blocks import Branches
from bondchain.results.ladder import Ladder, truncation_of_rung
from bondchain.results.members import ListedCircuit, ListOutline, write_list
from bondchain.results.mixture import average
from bondchain.results.policies import policy_for
from bondchain.results.result import Result, Timing
from tests.mps.dynamic.chains import random_chain
from tests.mps.symmetries import KINDS, symmetric_matrix
from tests.simulation.harness.names import uncompressed_programs
from tests.simulation.harness.world import require


def brickwork(qubit_count, depth, _=None):
    return [(layer, bond) for layer in range(depth) for bond in range(layer % 2, qubit_count - 1, 2)]


def _staircase(qubit_count, depth, _):
    return [(2 * sweep + bond, bond) for sweep in range(1 + depth // 4) for bond in range(qubit_count - 1)]


def _idle_stretches(qubit_count, depth, random):
    """Some bonds never get a gate, and the rest only now and then."""
    spells = [(random.randrange(depth), random.randrange(depth)) for _ in range(qubit_count)]
    places = brickwork(qubit_count, 2 * depth, random)
    return [(layer, bond) for layer, bond in places if not 0 <= layer - spells[bond][0] < 3 * spells[bond][1]]


def _empty(*_):
    return []


SHAPES = [brickwork] * 7 + [_staircase] * 4 + [_idle_stretches] * 4 + [_empty]


class Workload:
    """What a researcher submits, and the reference's value of every site after each of its gates."""

    ladder = first_ladder = outline = None

    def __init__(
        self,
        qubit_count,
        places,
        request,
        max_bond=2,
        seed=0,
        start=None,
        start_cuts=(),
        symmetry=None,
        data=b"",
        bra=(),
    ):
        """`places` has a (layer, bond) for each gate. `start` is a state, to be submitted cut into shards.

        `data` is the program, if it is not to be made here. `max_bond` may be a whole truncation.
        """
        self.request = request
        self.truncation = max_bond if isinstance(max_bond, Truncation) else Truncation(max_bond)
        self.program_bytes = data or _program(qubit_count, places, seed, symmetry)
        self.request_bytes = msgspec.msgpack.encode(request)
        program = Program(io.BytesIO(self.program_bytes))
        self.site_count, self.gate_count = program.site_count, len(places)
        self.start_shards = []
        cuts = [0, *start_cuts, self.site_count] if start else []
        for first, stop in pairwise(cuts):
            write_sites(file := io.BytesIO(), start[first:stop])
            self.start_shards.append((tuple(range(first, stop)), file.getvalue()))

        # For each site: its digest at each clock, and the gate index of each of its gates.
        first_sites = start or [zero_site(index, request.start_bits) for index in range(self.site_count)]
        self.digests = [[site_digest(site)] for site in first_sites]
        self._gate_indices = [[] for _ in range(self.site_count)]
        self.points, bonds = [], [bond for _, bond in sorted(places)]

        def on_gate(gates_done, sites):
            for index in (bond := bonds[gates_done - 1], bond + 1):
                self.digests[index].append(site_digest(sites[index]))
                self._gate_indices[index].append(gates_done - 1)

        self.result, self.final_sites = run_reference(
            program,
            self.truncation,
            request,
            start=start,
            bra=bra,
            on_gate=on_gate,
            on_point=self.points.append,
        )
        if self.points[-1].gate_index < self.gate_count:  # It stopped early, but nodes may run ahead of that.
            to_the_end = Request(start_bits=request.start_bits)
            whole = Workload(qubit_count, places, to_the_end, max_bond, seed, start, symmetry=symmetry)
            self.digests, self._gate_indices = whole.digests, whole._gate_indices
        self.points = [untimed(point) for point in self.points]

    def at(self, truncation):
        return self

    def has_bits_of(self, site):
        digests = self.digests[site.index]
        return site.clock < len(digests) and site_digest(site) == digests[site.clock]

    def clock_at(self, index, gate_index):
        """How many gates this site has had, once the program has got to this gate."""
        return bisect_left(self._gate_indices[index], gate_index)


class LadderWorkload:
    """The yardstick for each of its rungs is a run by itself, which shares nothing with any other.

    With a `first_ladder`, that is submitted first, and the job is later extended to `ladder`.
    """

    outline = None

    def __init__(self, ladder, qubit_count, places, request, seed=0, first_ladder=None):
        probed = replace(request, probes=True)
        self.at = cache(lambda truncation: Workload(qubit_count, places, probed, truncation, seed))
        first = self.at(Truncation(2))
        self.ladder, self.truncation, self.start_shards = (
            ladder,
            Truncation(ladder.max_bond),
            [],
        )
        self.program_bytes, self.request_bytes = first.program_bytes, msgspec.msgpack.encode(request)
        self.site_count, self.gate_count = first.site_count, first.gate_count
        program = Program(io.BytesIO(self.program_bytes))
        self.first_ladder = first_ladder
        self._run = lambda each, saved: run_job(
            program, policy_for(each, Truncation(each.max_bond), saved), request
        )[0]
        self.results = {each: self._run(each, None) for each in filter(None, [first_ladder, ladder])}
        self.request, self.result = request, self.results[ladder]
        self.points = self.points_of(self.result)

    def points_of(self, result):
        return self.at(truncation_of_rung(self.truncation, result.rungs[-1].member)).points

    def result_for(self, spec):
        """A climb that was asked for less goes on from the rungs that it had."""
        if not spec.saved_rungs:
            return self.results[spec.ladder]
        if (key := (spec.ladder, spec.saved_rungs)) not in self.results:
            self.results[key] = self._run(*key)
        return self.results[key]


class ListWorkload:
    """A list of workloads with one cap. The yardstick for each member is its run alone."""

    ladder = first_ladder = None
    start_shards = whole = ()

    def __init__(self, members, large=()):
        self.members, self.truncation, file = members, members[0].truncation, io.BytesIO()
        circuits = (ListedCircuit("", each.request, each.ladder, each.program_bytes) for each in members)
        listed = write_list(file, circuits, self.truncation)
        marked = (replace(each, is_large=number in large) for number, each in enumerate(listed.members))
        listed = replace(listed, members=tuple(marked))
        self.program_bytes, self.request_bytes = file.getvalue(), msgspec.msgpack.encode(listed)
        self.outline = ListOutline.of(listed)
        self.site_count, self.gate_count = self.outline.site_count, self.outline.gate_count
        # Of the small members alone.
        self.results = {at: untimed_result(each.result) for at, each in enumerate(members) if at not in large}


class ShotsWorkload(ListWorkload):
    """Shots of dynamic programs. The yardstick for each is the plain loop from the first gate on.

    `whole` has the result of each program, averaged from its single shots without any groups.
    """

    def __init__(self, chains, request, group_size, is_large, start=None):
        self.truncation, file, self.start_shards = Truncation(3), io.BytesIO(), []
        circuits = [ListedCircuit("", request, None, _dynamic_program(chain)) for chain in chains]
        with (
            patch("bondchain.results.members._group_size", lambda *_: 1 if is_large else group_size),
            patch("bondchain.results.members.LARGE_SHOT_FROM_S", 0.0 if is_large else 300.0),
        ):
            listed = replace(write_list(file, circuits, self.truncation), is_one_circuit=len(chains) == 1)
        self.program_bytes, self.request_bytes = file.getvalue(), msgspec.msgpack.encode(listed)
        self.outline = ListOutline.of(listed)
        self.site_count, self.gate_count = self.outline.site_count, self.outline.gate_count

        self.members, self.whole, groups = [], [], []
        for chain, circuit in zip(chains, circuits, strict=True):
            places, about = [gate[:2] for gate in chain.gates], {"start": start, "data": circuit.data}
            requests = (replace(request, shots=1, trajectory=number) for number in range(request.shots))
            shots = [
                Workload(chain.qubit_count, places, each, 3, start_cuts=[1], **about) for each in requests
            ]
            results = [untimed_result(shot.result) for shot in shots]
            groups += [average(results[at : at + group_size]) for at in range(0, len(shots), group_size)]
            self.members += shots
            self.whole.append(average(results))
            self.start_shards = shots[0].start_shards
        self.results = {} if is_large else dict(enumerate(groups))


def results_in(batch_file, workload, outline):
    """A shot that was set apart has the reference's result. The points of its own run are checked as any."""
    apart = {(each.member, each.shot) for each in outline.shots_apart}

    def whole(number, found):
        if isinstance(found, Result):
            return found
        left_out = {(number, each) for each in found if isinstance(each, int)}
        require(left_out <= apart, "no member is lost", f"{left_out - apart} are left out, and have no run")
        if found == [0] and not workload.whole:  # A whole circuit was set apart.
            return workload.results[number]
        shots = workload.members
        return average(
            untimed_result(shots[each].result) if isinstance(each, int) else each for each in found
        )

    batch, results = msgspec.msgpack.decode(batch_file, type=tuple[Batch, list[Result | Branches | None]])
    return {number: whole(number, each) for number, each in zip(range(*batch), results, strict=True) if each}


def untimed_result(result):
    return replace(result, timing=Timing(), ladder=tuple(map(untimed_result, result.ladder)))


def untimed(point):
    """The point without its timings, which alone may differ from the reference's."""
    return replace(point, kernel_cpu_s=0.0, critical_path_s=0.0, reading_cpu_s=0.0)


@cache
def draw_workload(number, qubit_count=None, with_more=lambda request, qubit_count: request):
    random = Random(number)
    is_small = qubit_count is None
    qubit_count = qubit_count or random.choice([1, 2, 3, 4, 5, 6, 6, 7, 8, 8, 9, 10, 12])
    depth = random.randint(8, 36) if is_small else 12
    places = (random.choice(SHAPES) if is_small else brickwork)(qubit_count, depth, random)
    request = Request(
        observables=random.choice([(), ("Z0",), (f"X{qubit_count - 1}", "Z0")]) if is_small else ("Z0",),
        entropies=random.random() < 0.1,
        shots=random.choice([0] * 7 + [3]),
        every_layers=random.choice([None, None, 5, 8, 13]) if is_small else None,
        stop_below_fidelity=random.choice([None] * 6 + [0.5, 0.01]) if is_small else None,
    )
    start, cuts = None, ()
    if qubit_count > 1 and random.random() < 0.2:
        before = Workload(qubit_count, brickwork(qubit_count, 2, random), Request(("Z0",)))
        start = [Site(site.index, site.tensor, site.schmidt) for site in before.final_sites]
        cuts = sorted({random.randrange(1, qubit_count) for _ in range(random.randrange(3))})
    request = with_more(request, qubit_count)
    return Workload(qubit_count, places, request, random.choice([2, 2, 3, 4]), number, start, cuts)


@cache
def draw_symmetric_workload(number, with_more=lambda request, qubit_count: request):
    """Its sites are in blocks, until a gate breaks the symmetry, if one does."""
    random = Random(f"symmetric {number}")
    qubit_count, symmetry = random.randint(4, 12), random.choice(list(KINDS))
    places = random.choice(SHAPES[:-1])(qubit_count, random.randint(8, 36), random)
    request = Request(
        shots=random.choice([0, 0, 3]),
        entropies=random.random() < 0.2,
        every_layers=random.choice([None, 5, 13]),
        start_bits="".join(random.choices("01", k=qubit_count)),
    )
    start, cuts = None, ()
    if random.random() < 0.3:
        before = Workload(qubit_count, brickwork(qubit_count, 4), request, 8, symmetry=symmetry)
        start = [Site(site.index, site.tensor, site.schmidt) for site in before.final_sites]
        request, cuts = replace(request, start_bits=""), [random.randrange(1, qubit_count)]
    request = with_more(request, qubit_count)
    return Workload(qubit_count, places, request, random.choice([2, 4, 8, 16]), number, start, cuts, symmetry)


@cache
def draw_workload_for_readings(number):
    """Either kind, with strings, pairs and a density matrix to read. A third of them are traversed."""
    random = Random(f"readings {number}")

    def with_more(request, qubit_count):
        def string(first):
            qubits = range(first, min(qubit_count, first + random.choice([1, 2, 2, 2, 4])))
            return " ".join(f"{random.choice('XYZ')}{qubit}" for qubit in qubits)

        return replace(
            request,
            observables=(*request.observables, *map(string, range(qubit_count))),
            density_matrices=(f"{qubit_count // 2}-{qubit_count - 1}",) * (random.random() < 0.2),
            every_layers=request.every_layers and random.choice([1, 2, request.every_layers]),
            exact_readout=random.random() < 1 / 3,
        )

    return (draw_workload, draw_symmetric_workload)[number % 2].__wrapped__(number, with_more=with_more)


@cache
def draw_dynamic_workload(number):
    """One trajectory with measurements, feed-forward and noise. Half of them conserve a charge."""
    random = Random(f"dynamic {number}")
    qubit_count, symmetry = random.randint(2, 10), random.choice([None, "U(1)"])
    chain = random_chain(number, qubit_count, random.randint(2, 6), symmetry)
    request = Request(
        seed=number,
        every_layers=random.choice([None, None, 13]),
        start_bits="".join(random.choices("01", k=qubit_count)),
    )
    places = [gate[:2] for gate in chain.gates]
    return Workload(qubit_count, places, request, random.choice([2, 4, 8]), data=_dynamic_program(chain))


@cache
def draw_single_precision_workload(number):
    """The middle of its chain goes over to single precision, and the ends never do."""
    random = Random(f"single precision {number}")
    qubit_count, max_bond, symmetry = random.choice([(13, 32, None), (14, 40, None), (16, 64, "Z2")])
    request = Request(shots=random.choice([0, 3]), every_layers=random.choice([None, 5]))
    places = brickwork(qubit_count, random.randint(14, 20))
    workload = Workload(qubit_count, places, request, max_bond, number, symmetry=symmetry)
    assert workload.points[-1].single_precision_gates > 0
    return workload


@cache
def draw_threshold_workload(number):
    """Its bonds are not known beforehand. Most have no cap, and the wide ones drift in single precision."""
    random = Random(f"threshold {number}")
    qubit_count, symmetry = random.randint(6, 14), random.choice([None, *KINDS])
    request = Request(
        shots=random.choice([0, 0, 3]),
        every_layers=random.choice([None, 5]),
        start_bits="".join(random.choices("01", k=qubit_count)),
        exact_readout=random.random() < 1 / 3,
        probes=random.random() < 0.5,
    )
    places = random.choice(SHAPES[:-1])(qubit_count, random.randint(8, 20), random)
    truncation = Truncation(random.choice([MOST_BOND, MOST_BOND, 12]), threshold=10 ** random.uniform(-4, 0))
    return Workload(qubit_count, places, request, truncation, number, symmetry=symmetry)


@cache
def draw_ladder_workload(number):
    """In some, only one bond has gates at first, so that the rungs differ only late."""
    random = Random(f"ladder {number}")
    qubit_count, calm = random.choice([4, 6, 8, 10, 12]), random.choice([0, 10, 20])
    places = brickwork(qubit_count, calm + random.randint(6, 26))
    places = [(layer, bond) for layer, bond in places if layer >= calm or bond == 2]
    request = Request(random.choice([(), ("Z0",)]), every_layers=random.choice([None, None, 5, 13]))
    if random.random() < 0.3:
        ladder = Ladder(random.choice([(2, 4), (2, 3, 4), (4, 8, 16)]))
    else:
        ladder = Ladder((random.choice([4, 12, 48, 64]),), random.choice([0.3, 0.03, 1e-6, 1e-13]))
    first_ladder = _lesser(ladder, random) if random.random() < 0.3 else None
    return LadderWorkload(ladder, qubit_count, places, request, number, first_ladder)


@cache
def draw_list_workload(number):
    """One in five is a plain run, so that lists meet those too. Of the others, half have large members."""
    random = Random(f"list {number}")
    if number % 5 == 0:
        return draw_workload(number)
    members = [_draw_member(random.randrange(64)) for _ in range(random.choice([1, 2, 5, 20, 40, 60]))]
    large_count = min(len(members), random.choice([0, 0, 0, 1, 2, 4]))
    return ListWorkload(members, random.sample(range(len(members)), large_count))


@cache
def draw_shots_workload(number):
    """Most are one circuit, which may start from a saved state. In one of four, each shot is a run."""
    random = Random(f"shots {number}")
    qubit_count, is_large = random.randint(2, 6), number % 4 == 0
    chains = [random_chain(number + at, qubit_count, 2) for at in range(random.choice([1, 1, 1, 2]))]
    shots = random.choice([2, 3] if is_large else [2, 7, 20, 33])
    request = Request(shots=shots, seed=number, entropies=True, every_layers=random.choice([None, 2, 7]))
    start = None
    if len(chains) == 1 and random.random() < 0.3:
        before = Workload(qubit_count, brickwork(qubit_count, 2), Request(("Z0",)))
        start = [Site(site.index, site.tensor, site.schmidt) for site in before.final_sites]
    return ShotsWorkload(chains, request, random.choice([1, 1, 2, 4]), is_large, start)


@cache
def _draw_member(number):
    random = Random(f"member {number}")
    qubit_count = random.randint(1, 7)
    places = random.choice(SHAPES)(qubit_count, random.randint(4, 16), random)
    request = Request(
        shots=random.choice([0, 0, 3]),
        seed=number,
        every_layers=random.choice([None, None, 5]),
        stop_below_fidelity=random.choice([None] * 5 + [0.5]),
    )
    return Workload(qubit_count, places, request, 3, number)


def _lesser(ladder, random):
    """One cap fewer, which may be the middle one or the largest; or a looser tolerance, and a lower limit."""
    if ladder.tolerance:
        return Ladder((random.choice([ladder.max_bond, ladder.max_bond * 3 // 4]),), 30 * ladder.tolerance)
    left_out = random.choice(ladder.caps[1:])
    return Ladder(tuple(cap for cap in ladder.caps if cap != left_out))


@cache
def draw_workload_for_small_limits(number, has_small_readings):
    """Of any kind, with a reference of its own: the limits decide bits, and so does `has_small_readings`."""
    if number % 64 == 63:
        return draw_single_precision_workload.__wrapped__(number)
    kinds = draw_workload, draw_symmetric_workload, draw_ladder_workload, _draw_much_to_read
    return inspect.unwrap(kinds[number % len(kinds)])(number)


def _draw_much_to_read(number):
    """It has long Pauli strings, a table, amplitudes and samples, each of which takes several walks."""
    random = Random(f"much to read {number}")
    qubit_count = random.randint(6, 12)

    def pauli_string():
        qubits = sorted(random.sample(range(qubit_count), random.randint(2, 4)))
        return " ".join(f"{random.choice('XYZ')}{qubit}" for qubit in qubits)

    request = Request(
        observables=tuple(dict.fromkeys(pauli_string() for _ in range(random.randint(1, 6)))),
        correlations=random.choice([(), ("ZZ",), ("XY 0-4",)]),
        amplitudes=tuple("".join(random.choices("01", k=qubit_count)) for _ in range(random.choice([0, 5]))),
        shots=random.choice([0, 0, 300]),
        every_layers=random.choice([None, None, 8]),
    )
    places = brickwork(qubit_count, random.randint(8, 24))
    return Workload(qubit_count, places, request, random.choice([2, 4]), number)


@uncompressed_programs()
def _dynamic_program(chain):
    return chain.to_bytes()


@uncompressed_programs()
def _program(qubit_count, places, seed, symmetry):
    rng, numbers = np.random.default_rng(seed), np.arange(len(places)) % 7
    matrices = np.linalg.qr(rng.normal(size=(7, 4, 4, 2)) @ [1, 1j]).Q
    if symmetry:
        matrices = np.array([*(symmetric_matrix(symmetry, rng) for _ in range(7)), matrices[0]])
        if places and seed % 3 == 0:
            numbers[len(places) // 2] = 7  # This one breaks it.
    layers, bonds = np.array(places, int).reshape(-1, 2).T
    file = io.BytesIO()
    write_program(file, qubit_count, layers, bonds, numbers, matrices)
    return file.getvalue()
