"""The options of a job, each declared once.

From these tables the commands `run`, `reference` and `submit` get their flags and help, `bondchain.run` its
keywords and their documentation, and a report the command that repeats its run. An option sets the field of
its name in `Request`, so a new kind of reading needs only a row here.
"""

import os
from collections.abc import Iterable
from dataclasses import replace
from numbers import Integral
from pathlib import Path
from typing import Any, NamedTuple, get_args

import numpy as np
from msgspec import UNSET, UnsetType, structs

from bondchain.circuit.dynamic.noise import FIX_OF_MODELS, as_json
from bondchain.client import Client
from bondchain.errors import BadInput
from bondchain.frontend import going_on
from bondchain.frontend.job import JobDescription, is_dynamic, storable
from bondchain.frontend.overlap import in_order_of_run
from bondchain.frontend.state import Connect, KeptState, State, state_named
from bondchain.mps.gate import Truncation
from bondchain.mps.tensor import MOST_BOND
from bondchain.readout.request import Request, check_update
from bondchain.results.ladder import choose_ladder
from bondchain.results.past import Past
from bondchain.schemas.submission import MAX_NOISE_TEXT

DEFAULT_LARGEST_CAP = 1024  # Of a tolerance. A site then takes up to 32 MiB, so going further is a choice.


class JobOption(NamedTuple):
    name: str
    kind: Any
    default: object
    help: str  # An option with none is shown nowhere.
    flag_name: str = ""  # If it differs, as where a flag is repeated to give a list.

    @property
    def flag(self) -> str:
        return "--" + (self.flag_name or self.name).replace("_", "-")


ACCURACY = [
    JobOption(
        "noise_model", Path, None, "An Aer NoiseModel, or a file with the JSON of its to_dict(True).", "noise"
    ),
    # With "density", a mean of a noisy circuit of 60 qubits takes seconds, and not a quarter of an hour. It
    # is off because it gives nothing but means, and has no guarded bars. Turn it on for those. Journal:
    # journal/readout/density-method.md.
    JobOption(
        "method",
        str,
        "trajectories",
        "density: the means of a noisy circuit, on this host and with no shots.",
    ),
    JobOption("cutoff", float, 1e-14, "The share of the squared weight that each gate may discard."),
    # A threshold reaches a given error several times sooner than the best cap, in less memory. It is off
    # because only you know the accuracy that you need, and because the bonds are then not known beforehand.
    # Turn it on wherever entanglement grows or is uneven. Journal: journal/gate/threshold.md.
    JobOption(
        "threshold", float, None, "Keep a bond's k-th state only if it has this times (k/256)² of the weight."
    ),
    JobOption(
        "precision",
        str,
        "auto",
        "auto: single precision where truncation hides it. double: never. mixed: the same as auto.",
    ),
    JobOption("update", str, None, ""),  # See `check_update`.
    # Compensation gains accuracy at the same cap and cost: local values of kicked and two-dimensional Ising
    # circuits have 2 to 5 times less error. It is off because weak links can lose much, small steps gain
    # nothing, the true fidelity is a little lower, and it has not been tried at large caps. Turn it on for
    # local observables of an interacting circuit that the cap cuts hard. Journal:
    # journal/gate/compensated-truncation.md.
    JobOption(
        "truncation", str, "plain", "compensated: states get back the weight that a cut takes from them."
    ),
    # This gains an estimate of each value's error, which the fidelity cannot give. It is off because it takes
    # a second run: whole jobs took 20% and 33% longer in two measurements.
    # Turn it on for values that you will rely on, if you know a good cap. Journal:
    # journal/readout/error-bars.md.
    JobOption("error_bars", bool, False, "Also run half the cap, for each value's error bar and estimate."),
    # This finds the threshold for you. It is off because only you know the accuracy that you need. Turn it on
    # if you know no good cap or threshold. Journal: journal/readout/climb.md.
    JobOption(
        "tolerance",
        float,
        None,
        "Lower the threshold until all bars are below half of this. The cap is a limit.",
    ),
    # With "estimate", a whole climb takes about as long as one run at the best cap, and the bars take tens of
    # times longer. It is off because a circuit can be built to fool the estimates. Turn it on for quenches,
    # kicks and other everyday circuits. Journal: journal/readout/climb.md.
    JobOption(
        "trust", str, None, "estimate: stop once the error estimates meet the tolerance. Default: bars."
    ),
    # This gives the values of one state, the truncated one, so that an energy is variational and sums that a
    # symmetry cancels do cancel. It is off because local values are nearer to the truth on average, and a
    # traversal is serial: on 96 machines, with 1,500 qubits at bond 1,024, it took 190 s of a run of 295 s.
    # Turn it on to compare with a saved state or with samples. Journal: journal/readout/local-reading.md.
    JobOption(
        "exact_readout", bool, False, "Traverse the chain, and read no value from its own sites alone."
    ),
    # This gains time and accuracy: one <Z> after 5 steps on 127 qubits, at cap 256, took 0.02 s for 68 s, and
    # was off by 9e-14 for 2e-2. After 20 steps, at cap 64, it took 4.0 s for 7.3 s. It is off because the run
    # then has only observables and tables to give, and no state, and because three million gates compile in
    # 6.8 s for 4.4 s. Turn it on for a few local observables of a wide, shallow circuit. Journal:
    # journal/compiler/light-cone.md.
    JobOption("light_cone", bool, False, "Leave out the gates and qubits that cannot affect what is read."),
    # This gains bonds and saved states in your own order. What it gains in accuracy where that order is the
    # better one was not measured. It is off because a poor order can need a far larger cap: twenty Bell pairs
    # (i, i+20), kept in order, read 0.909 for 1 at cap 128. Turn it on if you need that order, or know that
    # some couplings matter far more than others (docs/qubit-order.md). Journal: journal/compiler/ordering.md.
    JobOption("keep_order", bool, False, "Keep qubit i on site i. Results use your numbering either way."),
]
READINGS = [
    JobOption(
        "correlations", list[str], (), 'A two-point table: "ZZ", or "XY 0-9 20"; or one row: "ZZ 20 : 0-49".'
    ),
    JobOption(
        "density_matrices",
        list[str],
        (),
        'The density matrix of a few qubits: "3 7", or (3, 7) in Python.',
        "density_matrix",
    ),
    JobOption(
        "charge_distributions",
        list[str],
        (),
        'The chance of each count of ones up to this bond, "24", or on these qubits, "10-19 30".',
        "charge_distribution",
    ),
    JobOption("entropies", bool, False, "The entanglement entropy of every bond."),
    JobOption("spectra", list[int], (), "The Schmidt values between this qubit and the next.", "spectrum"),
    JobOption("amplitudes", list[str], (), "The amplitude of this bit string, qubit 0 first.", "amplitude"),
    JobOption(
        "bra", Path, None, "Also the matrix elements <bra|O|state> with this state: a folder, or run:r12."
    ),
    JobOption("shots", int, 0, "Draw so many samples. Of a dynamic circuit, average so many trajectories."),
    JobOption(
        "sample_series", bool, False, "Draw the samples at each point of the series, and not only at the end."
    ),
    JobOption("seed", int, None, "For the shots. By default a new one, which the result reports."),
    JobOption("trajectory", int, None, "Of a dynamic circuit's shots, run only the one with this number."),
]
START = [
    JobOption("start_bits", str, "", "Start from this bit string, qubit 0 first."),
    JobOption(
        "start_state", Path, None, "Start from the state in this folder, or that a run has kept: run:r12."
    ),
]
START_AND_TIMES = [
    *START,
    JobOption(
        "after",
        Path,
        None,
        "Go on from this result, or from run:r12, with its state, its options and its series.",
    ),
    JobOption("every_layers", int, None, "Read a time series, every so many layers of two-qubit gates."),
    JobOption("at_barriers", bool, False, "Read a time series, at each of the circuit's barriers."),
    # This saves the rest of a run that has outgrown its cap. The gain was not measured. It is off because the
    # run may end before the circuit does, gates cannot overlap across the places where it may stop, and on a
    # long chain the fidelity is near 0 even when local values are good. Turn it on if a state below that
    # fidelity is of no use to you. Journal: journal/compiler/where-to-read.md.
    JobOption("stop_below_fidelity", float, None, "End the run once the pessimistic fidelity is below this."),
]
SPEED = [JobOption("lend", bool, True, "Let groups of nodes share large gates.", "lend/--no-lend")]
JOB_OPTIONS = ACCURACY + READINGS + START_AND_TIMES + SPEED


def make_job(
    circuit: Any,
    max_bond: object,
    observables: Iterable[str],
    connect: Connect = Client.from_environment,
    /,
    **given: Any,
) -> JobDescription:
    """The circuit is a path or a `QuantumCircuit`. An option that is None has its default.

    `connect` is called only if an option names a run on a cluster. Once a job with a bra or an earlier run
    has all its circuits, it must go through `with_states_in_order`.
    """
    check_names(given, JOB_OPTIONS)
    given = {name: value for name, value in given.items() if value is not None}
    earlier, start = None, given.pop("start_state", None)
    bra = given.pop("bra", None)
    past: Past | UnsetType = UNSET
    if (after := given.pop("after", None)) is not None:
        earlier, start, past = going_on.earlier_run(after, start, connect)
        observables = list(observables) or earlier.settings.request.observables
        max_bond, given = going_on.taken_over(earlier, max_bond, given)
    noise = noise_text(given.pop("noise_model", None))
    values: dict[str, Any] = {option.name: option.default for option in JOB_OPTIONS}
    given["density_matrices"] = _qubit_lists(given.get("density_matrices"), is_number_a_qubit=True)
    given["charge_distributions"] = _qubit_lists(given.get("charge_distributions"), is_number_a_qubit=False)
    for option in JOB_OPTIONS:
        if given.get(option.name) is not None:
            values[option.name] = _convert(option.name, option.kind, given[option.name])
    check_update(values["update"])
    _check_method(values["method"], values["error_bars"])
    of_gates = values["cutoff"], values["precision"]
    truncation = Truncation(
        MOST_BOND, *of_gates, rule=values["truncation"], threshold=values["threshold"] or 0.0
    )
    max_bond = _default_cap(truncation, values["tolerance"]) if max_bond is None else max_bond
    caps = _convert("the bond cap", list[int], max_bond)
    truncation = structs.replace(truncation, max_bond=max(caps, default=0))
    names_a_shot, values["trajectory"] = values["trajectory"] is not None, values["trajectory"] or 0
    of_request = {name: value for name, value in values.items() if name in Request.__struct_fields__}
    of_request = {
        name: each for name, each in of_request.items() if each or getattr(Request(), name) is not UNSET
    }
    request = Request(tuple(observables), **of_request)
    if odd := next((text for text in request.observables if storable(text) != text), None):
        raise BadInput(
            f"the observable {storable(odd[:60])!r} is not UTF-8 text.", "rename it, or use a UTF-8 locale."
        )
    trust: Any = "bars" if values["trust"] is None else values["trust"]
    ladder = choose_ladder(caps, values["error_bars"], values["tolerance"], trust)
    others: dict[str, Any] = {"ladder": ladder, "noise": noise, "names_a_shot": names_a_shot}
    others["method"] = values["method"]
    is_echo, start = bra is start, None if start is None else state_named(start, connect)
    if start and _must_be_put_in_order(start, request, names_a_shot):
        start = _in_order(start)
    if bra is not None:
        others["bra"] = state_named(start if is_echo else bra, connect)
    if earlier:
        others |= {"past": past}
        others["earlier_name"] = os.fspath(after) if isinstance(after, str | os.PathLike) else ""
    return JobDescription(circuit, truncation, request, start, lend=values["lend"], earlier=earlier, **others)


def _check_method(method: str, wants_bars: bool) -> None:
    if method not in ("trajectories", "density"):
        raise BadInput(f"the method cannot be {method[:60]!r}.", "give trajectories or density.")
    if method == "density" and wants_bars:
        raise BadInput(
            "the density method has no error bars.", "leave out --error-bars: it always gives estimates."
        )


def _default_cap(truncation: Truncation, tolerance: float | None) -> int:
    if tolerance is not None:
        return DEFAULT_LARGEST_CAP
    if not truncation.threshold:
        raise BadInput(
            "a run needs a bond cap.",
            "give max_bond (--max-bond), such as 64, or a threshold or a tolerance.",
        )
    return MOST_BOND


def _must_be_put_in_order(start: State, request: Request, names_a_shot: bool) -> bool:
    """A state on a cluster is not fetched unasked. And what shots read must not change their draws, which
    follow the order of the qubits if the circuit is dynamic.
    """
    may_reorder = request.keep_order or not (request.shots > 1 or names_a_shot)
    return (
        request.needs_given_order and may_reorder and not isinstance(start, KeptState) and bool(start.order)
    )


def with_states_in_order(job: JobDescription) -> JobDescription:
    """For the whole job, with all its circuits.

    The bra is moved only here. Swaps change its digest, by which a later stage is held to the same one.
    """
    start, bra, request = job.start_state, job.bra, (job.members or (job,))[0].request
    without_draws = structs.replace(request, shots=0)
    if start and _must_be_put_in_order(start, without_draws, False) and not _has_draws(job):
        start = _in_order(start)
        bra = start if bra is job.start_state else bra
    states: dict[str, Any] = {"start_state": start, "bra": bra and in_order_of_run(bra, start, request)}
    if job.earlier:
        going_on.check_goes_on(job.earlier, request, bool(job.noise), states["bra"])
    if (start, states["bra"]) == (job.start_state, job.bra):
        return job
    return replace(job, members=tuple(replace(own, **states) for own in job.members), **states)


def _has_draws(job: JobDescription) -> bool:
    alone: dict[str, Any] = {"earlier": None, "past": UNSET, "keep_state": False, "save_state": None}
    return any(
        is_dynamic(
            replace(own, request=structs.replace(own.request, entropies=False, spectra=()), bra=None, **alone)
        )
        for own in {id(own.circuit): own for own in job.members or (job,)}.values()
    )


def _in_order(start: State) -> State:
    moved = start.in_order()
    moved.name = start.name
    return moved


def check_names(given: Iterable[str], known: Iterable[JobOption]) -> None:
    if unknown := set(given) - {option.name for option in known}:
        raise TypeError(f"got an unexpected keyword argument {min(unknown)!r}")


def noise_text(given: Any) -> str:
    """The compiler checks what it says."""
    if given is None:
        return ""
    try:
        if isinstance(given, str | Path):
            with Path(given).open(encoding="utf-8-sig") as file:
                text = file.read(MAX_NOISE_TEXT + 1) or " "  # An empty file is no model.
        else:
            text = as_json(given)
    except (OSError, AttributeError, TypeError, ValueError) as error:
        raise BadInput(f"cannot read the noise model: {error}.", FIX_OF_MODELS) from None
    if len(text) > MAX_NOISE_TEXT:
        raise BadInput(
            f"the noise model has more than {MAX_NOISE_TEXT:,} characters as JSON.",
            "keep only the errors of the qubits and gates that the circuit uses.",
        )
    return text


def _qubit_lists(given: Any, is_number_a_qubit: bool) -> Any:
    """Python may give each list of qubits as numbers. Where a lone number is a bond, one qubit is a range."""
    if isinstance(given, str) or not isinstance(given, Iterable):
        return given
    items = list(given)
    if is_number_a_qubit and items and all(isinstance(item, Integral) for item in items):
        items = [items]

    def text(item: Any) -> Any:
        if isinstance(item, str) or not isinstance(item, Iterable):
            return item
        words = list(map(str, item))
        return "-".join(2 * words) if len(words) == 1 and not is_number_a_qubit else " ".join(words)

    return list(map(text, items))


def _convert(name: str, kind: Any, value: Any) -> Any:
    """Python may give more than a command line does: one item for a list, or NumPy's numbers and arrays."""
    if item_kinds := get_args(kind):
        is_several = isinstance(value, Iterable) and not isinstance(value, str)
        return tuple(_convert(name, item_kinds[0], item) for item in (value if is_several else [value]))
    if kind is int and not isinstance(value, Integral):
        raise BadInput(f"{name} cannot be {value!r}.", "give a whole number.")
    if kind is float and isinstance(value, bool | np.bool_) and value:
        raise BadInput(f"{name} cannot be {value!r}.", "it is no switch: give a number.")
    if kind is bool and (np.ndim(value) or value not in (True, False)):
        raise BadInput(f"{name} cannot be {value!r}.", "give True or False.")
    if kind is str and np.ndim(value) == 1 and len(value) and all(bit in (0, 1) for bit in value):
        return "".join(str(int(bit)) for bit in value)
    try:
        return kind(value)
    except (TypeError, ValueError, OverflowError):
        raise BadInput(f"{name} cannot be {value!r}.", f"give a {kind.__name__}.") from None
