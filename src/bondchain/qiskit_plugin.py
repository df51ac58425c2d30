"""The transpiler's translation stage for a backend that has a start state.

pyproject.toml registers it. Qiskit loads it for every `transpile`, so it imports nothing of bondchain.
"""

from qiskit.transpiler import PassManager, PassManagerConfig, TranspilerError
from qiskit.transpiler.preset_passmanagers.builtin_plugins import DefaultTranslationPassManager

PLUGIN_NAME = "bondchain_any_start"


class FromAnyStart(DefaultTranslationPassManager):  # type: ignore[misc]
    """Qiskit's own stage, except that no idle qubit is taken for an ancilla in |0>.

    A backend has no other way to say that. The stages share one configuration, and the others that lower
    gates are built after this one, except at level 3.
    """

    def pass_manager(
        self, pass_manager_config: PassManagerConfig, optimization_level: int | None = None
    ) -> PassManager:
        if optimization_level == 3 and pass_manager_config.qubits_initially_zero:
            raise TranspilerError(
                "This backend has a start, but at optimization_level=3 Qiskit takes idle qubits for ancillas "
                "in |0>. Give qubits_initially_zero=False, or a lower level."
            )
        pass_manager_config.qubits_initially_zero = False
        return super().pass_manager(pass_manager_config, optimization_level)
