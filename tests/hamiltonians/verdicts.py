"""Draws models that are hard on a verdict, and holds each against the exact answer. For many seeds:

python -m tests.hamiltonians.verdicts ground|chains|evolve FIRST STOP

Each is also scaled by 1e-9 or 1e9, shifted by a constant, or given one large weight.
"""

import sys
import time
import warnings
from collections import Counter

import numpy as np
from qiskit.quantum_info import SparsePauliOp

import bondchain
from tests.hamiltonians import exact

CONSTRAINED = (
    *("blockade", "wide blockade", "east", "walls", "link spins", "gauge links", "assisted hops", "fredkin"),
    "complex blockade",
)
KINDS = *CONSTRAINED, *exact.KINDS[:-1], "edges", "ferromagnet"
DISGUISES = "none", "small", "large", "constant", "one weight"
_FACTORS = {"0": "I Z", "1": "I -Z", "+": "X -iY", "-": "X iY"}  # + makes a 1 of a 0.
_SIGNS = {"": 1, "-": -1, "i": 1j, "-i": -1j}


def product(count, weight, factors):
    """`factors` has a letter, or one of 0 1 + -, for each qubit. Those beyond the chain are left out."""
    whole = SparsePauliOp("I" * count, weight)
    for qubit, letter in factors.items():
        if 0 <= qubit < count:
            words = _FACTORS.get(letter, letter).split()
            own = [(word[-1], [qubit], _SIGNS[word[:-1]] / len(words)) for word in words]
            whole = whole @ exact.operator(own, count)
    return whole


def draw_model(kind, rng):
    """An operator, and start bits that are often packed at one end."""
    count, parts = int(rng.integers(3, 6)) * 2 + (kind in ("link spins", "gauge links")), []
    ones = int(rng.integers(1, count))
    bits = ["1"] * ones + ["0"] * (count - ones)
    bits = "".join(bits if rng.random() < 0.5 else rng.permutation(bits))

    def add(weight, factors):
        parts.append(term := product(count, weight * rng.uniform(0.8, 1.2), factors))
        parts.extend([term.adjoint()] * bool({"+", "-"} & set(factors.values())))

    if kind in exact.KINDS:
        count = min(count, 8)
        return exact.operator(exact.draw_terms(kind, count, rng)[0], count), bits[:count]
    potential, phase = rng.uniform(-2.5, 2.5), np.exp(1j * rng.uniform(0, 6))
    for at in range(count):
        has_one, has_two = at + 1 < count, at + 2 < count
        if kind in CONSTRAINED:
            add(potential, {at: "1"})
        if "blockade" in kind:
            reach = 1 + (kind == "wide blockade")
            empty = {at + each: "0" for each in range(-reach, reach + 1)}
            add(phase if kind == "complex blockade" else 1, empty | {at: "+"})
        elif kind == "east" and has_one:
            add(1, {at: "1", at + 1: "X"})
        elif kind == "walls" and has_two:
            weight = rng.uniform(0.4, 0.6)
            parts += [product(count, weight, {at + 1: "X"})]
            parts += [product(count, -weight, {at: "Z", at + 1: "X", at + 2: "Z"})]
        elif kind == "link spins" and has_two and at % 2 == 0:
            add(-1, {at: "+", at + 2: "-"}), add(0.4, {at: "+", at + 1: "X", at + 2: "-"})
        elif kind == "gauge links" and has_two and at % 2 == 0:
            add(-1, {at: "+", at + 1: "+", at + 2: "-"})
        elif kind == "assisted hops" and has_two:
            add(1, {at: "1", at + 1: "+", at + 2: "-"}), add(1, {at: "+", at + 1: "-", at + 2: "1"})
        elif kind == "fredkin" and has_two:
            add(-1, {at: "0", at + 1: "+", at + 2: "-"}), add(-1, {at: "+", at + 1: "-", at + 2: "1"})
        elif kind == "edges" and has_one:
            add(1 if at % 2 else abs(potential) / 10, {at: "+", at + 1: "-"})
        elif kind == "ferromagnet":
            add(abs(potential) / 3, {at: "X"}), add(-1 * has_one, {at: "Z", at + 1: "Z"})
    if "blockade" in kind and rng.random() < 0.7:
        bits = "0" * count
    return SparsePauliOp.sum(parts).simplify(), ("01" * count)[:count] if kind == "edges" else bits


def disguised(operator, disguise, rng):
    """What is given to bondchain, what that is in the old units without a constant, and the unit."""
    count = operator.num_qubits
    if disguise == "one weight":
        operator = operator + product(count, 10 ** rng.uniform(2, 7), {int(rng.integers(count)): "Z"})
    unit = {"small": 1e-9, "large": 1e9}.get(disguise, 1.0)
    terms = [(letters, at, float(weight.real * unit)) for letters, at, weight in operator.to_sparse_list()]
    given = [exact.text([each for each in terms if each[0]]), f"0 Z{count - 1}"]
    plain = exact.operator([(letters, at, weight / unit) for letters, at, weight in terms if letters], count)
    return [*given, *["1e12 I"] * (disguise == "constant")], plain, unit


def check_ground_verdict(seed):
    """`converged` must mean the lowest state of the sector, and no other state may be outside the sector."""
    rng, kind = np.random.default_rng(seed), KINDS[seed % len(KINDS)]
    operator, bits = draw_model(kind, rng)
    given, plain, unit = disguised(operator, disguise := DISGUISES[seed % len(DISGUISES)], rng)
    kind = "one weight" if disguise == "one weight" else kind
    try:
        result = bondchain.ground_state(given, 64, bits, progress=False)
    except bondchain.BadInput as error:
        assert "sector" in str(error), error
        return Counter({(kind, "refused"): 1})
    inside, vector = exact.sector_of(plain, bits), exact.vector_of_arrays(result.state.to_arrays())
    outside = np.sum(abs(vector[~inside]) ** 2)
    assert outside < (1e-6 if result.converged else 0.5), f"{kind}: {outside:.1e} is outside the sector"
    assert result.converged == all("Not converged" not in each for each in result.warnings)
    if result.converged:
        _, lowest = exact.lowest_in_sector(plain, bits)
        assert (off := 1 - abs(np.vdot(lowest, vector)) ** 2) < 1e-4, f"{kind}: its infidelity is {off:.1e}"
        energy = exact.means([plain], [vector])[0, 0] + 1e12 * (disguise == "constant")
        assert np.isclose(result.energy / unit, energy, 1e-12, 1e-9)
    return Counter({(kind, "converged" if result.converged else "not converged"): 1})


def check_chain_verdict(seed, lengths=(16, 56)):
    """Free fermions, in disorder or with edge states, on a chain that is too long for a state vector."""
    rng, kind = np.random.default_rng(seed), ("dilute", "dense", "dimerised")[seed % 3]
    count = int(rng.integers(*lengths)) // 2 * 2
    ones = int(rng.integers(1, 4)) if kind == "dilute" else count // 2
    hops = np.resize(rng.uniform(0.4, 1, 2), count - 1) if kind == "dimerised" else np.ones(count - 1)
    potential = rng.uniform(-1, 1, count) * (0 if kind == "dimerised" else rng.choice([0.3, 1, 2]))
    levels, orbitals = np.linalg.eigh(np.diag(potential) - np.diag(hops, 1) - np.diag(hops, -1))
    terms = [(pair, [at, at + 1], -hop / 2) for at, hop in enumerate(hops) for pair in ("XX", "YY")]
    terms += [("Z", [at], -each / 2) for at, each in enumerate(potential)] + [("", [], potential.sum() / 2)]
    is_one = np.arange(count) < ones if rng.random() < 0.5 else np.arange(count) * ones % count < ones
    bits = "".join(str(int(each)) for each in is_one)
    result = bondchain.ground_state(exact.operator(terms, count), 32, bits, progress=False)
    off = abs((1 - result.values) / 2 - (orbitals[:, :ones] ** 2).sum(axis=1)).max()
    excess = result.energy - levels[:ones].sum()
    assert not result.converged or (off < 5e-3 and excess < 1e-4), f"{kind}: {excess:.1e} too high, {off:.1e}"
    return Counter({(kind, "converged" if result.converged else "not converged"): 1})


def check_evolve_verdict(seed):
    """In two stages, of which the first has the default step. The second's bars must hold the whole."""
    rng, kind = np.random.default_rng(seed), KINDS[seed % len(KINDS)]
    operator, bits = draw_model(kind, rng)
    given, plain, unit = disguised(operator, DISGUISES[seed % 4], rng)
    count, end = len(bits), rng.uniform(0.5, 3) * (1 if seed % 7 else 8)
    field = [(rng.choice(list("XZ")), [at], rng.uniform(-1, 1)) for at in range(count)]
    drive, breaks = exact.draw_drive(rng, end)
    if rng.random() < 0.3:
        start, width = rng.uniform(0.1, 0.8) * end, end * 10 ** rng.uniform(-6, -2)
        drive, breaks = (lambda t: 2 / width * (start < t < start + width)), [start, start + width]
    driven, size = (
        [(exact.operator(field, count), drive)] * (rng.random() < 0.6),
        10.0 ** rng.integers(-9, 10),
    )
    weighted = exact.text([(letter, at, float(weight * unit / size)) for letter, at, weight in field])
    pairs = [(weighted, lambda t: size * drive(t * unit)) for _ in driven]
    options = {"max_bond": 2 ** (count // 2 + 1), "cutoff": 1e-22, "progress": False}
    accuracy = [{}, {"error_bars": True}, {"error_bars": True, "observables": "Z0"}][seed % 3]
    first = bondchain.evolve(
        given + pairs, end / unit, start_bits=bits, keep_state=True, **options, **accuracy
    )
    second = bondchain.evolve(given, 0.3 / unit, start_state=first, error_bars=True, **options)

    (middle,) = exact.evolved(plain, driven, exact.vector_of_bits(bits), [end], breaks)
    each_z = [exact.operator([("Z", [at], 1)], count) for at in range(count)]
    true = exact.means(each_z, [middle, *exact.evolved(plain, [], middle, [0.3])])
    off = abs(first.values - true[0, : len(first.values)])
    assert off.max() < 5e-5, f"{kind}: the default step is off by {off.max():.1e}"
    assert not accuracy or np.all(off <= first.errors + 1e-8), f"{kind}: {off.max():.1e} is beyond its bar"
    later = abs(second.values - true[1])
    assert np.all(later <= second.estimated_errors + 1e-8), (
        f"{kind}: {later.max():.1e} is beyond its estimate"
    )
    assert np.all(second.errors < 2e-3), f"{kind}: a bar is {second.errors.max():.1e}"
    return Counter({("first stage", f"off by under 1e{np.ceil(np.log10(max(off.max(), 1e-7))):.0f}"): 1})


CHECKS = {"ground": check_ground_verdict, "chains": check_chain_verdict, "evolve": check_evolve_verdict}

if __name__ == "__main__":
    warnings.simplefilter("ignore")
    total, began_s = Counter(), time.process_time()
    for seed in range(*map(int, sys.argv[2:])):
        try:
            total += CHECKS[sys.argv[1]](seed)
        except (AssertionError, bondchain.BadInput) as error:
            total["all", "WRONG"] += 1
            print(seed, str(error).partition("\n")[0], flush=True)
    print(*(f"{kind} {verdict}: {number}" for (kind, verdict), number in sorted(total.items())), sep="; ")
    print(f"{time.process_time() - began_s:.0f} s")
