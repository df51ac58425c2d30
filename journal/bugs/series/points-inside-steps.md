# A series was read in the middle of its steps

**How it showed.** `every_layers=3` on a chain in second order, or on a ladder, gave 0.474 for 0.770, even with barriers. An early stop read
the same wrong states. A noisy series could be read one channel late.

**Found by.** The outside review of b0c0a14.

**Cause.** Layers were counted through the whole circuit, so the last of a step took in gates of the next. All channels and measurements had
the same blank matrix, and so passed for each other.

**Fix.** `circuit/steps/` finds the steps first, from barriers or from a pattern that is repeated a whole number of times, and counts
layers within a step. Without either, only plain brickwork and a single pass along the chain are read. Also refused: a first layer that is
unlike those that repeat (singlets, or joined half steps), a kick that could belong to either step, and gates in the order that Qiskit's
passes leave.

**Test.** `tests/circuit/test_steps.py`, and the fuzz target `series`, whose oracle is a state vector of its own. On the old code 45 of its
first 500 cases have a point inside a step.

**Cost.** Some circuits without barriers that were read are now refused: those above, a point inside a step of three layers or more, and a
few of at most four qubits whose written order is also a transpiler's. A barrier after each step mends each.

**What the documents had offered.** We compiled 204 circuits without barriers, the examples among them, at five spacings and for an early stop. Of those 1,224 cases, the fix refused 218 that had run.
Of these, 108 were brickwork that leaves out gates or changes them, which the tutorial offers. They are read again (`_passes`; `test_brickwork_may_leave_out_gates`).
The other 110 stay refused: a point inside a sweep or inside the three layers of an odd ring, and steps after a GHZ state's chain of gates, whose layers were counted along with theirs.

**What failed.** A whole number of equal steps is not enough. Of 6,000 transpiled circuits on three or four qubits, 71 repeated one pattern
with a qubit lagging behind, and were read in another basis. Comparing the left-over gates at the end with the start of a step caught few of
them. The order itself gives a transpiler away.

**A second case.** Under a ramp no gate repeats, so an early stop went by shape alone, and took ZZ/2, XX, ZZ/2 for three steps. It now also
takes the period of the matrices' zeros, and that of the gates that recur within a step:
`test_a_ramp_of_second_order_stops_only_after_whole_steps_though_their_parts_have_one_shape`.

**A third case.** Where gates are left out, or ramped, no layer repeats exactly. So a layer of singlets before steps of odd and even bonds went unnoticed, as did a joined half step among gaps,
and every point was half a step off. An early stop fell after the XX part of a step of XX, YY and ZZ. Both now also go by what still repeats: each layer's set of matrices or of their zeros,
and the kicks (`_rough_layers`; the last five tests). It costs a refusal if the number of layers is odd and the first has nothing in common with the one that it should repeat.
Where nothing at all tells the layers apart, each still counts as a step, as the tutorial says.

**A fourth case.** If the first step of kicked brickwork lacked a layer, every second layer ended half a step, and the points fell between the kicks. Now, where
kicks follow only odd numbers of layers, they must be shown to lie inside the steps: the layers are even in number, and the two ends of the circuit hold no further kick
(`_has_kicks_out_of_step`). And a layer of `h` passed for a first kick by its shape alone, if no kick followed the last step, so that each point lacked its kick.
Shapes now decide only where the kicks change. Both are refused: `test_a_first_step_that_lacks_a_layer_does_not_shift_the_points` and the two tests after it.

**A fifth case.** Joined half steps still passed under a ramp or with random angles: 31 of 37 ramps were read half a step off. But on each pair every second layer is then
a, ba, cb, ..., z, whatever the angles, and that can be checked exactly (`circuit/steps/half_steps.py`; `test_joined_half_steps_are_not_taken_for_whole_ones_though_their_angles_change`).
Of 1,200 generated circuits with joined half steps, 18 are still read at every second layer. In each, gates had been struck from the joined layers of every bond, so it is no product formula of second order.
It is plain brickwork, and each point is the state after just the layers that it names.
The cost is a refusal of brickwork with an odd number of layers that fits the same equations: a pulse in the shape of a sine does, as did 22 of 600 circuits with a few angles
drawn at random, and none of 1,500 others. We first asked only whether both end layers were much weaker than their neighbours. That missed random angles, and could refuse any brickwork by chance.

**A sixth case.** Half steps may also be joined by adding their angles, or their Hamiltonians. If a pair's gates do not commute, that is not their product, and all 56 such circuits with changing angles were read half a step off.
The same equations are now also tried on the sums of the gates' generators: `test_half_steps_joined_by_adding_angles_of_gates_that_do_not_commute_are_no_whole_ones`.
It costs the refusal of the same pulses as before, now also where their gates do not commute.

**What no rule can tell.** Without kicks, or with one after every layer, brickwork that lacks its first layer is gate for gate a plain brickwork that begins on the other bonds.
Its points are the states after exactly the numbers of layers that they name, as the tutorial counts them.

**A needless refusal.** If each step ended with measurements, those of the last step were final and had been left out, so the end of the circuit no longer showed where a step ends.
They now count: `test_a_step_may_end_with_measurements_though_the_last_ones_are_final`. Such a circuit so gets a barrier after each step, as other dynamic ones do.

**Tried since.** 612 random product formulas, with ramps, disorder, kicks, and measurements and resets of an ancilla, against a state vector. All 409 that were read had each point at the end of a step.
All 132 with joined half steps were refused, and so were 71 for kicks that could belong to either step.
