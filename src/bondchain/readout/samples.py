"""Drawing samples of all qubits, one qubit after another, each given those before it.

Shots go in batches, one or a few to a walk (walks.py). A shot needs the left vector of its bits so far, but
shots that have drawn the same bits have the same one. So a walk starts as one *group* with one vector, and
each site splits the groups in which both values were drawn:

    4,096 ──┬── 0: 4,000 ──┬── 00: 3,990       The products then cost as much as the distinct beginnings.
            │              └── 01:    10       Once most shots are alone, each gets its own vector, and the
            └── 1:    96 ───── 10:    96       kernel draws for many sites in one call.

Each shot has its own random number at each site, so the groups decide only the cost.

Shots that go alone cross wide sites in single precision. That moves a chance by about 1e-7, which no number
of shots can show, and gives an outcome that cannot occur a chance of 1e-14. Those of a trajectory stay in
double, since such a shot must be the same whichever others go with it.
"""

import math
from collections.abc import Sequence
from itertools import pairwise, starmap

import numpy as np
from msgspec.structs import replace

from bondchain.mps.contraction import Contractions, Operand
from bondchain.mps.program import Program
from bondchain.mps.tensor import Array
from bondchain.mps.wiring import bit_strings
from bondchain.readout.point import Point
from bondchain.readout.request import Request
from bondchain.readout.steps import RIGHT, Purpose, Resting, Step, WalkState
from bondchain.readout.walks import (
    VectorWalk,
    in_blocks,
    is_worth_sorting,
    normalise_rows,
    taken,
    to_users_basis,
)
from bondchain.system.claims import claim, spend

MOST_SAMPLE_WALKS = 32  # Large batches make quick products. There are more only if all are full.
LARGEST_BATCH = 4096
MOST_BATCHES_PER_WALK = 4  # More would share more, but carry too much if all shots differ.
MOST_GROUPS_SHARE = 0.5  # Of a walk's shots. With more groups than that, they save less than they cost.
LEAST_SINGLE_BOND = 16  # Narrower sites fill too few registers to gain.


def sample_walks(request: Request, program: Program) -> list["SampleWalk"]:
    size = min(max(128, math.ceil(request.shots / MOST_SAMPLE_WALKS)), LARGEST_BATCH)
    shots = range(request.shots)
    batches = list(enumerate((shots[start : start + size] for start in shots[::size]), request.trajectory))
    count = min(max(1, len(batches) // MOST_SAMPLE_WALKS), MOST_BATCHES_PER_WALK)
    starts = range(0, len(batches), count)
    return [SampleWalk(program, dict(batches[at : at + count]), request.seed or 0) for at in starts]


class SampleWalk(VectorWalk):
    """Carries the bits so far, the vectors, and each shot's group. That is empty once there are no groups."""

    def __init__(self, program: Program, batches: dict[int, range], seed: int) -> None:
        """Of a dynamic program, a batch's shots are places among those that share its trajectory."""
        super().__init__(program.header, sum(map(len, batches.values())))
        self._program, self._batches, self._seed = program, batches, seed

    def cross(self, step: Step, state: WalkState, threads: int) -> WalkState:
        at_first = np.empty(0, np.uint8), np.ones((1, 1), complex), np.zeros(self._count, np.int64)
        (drawn, vectors, groups), sites = state.arrays or at_first, step.sites
        chances, done = self._chances(step), 0
        bits = np.empty(chances.shape, bool)
        while len(groups) and done < len(sites):
            if len(vectors) > MOST_GROUPS_SHARE * self._count:
                claim(len(groups) * vectors[0].nbytes)
                vectors, groups = vectors[groups], groups[:0]
                spend(vectors.nbytes)
                break
            vectors, groups, bits[done] = _split(vectors, groups, sites[done], chances[done], threads)
            done += 1
        # A site for which the vectors are sorted needs a call of the kernel to itself. The others share one.
        sectors = [resting.site.tensor.pattern.left_sizes for resting in sites[done:]]
        alone = [at for at, sizes in enumerate(sectors, done) if is_worth_sorting(sizes)]
        edges = sorted({done, len(sites), *alone, *(at + 1 for at in alone)})
        for call in starmap(slice, pairwise(edges)):
            vectors, bits[call] = self._draw(vectors, sites[call], chances[call], threads)
        return replace(state, arrays=(np.append(drawn, np.packbits(bits, axis=1)), vectors, groups))

    def _draw(
        self, vectors: Array, sites: Sequence[Resting], chances: Array, threads: int
    ) -> tuple[Array, Array]:
        """The vectors after these sites, and the bits drawn at each. A batch takes one call of the kernel."""
        if len(vectors) > LARGEST_BATCH:
            batches = (slice(start, start + LARGEST_BATCH) for start in range(0, len(vectors), LARGEST_BATCH))
            beyond, bits = zip(
                *(self._draw(vectors[at], sites, chances[:, at], threads) for at in batches), strict=True
            )
            claim(size_bytes := sum(each.nbytes for each in beyond))
            spend(size_bytes)
            return np.vstack(beyond), np.hstack(bits)
        rows, places = in_blocks(vectors, sites[0].site.tensor.pattern.left_sizes)
        work, sorted_chances = Contractions(), np.empty_like(chances)
        sorted_chances[:, places] = chances
        carried: Operand = rows
        for resting, own in zip(sites, sorted_chances, strict=True):
            basis = to_users_basis(resting.axis)
            half = resting.crossed[RIGHT].half
            assert half
            work.is_single = not self._program.is_dynamic and max(half.shape) >= LEAST_SINGLE_BOND
            carried = last = work.draw(carried, resting.site.tensor, half, basis, own)
        results = work.run(threads)
        return taken(results.tensor(last), places, 0), results.more.reshape(chances.shape)[:, places]

    def _chances(self, step: Step) -> Array:
        """[site, shot]. Each point of a series has its own."""
        sites = range(step.sites[0].site.index, step.sites[-1].site.index + 1)
        point = () if step.piece.purpose == Purpose.FINAL else (step.piece.layer,)
        program, columns = self._program, []
        for number, places in self._batches.items():
            if program.is_dynamic:  # No gate draws in a layer from the depth on.
                shots, layer = (
                    program.trajectory.shots[places.start : places.stop],
                    program.depth + len(point) + sum(point),
                )
                columns.append(program.trajectory.sampling_chances(shots, layer, sites))
            else:  # A batch has one stream of random numbers, in which each site has its own place.
                stream = np.random.PCG64(np.random.SeedSequence([number, self._seed], spawn_key=point))
                stream.advance(sites.start * len(places))
                columns.append(np.random.Generator(stream).random((len(sites), len(places))))
        return np.hstack(columns)

    def finish(self, state: WalkState) -> bytes:
        return state.arrays[0].tobytes()

    def record(self, found: bytes, point: Point) -> None:
        width = min(self._qubit_count, len(self.sites))
        packed = np.frombuffer(found, np.uint8).reshape(len(self.sites), -1)[:width]
        point.samples.extend(bit_strings(np.unpackbits(packed, axis=1, count=self._count).T))


def _split(
    vectors: Array, groups: Array, resting: Resting, chances: Array, threads: int
) -> tuple[Array, Array, Array]:
    """The vectors and the groups beyond this site, and the bit that each shot has drawn."""
    work, tensor, half = Contractions(), resting.site.tensor, resting.crossed[RIGHT].half
    assert half
    rows, places = in_blocks(vectors, tensor.pattern.left_sizes)
    for each in tensor, half:
        work.rows_through(rows, each, to_users_basis(resting.axis))
    branches, closed = map(work.run(threads).tensor, (0, 1))
    parts = (each.data.view(float).reshape(2 * len(vectors), -1) for each in (branches, closed))
    zero, one = np.maximum(np.einsum("kb,kb->k", *parts), 0).reshape(-1, 2)[places].T
    bits = chances * (zero + one).take(groups) < one.take(groups)
    outcomes, is_drawn = 2 * groups + bits, np.zeros(2 * len(vectors), bool)
    is_drawn[outcomes] = True
    old_groups, values = np.divmod(np.flatnonzero(is_drawn), 2)
    vectors = taken(branches, places[old_groups], values)
    normalise_rows(vectors)
    return vectors, (is_drawn.cumsum() - 1).take(outcomes), bits
