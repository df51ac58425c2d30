"""Making a result: that of a run from its points, and that of a list from those of its members.

The cluster and the reference both do it here.
"""

import math
from collections.abc import Iterator, Sequence
from functools import cache
from operator import attrgetter
from typing import Any

from blake3 import blake3
from msgspec import UNSET, Struct
from msgspec.structs import replace

from bondchain.mps.allowances import compiler_error
from bondchain.mps.charges import symmetry_warnings
from bondchain.mps.fidelity import WIPED_OUT_WARNING, fidelity_warning
from bondchain.mps.gate import Truncation
from bondchain.mps.program import Header
from bondchain.mps.travel import reach, travelled
from bondchain.mps.wiring import bit_strings, classical_bits, count_outcomes, sources_at, wiring_warnings
from bondchain.readout.point import Point, Probes, pack
from bondchain.readout.request import Request
from bondchain.results import unused_noise
from bondchain.results.arithmetic import joined
from bondchain.results.cooling import with_verdict
from bondchain.results.result import Counts, Result, Series, Settings, Timing, json_key

GATE_COUNTS = "block_gates", "single_precision_gates", "warm_gates"
_NOTHING_READ = Point(layer=0, final=False, log_fidelity_pessimistic=0.0)


def assemble(
    header: Header,
    truncation: Truncation,
    request: Request,
    points: Sequence[Point],
    arithmetic: str,
    timing: Timing | None = None,
    counts: Counts | None = None,
    shots: Sequence[int] = (),
) -> Result:
    """The result as of the first final point, or else of the newest point that has observables.

    Points may come in any order. A field of `Result` or `Series` that has a namesake in `Point` or in the
    program's header is copied from there, so a new kind of reading needs nothing here.
    If several shots of a dynamic program have this trajectory, `shots` has the number of each sample's.
    """
    header = header.longer if truncation.has_longer_step and header.longer else header
    points = sorted(points, key=lambda point: (point.layer, point.gate_index, not point.final))
    first_final = next((at for at, point in enumerate(points) if point.final), len(points))
    with_values = [point for point in points[: first_final + 1] if point.observables or point.final]
    last = with_values[-1] if with_values else _NOTHING_READ
    up_to_last = [point for point in points if point.layer <= last.layer]
    timing = timing or Timing()

    copied = {field: getattr(last, name) for field, name in _namesakes(Result, Point)}
    copied |= {field: getattr(header, name) for field, name in _namesakes(Result, Header)}
    copied["pair_turns"] = header.pair_turns if request.probes else UNSET
    copied["qubit_order"] = order = header.order_read_at(last.layer)
    copied["symmetry"] = header.symmetry.without_copies(header.qubit_count)
    copied["readout_mismatch"] = max((point.readout_mismatch for point in with_values), default=0.0)
    _, measured_qubits = sources_at(last.layer, header.wiring, header.earlier_values)
    copied["set_bits"] = _bits_set_without_shots(header, last, measured_qubits)
    bits = classical_bits(last.samples, header.qubit_count, measured_qubits, last.bits)
    bits = header.wiring.misread(bits, measured_qubits, request.seed or 0, shots or [request.trajectory])
    bits, measured_qubits = header.wiring.without_extra_bits(bits, measured_qubits)
    are_bits_samples = not (last.bits or header.wiring.set_bits or header.wiring.readout_errors)
    result = Result(
        **copied,
        warnings=_warnings(header, request, last),
        trajectory_count=int(header.is_dynamic),
        outcomes=count_outcomes(bits, header.wiring),
        plain_classical_bits=[] if are_bits_samples else bit_strings(bits),
        measured_qubits=measured_qubits,
        has_final_measurements=header.wiring.has_final_measurements,
        registers=header.wiring.named_registers or (),
        ends_between_points=bool(header.wiring.ends_between_points),
        ends_in_kick=bool(header.wiring.is_only_a_kick and header.depth and not request.at_barriers),
        start_layer=start_layer_of(header),
        final_layout=header.wiring.final_layout,
        moved_spares=header.wiring.moved_spares or (),
        plain_series=_series(header, with_values, request) if request.wants_series else None,
        probes=[_probes(header, truncation, point, order) for point in up_to_last] if request.probes else [],
        arithmetic=arithmetic,
        program_digest=header.digest,
        compiler_error=compiler_error(header),
        settings=_settings(truncation, request),
        timing=replace(
            timing,
            kernel_cpu_s=last.kernel_cpu_s,
            critical_path_s=last.critical_path_s,
            # A cluster's reports may come too seldom to time a very short run at all.
            gates_s=timing.gates_s or last.critical_path_s,
            reading_cpu_s=sum(point.reading_cpu_s for point in up_to_last),
        ),
        counts=replace(
            counts or Counts(),
            block_gates=sum(last.block_gates),
            single_precision_gates=last.single_precision_gates,
            warm_gates=last.warm_gates,
        ),
    )
    return with_verdict(result, header) if header.is_cooling and last.final else result


def _bits_set_without_shots(header: Header, last: Point, measured_qubits: Sequence[int]) -> tuple[int, ...]:
    if last.samples or not (last.bits or header.wiring.set_bits):
        return ()
    bits = classical_bits(["0" * header.qubit_count], header.qubit_count, measured_qubits, last.bits)
    bits, _ = header.wiring.without_extra_bits(bits, measured_qubits)
    return tuple(bits[0].nonzero()[0].tolist())


def _settings(truncation: Truncation, request: Request) -> Settings:
    of_gates = truncation.precision, truncation.update, truncation.rule_name
    of_threshold = truncation.threshold or None, None if truncation.drift is UNSET else truncation.drift
    return Settings(truncation.max_bond, truncation.cutoff, request, *of_gates, *of_threshold)


def empty_result(settings: Settings) -> Result:
    """Of no gates, and with nothing read."""
    nothing_read = {field: getattr(_NOTHING_READ, name) for field, name in _namesakes(Result, Point)}
    nothing_read |= {"qubit_count": 0, "gate_count": 0, "swap_count": 0, "depth": 0, "plain_series": None}
    rest: dict[str, Any] = {"settings": settings, "timing": Timing(), "counts": Counts()}
    return Result(**nothing_read, **rest, warnings=[], arithmetic="", program_digest="")


def result_of_list(members: Sequence[Result]) -> Result:
    """It has the members' least fidelity, and their `chief_warnings`. It meets a tolerance if all do."""
    worst = _worst(members)
    warned_count = sum(bool(member.warnings) for member in members)
    of_others = f" ({warned_count:,} members have warnings.)" if warned_count > 1 else ""
    least_faithful = min(members, key=lambda each: each.fidelity_pessimistic)

    def total(name: str) -> Any:
        return sum(map(attrgetter(name), members))

    def digest(name: str) -> str:
        return blake3(" ".join(map(attrgetter(name), members)).encode()).hexdigest()

    timing, counts = totals_of(members)
    verdicts = {member.tolerance_met for member in members if member.tolerance}
    return replace(
        empty_result(replace(max(members, key=attrgetter("max_bond")).settings, request=Request())),
        warnings=[f"Member {number}: {text}{of_others}" for number, text in chief_warnings(members)],
        qubit_count=max(member.qubit_count for member in members),
        gate_count=total("gate_count"),
        swap_count=total("swap_count"),
        depth=max(member.depth for member in members),
        arithmetic=joined(member.arithmetic for member in members),
        program_digest=digest("program_digest"),
        timing=timing,
        counts=counts,
        members=tuple(members),
        truncation_error=max(member.truncation_error for member in members),
        log_fidelity_estimate=min(member.log_fidelity_estimate for member in members),
        log_fidelity_pessimistic=least_faithful.log_fidelity_pessimistic,
        wiped_out=worst.wiped_out,
        tolerance_met=False if False in verdicts else verdicts.pop() if len(verdicts) == 1 else None,
        reading="local" if all(member.reading == "local" for member in members) else "traversed",
        gate_index=total("gate_index"),
        state_digest=digest("state_digest"),
    )


def _worst(members: Sequence[Result]) -> Result:
    return min(members, key=lambda each: (not each.wiped_out, not each.warnings, each.fidelity_pessimistic))


def chief_warnings(members: Sequence[Result]) -> list[tuple[int, str]]:
    """Those of the worst member, with its number, and of the first that has missed its tolerance.

    That of unused noise is added if another member has it.
    """
    number = members.index(worst := _worst(members))
    numbers = dict.fromkeys(worst.warnings, number)
    missed = [number for number, member in enumerate(members) if member.tolerance_met is False]
    if missed and worst.tolerance_met is not False:
        numbers |= {text: missed[0] for text in members[missed[0]].warnings if text not in numbers}
    for number, member in enumerate(members):
        for text in (unused_noise.WARNING, unused_noise.OF_SOME_GATES):
            if text in member.warnings:
                numbers.setdefault(text, number)
    return [(number, text) for text, number in numbers.items()]


def totals_of(members: Sequence[Result]) -> tuple[Timing, Counts]:
    timing = Timing(
        kernel_cpu_s=sum(member.timing.kernel_cpu_s for member in members),
        critical_path_s=max(member.timing.critical_path_s for member in members),
        reading_cpu_s=sum(member.timing.reading_cpu_s for member in members),
    )
    counts = {name: sum(getattr(member.counts, name) for member in members) for name in GATE_COUNTS}
    return timing, Counts(**counts)


def start_layer_of(header: Header) -> int:
    """As in `Result`. Layers alone do not tell, since a phase makes one, and a delay makes none."""
    if not header.barrier_layers or header.wiring.opens_with_barrier is UNSET:
        return 0
    first = header.barrier_layers[0]
    return first if header.wiring.opens_with_barrier else min(0, first - 1)


def truncation_warning(found: Point | Result, is_dynamic: bool) -> str | None:
    estimate, pessimistic = found.log_fidelity_estimate, found.log_fidelity_pessimistic
    pessimistic = estimate if pessimistic is None else pessimistic  # Release 0.1 had only the estimate.
    return WIPED_OUT_WARNING if found.wiped_out else fidelity_warning(estimate, pessimistic, is_dynamic)


@cache
def _namesakes(kind: type[Struct], source: type[Struct]) -> list[tuple[str, str]]:
    """Each field that the source has too, with its name there."""
    names = ((field, json_key(field)) for field in kind.__struct_fields__)
    return [(field, name) for field, name in names if name in source.__struct_fields__]


def _warnings(header: Header, request: Request, last: Point) -> list[str]:
    warnings = [] if header.is_cooling else [truncation_warning(last, header.is_dynamic)]
    pessimistic = last.log_fidelity_pessimistic or last.log_fidelity_estimate
    bond = max(last.bond_dimensions, default=1)
    counts = sum(last.block_gates), last.gate_index
    warnings += symmetry_warnings(header.symmetry, *counts, bond, bool(header.wiring.hides_a_count))
    threshold = request.stop_below_fidelity
    ended_early = last.final and last.gate_index < header.gate_count
    if threshold and ended_early and pessimistic < math.log(threshold):
        # With barriers of the circuit's and of our own, the layer has no name that the user would know.
        has_both_kinds = request.at_barriers and header.every_layers
        where = "after the last point of its series" if has_both_kinds else header.name_of_layer(last.layer)
        warnings.append(
            f"The run stopped {where}, because the pessimistic fidelity had fallen below {threshold:g}. "
            "Everything was read there."
        )
    if ended_early and not last.observables:
        warnings.append(
            f"No values were read at gate index {last.gate_index:,}. The compiler fuses and moves gates, so "
            "your circuit never has that state. To read a state, end the circuit there, or use --at-barriers."
        )
    is_in_mid_route = header.swap_count and not header.is_compiled and last.layer not in header.barrier_layers
    if ended_early and last.observables and is_in_mid_route:
        warnings.append(
            "The circuit has gates between distant qubits, and was read before its end: some qubits may have "
            "been away from their places, so a value may belong to another qubit than its name says."
        )
    if header.is_dynamic and not request.shots:
        warnings.append(
            "The circuit measures, resets or has noise before its end, and these are the values of one "
            "trajectory. For the means over many, ask for shots."
        )
    warnings += unused_noise.warnings_of(header.unused_noise)
    if header.is_order_forced and not request.keep_order:
        warnings.append(
            "For the entropies or spectra, the qubits were kept in the order given. So this trajectory is "
            "shot 0 of a larger job only if that has --keep-order."
        )
    if request.bra_digest or request.amplitudes:
        warnings += _phase_warnings(header, request)
    warnings += wiring_warnings(header.wiring, 0 if header.is_dynamic else request.shots)
    return [warning for warning in warnings if warning]


def _phase_warnings(header: Header, request: Request) -> Iterator[str]:
    has_other_bra = request.bra_digest and request.start_digest != request.bra_digest
    if (header.start_lacks_phase or header.bra_lacks_phase) and has_other_bra:
        yield (
            f"The {'bra' if header.bra_lacks_phase else 'start state'} comes from a trajectory of a dynamic "
            "or noisy circuit, which has no global phase. So all matrix elements share an arbitrary one."
        )
    if header.wiring.has_global_phase and (request.wants_series or request.stop_below_fidelity):
        yield (
            "The circuit has a global_phase, and all of it counts from the start. If it is the sum of the "
            "steps' phases, as after compose or transpile, then amplitudes and matrix elements have the "
            "right phase only at the end. To keep each phase in its place, append the step as an "
            "instruction, or in a for_loop."
        )


def _probes(header: Header, truncation: Truncation, point: Point, last_order: tuple[int, ...]) -> Probes:
    order = header.order_read_at(point.layer)
    return Probes(
        point.layer,
        point.gate_index,
        has_values=bool(point.observables),
        wiped_out=point.wiped_out,
        travelled=travelled(header.speeds, header.depth, point.layer),
        reach=reach(header.speeds, header.depth, point.layer),
        probed=point.probed,
        discarded_weights=pack(point.discarded_weights),
        discarded_amplitudes=pack(point.discarded_amplitudes),
        site_totals=point.site_totals,
        cuts=point.cuts,
        turns=header.turns if point.cuts else None,
        repeated_turns=(header.repeated_turns or None) if point.cuts else None,
        other_order=None if order == last_order else order,
        readout_mismatch=point.readout_mismatch,
        reading=point.reading,
        compiler_error=compiler_error(header),
    )


def _series(header: Header, points: Sequence[Point], request: Request) -> Series:
    points = [point for point in points if point.observables]

    def over_time(name: str) -> Any:
        """A list with an entry for each point. If each point has a dictionary, a dictionary of such lists."""
        entries = [getattr(point, name) for point in points]
        if not isinstance(getattr(_NOTHING_READ, name), dict):
            return entries
        keys = list(entries[-1] if entries else ())
        rows = (each.values() if list(each) == keys else map(each.__getitem__, keys) for each in entries)
        return dict(zip(keys, map(list, zip(*rows, strict=True)), strict=True))

    columns = {field: over_time(name) for field, name in _namesakes(Series, Point)}
    columns["plain_correlations"] = {
        key: [table.values for table in tables] for key, tables in over_time("correlations").items()
    }
    if not request.sample_series:
        del columns["plain_samples"]
    if header.times:
        time_at = dict(zip((*header.barrier_layers, header.depth), header.times, strict=True))
        columns["plain_times"] = [time_at[point.layer] for point in points]
    if not header.is_cooling:
        del columns["plain_energy"]
    if not request.bra_digest:
        del columns["plain_overlap"]
    return Series(plain_layers=over_time("layer"), gate_indices=over_time("gate_index"), **columns)
