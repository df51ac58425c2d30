"""The command that repeats a run, from the settings and the origin in its result."""

import math
import re

from msgspec import UNSET
from msgspec.structs import asdict

from bondchain.frontend.options import JOB_OPTIONS, SPEED
from bondchain.frontend.text_files import can_be_listed
from bondchain.mps.gate import Truncation
from bondchain.readout.run_together import seems_several
from bondchain.results.ladder import choose_ladder, truncation_of_rung
from bondchain.results.result import Result

MOST_OBSERVE_CHARACTERS = 300  # In the command that repeats the run.
OBSERVABLES_FILE, PARAMETERS_FILE, ANY_CIRCUIT = "observables.txt", "point.csv", "CIRCUIT"
ANY_EARLIER, ANY_NOISE, ANY_START, ANY_BRA = "EARLIER_RESULT", "NOISE_MODEL", "START_STATE", "BRA"
CIRCUIT_SUFFIXES = ".qasm", ".qasm2", ".qasm3", ".qpy", ".program"
_SEPARATOR = re.compile("[,;=]")


def command(result: Result) -> list[str]:
    """The words of a command that repeats the run. Many observables go to OBSERVABLES_FILE if they can."""
    caps = ",".join(str(rung.max_bond) for rung in result.ladder or [result])
    if repeats_climb := _repeats_climb(result):
        caps = str(result.bond_limit or result.max_bond)
    words = ["bondchain", "run", file_of(result), "--max-bond", caps]
    if needs_file(result):
        words += ["--observables", OBSERVABLES_FILE]
    else:
        words += [word for text in observables_of(result) for word in ("--observe", text)]
    words += [] if result.origin.point is None else ["--parameters", PARAMETERS_FILE]
    given = asdict(result.settings) | asdict(result.settings.request)
    if repeats_climb:
        given |= {"tolerance": result.tolerance, "trust": result.trust, "threshold": None}
    if is_later_stage(result):
        given |= _options_of_stage(result)
    else:
        given["start_state"] = result.origin.start_state or (ANY_START if result.start_digest else None)
    given["bra"] = result.origin.bra or (ANY_BRA if result.settings.request.bra_digest else None)
    given = {name: value for name, value in given.items() if value is not UNSET}
    given["noise_model"] = ANY_NOISE if result.has_noise_model or result.origin.has_noise_model else None
    given["trajectory"] = given["trajectory"] or None
    for option in (each for each in JOB_OPTIONS if each.help and each not in SPEED):
        value = given.get(option.name, option.default)
        if value is True:
            words.append(option.flag)
        elif isinstance(value, tuple):
            words += [word for each in value for word in (option.flag, str(each))]
        elif value != option.default or (option.default and option.name != "method"):
            # A later release may have other defaults.
            words += [option.flag, str(value)]
    return words


def runs_to_repeat(result: Result) -> list[Result]:
    """Those whose commands together repeat it: itself, or else each of its rungs. Empty if none can."""
    if _repeats_climb(result):
        return [result]
    if result.tolerance and result.settings.threshold:  # No option gives a rung's own limit on rounding.
        return []
    rungs, last = list(result.ladder), result.settings
    caps, job = [rung.max_bond for rung in rungs], Truncation(last.max_bond, threshold=last.threshold or 0.0)
    is_one_job = len(set(caps)) == len(caps) and all(
        math.isclose(rung.settings.threshold or 0, truncation_of_rung(job, rung.max_bond).threshold or 0)
        for rung in rungs
    )
    # A run of a dynamic circuit takes only one cap.
    return [result] if not rungs or (is_one_job and not result.trajectory_count) else rungs


def _repeats_climb(result: Result) -> bool:
    return bool(result.tolerance) and (is_later_stage(result) or _is_ended_climb(result))


def observables_of(result: Result) -> tuple[str, ...]:
    """As a command takes them.

    A dictionary may give a name such as "Z0, turned", which in a command would seem to be two observables.
    Such a name loses its separators.
    """

    def accepted(text: str) -> str:
        name, _, observable = text.rpartition("=")
        return f"{' '.join(_SEPARATOR.sub(' ', name).split())} ={observable}" if name else text

    return tuple(
        accepted(text) if seems_several(text) else text for text in result.settings.request.observables
    )


def is_later_stage(result: Result) -> bool:
    """In the result of an earlier release, only the series shows it."""
    gate_indices = result.plain_series.gate_indices if result.plain_series else ()
    return result.follows_gates is not None or max(gate_indices, default=0) > result.gate_count


def _is_ended_climb(result: Result) -> bool:
    """A tolerance does not repeat a climb that is under way, or one that was put beside other runs.

    An earlier release did not keep the limit. Its caps are the better guide, unless one alone gives no bars.
    """
    caps = [rung.max_bond for rung in result.ladder or [result]]
    is_own_ladder = caps == [rung.max_bond for rung in result.rungs if not rung.given_up]
    has_limit = result.bond_limit is not None
    return is_own_ladder and result.tolerance_met is not None and (has_limit or not result.ladder)


def _options_of_stage(result: Result) -> dict[str, object]:
    """It names its own kind of ladder, or it would take over the earlier run's."""
    caps = [rung.max_bond for rung in result.ladder]
    has_bars = len(caps) > 1 and choose_ladder(caps, True, None) == choose_ladder(caps, False, None)
    return {
        "after": result.origin.after or ANY_EARLIER,
        "start_state": result.origin.start_state or None,
        "error_bars": has_bars and not result.tolerance,
    }


def file_of(result: Result) -> str:
    """A bare name would do only in the right folder. In another it might mean another circuit."""
    path = result.origin.circuit_path
    return path if path.lower().endswith(CIRCUIT_SUFFIXES) else ANY_CIRCUIT


def needs_file(result: Result) -> bool:
    observables = observables_of(result)
    are_many = sum(len(f" --observe {text} ") for text in observables) > MOST_OBSERVE_CHARACTERS
    return are_many and can_be_listed(observables)
