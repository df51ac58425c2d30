"""What a user is told of a noise model that leaves a circuit's gates without noise.

A model names gates, so a circuit that was not transpiled to its basis runs as if it had none. Where that is
so for every circuit of a job, and each has gates on several qubits, it is a mistake, and the job is refused.
Any other such circuit may be meant to be ideal, as one for calibration is. It runs, and its result warns.
So does a stage `after` another, which must be given the earlier stage's model, and a job that is stored.
"""

from bondchain.errors import BadInput

WARNING = (
    "No gate of this circuit has an error in the noise model, so all its gates were ideal. Readout errors "
    "act only on its measurements. If its gates should have noise, transpile it to the model's basis."
)


def model_misses_all_gates() -> BadInput:
    return BadInput(
        "the noise model has errors for gates, but for none of the circuit's, so all would be ideal.",
        "transpile the circuit to the model's basis, or add errors by the names of its gates and on their "
        "qubits. If the gates are meant to be ideal, leave their errors out of the model, or give no model.",
    )
