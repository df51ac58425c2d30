"""`bondchain.gradient`."""

import math
import warnings
from typing import Any

import numpy as np
from msgspec.structs import replace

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
from bondchain.mps.gate import Truncation
from bondchain.mps.native import single_threaded
from bondchain.mps.site import zero_site
from bondchain.mps.tensor import Array
from bondchain.mps.wiring import wiring_warnings
from bondchain.readout.request import PauliSum, check_bits, parse_observables
from bondchain.system.replay import ENOUGH_BYTES, allowed_bytes, backwards, check_room

WORKING_CHAINS = 12  # The bra, the environments and what a layer contracts take the room of so many states.
BRA_CUTOFF = 1e-12  # At least.
LOST_TO_CUTOFF = 10 * BRA_CUTOFF  # The weight that a gate may discard though no cap binds.
MOST_ERROR = 3e-3  # Of the slopes' size. See journal/readout/gradients.md for how their error is estimated.
ROUNDING = 1e-7  # Of an observable's weights. A smaller bra is only that, and its losses do not count.
UNRELIABLE = "Truncation has discarded enough to make these slopes unreliable. Raise max_bond, and compare."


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
    """A value at one point, and its slopes in the order of `circuit.parameters`, all at once.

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
        raise BadInput(
            "a gradient needs a QuantumCircuit that has qubits.", "load any file with Qiskit first."
        )
    job = make_job(circuit, max_bond, (), start_bits=start_bits, start_state=start_state, cutoff=cutoff)
    return gradient_of_job(job, observable, target, parameters, progress, memory)


def gradient_of_job(
    job: JobDescription,
    observable: Any,
    target: Any,
    parameters: Any,
    progress: bool,
    memory: str | int | None,
) -> tuple[float, Array]:
    """The job has the circuit, its start and its truncation. The rest is as for `gradient`."""
    circuit: Any = job.circuit
    if (observable is None) == (target is None):
        raise BadInput(
            "a gradient is that of an observable, or of the fidelity with a target.", "give one of them."
        )
    if job.ladder:
        raise BadInput("a gradient has one bond cap.", "to compare two, call it twice.")
    terms, count = _terms(observable, circuit.num_qubits), circuit.num_qubits
    bra, start = _loaded(target, count), _loaded(job.start_state, count)
    check_bits(bits := job.request.start_bits or "0" * count, count)
    given = bra or start  # Swaps would make its bonds grow, so the circuit begins and ends in its order.
    order = [*((given and given.order) or range(count)), *range(count, 2)]  # A lone qubit gets a spare one.
    is_not_zeros = bool(start) or "1" in bits
    options = CompileOptions(
        as_written=True, keep_order=bool(given), has_start_ones=is_not_zeros, keep_layout=job.warn_of_layout
    )
    with refusals_named(job.name):
        read = read_slopes(circuit, _point(job, parameters), options)
        gates = SlopedLayers(read, order, options)
    ones = "".join((bits + "0")[qubit] for qubit in gates.start_order)
    first: Chain = [zero_site(site, ones) for site in range(len(order))]
    first = start.in_order(gates.start_order[:count]).sites if start else first
    most_bytes = allowed_bytes(describe_host(None, None, memory).memory_bytes)
    with Display(quiet=not progress) as display, single_threaded():
        passes = _Passes(gates, first, job.truncation, most_bytes, display)
        value, between = passes.for_fidelity(bra.sites) if bra else passes.for_mean(terms)
        display.finish()
    slopes = gates.slopes(between, circuit.num_parameters)
    is_unreliable = passes.error * gates.strongest_turn() > MOST_ERROR * np.linalg.norm(slopes)
    for warning in wiring_warnings(read.wiring, 0) + [UNRELIABLE] * bool(is_unreliable):
        warnings.warn(warning, stacklevel=4)  # One frame is the decorator's.
    return value, slopes


class _LostWeight:
    """What one state discards. Layers are judged singly, so that a long circuit hides no cut of the cap."""

    def __init__(self, before: float) -> None:
        self._first, self._last, self._counts = before, before, False

    def note(self, chain: Chain, cut_count: int) -> None:
        before, self._last = self._last, _discarded(chain)
        self._counts |= self._last - before > LOST_TO_CUTOFF * cut_count

    @property
    def amplitude(self) -> float:
        """A slope is an overlap of two states, so it errs by the root of the weight that they lose."""
        return math.sqrt(self._last - self._first) if self._counts else 0.0


class _Passes:
    """Making one runs the circuit. Either method goes back, for the value and how it depends on each gate."""

    def __init__(
        self, gates: SlopedLayers, first: Chain, truncation: Truncation, most_bytes: int, display: Display
    ) -> None:
        self._gates, self._most_bytes, self._display, self._done = gates, most_bytes, display, 0
        self._of_bra = replace(truncation, cutoff=max(truncation.cutoff, BRA_CUTOFF))

        ket_losses = _LostWeight(_discarded(first))

        def step(ket: Chain, time: int) -> Chain:
            is_replayed = self._done >= gates.gate_count
            self._on_layer(ket, 0 if is_replayed else len(gates.layers[time]))
            after = with_gates(ket, gates.layers[time], truncation)
            if not is_replayed:
                ket_losses.note(after, len(gates.layers[time]))
            return after

        self._kets = backwards(first, step, len(gates.layers), size_of, min(most_bytes // 3, ENOUGH_BYTES))
        self._ket = next(self._kets)
        self._weight = overlap(self._ket, self._ket).real  # Truncation lets it drift from 1.
        self._ket_loss = ket_losses.amplitude
        self.error = 0.0  # Of the slope by a parameter that turns the state by one radian for each unit.

    def for_fidelity(self, target: Chain) -> tuple[float, Array]:
        way, weight = WayBack(target, self._ket), self._weight * overlap(target, target).real
        between = self._go_back(way, losses := _LostWeight(_discarded(target)))
        loss = self._ket_loss + losses.amplitude
        self.error = 2 * loss * (abs(way.overlap) + loss + abs(between).max(initial=0))
        return abs(way.overlap) ** 2 / weight, 2 * way.overlap.conjugate() / weight * between

    def for_mean(self, terms: PauliSum) -> tuple[float, Array]:
        operators = operator_chain(terms, self._gates.end_order)
        subtract(operators, mean := mean_of(operators, self._ket) / self._weight)
        bra, norm = applied(operators, self._ket, self._of_bra, self._most_bytes // 3)
        (losses := _LostWeight(0.0)).note(bra, len(bra))
        between = self._go_back(WayBack(bra, self._ket), losses)
        weights = [abs(weight) for weight, string in terms if string]
        bra_loss = losses.amplitude * (norm > ROUNDING * sum(weights))
        # What the ket has lost may be far from the mean, however near to it the rest is.
        self.error = 2 * (norm * bra_loss + max([norm, *weights]) * self._ket_loss)
        return mean, 2 * norm / self._weight * between

    def _go_back(self, way: WayBack, losses: _LostWeight) -> Array:
        def on_layer(bra: Chain, gate_count: int) -> None:
            losses.note(bra, gate_count)
            self._on_layer(bra, gate_count)

        return way.between(self._gates.layers, self._kets, self._of_bra, on_layer)

    def _on_layer(self, chain: Chain, gate_count: int) -> None:
        check_room(WORKING_CHAINS * size_of(chain), self._most_bytes)
        self._done += gate_count
        self._display.update(self._done, 2 * self._gates.gate_count, 0, 0.0)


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
        raise BadInput(
            "the observable's products stand for too many Pauli strings.", "for a projector, give a target."
        )
    return terms


def _loaded(given: Any, qubit_count: int) -> State | None:
    if given is None:
        return None
    if (state := State.of(given)).qubit_count != qubit_count:
        raise BadInput(
            f"a state has {state.qubit_count} qubits, and the circuit {qubit_count}.", "give both the same."
        )
    return State(state.sites, state.label)


def _point(job: JobDescription, parameters: Any) -> Array:
    if parameters is None or (hasattr(parameters, "__len__") and not len(parameters)):
        return np.empty(0)
    points = job.at_points(parameters)
    if len(points) != 1 or not np.isfinite(values := np.asarray(points[0].values)).all():
        raise BadInput("a gradient is taken at one point.", "give each parameter one finite number.")
    return values
