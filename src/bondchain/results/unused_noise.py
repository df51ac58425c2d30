"""What a user is told of a noise model that leaves a circuit's gates without noise.

A model names gates, so a circuit that was not transpiled to its basis runs as if it had none. Where that is
so for every circuit of a job, and each has gates on several qubits, it is a mistake, and the job is refused.
Any other such circuit may be meant to be ideal, as one for calibration is. It runs, and its result warns.
So does a stage `after` another, which must be given the earlier stage's model, and a job that is stored.

A model that meets some gates may be meant to miss others: a device's leaves turns about Z ideal, and many
have errors only for gates on two qubits. So a result warns only if a gate that has no label is unknown to the
model, and some other gate on one qubit, or likewise on several, has had an error.
"""

from bondchain.errors import BadInput
from bondchain.mps.program import UnusedNoise

WARNING = (
    "No gate of this circuit has an error in the noise model, so all its gates were ideal. Readout errors "
    "act only on its measurements. If its gates should have noise, transpile it to the model's basis."
)
OF_SOME_GATES = (
    "The noise model has errors for some gates of this circuit, but does not name others of their width, so "
    "those were ideal. If they should have noise, transpile the circuit to the model's basis. If not, give "
    "them a label."
)


def warnings_of(unused: UnusedNoise | None) -> list[str]:
    return [OF_SOME_GATES if unused is UnusedNoise.PARTLY else WARNING] * bool(unused)


def model_misses_all_gates() -> BadInput:
    return BadInput(
        "the noise model has errors for gates, but for none of the circuit's, so all would be ideal.",
        "transpile the circuit to the model's basis, or add errors by the names of its gates and on their "
        "qubits. If the gates are meant to be ideal, leave their errors out of the model, or give no model.",
    )
