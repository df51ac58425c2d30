"""From a dynamic circuit to gates with recipes, in these passes:

fuse     gates, as far as the next event
route    in the cheapest order of qubits that is found           chain/
steps    gates and events become steps on neighbouring sites     staircases.py
carry    bits reach the steps that read them                     carrying.py
bases    a conserved charge shows as zeros                       bases.py
places   sites that have no gate are left out of many shots
"""

from collections.abc import Iterable
from itertools import compress, repeat
from typing import IO, Any

import numpy as np
from msgspec.structs import replace

from bondchain.circuit import library, refusals
from bondchain.circuit.chain.arranging import in_one_order
from bondchain.circuit.chain.routing import route
from bondchain.circuit.dynamic.bases import with_symmetry
from bondchain.circuit.dynamic.carrying import Carrier, Moves
from bondchain.circuit.dynamic.events import IDENTITY, EventList, Write, is_event, is_fixed, on_left
from bondchain.circuit.dynamic.staircases import BondStep, StepScheduler
from bondchain.circuit.operations import NO_MATRICES, NONE, Operations, RoutedGates, fuse
from bondchain.circuit.options import CompileOptions
from bondchain.mps.dynamic.recipes import NO_RECIPE, Action, Recipe
from bondchain.mps.program import MOST_EARLIER_VALUES, Header
from bondchain.mps.tensor import Array
from bondchain.mps.wiring import EarlierValue
from bondchain.mps.writer import write_program


def write_dynamic(
    file: IO[bytes],
    qubit_count: int,
    operations: Operations,
    events: EventList,
    is_read: Array,
    is_transpiled: bool,
    options: CompileOptions,
    facts: dict[str, Any],
) -> Header:
    """`is_read` says that of each barrier. `facts` are the fields of the header that are known already."""
    site_count = max(2, qubit_count)
    at_stops = _writes_at_barriers(operations.rows, events, is_read) if options.may_stop else []
    operations, is_order_forced = _fuse_between(operations, events), False
    if all(map(is_fixed, events.actions)):  # As under coherent errors. All shots then have one state.
        operations, order = in_one_order(operations, site_count, options)
    else:
        operations, order, is_order_forced = _in_order(operations, site_count, options)
    operations, swap_count = route(_fuse_between(operations, events), site_count)
    carrier = Carrier(
        {*range(len(facts["wiring"].measured_qubits)), *(write.held_by for _, write in at_stops)}
    )
    exchanges = _exchanges(operations).tolist() if swap_count else repeat(False)
    for step in _schedule(_fuse_between(operations, events), exchanges, events, site_count, options):
        carrier.add(step)
    steps = carrier.steps
    refusals.check_gate_count(len(steps))

    bonds = np.array([step.bond for step in steps], np.int32)
    is_barrier = bonds == NONE
    barriers = np.flatnonzero(is_barrier) - np.arange(np.sum(is_barrier))
    gates = RoutedGates(bonds[~is_barrier], np.zeros_like(bonds[~is_barrier]), NO_MATRICES, barriers)
    layers, barrier_layers = gates.layers(site_count)
    barrier_layers = tuple(compress(barrier_layers, is_read))
    steps, bases, symmetry = with_symmetry(steps, layers, events.matrices, site_count, is_transpiled, options)
    numbers, recipe_numbers, recipes = _recipes(steps, carrier.moves())
    facts = facts | {"symmetry": symmetry.on_qubits(order), "start_order": order, "qubit_order": order}
    facts["is_order_forced"] = is_order_forced
    if swap_count:
        facts["exchanges"] = np.array([step.is_exchange for step in steps])[~is_barrier]
    bonds, places = gates.bonds, np.union1d(gates.bonds, gates.bonds + 1)
    if options.may_drop_idle_sites and recipes and len(places) < site_count:
        bonds, facts["places"] = np.searchsorted(places, bonds).astype(bonds.dtype), tuple(places.tolist())
        bases = bases and replace(bases, start_axes=bases.start_axes[places])
    arrays = layers, bonds, numbers, np.array(events.matrices.all)
    stop_layers = *barrier_layers, int(layers.max()) + 1
    facts["earlier_values"] = tuple(EarlierValue(stop_layers[stop], *write[1:]) for stop, write in at_stops)
    return write_program(
        file, qubit_count, *arrays, swap_count, barrier_layers, bases, recipes, recipe_numbers, **facts
    )


def _writes_at_barriers(rows: Array, events: EventList, is_read: Array) -> list[tuple[int, Write]]:
    """The last write of each bit before each barrier that is read, or the end, with the number of that."""
    barriers = np.flatnonzero(rows[:, 0] == NONE)
    places = (barriers - np.arange(len(barriers)))[is_read]
    stops = np.searchsorted(places, [write.row for write in events.rewrites], "right").tolist()
    last = {(stop, write.bit): write for stop, write in zip(stops, events.rewrites, strict=True)}
    if len(last) > MOST_EARLIER_VALUES:
        raise refusals.Refusal(
            f"a run that may stop early would have to keep over {MOST_EARLIER_VALUES:,} values of bits.",
            "read fewer points, or leave out --stop-below-fidelity.",
        )
    return [(stop, write) for (stop, _), write in last.items()]


def _in_order(
    operations: Operations, site_count: int, options: CompileOptions
) -> tuple[Operations, tuple[int, ...], bool]:
    """Also says whether the order is another only because cuts are read.

    The order of the qubits decides that of the draws, so what is read may not change it for any shot.
    """
    keep_order = options.keep_order and not options.reads_cuts
    placed, order = in_one_order(operations, site_count, replace(options, keep_order=keep_order))
    if not (order and options.reads_cuts) or options.start or options.has_many_shots:
        return placed, order, False  # Many shots read their cuts from a copy: see reference/sorted_copy.py.
    if options.names_a_shot:
        raise refusals.Refusal(
            "entropies and spectra need the qubits in the order given, and this circuit's shots are "
            "otherwise run in another. So the trajectory would not be that shot of a larger job.",
            "give --keep-order both for the shots and for the one trajectory.",
        )
    return *in_one_order(operations, site_count, options), True


def _fuse_between(operations: Operations, events: EventList) -> Operations:
    """As `fuse`, but no gate passes an event. An event that is the wrong way round is mirrored in place."""
    rows, is_blank = operations.rows, is_event(operations.rows, operations.matrices)
    is_backward = (rows[:, 0] > rows[:, 1]) & (rows[:, 1] != NONE)
    for number in np.flatnonzero(is_backward[is_blank]).tolist():
        events.actions[number] = events.matrices.mirror(events.actions[number])
    return _fuse_pieces(operations, is_blank)


def _exchanges(routed: Operations) -> Array:
    """For each row that fusing will make: has it an odd number of the router's swap, the last matrix?"""
    rows = routed.rows.copy()
    rows[:, 2] = rows[:, 2] == len(routed.matrices) - 1
    only_swaps = Operations(rows, np.array([np.eye(4), library.SWAP], complex))
    fused = _fuse_pieces(only_swaps, is_event(routed.rows, routed.matrices))
    return np.asarray((abs(fused.matrices[:, 1, 2]) > 0.5)[fused.rows[:, 2]] & (fused.rows[:, 1] != NONE))


def _fuse_pieces(operations: Operations, is_blank: Array) -> Operations:
    """Each event cuts the wires of its qubits. Number the pieces in the qubits' order, and fuse on those."""
    rows = operations.rows.copy()
    is_leg = rows[:, :2] != NONE
    qubits = rows[:, :2][is_leg]
    order = np.argsort(qubits, kind="stable")
    is_cut = is_blank[np.nonzero(is_leg)[0]][order]
    begins_piece = (np.diff(qubits[order], prepend=NONE) != 0) | is_cut | np.roll(is_cut, 1)
    pieces = np.empty_like(qubits)
    pieces[order] = np.cumsum(begins_piece) - 1
    rows[:, :2][is_leg] = pieces
    qubit_of_piece = np.append(qubits[order][begins_piece], NONE)  # So that NONE stays NONE.
    fused = fuse(Operations(rows, operations.matrices), len(qubit_of_piece))
    fused.rows[:, :2] = qubit_of_piece[fused.rows[:, :2]]
    return fused


def _schedule(
    operations: Operations,
    exchanges: Iterable[bool],
    events: EventList,
    site_count: int,
    options: CompileOptions,
) -> list[BondStep]:
    scheduler = StepScheduler(site_count, events.matrices, starts_as_product=options.starts_from_zero)
    rows, actions = operations.rows, iter(events.actions)
    gates: dict[tuple[int, bool], Action] = {}
    for first, second, number, is_blank, is_exchange in zip(
        *(column.data for column in (*rows.T, is_event(rows, operations.matrices))), exchanges, strict=False
    ):
        sites = (first,) if second == NONE else (first, second)
        if first == NONE:
            scheduler.add_barrier()
        elif is_blank:
            scheduler.add(sites, next(actions))
        else:
            if (key := (number, second == NONE)) not in gates:
                size = 2 ** len(sites)
                matrix = on_left(operations.matrices[number, :size, :size])
                gates[key] = Action(events.matrices.numbers([matrix]))
            scheduler.add(sites, gates[key], is_exchange)
    scheduler.finish()
    return scheduler.steps


def _recipes(steps: list[BondStep], moves: Moves) -> tuple[Array, Array, list[Recipe]]:
    """The numbers of each gate's first matrix and of its recipe, and the recipes."""
    recipes, rows = {Recipe(): NO_RECIPE}, []
    for at, (bond, actions, staircase, _) in enumerate(steps):
        number = IDENTITY
        if actions and is_fixed(actions[0]):
            number, actions = actions[0].matrices[0], actions[1:]
        if bond != NONE:
            to_left, to_right, dropped = map(tuple, moves.get(at, ((), (), ())))
            recipe = Recipe(actions, to_left, to_right, dropped, staircase)
            rows.append((number, recipes.setdefault(recipe, len(recipes) - 1)))
    numbers, recipe_numbers = np.array(rows, np.int32).T
    return numbers, recipe_numbers, list(recipes)[1:]
