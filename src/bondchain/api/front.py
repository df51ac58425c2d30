"""`bondchain.run` and `bondchain.load`."""

import operator
import os
import warnings
from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import TYPE_CHECKING, Any

import msgspec
from msgspec.structs import replace

from bondchain.api.execution import Execution
from bondchain.api.host import Host
from bondchain.api.job import Job
from bondchain.api.operators import observable_texts
from bondchain.api.progress import Display
from bondchain.client import Client
from bondchain.errors import BadInput
from bondchain.mps.error_bars import ladder_with_error_bars
from bondchain.mps.gate import Truncation
from bondchain.mps.ladder import choose_ladder
from bondchain.mps.request import Request
from bondchain.mps.result import Origin, Result, Series

if TYPE_CHECKING:
    from qiskit import QuantumCircuit

__all__ = ["Place", "Result", "Series", "load", "run"]

PathLike = str | os.PathLike[str]


def run(
    circuit: "QuantumCircuit | PathLike",
    max_bond: int | Iterable[int],
    observables: Any = None,
    *,
    cutoff: float = 1e-14,
    precision: str = "auto",
    update: str = "auto",
    error_bars: bool = False,
    tolerance: float | None = None,
    correlations: str | Iterable[str] = (),
    entropies: bool = False,
    spectra: int | Iterable[int] = (),
    amplitudes: str | Iterable[str] = (),
    shots: int = 0,
    seed: int | None = None,
    every_layers: int | None = None,
    at_barriers: bool = False,
    on_series: Callable[[Series], object] | None = None,
    stop_below_fidelity: float | None = None,
    exact_readout: bool = False,
    start_bits: str = "",
    start_state: PathLike | None = None,
    save_state: PathLike | None = None,
    nodes: int | None = None,
    threads: int | None = None,
    dir: PathLike | None = None,
    server: str | None = None,
    token: str | None = None,
    progress: bool = True,
) -> Result:
    """Run a circuit and wait for its result. Bad input raises `BadInput` before any gate is applied.

    Character i of a bit string is qubit i, which is the reverse of Qiskit's order. Bond i joins qubits i
    and i+1.

    Args:
        circuit: A Qiskit circuit, or the path of an OpenQASM 2, OpenQASM 3 or QPY file.
        max_bond: The bond cap. Several make a ladder, which gives error bars: see `Result.ladder`.
        observables: A string such as "X10 Y11" or "0.5 Z0 Z1 - X3", a `Pauli` or a `SparsePauliOp`; a list
            of them; or a dictionary that names them. By default, Z on every qubit.
        cutoff: The share of the squared weight that each gate may discard.
        precision: With "auto", gates use single precision where the cap discards far more than that blurs.
            With "double", none does.
        update: With "auto", a weak gate may start from its bond's old basis, which is quicker. With "full",
            every gate decomposes its pair anew.
        error_bars: Also run half the cap, for `Result.error_bars`. See docs/accuracy.md.
        tolerance: Raise the cap, up to `max_bond`, until every error bar is below this. See
            `Result.tolerance_met`.
        correlations: Two-point tables: "ZZ" for all qubits, or "XY 0-9 20 30" for some.
        entropies: Read the entanglement entropy of every bond.
        spectra: Bonds whose Schmidt values are wanted.
        amplitudes: Bit strings whose amplitudes are wanted.
        shots: How many samples of all qubits to draw at the end. If the circuit has classical bits,
            `Result.outcomes` counts what its measurements leave in them, in Qiskit's order.
        seed: The same seed draws the same samples, wherever the run takes place. By default each run
            gets a new one, which `Result.seed` reports.
        every_layers: Also read everything but samples every so many layers of two-qubit gates, into
            `Result.series`.
        at_barriers: The same, at each of the circuit's barriers.
        on_series: Called with the series so far whenever it has grown. In a ladder, the largest cap's.
        stop_below_fidelity: End the run and read the state once the pessimistic fidelity is seen below this.
        exact_readout: Sweep the whole chain in turn. By default its stretches are read at once, to far
            within the truncation error: see `Result.readout_mismatch`.
        start_bits: Start from this bit string, rather than from all zeros.
        start_state: Start from a folder that `save_state` wrote.
        save_state: Write the final state to this new folder.
        nodes: Node processes on this host. By default one, or none if the circuit is tiny.
        threads: Worker threads in each of them. By default one if `nodes` is given, or else one a core.
        dir: Keep the run in this folder on this host. The same call then resumes it.
        server: A shared cluster's URLs, comma-separated. By default BONDCHAIN_SERVER, if that is set and
            none of `nodes`, `threads` and `dir` is.
        token: For the server. By default BONDCHAIN_TOKEN.
        progress: Show progress, on stderr or in the notebook.
    """
    if isinstance(circuit, str) and circuit.rstrip().endswith(";"):
        raise BadInput("the circuit is text, not a path.", "save it to a file, or pass qasm2.loads(text).")
    source = Path(circuit) if isinstance(circuit, str | os.PathLike) else circuit
    if not isinstance(source, Path) and not hasattr(source, "qubits"):
        raise BadInput(f"a {type(source).__name__} is not a circuit.", "give a QuantumCircuit or a path.")
    request = Request(
        observables=observable_texts(observables, getattr(source, "num_qubits", None)),
        correlations=tuple(map(str, _several(correlations))),
        entropies=bool(entropies),
        spectra=tuple(whole_number("a bond", bond) for bond in _several(spectra)),
        amplitudes=tuple(map(str, _several(amplitudes))),
        shots=whole_number("shots", shots),
        seed=None if seed is None else whole_number("the seed", seed),
        every_layers=None if every_layers is None else whole_number("every_layers", every_layers),
        at_barriers=bool(at_barriers),
        stop_below_fidelity=None if stop_below_fidelity is None else float(stop_below_fidelity),
        start_bits=str(start_bits),
        exact_readout=bool(exact_readout),
    )
    if on_series and not request.wants_series:
        raise BadInput("on_series would never be called.", "also give every_layers or at_barriers.")
    caps = bond_caps(max_bond)
    truncation = Truncation(max(caps, default=0), float(cutoff), str(precision), str(update))
    ladder = choose_ladder(caps, error_bars, None if tolerance is None else float(tolerance))
    job = Job(source, truncation, request, _path(start_state), _path(save_state), ladder=ladder)
    place = Place.choose(Host(nodes, threads, folder=_path(dir)), server, token)

    def on_points(so_far: Result) -> None:
        if on_series and so_far.series:
            on_series(so_far.series)

    with Display(quiet=not progress) as display:
        (result,) = place.run(Execution([job], display, on_points=on_points if on_series else None))
    for warning in result.warnings:
        warnings.warn(warning, stacklevel=2)
    return result


def load(path: PathLike) -> Result:
    """Read the JSON that `--out` or `Result.save` wrote."""
    try:
        return msgspec.json.decode(Path(path).read_bytes(), type=Result)
    except (OSError, msgspec.DecodeError) as error:
        problem = error.strerror if isinstance(error, OSError) else error
        raise BadInput(f"{path}: cannot read a result: {problem}.", "give a file that --out wrote.") from None


def with_history(client: Client, run: str, result: Result) -> Result:
    """A cluster's result, with the run's name and timeline, which a report needs."""
    return result.with_origin(Origin(client.status(run).name), client.timeline(run))


def as_ladder(rungs: Sequence[Result]) -> Result:
    """Separate runs side by side: the largest cap's result, with all of them in its ladder."""
    if len(rungs) == 1:
        return replace(rungs[0], probes=[])
    if len({(rung.program_digest, replace(rung.settings.request, probes=False)) for rung in rungs}) > 1:
        raise BadInput(
            "these runs are not the rungs of one ladder: their circuits or observables differ.",
            "name one run at a time.",
        )
    if not all(rung.observables for rung in rungs):
        raise BadInput("a rung of this ladder has read nothing yet.", "wait, or name one run at a time.")
    rungs = ladder_with_error_bars(rungs)
    return replace(rungs[-1], ladder=tuple(replace(rung, timeline=()) for rung in rungs))


@dataclass(frozen=True)
class Place:
    """Where jobs run: on a shared cluster if there is a client, and otherwise on this host."""

    host: Host
    client: Client | None

    @classmethod
    def choose(cls, host: Host, server: str | None, token: str | None) -> "Place":
        if server and host != Host():
            raise BadInput("nodes, threads and dir are for this host, but a server is named.", "drop either.")
        if host == Host() and (server or os.environ.get("BONDCHAIN_SERVER")):
            return cls(host, Client.from_environment(server=server, token=token))
        return cls(host, None)

    def run(self, execution: Execution, keep: bool = True) -> list[Result]:
        return execution.on_server(self.client, keep) if self.client else execution.on_this_host(self.host)


def bond_caps(max_bond: int | Iterable[int]) -> list[int]:
    return [whole_number("the bond cap", cap) for cap in _several(max_bond)]


def whole_number(what: str, value: Any) -> int:
    """NumPy's integers are welcome, but go no further."""
    try:
        return operator.index(value)
    except TypeError:
        raise BadInput(f"{what} cannot be {value!r}.", "give a whole number.") from None


def _several(given: object) -> tuple[object, ...]:
    return tuple(given) if isinstance(given, Iterable) and not isinstance(given, str) else (given,)


def _path(path: PathLike | None) -> Path | None:
    return None if path is None else Path(path)
