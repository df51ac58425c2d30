"""Takes a gate through its rounds, with each step in a place and a state that are drawn."""

import numpy as np
from msgspec.structs import replace

from bondchain.mps.loans import Round, plan_gate, run_step
from tests.mps.oracles import program_of


def as_program(gate, discarded=1.0):
    """A program of one gate, and its sites. A bond that has discarded much may go in single precision."""
    left, right, matrix = gate
    left, right = (replace(s, index=i, clock=0, layer=0, history=0) for i, s in enumerate((left, right)))
    return program_of(2, [(0, 0, matrix)]), left, replace(right, discarded=discarded)


def over_the_wire(parcel):
    return (np.concatenate(parcel),)


def lend(round_, step, held, threads=1):
    """Gives the answer, as the owner receives it, and what the lender then holds."""
    request = over_the_wire(round_.request(step.part, held is not None))
    answer, new_held = run_step(request, held, threads)
    answer = over_the_wire(answer)
    assert request[0].size <= (step.fresh_sent_bytes if held is None else step.sent_bytes)
    assert answer[0].size <= step.answer_bytes
    return answer, new_held


def finish(round_, rng=None, held=None):
    """Gives the new sites or None, and each round's count of steps. With no `rng`, all is lent and held."""
    held, step_counts = held or {}, []
    while isinstance(round_, Round):
        steps = [step for step in round_.steps if step.part in round_.missing]
        step_counts.append(len(round_.steps))
        for step in rng.permutation(np.array(steps, object)) if rng else steps:
            threads = int(rng.integers(1, 4)) if rng else 1
            own = held.pop(step.part, None)
            if rng and rng.random() < 0.25:
                own = None
            if rng and rng.random() < 0.3:
                held[step.part] = round_.run_here(step.part, own, threads)
            else:
                answer, held[step.part] = lend(round_, step, own, threads)
                round_.accept(step.part, answer)
        round_ = round_.proceed(1)
    return round_, step_counts


def lent(gate, truncation, machine_count, rng=None, discarded=1.0):
    return finish(plan_gate(*as_program(gate, discarded), truncation, 1, machine_count), rng)
