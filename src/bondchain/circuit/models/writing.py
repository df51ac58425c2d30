"""The program of a model. For a ladder it is a pair, whose second has the longer step (mps/program.py)."""

import io
from collections.abc import Callable
from itertools import chain
from typing import IO, Any

import numpy as np
from msgspec.structs import replace

from bondchain.circuit.models.bond_terms import groups_of
from bondchain.circuit.models.model import Ramps, SpinModel, check_fits_header
from bondchain.circuit.models.splitting import as_circuit
from bondchain.circuit.models.step_error import step_distance
from bondchain.circuit.operations import RoutedGates
from bondchain.circuit.options import CompileOptions, Written
from bondchain.circuit.refusals import Refusal
from bondchain.mps.allowances import OWN_ROUNDING
from bondchain.mps.basis import StartOutline
from bondchain.mps.program import PAIR_MAGIC, Header
from bondchain.mps.tensor import Array
from bondchain.reference.editing import staircase_bonds


def write_model(
    model: SpinModel, file: IO[bytes], options: CompileOptions, compile_gates: Callable[..., Written]
) -> Written:
    if (
        options.noise
        or options.cone_of
        or options.may_stop
        or options.counts_layers
        or not options.keep_barriers
    ):
        problem = "a model is read at its barriers, and takes no noise, light cone or limit on the fidelity."
        raise Refusal(problem, "ask for at_barriers, and leave out the rest.")
    facts: dict[str, Any] = {"times": model.times, "step": model.step}
    if model.cools:
        options, facts["cooled"] = replace(options, cools=True, weaves=False), tuple(model.parts[0])
        model, facts["start_compiler_error"] = replace(model, longer=None), 0.0  # Cooling takes that out.
        check_fits_header(model.parts[0])
        if _may_fuse_steps(model):  # One gate for all steps would leave nothing of most states.
            facts["read_barriers"] = [at // 2 for at in model.ramps.readings[:-1]]
            all_pairs = list(range(0, len(model.ramps.lengths) + 1, 2))
            model = replace(model, ramps=replace(model.ramps, readings=all_pairs))
    groups = groups_of(model.parts)
    if not model.cools:  # A distance of 0 would mean an earlier release's, which is not known.
        is_exact = len(groups) <= 1 and len(model.parts) <= 1
        facts["step_distance"] = OWN_ROUNDING if is_exact else max(step_distance(model), OWN_ROUNDING)
    if not model.longer:
        return compile_gates(as_circuit(model, groups, model.ramps), file, options, **facts)

    def compiled(ramps: Ramps, options: CompileOptions) -> tuple[Header, bytes]:
        with io.BytesIO() as own:
            return compile_gates(
                as_circuit(model, groups, ramps), own, options, **facts
            ).header, own.getvalue()

    (header, first), (longer, second) = (compiled(each, options) for each in (model.ramps, model.longer))
    if _frame_of(header) != _frame_of(longer):
        start = options.start and replace(options.start, axes=())
        bra = options.bra or StartOutline(header.start_order)  # With no start, this sets the order.
        options = replace(options, keep_order=True, start=start, bra=bra)
        (header, first), (longer, second) = (compiled(each, options) for each in (model.ramps, model.longer))
    file.writelines([PAIR_MAGIC, len(first).to_bytes(8, "little"), first, second])
    return Written(replace(header, longer=longer), depends_on_host=True)


def _may_fuse_steps(model: SpinModel) -> bool:
    """So it is on a qubit that no term flips, and on one or two that no term joins to any other."""
    near, flipped = [{qubit} for qubit in range(model.qubit_count)], set[int]()
    for _, string in chain(*model.parts):
        flipped.update(qubit for qubit, letter in string if letter != "Z")
        for qubit, _ in string:
            near[qubit].update(dict(string))
    has_lone_pair = any(len(own) <= 2 and all(near[qubit] == own for qubit in own) for own in near)
    return has_lone_pair or len(flipped) < model.qubit_count


def _frame_of(header: Header) -> object:
    """Both programs must begin from the same sites, and their probes must be of the same qubits."""
    layers = *header.barrier_layers, header.depth
    return header.start_axes, header.start_order, list(map(header.order_read_at, layers))


def with_staircases(gates: RoutedGates, exchanges: Array | None, site_count: int) -> tuple[RoutedGates, Any]:
    """After these, the state of a cooling run is canonical, wherever it is kept."""
    bonds = np.array(staircase_bonds(site_count), gates.bonds.dtype)
    numbers = np.append(gates.numbers, np.full_like(bonds, len(gates.matrices)))
    matrices = np.concatenate([gates.matrices, [np.eye(4)]])
    longer = RoutedGates(np.append(gates.bonds, bonds), numbers, matrices, gates.barriers)
    return longer, None if exchanges is None else np.pad(exchanges, (0, len(bonds)))
