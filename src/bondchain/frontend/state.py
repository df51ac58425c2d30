"""`bondchain.State`: a matrix product state that a person holds, in memory, in a folder or on a cluster.

The arithmetic is in reference/. A state in a folder or on a cluster is loaded only if its tensors are asked
for, so a job can start from one that would not fit on this host.
"""

import os
import tempfile
import warnings
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager, suppress
from functools import cached_property
from numbers import Integral
from pathlib import Path
from typing import Any

import numpy as np
from msgspec.structs import astuple, replace

from bondchain.circuit.refusals import MAX_QUBITS
from bondchain.client import Client
from bondchain.client.calls import Address
from bondchain.errors import BadInput
from bondchain.mps.program import Header, is_order
from bondchain.mps.site import Site, zero_site
from bondchain.mps.tensor import Array, BlockTensor
from bondchain.reference import editing, export, importing
from bondchain.reference import state as saved
from bondchain.results.following import End
from bondchain.results.layouts import laid_out_warnings
from bondchain.results.result import Result

RUN_PREFIX = "run:"  # With a run's id, it names the state that the run has kept on its cluster.

Connect = Callable[[], Client]


class State:
    """A matrix product state, with its global phase and any conserved charges. It never changes.

    Make one with `from_arrays`, `from_tenpy`, `from_quimb`, `from_aer` or `load`, or take `Result.state` of
    a run with `keep_state=True`. Start a run from it with `start_state=`. See docs/states.md.
    """

    name = ""  # Its folder, or a name like "run:r12", by which a command can start from it. Empty in memory.

    def __init__(self, sites: Sequence[Site], label: saved.StateLabel = saved.NO_LABEL) -> None:
        """For our own use. The sites are in the user's basis, and near enough to canonical form."""
        if not isinstance(sites, Sequence) or not all(isinstance(site, Site) for site in sites):
            raise BadInput(
                "a State is not made by calling its class.",
                "use `State.from_arrays`, `from_tenpy`, `from_quimb`, `from_aer` or `load`.",
            )
        spare = [zero_site(1)] if len(sites) == 1 else []
        self.sites = tuple(map(saved.with_fresh_clocks, [*sites, *spare]))
        self.label = label._replace(is_one_qubit=True) if spare else label

    def __setstate__(self, fields: dict[str, Any]) -> None:
        vars(self).update(fields)
        vars(self).pop("survey", None)  # That of an earlier release may lack a field, so it is made again.
        if "sites" in fields:
            self.sites = tuple(map(_unpickled, fields["sites"]))

    def _without_token(self) -> "State":
        """For the pickle of a result, which people pass on."""
        return self

    # Coming in.

    @staticmethod
    def from_arrays(tensors: Any) -> "State":
        """From B[left, 2, right] for qubits 0, 1, ..., in any gauge and with any norm."""
        return (
            State.from_aer(tensors)
            if importing.is_of_aer(tensors)
            else State(importing.sites_of_arrays(tensors))
        )

    @staticmethod
    def from_tenpy(state: Any) -> "State":
        """From a finite `MPS` whose sites have two states. Spin up is |0>, and so is an empty site."""
        return State(importing.sites_of_tenpy(state))

    @staticmethod
    def from_quimb(state: Any) -> "State":
        """From an open `MatrixProductState`."""
        return State(importing.sites_of_quimb(state))

    @staticmethod
    def from_aer(state: Any) -> "State":
        """From what Aer's `save_matrix_product_state` puts into a result's data."""
        return State(importing.sites_of_aer(state))

    @staticmethod
    def load(folder: str | os.PathLike[str]) -> "State":
        """Read all of a folder that `save` or a run has written."""
        there = SavedState(_as_path(folder))
        return State(there.sites, there.label)

    @staticmethod
    def of(given: Any, connect: Connect = Client.from_environment) -> "State":
        """From any of those forms, from a result that has kept its state, or from a name like "run:r12"."""
        state = state_named(given, connect)
        if isinstance(state, KeptState):
            with suppress(BadInput):  # Its run may not be done yet. Then its first use decides which it is.
                _ = state.result
        return state

    # What it is.

    @property
    def order(self) -> tuple[int, ...]:
        """The qubit on each site of the chain. Empty: qubit i is on site i."""
        return self.label.order

    @property
    def bond_dimensions(self) -> list[int]:
        """One for each bond. Bond i joins sites i and i+1."""
        return [] if self.label.is_one_qubit else self._bonds()

    @property
    def qubit_count(self) -> int:
        """How many qubits it has."""
        return len(self.bond_dimensions) + 1

    @property
    def lacks_phase(self) -> bool:
        """Whether it comes from a trajectory, whose global phase means nothing."""
        return self.label.lacks_phase or any(site.surprise for site in self.sites)

    def _bonds(self) -> list[int]:
        return [len(site.schmidt) for site in self.sites[1:]]

    def read(self, observables: Any = None, **options: Any) -> Result:
        """Its own values, as a run with no gates and `exact_readout` reads them.

        The arguments are those of `bondchain.run`.
        """
        from qiskit import QuantumCircuit

        from bondchain.frontend.run import run

        needs_given_order = options.get("entropies") or options.get("keep_order")
        start = self.in_order() if self.order and (needs_given_order or "spectra" in options) else self
        cap = max([2, *start.bond_dimensions])  # Error bars need a smaller cap beside it.
        exact: dict[str, Any] = {
            "max_bond": cap,
            "cutoff": editing.EXACT.cutoff,
            "precision": "double",
            "exact_readout": True,
            "progress": False,
        }
        circuit = QuantumCircuit(self.qubit_count, name="no gates")
        result = run(circuit, observables=observables, start_state=start, **exact | options)
        for warning in laid_out_warnings(self.label.final_layout):
            result.warnings.append(warning)
            warnings.warn(warning, stacklevel=2)
        return result

    def __repr__(self) -> str:
        if self.name:
            return f"<State {self.name}>"
        return (
            f"<State of {self.qubit_count} qubits, with bonds up to {max(self.bond_dimensions, default=1)}>"
        )

    # Other states from it.

    def add_qubits(self, count: int = 1, at: int | None = None) -> "State":
        """With so many more qubits in |0>, numbered from `at`, or else last. Later qubits move up."""
        at = self.qubit_count if at is None else at
        if not (isinstance(count, Integral) and 0 <= count <= MAX_QUBITS - self.qubit_count):
            raise BadInput(f"cannot add {count!r} qubits.", f"give 0 to {MAX_QUBITS - self.qubit_count:,}.")
        if not (isinstance(at, Integral) and 0 <= at <= self.qubit_count):
            raise BadInput(f"cannot add qubits at {at!r}.", f"give 0 to {self.qubit_count}.")
        old = list(self.order or range(self.qubit_count))
        place = old.index(at) if at < len(old) else at
        order = [qubit + int(count) * (qubit >= int(at)) for qubit in old]
        order[place:place] = range(at, at + count)
        layout = self.label.final_layout
        layout = layout and tuple(qubit + int(count) * (qubit >= int(at)) for qubit in layout)
        of_no_run = self.label._replace(made_by="", end=None, past="", final_layout=layout)
        return _in_memory(editing.with_zero_sites(self._own_sites(), count, place), order, of_no_run)

    def in_order(self, order: Sequence[int] = ()) -> "State":
        """The same state with this qubit on each site, by exact swaps. By default qubit i goes to site i."""
        order = tuple(order)
        if not is_order(order, self.qubit_count):
            raise BadInput("the order does not have each qubit of the state once.")
        return _in_memory(editing.reordered(self._own_sites(), self.order, order), order, self.label)

    # Going out.

    def to_arrays(self) -> list[Array]:
        """B[left, 2, right] for qubits 0, 1, ... Their product is the state, with the norm 1."""
        return export.as_arrays(self.in_order()._own_sites())

    def to_quimb(self) -> Any:
        """A `quimb.tensor.MatrixProductState` of those arrays."""
        return export.as_quimb(self.in_order()._own_sites())

    def to_tenpy(self, sites: Any = None) -> Any:
        """A `tenpy.networks.mps.MPS` in canonical form. |0> is spin up, so Z is "Sigmaz".

        Its spins conserve Sz, or else parity, if the state's blocks do. For any other charges, or none, give
        TeNPy's `sites`, such as those of your model.
        """
        return export.as_tenpy(self.in_order()._own_sites(), sites)

    def save(self, folder: str | os.PathLike[str]) -> None:
        """Write it to a new folder, which appears whole or not at all."""
        saved.save_state(_as_path(folder), self._stream(), self.label)

    def _own_sites(self) -> Sequence[Site]:
        """Without the spare site of a lone qubit, which may hold some of the global phase."""
        if self.qubit_count > 1:
            return self.sites
        first, spare = self.sites
        return [
            Site(0, BlockTensor.from_dense(first.tensor.dense() @ spare.tensor.dense()[:, 0]), first.schmidt)
        ]

    def _stream(self) -> Iterator[Site]:
        return iter(self.sites)

    # For a job that starts from it.

    @cached_property
    def survey(self) -> saved.StateSurvey:
        return saved.StateSurvey.of(map(saved.SiteFacts.of, self.sites), self.label)

    def check_suits(self, header: Header) -> None:
        """Raises BadInput unless the program can start from it."""
        self.survey.check_suits(header, self.name or "the start state")

    def start_sites(self, header: Header) -> list[Site]:
        return saved.in_start_bases(self.sites, header)

    @contextmanager
    def as_folder(self) -> Iterator[Path]:
        """From which to send it to a cluster."""
        with tempfile.TemporaryDirectory(prefix="bondchain-") as scratch:
            saved.write_shards(Path(scratch), self._stream(), self.label)
            yield Path(scratch)


class SavedState(State):
    """One in a folder. It may have come from anywhere, so it is checked whenever it is read."""

    def __init__(self, folder: Path, result: Result | None = None) -> None:
        """It must be that of the `result`, if one is given. In any case it stays what the folder now has."""
        self._folder, self.name, self._result = folder.absolute(), str(folder), result
        with suppress(BadInput):  # If nothing is there yet, its first use decides which it is.
            _ = self._checksums

    @cached_property
    def _checksums(self) -> object:
        checksums = saved.checksums_of(self._folder)
        if self._result and not saved.label_of(self._folder).is_of(self._result):
            raise self._replaced()
        return checksums

    def _replaced(self) -> BadInput:
        which = "of this result" if self._result else "that it held when it was named"
        return BadInput(f"{self.name} no longer holds the state {which}.", "say where that is now.")

    def _check_is_unchanged(self) -> None:
        if self._checksums != saved.checksums_of(self._folder):
            raise self._replaced()

    @contextmanager
    def as_folder(self) -> Iterator[Path]:
        self._check_is_unchanged()
        yield self._folder
        self._check_is_unchanged()

    @cached_property
    def sites(self) -> tuple[Site, ...]:  # type: ignore[override]
        with self.as_folder() as folder:
            return tuple(saved.load_state(folder))

    @cached_property
    def label(self) -> saved.StateLabel:  # type: ignore[override]
        with self.as_folder() as folder:
            return saved.label_of(folder)

    @cached_property
    def survey(self) -> saved.StateSurvey:
        with self.as_folder() as folder:
            sites = (site for shard in saved.stream_state(folder) for site in shard)
            return saved.StateSurvey.of(list(map(saved.SiteFacts.of, sites)), self.label)

    def _bonds(self) -> list[int]:
        return list(self.survey.bond_dimensions)

    def check_suits(self, header: Header) -> None:
        super().check_suits(header)
        if header.is_dynamic:  # Its draws need more of the Schmidt values, so each site is checked again.
            with self.as_folder() as folder:
                for _ in saved.stream_state(folder, header):
                    pass

    def start_sites(self, header: Header) -> list[Site]:
        with self.as_folder() as folder:
            return saved.load_state(folder, header)


class KeptState(State):
    """One that a run has kept on its cluster. A job on that cluster takes it from there.

    The run's name only says where to look. Once its `result` is known, the state is that result's or none.
    """

    def __init__(self, run: str, connect: Connect, result: Result | None = None) -> None:
        self.run, self._connect, self._result = run.removeprefix(RUN_PREFIX), connect, result
        self.name = RUN_PREFIX + self.run

    def __getstate__(self) -> dict[str, Any]:
        """A pickle says where the state is, and connects when it is used."""
        where = self._connect if isinstance(self._connect, Address) else self.client.address
        return {name: each for name, each in vars(self).items() if name != "client"} | {"_connect": where}

    def _without_token(self) -> State:
        fields, other = self.__getstate__(), object.__new__(type(self))
        vars(other).update(fields, _connect=Address(fields["_connect"].server))
        return other

    @cached_property
    def client(self) -> Client:
        return self._connect()

    @property
    def result(self) -> Result:
        self._result = self._result or self.client.result(self.run)
        return self._result

    @property
    def end_digest(self) -> str:
        """By this a cluster knows which state is meant. Empty as long as that is whichever the run keeps."""
        return End.of(self._result).digest if self._result else ""

    @cached_property
    def order(self) -> tuple[int, ...]:
        """No extension changes it, so to ask for it does not decide which state is meant."""
        return (self._result or self.client.result(self.run)).qubit_order

    @cached_property
    def sites(self) -> tuple[Site, ...]:  # type: ignore[override]
        return tuple(sorted(map(saved.with_fresh_clocks, self._stream()), key=lambda site: site.index))

    @cached_property
    def label(self) -> saved.StateLabel:  # type: ignore[override]
        return saved.StateLabel.of(self.result)

    @cached_property
    def survey(self) -> saved.StateSurvey:
        return self.client.survey(self.run, self.result)

    def _bonds(self) -> list[int]:
        return list(self.result.plain_bond_dimensions)

    def _stream(self) -> Iterator[Site]:
        return iter(self.sites) if "sites" in vars(self) else self.client.state(self.run, self.result)


def state_named(given: Any, connect: Connect) -> State:
    """As `State.of`, but it asks no cluster yet: a submission is repeated whatever has become of the run."""
    if isinstance(given, State):
        return given
    if isinstance(given, Result):
        return _state_of_result(given, connect)
    if names_a_run(given):
        return KeptState(os.fspath(given), connect)
    if isinstance(given, str | os.PathLike):
        return SavedState(Path(given))
    if importing.is_instance(given, "tenpy", "MPS"):
        return State.from_tenpy(given)
    if importing.is_instance(given, "quimb", "MatrixProductState"):
        return State.from_quimb(given)
    if isinstance(given, list | tuple | np.ndarray) and np.iterable(given):
        if any(isinstance(each, State | Result | str | os.PathLike) for each in given):
            raise BadInput("a job starts from one state, and this is a list of them.", "run one for each.")
        return State.from_arrays(given)
    raise BadInput(
        f"a {type(given).__name__} is not a matrix product state.",
        "give a `bondchain.State`, the folder of a saved one, or a result that has kept its own.",
    )


def renumbered(state: State, numbers: Sequence[int]) -> State:
    """Its qubit i is now called numbers[i]. No site moves."""
    order = [numbers[qubit] for qubit in state.order or range(state.qubit_count)]
    return _in_memory(state._own_sites(), order, state.label)


def _unpickled(site: Site) -> Site:
    """A pickle has a site's fields by position. Up to release 0.3, the last two came two places earlier."""
    if not isinstance(astuple(site)[-4], tuple):
        return site
    return replace(site, bond_gates=0.0, cuts=b"", bits=site.bond_gates, counts=site.cuts)


def _in_memory(sites: Sequence[Site], order: Sequence[int], label: saved.StateLabel) -> State:
    is_as_given = list(order) == list(range(len(order)))
    order = () if is_as_given else tuple(map(int, order))
    return State(sites, label._replace(order=order, is_one_qubit=False))


def names_a_run(given: object) -> bool:
    return (
        isinstance(given, str | os.PathLike)
        and str(given).startswith(RUN_PREFIX)
        and not Path(given).exists()
    )


def _state_of_result(result: Result, connect: Connect) -> State:
    """A result that was read from a file holds no state, but may say where that was left."""
    End.of(result)  # This refuses a partial result.
    name = result.origin.final_state
    if result.has_state or not name:
        state: State = result.state
        if result.step and not (result.step_distance or state.name):  # Its release left out the steps' error.
            error = max(state.label.compiler_error, saved.StateLabel.of(result).compiler_error)
            return State(state.sites, state.label._replace(compiler_error=error))
        return state
    if name.startswith(RUN_PREFIX):
        return KeptState(name, connect, result)
    return SavedState(Path(name), result)


def _as_path(folder: Any) -> Path:
    if not isinstance(folder, str | os.PathLike):
        raise BadInput(f"a {type(folder).__name__} is not the path of a folder.")
    return Path(folder)
