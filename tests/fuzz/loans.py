"""Gates in parts (mps/loans/), against the whole gate."""

from contextlib import suppress
from random import Random

import msgspec
import numpy as np
from msgspec.structs import replace

from bondchain.mps.gate import PRECISIONS, RULES, Truncation, advance
from bondchain.mps.loans import BadParcel, Round, plan_gate, run_step
from bondchain.mps.loans.parcels import pack, unpack
from bondchain.mps.site import Site
from bondchain.mps.tensor import BlockTensor, Pattern
from bondchain.system.claims import granting
from tests.mps.loans.lent import as_program, finish, lent
from tests.mps.pairs import bits, knob_set_to, noise, sites_of, with_spectrum
from tests.mps.symmetries import charged_gate, graded_gate
from tests.mps.test_gate import SPECTRA

LENDERS_BYTES = 2**28


def _any_blocks(rng, generator, largest):
    """Blocks and zeros of the gate that follow no charge."""
    bonds = [tuple(rng.randint(1, largest) for _ in range(rng.randint(1, 6))) for _ in range(3)]
    sites = []
    for index, (left, right) in enumerate([bonds[:2], bonds[1:]]):
        places = {
            (rng.randrange(len(left)), rng.randrange(2), rng.randrange(len(right))) for _ in left + right
        }
        pattern = Pattern(left, right, tuple(sorted(places)))
        tensor = BlockTensor.from_table(
            pattern.table(), noise(generator, pattern.entry_count) / sum(right) ** 0.5
        )
        sites.append(Site(index, tensor, np.concatenate([0.97 ** np.arange(size) for size in left]) / 4))
    return *sites, noise(generator, 4, 4) * (
        generator.permutation(np.eye(4)) + (generator.random((4, 4)) < 0.1)
    )


def _case(seed):
    rng, generator = Random(seed), np.random.default_rng(seed)
    largest = rng.choices([3, 12, 70, 200], [30, 30, 25, 15])[0]
    least = 1 + largest // 2 * (largest > 12)
    if seed % 7 == 0:  # These have steep weights.
        sizes = [rng.randint(40, 180) for _ in range(rng.randint(1, 3))]
        cap, cutoff = rng.randint(20, 2 * sum(sizes)), rng.choice([1e-12, 1e-10, 1e-8])
        truncation = Truncation(cap, cutoff, rule=rng.choice(RULES))
        return graded_gate(sizes, len(sizes)), truncation, rng.randint(1, 9)
    if seed % 3 == 0:
        gate = _any_blocks(rng, generator, min(largest, 100))
    elif seed % 3 == 1:
        sizes = [rng.randint(least, largest) for _ in range(rng.randint(2, 3 if largest > 70 else 6))]
        gate = charged_gate(sizes, rng.choice([99, len(sizes)]), rng.choice([0.99, 0.97, 0.6]))
    else:
        bonds = rng.randint(least, largest), rng.randint(least, largest)
        gate = (
            *sites_of(with_spectrum(*bonds, rng.choice(list(SPECTRA.values())), rng.random() < 0.2)),
            np.eye(4),
        )
    left, right = (
        replace(site, tensor=replace(site.tensor, data=site.tensor.data.astype(rng.choice("DDF"))))
        for site in gate[:2]
    )
    cap, cutoff = rng.randint(1, 2 * len(left.schmidt)), rng.choice([0, 1e-24, 1e-14, 1e-14, 1e-10, 1e-3])
    precision, rule = rng.choice(PRECISIONS), rng.choice(RULES)
    machine_count, threshold = rng.randint(1, 9), rng.choice([0, 0, 1e-7, 1e-4])
    truncation = Truncation(cap, cutoff, precision, rule=rule, threshold=threshold)
    return (left, right, gate[2]), truncation, machine_count


def lent_gates(seed: int) -> str:
    """Any pair, with each step in any place, on any threads, and with parts that are lost between steps."""
    gate, truncation, machine_count = _case(seed)
    expected = advance(*as_program(gate), truncation)
    with knob_set_to("forced_manner", seed % 2):
        found, _ = lent(gate, truncation, machine_count, np.random.default_rng(seed))
    if found is None:
        return "wiped out" if expected[1].wipeouts else "left to the owner"
    assert bits(found) == bits(expected)
    return "compared"


def _mutated(rng, value):
    if isinstance(value, list) and value and rng.random() < 0.93:
        at = rng.randrange(len(value))
        return [*value[:at], _mutated(rng, value[at]), *value[at + 1 :]]
    if isinstance(value, bytes) and value and rng.random() < 0.8:
        at = rng.randrange(len(value))
        return value[:at] + bytes([rng.choice([0, 1, 2, 127, 255, value[at] ^ 1])]) + value[at + 1 :]
    if isinstance(value, list | bytes):
        return rng.choice([value[:-1], value[:-16], value + value, None])
    if isinstance(value, bool):
        return not value
    if isinstance(value, int):
        return rng.choice([0, 1, 2, 4, 5, -1, value ^ 1, value // 2, 2**31 - 1, 2**40])
    return rng.choice([0.0, -1.0, np.nan, np.inf, 1e300, []])


def _forged(rng, parcel):
    """With one thing wrong, and the right checksum."""
    header, arrays = unpack(parcel, list)
    arrays = [array.tobytes() for array in arrays]
    if arrays and rng.random() < 0.4:
        arrays = _mutated(rng, arrays) or []
    else:
        header = _mutated(rng, header)
    raw = msgspec.Raw(msgspec.msgpack.encode(header))
    return pack(raw, [[np.frombuffer(array or b"", np.uint8)] for array in arrays])


def _state(sites):
    left, right = sites
    return np.tensordot(left.schmidt[:, None, None] * left.tensor.dense(), right.tensor.dense(), 1)


def damaged_loans(seed: int) -> str:
    """A forged request crashes no lender. A forged answer is refused, or hardly moves the state."""
    (gate, truncation, machine_count), rng, held = _case(seed), Random(-seed), {}
    round_ = plan_gate(*as_program(gate), truncation, 1, machine_count)
    while isinstance(round_, Round):
        for step in round_.steps:
            request, is_victim = (
                round_.request(step.part, step.continues),
                rng.random() < 0.6 / len(round_.steps),
            )
            if is_victim and seed % 2:
                with suppress(BadParcel, MemoryError), granting(LENDERS_BYTES, lambda *_: LENDERS_BYTES):
                    run_step(_forged(rng, request), held.get(step.part), rng.randint(1, 3))
                return "refused"
            answer, held[step.part] = run_step(request, held.get(step.part), 1)
            if is_victim:
                return _outcome(round_, step.part, _forged(rng, answer), held, gate, truncation)
            round_.accept(step.part, answer)
        round_ = round_.proceed(1)
    return "undamaged"


def _outcome(round_, part, forged, held, gate, truncation):
    try:
        round_.accept(part, forged)
        found, _ = finish(round_, held=held)
    except BadParcel:
        found = None
    if found is None:
        return "refused"
    expected = advance(*as_program(gate), truncation)
    assert [site.tensor.table for site in found] == [site.tensor.table for site in expected]
    is_rounded = expected[1].single_precision_gates
    assert np.linalg.norm(_state(found) - _state(expected)) < (3e-3 if is_rounded else 3e-9)
    return "compared"
