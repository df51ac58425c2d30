"""The transpiler's stages for a backend that has a start state.

pyproject.toml registers them. Qiskit loads this for every `transpile`, so it imports nothing of bondchain.
"""

from qiskit.transpiler import PassManager, PassManagerConfig, TranspilerError
from qiskit.transpiler.preset_passmanagers.builtin_plugins import (
    DefaultSchedulingPassManager,
    DefaultTranslationPassManager,
)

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


class RefuseOtherTranslations(DefaultSchedulingPassManager):  # type: ignore[misc]
    """Qiskit's own scheduling stage, which a backend still names if its user has replaced the one above.

    It is built too late to tell the other stages of the start.
    """

    def pass_manager(
        self, pass_manager_config: PassManagerConfig, optimization_level: int | None = None
    ) -> PassManager:
        if (
            pass_manager_config.translation_method != PLUGIN_NAME
            and pass_manager_config.qubits_initially_zero
        ):
            raise TranspilerError(
                "This backend has a start, but with a translation_method Qiskit takes idle qubits for "
                "ancillas in |0>. Give qubits_initially_zero=False, or no translation_method."
            )
        return super().pass_manager(pass_manager_config, optimization_level)
