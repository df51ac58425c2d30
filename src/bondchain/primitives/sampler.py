"""Qiskit's V2 sampler, and the taking of shots, which the backend shares."""

import secrets
import warnings
from collections.abc import Callable, Iterable, Mapping
from dataclasses import dataclass
from functools import partial
from typing import Any

import numpy as np
from qiskit.primitives import BaseSamplerV2, BitArray, DataBin, SamplerPubResult
from qiskit.primitives.containers.sampler_pub import SamplerPub

from bondchain.errors import BadInput
from bondchain.mps.tensor import Array
from bondchain.primitives.jobs import (
    Launcher,
    PubWork,
    QiskitJob,
    points_of,
    pub_metadata,
    shots_run,
    snapshot,
)
from bondchain.readout.request import SEED_BYTES
from bondchain.results.result import Result

DEFAULT_SHOTS = 1024  # As in all of Qiskit.

Seed = int | np.random.Generator | None
ShotFormat = Callable[[SamplerPub, Array, dict[str, Any]], Any]  # A pub, its bits, and its metadata.


@dataclass(slots=True)
class SamplerOptions:
    default_shots: int = DEFAULT_SHOTS  # For a pub that has none, when `run` is given none.
    seed_simulator: Seed = None


class Sampler(BaseSamplerV2):  # type: ignore[misc]
    """Samples of the truncated state. Each shot of a dynamic or noisy circuit is a trajectory of its own.

    With a number as `seed`, the same pubs always give the same samples. Otherwise each call draws a new seed,
    which is in each result's metadata. The samples of a sweep are independent either way.
    """

    def __init__(
        self,
        max_bond: int | None = None,
        *,
        default_shots: int = DEFAULT_SHOTS,
        seed: Seed = None,
        options: Mapping[str, Any] | None = None,
        **settings: Any,
    ) -> None:
        """`options` sets fields of `self.options`. The settings are those of `bondchain.run` for accuracy,
        such as `cutoff`, and for where to run, such as `server`.
        """
        given = {"default_shots": default_shots, "seed_simulator": seed, **(options or {})}
        self.options = SamplerOptions(**given)
        self._launcher = launcher_of_shots(max_bond, **settings)

    @property
    def default_shots(self) -> int:
        """The shots for a pub that has none, when `run` is given none."""
        return self.options.default_shots

    @property
    def seed(self) -> Seed:
        """The seed of the samples. With None, each call draws a new one."""
        return self.options.seed_simulator

    def run(self, pubs: Iterable[Any], *, shots: int | None = None) -> QiskitJob:
        """Start one job for all pubs, and return at once. `shots` is for those that have none."""
        coerced = [SamplerPub.coerce(pub, self.default_shots if shots is None else shots) for pub in pubs]
        if bare := [pub.circuit.name for pub in coerced if not pub.circuit.cregs]:
            warnings.warn(
                f"{bare[0]} has no classical register, so its result is empty. End it with measure_all().",
                stacklevel=2,
            )
        self._launcher.read_noise_again()
        return self._launcher.start(work_for_shots(self._launcher, coerced, self.seed, _by_register))


def launcher_of_shots(max_bond: int | None, **settings: Any) -> Launcher:
    launcher = Launcher(max_bond, **settings)
    if launcher.template.method == "density":
        raise BadInput("the density method gives no samples.", "use trajectories, or the Estimator.")
    if launcher.template.ladder:
        raise BadInput("samples have no error bars.", "give one bond cap, or use the Estimator.")
    return launcher


def work_for_shots(
    launcher: Launcher, pubs: Iterable[SamplerPub], seed: Seed, shot_format: ShotFormat
) -> list[PubWork]:
    """`shot_format` gets a pub's bits as uint8[*pub.shape, shot, classical bit]. One not written stays 0."""
    if isinstance(seed, np.random.Generator):
        seed = int.from_bytes(seed.bytes(SEED_BYTES))
    elif seed is None:
        seed = secrets.randbits(8 * SEED_BYTES)
    rng = np.random.default_rng(seed)

    def finish(pub: SamplerPub, results: list[Result]) -> Any:
        shots = shots_run(pub.shots, filter(None, (len(result.plain_samples) for result in results)))
        bits = np.zeros((len(results), shots, pub.circuit.num_clbits), np.uint8)
        for own, result in zip(bits, results, strict=True):
            if result.plain_samples:
                own[:] = result.classical_bits[:shots]
        metadata = pub_metadata(pub, results) | {"shots": shots, "seed": seed}
        return shot_format(pub, bits.reshape(*pub.shape, *bits.shape[1:]), metadata)

    def work_for(pub: SamplerPub) -> PubWork:
        pub = SamplerPub(snapshot(pub.circuit), pub.parameter_values, pub.shots, validate=False)
        writes_bits = any(item.clbits or item.name == "store" for item in pub.circuit.data)
        shots = int(pub.shots) if writes_bits else 0
        # The identity is the cheapest observable. With none, Z would be read on every qubit.
        jobs = [
            launcher.job(each, observables=("I",), shots=shots, seed=int(rng.integers(2**63)))
            for each in points_of(pub)
        ]
        return PubWork(jobs, partial(finish, pub))

    return list(map(work_for, pubs))


def packed(bits: Array) -> BitArray:
    """From uint8[..., bit]."""
    return BitArray(np.packbits(bits, axis=-1, bitorder="little")[..., ::-1].copy(), bits.shape[-1])


def _by_register(pub: SamplerPub, bits: Array, metadata: dict[str, Any]) -> SamplerPubResult:
    circuit = pub.circuit
    columns = {each.name: [circuit.find_bit(bit).index for bit in each] for each in circuit.cregs}
    arrays = {name: packed(bits[..., own]) for name, own in columns.items()}
    return SamplerPubResult(DataBin(**arrays, shape=pub.shape), metadata)
