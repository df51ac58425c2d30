# A gradient ran another circuit than a run

**Fixed.** Found by models: in a review of the design, and in research jobs with gradients.

**How it showed.** A Trotter step and its annotated inverse gave the value 0.146 for 1. An inverted, controlled `cu` gave -0.078 for -0.415.
After a gradient of a controlled `GlobalPhaseGate` and an `assign_parameters`, the next gradient kept the first angle. `EstimatorGradient` put its start on other qubits than the `Estimator`, for a transpiled circuit.

**Cause.** The gradient had Qiskit apply modifiers, since ours took only numbers. Qiskit's inverse of an evolution only negates the time, its inverse of that controlled gate is wrong, and `control` leaves a definition in the user's gate.
`EstimatorGradient` passed its start on as given.

**Fix.** `gates/free_modifiers.py` passes modifiers on to a definition's parts, as a run does, with the same `as_standard` and `parts_of`. They all commute, so any list of them is one power and one set of controls.
`EstimatorGradient` gets its job from the Estimator's `Launcher`. It also takes one flat point now, which ended in a `TypeError`.

**Cost.** None in format. `EstimatorGradient` no longer warns of a layout, which it follows.

**Tests.** `tests/circuit/readers/test_slopes.py` holds drawn gates with modifiers against runs and their differences, also on the oldest Qiskit. `test_the_estimators_gradient_starts_where_the_estimator_does` in `tests/gradients/test_gradient.py`.
