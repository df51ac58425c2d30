"""Qiskit's BackendV2: circuits in, counts out."""

from collections import Counter
from collections.abc import Iterable
from functools import partial
from importlib.metadata import version
from typing import Any

from qiskit import QuantumCircuit
from qiskit.circuit import BoxOp, ForLoopOp, IfElseOp, Instruction, SwitchCaseOp, library
from qiskit.primitives.containers.sampler_pub import SamplerPub
from qiskit.providers import BackendV2, Options
from qiskit.result import Result as QiskitResult
from qiskit.result.models import ExperimentResult, ExperimentResultData
from qiskit.transpiler import Target

from bondchain.circuit.compiler import refusals_named
from bondchain.circuit.dynamic.noise import read_model
from bondchain.circuit.refusals import MAX_QUBITS
from bondchain.client import Client
from bondchain.errors import BadInput
from bondchain.frontend.options import ACCURACY, SPEED, START
from bondchain.frontend.state import State
from bondchain.mps.tensor import Array
from bondchain.primitives.jobs import QUALITY, Launcher, QiskitJob
from bondchain.primitives.sampler import DEFAULT_SHOTS, launcher_of_shots, packed, work_for_shots
from bondchain.qiskit_plugin import PLUGIN_NAME

# Beside the standard gates. The transpiler would unfold these into the fewest gates, however distant their
# qubits are. A PauliEvolutionGate must not be here: the transpiler would merge it by its matrix, which is the
# exact exponential and not its product formula.
_KEPT_WHOLE = {
    "mcphase": library.MCPhaseGate,
    "mcx": library.MCXGate,
    "qft": library.QFTGate,
    "state_preparation": library.StatePreparation,
    "state_preparation_dg": library.StatePreparation,  # Unfolded, it might not undo the gate above.
    "unitary": library.UnitaryGate,
}
_KEPT_IF_NOISY = {"diagonal": library.DiagonalGate, "multiplexer": library.UCGate, "pauli": library.PauliGate}
_NO_GATES = {"measure", "reset", "delay"}
_ALWAYS_KEPT = {
    "box": BoxOp,
    "for_loop": ForLoopOp,
    "if_else": IfElseOp,
    "switch_case": SwitchCaseOp,
    "initialize": library.Initialize,
    "kraus": Instruction,
    "quantum_channel": Instruction,
}
# Qiskit's standard options for hardware. With these values they ask for what a simulator does anyway,
_AS_ALWAYS_HERE = {
    "meas_level": (2, "give meas_level=2, for counts."),
    "init_qubits": (True, "leave it out. Here each shot begins in |0...0>."),
}
_OF_NO_EFFECT = "meas_return", "rep_delay", "rep_time", "use_measure_esp"  # and these then change no count.


class Backend(BackendV2):  # type: ignore[misc]
    """Counts from the truncated state. It runs circuits as they are written, so transpiling is optional.

    Its options can be given here, to `set_options`, or to `run` for one job: `shots`, `memory`,
    `seed_simulator`, `max_bond`, and the others of `bondchain.run` for accuracy, such as `cutoff`.
    The metadata of each circuit's result has `truncation_error`, `fidelity_estimate` and
    `fidelity_pessimistic`.
    """

    simulator = True  # Without this, IBM's runtime would hold circuits to the limits of its hardware.

    def __init__(
        self,
        max_bond: int | None = None,
        *,
        nodes: int | None = None,
        threads: int | None = None,
        server: str | None = None,
        token: str | None = None,
        progress: bool = False,
        **options: Any,
    ) -> None:
        """The named arguments are those of `bondchain.run`. All others are options of the backend."""
        about = "A matrix product state simulator"
        super().__init__(name="bondchain", description=about, backend_version=version("bondchain"))
        self._launcher_at = partial(
            launcher_of_shots, nodes=nodes, threads=threads, server=server, token=token, progress=progress
        )
        self._connect = partial(Client.from_environment, server=server, token=token)
        self._targets: dict[frozenset[str] | None, Target] = {}  # By their basis.
        self.set_options(max_bond=max_bond, **options)
        self._launcher(self.options)  # Making one checks the settings.

    def set_options(self, **options: Any) -> None:
        """Change these options for all later jobs."""
        if options.get("start_state") is not None:  # A name means the state that it has now.
            options["start_state"] = State.of(options["start_state"], self._connect)
        super().set_options(**_without_hardware_options(options))

    @classmethod
    def _default_options(cls) -> Options:
        others = {option.name: option.default for option in ACCURACY + START + SPEED}
        return Options(shots=DEFAULT_SHOTS, memory=False, seed_simulator=None, max_bond=None, **others)

    @property
    def target(self) -> Target:
        """What the transpiler is told.

        As Aer's, it has only the basis of the noise model, if there is one. Other gates get no noise.
        """
        if (basis := self._noisy_basis()) not in self._targets:
            self._targets[basis] = _target(basis)
        return self._targets[basis]

    def get_translation_stage_plugin(self) -> str:
        """Tells the transpiler that qubits do not begin in |0>, if the backend has a start."""
        if self.options.start_state is not None:
            return PLUGIN_NAME
        return (
            PLUGIN_NAME if self._launcher(self.options).template.request.start_bits.strip("0") else "default"
        )

    def get_scheduling_stage_plugin(self) -> str:
        """With a start, this refuses a `translation_method` that takes the qubits to begin in |0>."""
        return self.get_translation_stage_plugin()

    @property
    def num_qubits(self) -> int:
        """The target has no size, but some callers need a number. No circuit file may declare more."""
        return MAX_QUBITS

    @property
    def max_circuits(self) -> None:
        """None, which tells Qiskit not to split a list of circuits into several jobs."""
        return None

    def run(self, run_input: QuantumCircuit | Iterable[QuantumCircuit], **options: Any) -> QiskitJob:
        """All circuits together are one job. An option that is None keeps the backend's value."""
        given = _without_hardware_options({name: each for name, each in options.items() if each is not None})
        if unknown := given.keys() - self.options.keys():  # To ignore one could give a wrong answer.
            raise BadInput(f"the backend has no option {min(unknown)}.", f"use {', '.join(self.options)}.")
        chosen = {**self.options, **given}
        circuits = [run_input] if isinstance(run_input, QuantumCircuit) else list(run_input)
        if unbound := [circuit.name for circuit in circuits if circuit.num_parameters]:
            fix = "give them values with assign_parameters, or use the Sampler, which runs a sweep."
            raise BadInput(f"{unbound[0]} has unbound parameters.", fix)
        pubs = [SamplerPub(circuit, shots=chosen["shots"]) for circuit in circuits]
        launcher, as_experiment = self._launcher(chosen), partial(_experiment, memory=chosen["memory"])
        work = work_for_shots(launcher, pubs, chosen["seed_simulator"], as_experiment)
        return launcher.start(work, self._result, backend=self)

    def _launcher(self, options: Any) -> Launcher:
        others = {option.name: options[option.name] for option in ACCURACY + START + SPEED}
        return self._launcher_at(options["max_bond"], **others)

    def _noisy_basis(self) -> frozenset[str] | None:
        """None if the transpiler may use any gate. No guess at a lost basis is right for every model."""
        if (given := self.options.noise_model) is None:
            return None
        own = given.get("basis_gates") if isinstance(given, dict) else getattr(given, "basis_gates", None)
        if own is not None:
            return frozenset(own)
        with refusals_named(self.name):
            model = read_model(self._launcher(self.options).template.noise)
        if model.basis_gates is not None:
            return frozenset(model.basis_gates)
        if model.names <= _NO_GATES:
            return None
        raise BadInput(
            "a noise model that is only data has lost its basis, so transpiling could change the noise.",
            'give the NoiseModel itself, add its "basis_gates" to the data, or run the circuit untranspiled.',
        )

    def _result(self, experiments: list[ExperimentResult], job_id: str) -> QiskitResult:
        about = {"backend_name": self.name, "backend_version": self.backend_version, "job_id": job_id}
        return QiskitResult(**about, success=True, status="COMPLETED", results=experiments)


def _without_hardware_options(options: dict[str, Any]) -> dict[str, Any]:
    """Libraries such as qiskit-experiments pass these to any backend."""
    for name, (accepted, fix) in _AS_ALWAYS_HERE.items():
        if options.get(name, accepted) not in (accepted, None):
            raise BadInput(f"{name}={options[name]!r} needs hardware.", fix)
    return {name: each for name, each in options.items() if name not in (*_AS_ALWAYS_HERE, *_OF_NO_EFFECT)}


def _target(basis: frozenset[str] | None) -> Target:
    """Every standard gate, on any qubits, so that the transpiler has nothing to route and little to unfold.

    Our own compiler knows what a swap costs on a chain, and fuses gates anyway. With a basis, only its gates.
    """
    target, operations = Target(num_qubits=None), library.get_standard_gate_name_mapping() | _KEPT_WHOLE
    if basis is not None:
        wanted = basis | _NO_GATES
        operations = {name: each for name, each in (operations | _KEPT_IF_NOISY).items() if name in wanted}
    for name, operation in (operations | _ALWAYS_KEPT).items():
        target.add_instruction(operation, name=name)
    return target


def _experiment(pub: SamplerPub, bits: Array, metadata: dict[str, Any], memory: bool) -> ExperimentResult:
    """Qiskit keeps a shot as a hexadecimal number, and makes bit strings of it by the header."""
    circuit, data = pub.circuit, ExperimentResultData()
    if circuit.num_clbits:
        shots = [hex(int.from_bytes(shot.tobytes())) for shot in packed(bits).array]
        data = ExperimentResultData(counts=dict(Counter(shots)), memory=shots if memory else None)
    header = {
        "name": circuit.name,
        "metadata": circuit.metadata,
        "n_qubits": circuit.num_qubits,
        "memory_slots": circuit.num_clbits,
    }
    if [bit for register in circuit.cregs for bit in register] == circuit.clbits:  # Else they are one group.
        header["creg_sizes"] = [[register.name, register.size] for register in circuit.cregs]
    quality = {name: float(metadata[name]) for name in QUALITY}
    return ExperimentResult(
        len(bits), True, data, status="DONE", header=header, seed_simulator=metadata["seed"], metadata=quality
    )
