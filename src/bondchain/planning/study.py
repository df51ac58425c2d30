"""Finding out about one program, in the time that a plan may take.

The cap of the trials doubles, or else their threshold falls, for as long as the next should end in time. The
last one has the run's own, and gets as far as it can. It shows the first layers as they will be, and how fast
this host runs large gates.
"""

import time
from collections.abc import Callable, Iterator, Sequence
from itertools import count, takewhile
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from bondchain.mps.expected_bonds import saturated_bond
from bondchain.mps.gate import Truncation
from bondchain.mps.program import Program
from bondchain.mps.site import Site, zero_site
from bondchain.mps.tensor import Array
from bondchain.planning.bonds import Bands, Extrapolation, on_top_of
from bondchain.planning.hardware import Hardware, gate_times
from bondchain.planning.readings import ReadingCost, time_reading
from bondchain.planning.thresholds import ByThresholds, trial_thresholds
from bondchain.planning.trials import ROUNDING, CapTrial, TimedCores, at_the_start, run_trial
from bondchain.protocol.placement.forecast import FILLS, expected_fill
from bondchain.protocol.placement.outlook import Outlook
from bondchain.readout.reading import Reader
from bondchain.readout.request import Request, series_layers
from bondchain.reference.sorted_copy import SortedCopy
from bondchain.reference.state import StateSurvey
from bondchain.results.ladder import FIRST_CAP
from bondchain.system.children import usable_cores
from bondchain.system.memory import room_bytes, threads_that_fit

PLANNING_SHARE = 0.15  # Of the job's time.
LEAST_S, FIRST_GUESS_S = 1.0, 4.0
# The first is under a fifth of a minute, however wrong the forecast. It rises to the second for long jobs.
USUAL_MOST_S, MOST_S, LONG_JOBS_SHARE = 7.0, 20.0, 0.02
READINGS_SHARE, OPENING_SHARE = 0.15, 0.12  # Of the allowance. They are kept back while the cap doubles.
FIRST_TRIALS_SHARE = 0.3  # For each of the first two, which are needed even if they do not get far.
PAGE_S_PER_SITE = 2e-4  # The first trial reads a page of the program for each, before any gate.
STATE_SHARE_OF_ROOM = 1 / 64  # One more band may take a state to 16 times its size, and gates need room too.


class Allowance:
    """The time that a plan may take, which follows from that of its job as far as that is known."""

    def __init__(self, share: float, hardware: Hardware) -> None:
        """A job may have several studies, each with a `share`."""
        self._began_s, self._share, self.total_s = time.monotonic(), share, share * FIRST_GUESS_S
        # A job that is short only because it gets many more cores than the trials still needs good trials.
        self._planning_share = PLANNING_SHARE * max(1.0, hardware.cores / usable_cores())

    def revise(self, job_s: float) -> None:
        most_s = np.clip(LONG_JOBS_SHARE * job_s, USUAL_MOST_S, MOST_S)
        self.total_s = self._share * float(np.clip(self._planning_share * job_s, LEAST_S, most_s))

    @property
    def left_s(self) -> float:
        return self.total_s - (time.monotonic() - self._began_s)


class SurveyedState(NamedTuple):
    """A start state or a bra."""

    sites: Sequence[Site] = ()  # Empty if there is none, or if it is too large to be had for a plan.
    survey: StateSurvey | None = None

    @property
    def size_bytes(self) -> int:
        return 16 * self.survey.entry_count if self.survey else 0

    @property
    def is_out_of_reach(self) -> bool:
        return bool(self.survey and not self.sites)


class Study:
    def __init__(
        self,
        program: Program,
        truncation: Truncation,
        request: Request,
        start: SurveyedState,
        bra: SurveyedState,
    ) -> None:
        """Of a dynamic program, it follows the request's trajectory."""
        self.program = program.for_trajectory(request.seed, request.trajectory, request.start_digest)
        request = SortedCopy(program, request, truncation).own_request
        self.truncation, self.request, self.reader = truncation, request, Reader(program, request)
        # A state that is out of reach is replaced by one that has half of any charge.
        bits = "0110" * program.site_count if start.survey else self.reader.start_bits
        self.start = start.sites or [zero_site(site, bits) for site in range(program.site_count)]
        self.given_start = start
        self.bands = Bands.of(program, truncation.cutoff)
        self.series_layers = sorted(series_layers(request, program.header))
        self.bra, self.threads = bra, threads_that_fit(usable_cores())
        self.trials: list[CapTrial] = []
        # For each trial: the logarithm of its typical gate's cost, and its real seconds for a modelled one.
        self._paces: list[tuple[float, float]] = []
        self.last_reading = self.series_reading = ReadingCost(np.zeros(2), np.zeros(2))

    def run(self, allowance: Allowance, job_s: Callable[[], float]) -> None:
        """`job_s` gives the job's time, by what has been found so far."""
        for coarser in self._coarser_truncations():
            if self.is_exact:
                break
            left_s = allowance.left_s - (READINGS_SHARE + OPENING_SHARE) * allowance.total_s
            if len(self.trials) < 2:
                will_end = bool(self.trials) and self._time_of_trial_s(coarser) <= left_s
                left_s = left_s if will_end else FIRST_TRIALS_SHARE * allowance.total_s
            elif self._time_of_trial_s(coarser) > left_s:
                break
            self._try(coarser, left_s)
            allowance.revise(job_s())
        if not self.is_exact:
            left_s = allowance.left_s - READINGS_SHARE * allowance.total_s
            self._try(self.truncation, max(left_s, OPENING_SHARE * allowance.total_s))

        self._time_readings(limit_s := max(allowance.left_s, READINGS_SHARE * allowance.total_s))
        allowance.revise(job_s())
        if allowance.left_s > 2 * limit_s:  # The readings have turned out to be much of the job.
            self._time_readings(allowance.left_s)

    def _coarser_truncations(self) -> Iterator[Truncation]:
        own = self.truncation
        if own.threshold:
            return (replace(own, threshold=each) for each in trial_thresholds(own.threshold))
        caps = takewhile(lambda cap: cap < own.max_bond, (FIRST_CAP << power for power in count()))
        return (replace(own, max_bond=cap) for cap in caps)

    def _time_readings(self, limit_s: float) -> None:
        if within := [layer for layer in self.series_layers if layer < self.program.depth]:
            limit_s, request = (
                limit_s / 2,
                self.request if self.request.sample_series else replace(self.request, shots=0),
            )
            self.series_reading = time_reading(
                self.program, request, max(within), self.trials, self.bra.sites, limit_s
            )
        self.last_reading = time_reading(
            self.program, self.request, self.program.depth, self.trials, self.bra.sites, limit_s
        )

    @property
    def whole_trials(self) -> list[CapTrial]:
        return [trial for trial in self.trials if trial.band_count == len(self.bands.gates)]

    @property
    def is_exact(self) -> bool:
        """Has some trial shown all the bonds as they will be?"""
        own = self.truncation
        if own.threshold:  # A trial that has cut nothing more than the cutoff does is as good.
            return any(
                each.threshold <= own.threshold
                or (each.discarded[-1] - each.discarded[0] <= (own.cutoff + ROUNDING) * each.clocks[-1]).all()
                for each in self.whole_trials
            )
        return any(
            each.cap == own.max_bond
            or (each.dimensions.max() < each.cap and not each.cut_in_passing(own.cutoff).any())
            for each in self.whole_trials
        )

    def outlook(self, truncation: Truncation) -> Outlook:
        """Up to the band in which the run ends."""
        outlook = self.extrapolation.outlook(truncation)
        if (survey := self.given_start.survey) and self.given_start.is_out_of_reach:
            dimensions = np.pad(survey.bond_dimensions, 1, constant_values=1)
            fill = survey.entry_count / (2.0 * dimensions[:-1] @ dimensions[1:])
            if (of_gates := expected_fill(self.program.header)) >= FILLS["Z2"]:  # They conserve no count.
                fill = max(fill, of_gates)
            outlook = on_top_of(outlook, dimensions, fill, saturated_bond(truncation))
        if (least_fidelity := self.request.stop_below_fidelity) is None:
            return outlook
        # The pessimistic fidelity is below this estimate, so the run ends here at the latest.
        is_lost = self.extrapolation.discarded(outlook.dimensions[1:, 1:-1], truncation).cumsum() > -np.log(
            least_fidelity
        )
        kept = int(is_lost.argmax()) + 1 if is_lost.any() else len(outlook.gates)
        rows = (each[: kept + 1] for each in (outlook.dimensions, outlook.fills, outlook.precision_costs))
        return Outlook(outlook.gates[:kept], *rows)

    def first_layer_cut_by(self, truncation: Truncation) -> int | None:
        """Counting from 1. A bond that only just fills the cap is not cut."""
        cap = truncation.max_bond
        is_cut = self.outlook(replace(truncation, max_bond=2 * cap)).dimensions[1:].max(axis=1) > cap
        is_cut |= self.extrapolation.cuts_in_passing(cap)[: len(is_cut)]
        return self.bands.layers.item(is_cut.argmax() + 1) if is_cut.any() else None

    def real_s(self, modelled_s: Array) -> Array:
        """The CPU time that gates of these modelled costs take on this host."""
        paces = sorted(self._paces) or [(0.0, 1.0)]
        return np.asarray(modelled_s * np.interp(np.log(modelled_s), *np.transpose(paces)))

    def _try(self, truncation: Truncation, limit_s: float) -> None:
        limit_s += 0 if self.trials else PAGE_S_PER_SITE * len(self.start)
        cores = TimedCores(self.threads, limit_s)
        most_bytes = STATE_SHARE_OF_ROOM * room_bytes()
        trial = run_trial(self.program, truncation, self.start, self.bands.layers, cores, most_bytes)
        self.trials.append(trial)
        kind = ByThresholds if truncation.threshold else Extrapolation
        self.extrapolation = kind(self.bands, self.trials, at_the_start(self.start), truncation)
        seen, cpu_s = trial.outlook(self.bands.gates), (trial.cpu_s[-1] - trial.cpu_s[0]).sum()
        if seen.work_s and cpu_s:
            typical = np.average(np.log(seen.gate_costs_s), weights=seen.gates * seen.gate_costs_s)
            self._paces.append((float(typical), float(cpu_s / seen.work_s)))

    def _time_of_trial_s(self, truncation: Truncation) -> float:
        """If it ran to the end. What the last trial spent beside its gates is spent again."""
        last, outlook = self.trials[-1], self.extrapolation.outlook(truncation)
        hardware = Hardware(1, self.threads, 0)
        before_s, after_s = (
            gate_times(each, self.real_s(each.gate_costs_s), self.bands.layers, hardware).seconds
            for each in (last.outlook(self.bands.gates), outlook)
        )
        return after_s + max(0.0, last.wall_s - before_s)
