"""Gates in parts (mps/spread/), against the whole gate."""

from random import Random

import numpy as np
from msgspec.structs import replace

from bondchain.mps.gate import PRECISIONS, RULES, Truncation, advance
from bondchain.mps.site import Site
from bondchain.mps.tensor import BlockTensor, Pattern
from tests.mps.pairs import bits, knob_set_to, noise, sites_of, with_spectrum
from tests.mps.spread.dealt import as_program, small_steps, spread
from tests.mps.symmetries import charged_gate, graded_gate
from tests.mps.test_gate import SPECTRA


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
    node_count, threshold = rng.randint(1, 9), rng.choice([0, 0, 1e-7, 1e-4])
    truncation = Truncation(cap, cutoff, precision, rule=rule, threshold=threshold)
    return (left, right, gate[2]), truncation, node_count


def spread_gates(seed: int) -> str:
    """Any pair, dealt by the dealer or at random, on any threads."""
    gate, truncation, node_count = _case(seed)
    expected, rng = advance(*as_program(gate), truncation), np.random.default_rng(seed)
    with knob_set_to("forced_manner", seed % 2), small_steps(0.9 + seed % 4 // 2):
        found = spread(gate, truncation, node_count, rng if seed % 5 else None)
    if found is None:
        assert expected[1].wipeouts
        return "wiped out"
    assert bits(found) == bits(expected)
    return "compared"
