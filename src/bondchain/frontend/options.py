"""The options of a job, each declared once.

The commands `run`, `reference` and `submit` get their flags and their help from these two classes, and
`bondchain.run` its keywords and their documentation. Qiskit's primitives take only the first class.

The types below are what a command line gives. Python may give more: one item in place of a list, NumPy's
numbers, a path as text, or an array of bits in place of a bit string.
"""

import operator
import os
from collections.abc import Iterable
from dataclasses import dataclass, fields
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Any, NamedTuple, get_args

import numpy as np

from bondchain.errors import BadInput
from bondchain.frontend.job import JobDescription
from bondchain.mps.gate import Truncation
from bondchain.readout.request import Request
from bondchain.results.ladder import Ladder, choose_ladder

if TYPE_CHECKING:
    from qiskit import QuantumCircuit

PathLike = str | os.PathLike[str]
Caps = int | Iterable[int]

# The panels of a command's help.
ACCURACY, WHAT, WHEN = "How accurately", "What to read", "Where to start, and when to read"


class Help(NamedTuple):
    text: str
    panel: str = ACCURACY
    flag: str = ""  # Only where it is not the option's name with dashes.
    placeholder: str | None = None


@dataclass(frozen=True, kw_only=True)
class AccuracyOptions:
    cutoff: Annotated[float, Help("The share of the squared weight that each gate may discard.")] = 1e-14
    precision: Annotated[
        str,
        Help(
            "auto: gates use single precision where the cap discards far more than that blurs.",
            placeholder="auto|double",
        ),
    ] = "auto"
    update: Annotated[
        str,
        Help(
            "auto: a weak gate may start from its bond's old basis. full: decompose every pair anew.",
            placeholder="auto|full",
        ),
    ] = "auto"
    error_bars: Annotated[bool, Help("Also run half the cap, for an error bar on each observable.")] = False
    tolerance: Annotated[
        float | None, Help("Raise the cap, up to the one given, until every error bar is below this.")
    ] = None
    exact_readout: Annotated[
        bool, Help("Sweep the whole chain in turn. By default its stretches are read at once.")
    ] = False

    def truncation_and_ladder(self, max_bond: Caps) -> tuple[Truncation, Ladder | None]:
        caps = [_whole("the bond cap", cap) for cap in _several(max_bond)]
        truncation = Truncation(
            max(caps, default=0), float(self.cutoff), str(self.precision), str(self.update)
        )
        return truncation, choose_ladder(caps, self.error_bars, _optional_float(self.tolerance))


@dataclass(frozen=True, kw_only=True)
class JobOptions(AccuracyOptions):
    correlations: Annotated[
        list[str] | None, Help('Two-point tables: "ZZ" for all qubits, or "XY 0-9 20 30" for some.', WHAT)
    ] = None
    entropies: Annotated[bool, Help("The entanglement entropy of every bond.", WHAT)] = False
    spectra: Annotated[
        list[int] | None, Help("The Schmidt values between this qubit and the next.", WHAT, "--spectrum")
    ] = None
    amplitudes: Annotated[
        list[str] | None, Help("The amplitude of this bit string, qubit 0 first.", WHAT, "--amplitude")
    ] = None
    shots: Annotated[
        int, Help("Draw so many samples at the end, and count the circuit's outcomes.", WHAT)
    ] = 0
    seed: Annotated[int | None, Help("For the samples. By default a new one, which is reported.", WHAT)] = (
        None
    )
    start_bits: Annotated[str, Help("Start from this bit string, qubit 0 first.", WHEN)] = ""
    start_state: Annotated[Path | None, Help("Start from the state saved in this folder.", WHEN)] = None
    every_layers: Annotated[int | None, Help("Read a time series, every so many layers.", WHEN)] = None
    at_barriers: Annotated[bool, Help("Read a time series, at each of the circuit's barriers.", WHEN)] = False
    stop_below_fidelity: Annotated[
        float | None, Help("End the run once the pessimistic fidelity is seen below this.", WHEN)
    ] = None

    def job(
        self,
        circuit: "Path | QuantumCircuit",
        max_bond: Caps,
        observables: Iterable[str],
        save_state: Path | None = None,
    ) -> JobDescription:
        request = Request(
            observables=tuple(observables),
            correlations=tuple(map(str, _several(self.correlations))),
            entropies=bool(self.entropies),
            spectra=tuple(_whole("a bond", bond) for bond in _several(self.spectra)),
            amplitudes=tuple(map(_bit_string, _several(self.amplitudes))),
            shots=_whole("shots", self.shots),
            seed=_optional_whole("the seed", self.seed),
            every_layers=_optional_whole("every_layers", self.every_layers),
            at_barriers=bool(self.at_barriers),
            stop_below_fidelity=_optional_float(self.stop_below_fidelity),
            start_bits=_bit_string(self.start_bits),
            exact_readout=bool(self.exact_readout),
        )
        truncation, ladder = self.truncation_and_ladder(max_bond)
        return JobDescription(
            circuit, truncation, request, optional_path(self.start_state), save_state, ladder=ladder
        )


class Declared(NamedTuple):
    """One field of `JobOptions`."""

    name: str
    default: object
    kind: Any
    help: Help

    @property
    def flag(self) -> str:
        return self.help.flag or "--" + self.name.replace("_", "-")


JOB_OPTIONS = [Declared(each.name, each.default, *get_args(each.type)) for each in fields(JobOptions)]


def optional_path(path: PathLike | None) -> Path | None:
    return None if path is None else Path(path)


def _several(given: object) -> tuple[Any, ...]:
    if given is None:
        return ()
    return tuple(given) if isinstance(given, Iterable) and not isinstance(given, str) else (given,)


def _bit_string(bits: Any) -> str:
    """From text or from an array. Anything else is passed on as text, for the request's check to refuse."""
    array = np.asarray(bits, object)
    is_array_of_bits = array.ndim == 1 and all(bit in (0, 1) for bit in array)
    return "".join(str(int(bit)) for bit in array) if is_array_of_bits else str(bits)


def _whole(what: str, value: Any) -> int:
    try:
        return operator.index(value)
    except TypeError:
        raise BadInput(f"{what} cannot be {value!r}.", "give a whole number.") from None


def _optional_whole(what: str, value: Any) -> int | None:
    return None if value is None else _whole(what, value)


def _optional_float(value: Any) -> float | None:
    return None if value is None else float(value)
