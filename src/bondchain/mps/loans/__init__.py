"""One gate on several machines, as pure steps whose requests and answers are bytes.

    rounds.py    at the gate's owner: the rounds of steps, from the plan to the new sites
    owner.py     what the owner keeps of the gate from round to round
    steps.py     at a lender, or at the owner: one step of one part
    parts.py     the parts of a gate, and what each of their steps costs
    slicing.py   into how many slices a large component is best cut
    checks.py    the owner's check of what has come back
    assembly.py  the new sites, as they are filled in
    parcels.py   requests and answers as bytes

A *part* is some of a gate's components, or a *slice* of a large one. A gate goes in *rounds*, in each of
which every part takes one *step*. Any machine can take any step, and the bits are always those of the whole
gate. The arithmetic is the whole gate's own (kernel/loan.c, kernel/script.c). Journal: journal/gate/loans.md.

It may import the rest of mps/, and system/.
"""

from bondchain.mps.loans.parcels import BadParcel, Parcel
from bondchain.mps.loans.rounds import LoanStep, Round, plan_gate
from bondchain.mps.loans.steps import Held, run_step

__all__ = ["BadParcel", "Held", "LoanStep", "Parcel", "Round", "plan_gate", "run_step"]
