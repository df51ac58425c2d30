"""`bondchain.gradient`."""

import math
import warnings
from collections.abc import Sequence
from typing import TYPE_CHECKING, Any

import numpy as np

from bondchain.circuit.compiler import refusals_named
from bondchain.circuit.options import CompileOptions
from bondchain.circuit.readers.slopes import NOT_UNITARY_FIX, read_slopes
from bondchain.errors import BadInput
from bondchain.frontend.display import Display
from bondchain.frontend.job import JobDescription
from bondchain.frontend.keywords import keywords_in_errors
from bondchain.frontend.operators import observable_texts
from bondchain.frontend.options import make_job
from bondchain.frontend.run import describe_host
from bondchain.frontend.state import State
from bondchain.gradients.adjoint import Chain, WayBack, overlap, size_of, with_gates
from bondchain.gradients.applying import applied, mean_of, operator_chain, subtract
from bondchain.gradients.layers import SlopedLayers
from bondchain.mps.native import single_threaded
from bondchain.mps.site import zero_site
from bondchain.mps.tensor import Array
from bondchain.mps.wiring import wiring_warnings
from bondchain.readout.request import PauliSum, check_bits, parse_observables
from bondchain.system.memory import ensure_room
from bondchain.system.replay import ENOUGH_BYTES, backwards, check_room

WORKING_CHAINS = 12  # The bra, the environments and what a layer contracts take the room of so many states.
MOST_DISCARDED = 1e-3
UNRELIABLE = (
    "Truncation has discarded enough to make these slopes unreliable. Raise max_bond, and compare. A gradient "
    "needs a larger cap than a run does."
)


@keywords_in_errors()
def gradient(
    circuit: Any,
    max_bond: int,
    observable: Any = None,
    target: Any = None,
    parameters: Any = None,
    progress: bool = True,
    *,
    start_bits: str | None = None,
    start_state: Any = None,
    cutoff: float | None = None,
    memory: str | int | None = None,
    noise_model: None = None,
) -> tuple[float, Array]:
    """A value at one point, and its slopes in the order of `circuit.parameters`, for the cost of a few runs.

    It runs in this process, and warns if truncation makes the slopes unreliable. See docs/gradients.md.

    Args:
        circuit: A unitary Qiskit circuit. Its parameters may be shared, or stand in expressions.
        max_bond: The bond cap, both of its state and of the one that is carried backwards.
        observable: A string, a `Pauli` or a `SparsePauliOp`. The value is its mean.
        target: In place of that, a `State`. The value is then the fidelity |<target|state>|².
        parameters: The point: a value for each parameter, in their order or in a dictionary.
        progress: Show progress, on stderr or in the notebook.
        start_bits: Start from this bit string, qubit 0 first.
        start_state: Or from this `State`.
        cutoff: As for `run`.
        memory: The most that its states may take, in bytes or as in "32G". By default, what is free.
        noise_model: Refused, as noise is in a circuit.
    """
    if noise_model is not None:
        raise BadInput("a gradient needs a unitary circuit, and so takes no noise model.", NOT_UNITARY_FIX)
    if not getattr(circuit, "qubits", None):
        raise BadInput("a gradient needs a QuantumCircuit that has qubits.", "load any file with Qiskit first.")
    if (observable is None) == (target is None):
        raise BadInput("a gradient is that of an observable, or of the fidelity with a target.", "give one of them.")
    job = make_job(circuit, max_bond, (), start_bits=start_bits, start_state=start_state, cutoff=cutoff)
    if job.ladder:
        raise BadInput("a gradient has one bond cap.", "to compare two, call it twice.")
    terms, count = _terms(observable, circuit.num_qubits), circuit.num_qubits
    bra, start = (each and _loaded(each, count) for each in (target is not None and State.of(target), job.start_state))
    check_bits(bits := job.request.start_bits or "0" * count, count)
    given = bra or start  # Swaps would make its bonds grow, so the circuit begins and ends in its order.
    order = [*((given and given.order) or range(count)), *range(count, 2)]
    options = CompileOptions(as_written=True, keep_order=bool(given), has_start_ones=bool(start) or "1" in bits)
    with refusals_named(job.name):
        read = read_slopes(circuit, _point(job, parameters), options)
        gates = SlopedLayers(read, np.argsort(order).tolist(), options)
    starts, ends = ([order[each] for each in own] for own in (gates.lineup.start_order, gates.lineup.end_order))
    ones = "".join((bits + "0")[qubit] for qubit in starts)
    first = start.in_order(starts[:count]).sites if start else [zero_site(at, ones) for at in range(len(order))]
    site_of = {qubit: site for site, qubit in enumerate(ends)}
    terms = [(weight, tuple(sorted((site_of[at], letter) for at, letter in each))) for weight, each in terms]
    most_bytes = describe_host(None, None, memory).memory_bytes or math.inf
    with Display(quiet=not progress) as display, single_threaded():
        value, between, discarded = _both_ways(job, gates, first, bra.sites if bra else terms, most_bytes, display)
        display.finish()
    for warning in wiring_warnings(read.wiring, 0) + [UNRELIABLE] * (discarded > MOST_DISCARDED):
        warnings.warn(warning, stacklevel=3)  # One frame is the decorator's.
    global LAST; LAST = discarded
    return value, gates.slopes(between, circuit.num_parameters)


def _both_ways(
    job: JobDescription, gates: SlopedLayers, first: Chain, goal: Any, most_bytes: float, display: Display
) -> tuple[float, Array, float]:
    """The value, its dependence on each gate, and the weight that both states have lost on their way.

    The goal is a target's sites, or a list of terms.
    """
    layers, truncation, done = gates.layers, job.truncation, 0
    room_bytes = int(min(most_bytes, ensure_room(0))) // 3

    def on_layer(chain: Chain, gate_count: int) -> None:
        nonlocal done
        check_room(WORKING_CHAINS * size_of(chain), most_bytes)
        display.update(done := done + gate_count, 2 * gates.gate_count, 0, 0.0)

    def step(ket: Chain, time: int) -> Chain:
        nonlocal reached
        on_layer(ket, len(layers[time]) * (time >= reached))
        reached = max(reached, time + 1)
        return with_gates(ket, layers[time], truncation)

    reached = 0  # Layers below this are only replayed.
    kets = backwards(first, step, len(layers), size_of, min(room_bytes, ENOUGH_BYTES))
    weight = overlap(ket := next(kets), ket).real
    if isinstance(goal, list):
        value = mean_of(operators := operator_chain(goal, len(ket)), ket) / weight
        subtract(operators, value)
        bra, norm = applied(operators, ket, truncation, room_bytes)
        way, factor, inherited = WayBack(bra, ket), complex(2 * norm / weight), _discarded(first)
    else:
        way, weight, inherited = WayBack(goal, ket), weight * overlap(goal, goal).real, _discarded([*first, *goal])
        value, factor = abs(way.overlap) ** 2 / weight, 2 * way.overlap.conjugate() / weight
    between = factor * way.between(layers, kets, truncation, on_layer)
    return value, between, _discarded([*ket, *way.bra]) - inherited


def _discarded(chain: Chain) -> float:
    return float(sum(site.discarded for site in chain))


def _terms(observable: Any, qubit_count: int) -> PauliSum:
    if observable is None:
        return []
    texts = observable_texts(observable, qubit_count)
    if len(texts) != 1 or len(sums := parse_observables(texts, qubit_count)) != 1:
        raise BadInput("a gradient is that of one Hermitian observable.", "add them up, or call it for each.")
    (terms,) = sums.values()
    if any(letter not in "XYZ" for _, string in terms for _, letter in string):
        raise BadInput("the observable's products stand for too many Pauli strings.", "for a projector, give a target.")
    return terms


def _loaded(state: State, qubit_count: int) -> State:
    if state.qubit_count != qubit_count:
        raise BadInput(f"a state has {state.qubit_count} qubits, and the circuit {qubit_count}.", "give both the same.")
    return State(state.sites, state.label)


def _point(job: JobDescription, parameters: Any) -> Array:
    if parameters is None or (hasattr(parameters, "__len__") and not len(parameters)):
        return np.empty(0)
    points = job.at_points(parameters)
    if len(points) != 1 or not np.isfinite(values := np.asarray(points[0].values)).all():
        raise BadInput("a gradient is taken at one point.", "give each parameter one finite number.")
    return values
