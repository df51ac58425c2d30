"""Accept a program file as a source. It is not trusted: it is checked in full, and written afresh.

Each gate is stored twice, as a step of each of its sites. So going along the chain, the layers of a site's
left bond must be those that its neighbour has just given for its right bond. If also every site's layers
rise, no two gates collide. The tables of the index are not checked, but made anew from the gates.
"""

import io
from typing import IO

import numpy as np
from msgspec.structs import replace

from bondchain.circuit import refusals
from bondchain.circuit.dynamic.canonical import check_staircases
from bondchain.circuit.operations import are_unitary
from bondchain.errors import Corrupt
from bondchain.mps.basis import USERS_AXIS, are_axes
from bondchain.mps.dynamic.recipes import NO_RECIPE
from bondchain.mps.dynamic.table import is_physical
from bondchain.mps.pages import history_after
from bondchain.mps.program import Header, Program
from bondchain.mps.tensor import Array
from bondchain.mps.writer import ProgramWriter

_OLD_DIGEST_LENGTH = 32  # Release 0.1 wrote a digest that anybody can forge. It is replaced unread.
_MISMATCH = "the program does not match its header"


def copy_program(data: bytes, file: IO[bytes], starts_as_product: bool = True, **at_least: float) -> Header:
    """Raises Corrupt unless the program's matrices, pages, staircases and header are sound and agree.

    `at_least` has the header's fields about the start state and the bra. It may have been compiled with none.
    """
    program = Program(io.BytesIO(data))
    if program.header.times or program.header.is_cooling or program.header.longer:
        problem = "this program was made from a Hamiltonian, so its matrices need not be unitary."
        raise refusals.Refusal(problem, "give the Hamiltonian itself.")
    raised = {name: max(getattr(program.header, name), least) for name, least in at_least.items()}
    claimed = replace(program.header, **raised)
    refusals.check_qubit_count(max(claimed.qubit_count, len(claimed.wiring.measured_qubits)))
    refusals.check_gate_count(int(program.step_counts.sum(dtype=float)) // 2)
    if not 0 <= claimed.swap_count <= refusals.MAX_GATES or claimed.qubit_count < 1:
        raise Corrupt(_MISMATCH)
    if not all(0 <= count < 2**63 for count in (claimed.every_layers or 0, claimed.every_barriers)):
        raise Corrupt(_MISMATCH)

    writer = ProgramWriter(file, claimed, program.is_packed)
    if program.exchanges() is not None:  # It raises if they are damaged.
        writer.packed_exchanges = program.packed_exchanges
    for matrices in program.matrix_blocks():
        if not are_unitary(matrices, tolerance=1e-4):  # A product gathers the errors of all its factors.
            raise Corrupt("the program has a matrix that is not unitary")
        writer.add_matrices(matrices)
    right_layers = [np.empty(0, np.uint32)]  # Of each site so far. Before the first there is no bond.
    needs_staircases = False
    for site in range(program.site_count):
        layers, bonds, draws_from_state = _copy_steps(program, site, writer)
        needs_staircases |= draws_from_state
        if not np.array_equal(layers[bonds != site], right_layers[-1]):
            raise Corrupt(f"site {site} of the program and its neighbour disagree about their gates")
        right_layers.append(layers[bonds == site])

    layers = np.concatenate(right_layers)
    depth = int(layers.max()) + 1 if len(layers) else 0
    in_order, has_gates_past_the_end = [0, *claimed.barrier_layers, depth], len(right_layers[-1]) > 0
    if depth > len(layers) or has_gates_past_the_end or in_order != sorted(in_order):
        raise Corrupt("the program's layers are out of range")
    if not 0 <= (claimed.dynamic_from or 0) <= depth:
        raise Corrupt(_MISMATCH)
    is_digest_right = len(claimed.digest) == _OLD_DIGEST_LENGTH or claimed.digest == writer.digest()
    if (claimed.gate_count, claimed.depth) != (len(layers), depth) or not is_digest_right:
        raise Corrupt(_MISMATCH)
    if needs_staircases:
        check_staircases(program, starts_as_product or claimed.wiring.needs_zero_start)
    bonds = np.repeat(np.arange(program.site_count), [len(each) for each in right_layers[1:]])
    return writer.finish(claimed, program.page_steps, layers, bonds)


def _copy_steps(program: Program, site: int, writer: ProgramWriter) -> tuple[Array, Array, bool]:
    """Copy the site's pages, decoded as a node would decode them.

    Returns its steps' layers and bonds, and whether any of them draws from the state.
    """
    header, pages, history, draws_from_state = program.header, [], 0, False
    axis = header.start_axes[site] if header.start_axes else USERS_AXIS
    for raw, page in program.pages_of(site):
        if page.first_history != history:
            raise Corrupt(f"the program's steps for site {site} do not match their history")
        history = history_after(history, page.layers, page.bonds)
        if page.axes is not None:
            if not are_axes(page.axes) or tuple(page.axes[0]) != axis:
                raise Corrupt(f"the program's bases for site {site} are damaged")
            axis = tuple(page.axes[-1])
        if page.recipes:
            if not is_physical(page.recipes):
                raise Corrupt(f"the program has a channel on site {site} whose chances do not add up to 1")
            if np.any(page.layers[np.array(page.recipes.numbers) != NO_RECIPE] < (header.dynamic_from or 0)):
                raise Corrupt(_MISMATCH)
            actions = (action for recipe in page.recipes.recipes for action in recipe.actions)
            draws_from_state = draws_from_state or any(action.draws_from_state for action in actions)
        writer.add_page(raw)
        pages.append((page.layers, page.bonds))
    if header.final_axes and axis != header.final_axes[site]:
        raise Corrupt(_MISMATCH)
    layers, bonds = map(np.concatenate, zip(*pages, strict=True))
    if (layers[1:] <= layers[:-1]).any():
        raise Corrupt("the program has two gates on one site in one layer")
    return layers, bonds, draws_from_state
