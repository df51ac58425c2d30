"""The time and the memory of one run, from its study and the hardware."""

from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from bondchain.mps.cost import speedup
from bondchain.mps.gate import Truncation
from bondchain.planning.hardware import Hardware, WorkTimes, gate_times, overlapped_s
from bondchain.planning.readings import ReadingCost, sizes_to_read
from bondchain.planning.study import Study
from bondchain.protocol.placement.memory import (
    Footprint,
    abreast_bytes,
    footprint_of,
    least_bytes,
    why_too_large,
)
from bondchain.protocol.placement.outlook import Outlook
from bondchain.protocol.run.progress import READING_BYTES_PER_CORE
from bondchain.protocol.run.run_ahead import FREELY_RETAINED_BYTES
from bondchain.readout.memory import LARGE_SITE_ENTRIES
from bondchain.readout.steps import Extent
from bondchain.results.members import DYNAMIC_GATE_S

OVERLAPPING_SHARE = 1 / 4  # Of the readings of a series, no more are under way at once.
POINT_PASSES = 4  # A local point is made, saved, put into the result and sent, each by one core.
WALK_BYTES_PER_CORE = 2**26  # Many walks may begin, but few are far along at one time.
# A walk that crosses some sites holds what it arrived with, and what it has on either side of one site.
COPIES_PER_WALK, LEAST_COPIES_PER_WALK = 3, 2
# A node retains old values (node/retained.py) worth a state for so many layers of the run, up to so many.
LAYERS_PER_RETAINED, MOST_RETAINED = 24, 8


class RunCost(NamedTuple):
    """Of the gates and the readings alone, without the processes that they run in."""

    seconds: float  # With the hardware to itself.
    work_s: float  # Core time.
    path_s: float  # The time on any number of such nodes.
    state_bytes: float
    peak_bytes: float  # If there is room for all that makes it faster.
    least_bytes: float  # With less, it fails.
    why_too_large: str  # Empty if it fits.


def cost_of_run(study: Study, truncation: Truncation, hardware: Hardware) -> RunCost:
    outlook = study.outlook(truncation)
    modelled_s = outlook.gate_costs_s
    costs_s = modelled_s * hardware.pace if hardware.pace else study.real_s(modelled_s)
    costs_s += DYNAMIC_GATE_S * study.program.is_dynamic
    last_layer = study.bands.layers[len(outlook.gates)]
    series_layers = [layer for layer in study.series_layers if layer < min(last_layer, study.program.depth)]
    parts = [
        gate_times(outlook, costs_s, study.bands.layers, hardware),
        _reading_times(study, outlook, study.last_reading, [last_layer], hardware),
    ]
    if series_layers:
        series = _reading_times(study, outlook, study.series_reading, series_layers, hardware)
        # Gates go on meanwhile, and one reading follows another down the chain.
        parts.append(WorkTimes(min(series.seconds, 2 * series.work_s / hardware.cores), series.work_s, 0.0))
        if study.reader.is_local:
            points_s = POINT_PASSES * float(study.series_reading.fixed_s.sum()) * len(series_layers)
            parts.append(WorkTimes(points_s, points_s, points_s))
    seconds, work_s, path_s = np.sum(parts, axis=0).tolist()
    footprint = footprint_of(study.program, study.request, study.bra.size_bytes)
    footprint = footprint.if_read_locally() if study.reader.is_local else footprint
    walk_bytes = LEAST_COPIES_PER_WALK * study.reader.largest_walk_bytes(_widest_site(outlook))
    footprint = replace(footprint, walk_bytes=walk_bytes)
    least = max(least_bytes(outlook, footprint), _least_beside_bra_bytes(study, outlook))
    why = why_too_large(
        outlook, footprint, [hardware.memory_bytes / hardware.node_count] * hardware.node_count
    )
    peak_bytes = max(least, _peak_bytes(study, outlook, footprint, hardware) + footprint.bra_bytes)
    return RunCost(seconds, work_s, path_s, outlook.state_bytes, peak_bytes, least, why)


def _reading_times(
    study: Study, outlook: Outlook, cost: ReadingCost, layers: list[int], hardware: Hardware
) -> WorkTimes:
    """Of the readings at these layers, one after another."""
    dearest_s = outlook.double_costs_s.max()
    own_pace = float(study.real_s(dearest_s) / dearest_s)
    pace = hardware.pace or own_pace
    at_edges_s = pace / own_pace * sizes_to_read(outlook.dimensions, outlook.fills) @ cost.slopes
    work_s, site_count = (
        np.interp(layers, study.bands.layers[: len(at_edges_s)], at_edges_s),
        len(study.start),
    )
    at_once = site_count if study.reader.is_local else 2
    # Whatever takes more than the two traversals is in walks, which run side by side.
    traversals_s = np.minimum(work_s, 2 * pace * outlook.double_costs_s[-1].sum())
    path_s = traversals_s / at_once / speedup(traversals_s / site_count, hardware.threads)
    fixed_s = float(cost.fixed_s.sum()) * len(layers)
    seconds = float(overlapped_s(work_s, path_s, hardware).sum()) + fixed_s / hardware.node_count
    return WorkTimes(seconds, float(work_s.sum()) + fixed_s, float(path_s.sum()) + fixed_s / at_once)


def _widest_site(outlook: Outlook) -> Extent:
    dimensions = outlook.dimensions[-1]
    return Extent(
        int(dimensions.max()), int((2 * dimensions[:-1] * dimensions[1:] * outlook.fills[-1]).max())
    )


def _least_beside_bra_bytes(study: Study, outlook: Outlook) -> float:
    """Small sites keep all their halves until the bra's walks have passed."""
    dimensions, sizes = outlook.dimensions[-1], outlook.sizes_bytes[-1]
    small_bytes = sizes @ (2 * dimensions[:-1] * dimensions[1:] < LARGE_SITE_ENTRIES)
    bra_bytes = study.bra.size_bytes
    return bra_bytes and float(bra_bytes + sizes.sum() + study.reader.memory_factor * small_bytes)


def _peak_bytes(study: Study, outlook: Outlook, footprint: Footprint, hardware: Hardware) -> float:
    """The sites, and the four things that a node holds beside them: see placement/memory.py."""
    states_bytes, reader = outlook.sizes_bytes.sum(axis=1), study.reader
    sizes, state_bytes = outlook.sizes_bytes[states_bytes.argmax()], states_bytes.max()
    gates_bytes = abreast_bytes(sizes, hardware.cores)

    dimensions = outlook.dimensions[-1]
    entries = 2 * dimensions[:-1] * dimensions[1:]
    of_large_sites = footprint.kept_of_large_sites
    is_large = entries >= LARGE_SITE_ENTRIES
    reading_bytes = np.where(
        is_large,
        of_large_sites * 16 * entries * outlook.fills[-1],
        reader.memory_factor * outlook.sizes_bytes[-1],
    ).sum()
    widest = _widest_site(outlook)
    walks_bytes = min(reader.carried_bytes(widest), WALK_BYTES_PER_CORE * hardware.cores + sizes.max())
    walks_bytes = max(walks_bytes, COPIES_PER_WALK * reader.largest_walk_bytes(widest))

    # Small sites go on while a checkpoint or the readings of a series hold their old values. Large ones wait.
    copy_bytes = sizes @ ~is_large
    if len(reader.layers) > 1:  # A ladder's probes are read on the way too.
        under_way_bytes = min(
            READING_BYTES_PER_CORE * hardware.cores + copy_bytes,
            len(study.series_layers) * OVERLAPPING_SHARE * copy_bytes,
        )
        reading_bytes += copy_bytes + under_way_bytes * (1 + reader.memory_factor)
    retained_count = min(study.program.depth / LAYERS_PER_RETAINED, MOST_RETAINED)
    retained_bytes = min(
        retained_count * state_bytes, max(FREELY_RETAINED_BYTES * hardware.node_count, copy_bytes / 2)
    )
    return float(state_bytes + gates_bytes + max(copy_bytes, reading_bytes + walks_bytes) + retained_bytes)
