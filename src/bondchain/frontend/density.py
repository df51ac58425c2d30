"""A job with `--method density`: what it may ask for, running it, and telling a job of shots of it.

The arithmetic is in density/.
"""

import dataclasses
import math
import tempfile
import time
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

import numpy as np
from msgspec import msgpack
from msgspec.structs import asdict, replace

from bondchain.circuit.compiler import refusals_named
from bondchain.circuit.dynamic.transfers import USE_TRAJECTORIES, Transfers, transfers_of
from bondchain.circuit.options import CompileLimits, CompileOptions
from bondchain.circuit.sandbox.parent import write_transfers
from bondchain.density.ladder import DensityRuns
from bondchain.density.meeting import DensitySettings
from bondchain.errors import BadInput
from bondchain.frontend.display import Display
from bondchain.frontend.job import ON_ONE_HOST, Compiled, JobDescription
from bondchain.frontend.operators import other_width
from bondchain.frontend.options import JOB_OPTIONS
from bondchain.launch.one_host import HostOptions
from bondchain.mps.native import single_threaded
from bondchain.mps.program import UnusedNoise
from bondchain.readout.request import Quantities, Request, parse_observables
from bondchain.results.assembly import result_of_list
from bondchain.results.ladder import Ladder
from bondchain.results.result import Result, Timing
from bondchain.results.unused_noise import model_misses_all_gates
from bondchain.system.children import usable_cores
from bondchain.system.replay import allowed_bytes
from bondchain.system.threads import OptionalThreads

MOST_THREADS = 8  # Python's part of a layer would leave more of them idle.
# A job of shots gets the hint if it is expected to take so long, and so many times as long as this method.
LEAST_HINTED_S, LEAST_HINTED_GAIN = 30.0, 10
GATE_S, AT_CAP, GATE_POWER = 8e-4, 32, 2.3  # One gate of one string takes so long, with its smaller caps.
MOST_HINTED_GATES = 10**5  # For more, finding out would take too long.
_HARMLESS = "observables", "start_bits", "keep_order", "light_cone", "exact_readout", "seed"  # Of a request.
_FLAGS = {option.name: option.flag for option in JOB_OPTIONS} | {"save_state": "--save-state"}


def check_suits_density(job: JobDescription) -> None:
    plain = asdict(Request())
    asked = [
        name for name, value in asdict(job.request).items() if value != plain[name] and name not in _HARMLESS
    ]
    others: dict[str, object] = {"start_state": job.start_state, "bra": job.bra, "save_state": job.save_state}
    others["keep_state"] = job.keep_state
    asked += [name for name, value in (others | {"trajectory": job.names_a_shot}).items() if value]
    if asked:
        flag = _FLAGS.get(asked[0], asked[0])
        problem = f"the density method gives only means of Pauli strings at the end, and takes no {flag}."
        raise BadInput(problem, USE_TRAJECTORIES)
    if job.truncation.threshold or job.truncation.rule_name != "plain":
        raise BadInput(
            "the density method has its own rule for cuts.", "leave out --threshold and --truncation."
        )
    if job.ladder and job.ladder.tolerance and job.ladder.trust != "estimate":
        raise BadInput(
            "the density method has no error bars to hold a tolerance to.", "add --trust estimate."
        )


def run_density(
    job: JobDescription, host: HostOptions, display: Display, check: Callable[[], None]
) -> Result:
    """`check` is called often, and raises if the job is cancelled."""
    if host != HostOptions(threads=host.threads, memory_bytes=host.memory_bytes):
        raise BadInput(ON_ONE_HOST, f"give at most --threads and --memory, or {USE_TRAJECTORIES}")
    members, results = job.members or (job,), list[Result]()
    for member in members:
        check_suits_density(member)
    most_bytes = allowed_bytes(host.memory_bytes)
    threads = host.threads or min(usable_cores(), MOST_THREADS)
    with OptionalThreads(threads) as pool, single_threaded(), np.errstate(all="ignore"):
        for member in members:
            began_s, circuit = time.monotonic(), _transfers(member)
            if circuit.unused_noise is UnusedNoise.MISTAKEN and not job.members:
                raise model_misses_all_gates()
            compile_s, gate_count = time.monotonic() - began_s, sum(map(len, circuit.gates))

            def settings_at(cap: int, gate_count: int = gate_count) -> DensitySettings:
                def on_layer(share: float) -> None:
                    check()
                    note = f"cap {cap:,}" + f", member {len(results):,}" * bool(job.members)
                    display.update(round(share * gate_count), gate_count, 0, 0.0, note, outlook="")

                mapper = pool.map if threads > 1 else map
                return DensitySettings(cap, job.truncation.cutoff, mapper, most_bytes, on_layer)

            ladder = member.ladder or Ladder((job.truncation.max_bond,))
            own = DensityRuns(circuit, member.request, settings_at).result(ladder, display.say)
            timing = Timing(compile_s=compile_s, gates_s=time.monotonic() - began_s - compile_s)
            results.append(replace(own, timing=timing, has_noise_model=bool(job.noise)))
    return result_of_list(results) if job.members else results[0]


def _transfers(job: JobDescription) -> Transfers:
    options = CompileOptions(
        as_written=True,
        keep_order=job.request.keep_order,
        keep_layout=job.warn_of_layout,
        has_start_ones="1" in job.request.start_bits,
        noise=job.noise,
    )
    request = Request(job.request.observables)
    if not isinstance(job.circuit, Path):
        from bondchain.circuit.readers.sweep import bound

        with refusals_named(job.name):
            return transfers_of(
                job.circuit if job.values is None else bound(job.circuit, job.values), options, request
            )
    with tempfile.TemporaryDirectory(prefix="bondchain-") as scratch:
        write_transfers(
            job.circuit, out := Path(scratch, "transfers"), options, request, job.values, CompileLimits()
        )
        found = msgpack.decode(out.read_bytes(), type=Transfers)
    if job.operator_width is not None and job.operator_width < found.qubit_count:
        raise other_width(job.operator_width, found.qubit_count)
    return found


def hint_at_density(job: JobDescription, compiled: Compiled) -> str:
    """For shots that only average observables, if the density method would be far sooner. Otherwise empty."""
    first, count = (job.members or (job,))[0], len(job.members) or 1
    shots, shots_s = (
        first.request.shots,
        sum(each.cost_s for each in compiled.listed.members) if compiled.listed else 0,
    )
    if shots < 2 or shots_s < LEAST_HINTED_S or compiled.gate_count > MOST_HINTED_GATES * shots * count:
        return ""
    with suppress(BadInput):
        check_suits_density(dataclasses.replace(first, request=replace(first.request, shots=0)))
        if first.request.observables and (circuit := _transfers(first)).is_noisy:
            strings = Quantities(
                parse_observables(first.request.observables, circuit.qubit_count)
            ).pauli_strings()
            cap = max(AT_CAP, min(job.truncation.max_bond, 2 ** min(len(circuit.end_order), 20)))
            gate_s = GATE_S * (cap / AT_CAP) ** GATE_POWER
            own_s = count * (1 + len(strings)) * sum(map(len, circuit.gates)) * gate_s
            if shots_s > LEAST_HINTED_GAIN * own_s:
                return (
                    f"These shots may take {shots_s:,.0f} s of one core. If you need only the means, "
                    f'the method "density", with no shots, may give them in {math.ceil(own_s):,} s.'
                )
    return ""
