"""One HTML page that needs no network, no script and no other file."""

import base64
import io
import shlex
from collections.abc import Sequence
from datetime import timedelta
from html import escape
from importlib.resources import files

from msgspec import UNSET
from msgspec.structs import asdict

from bondchain.frontend.options import JOB_OPTIONS, SPEED
from bondchain.frontend.text_files import can_be_listed
from bondchain.report.drawing import Plate
from bondchain.report.families import group_observables
from bondchain.results import tables
from bondchain.results.ladder import Climb, choose_ladder
from bondchain.results.result import Result
from bondchain.results.tables import TextTable

OPEN_ROWS = 16  # A longer table is folded away.
MOST_ROWS = 5000
COMMONEST_SAMPLES = 8
MOST_OBSERVE_CHARACTERS = 300  # In the command that repeats the run.
OBSERVABLES_FILE, PARAMETERS_FILE, ANY_CIRCUIT = "observables.txt", "point.csv", "CIRCUIT"
ANY_EARLIER = "EARLIER_RESULT"
CIRCUIT_SUFFIXES = ".qasm", ".qasm2", ".qasm3", ".qpy", ".program"


def page(result: Result, plates: Sequence[Plate]) -> str:
    name = escape(result.origin.circuit or "A circuit")
    notes = list(result.warnings)
    if not result.state_digest and result.observables:
        notes.insert(0, f"The run is not finished. Its numbers are as of gate {result.gate_index:,}.")
    elif not result.state_digest:
        notes.insert(0, "The run is not finished. Nothing is read yet.")
    sections = [*map(_figure, plates), _values(result), _samples(result), _speed(result), _repeat(result)]
    return f"""<!doctype html>
<html lang="en">
<meta charset="utf-8">
<meta name="viewport" content="width=device-width, initial-scale=1">
<title>{name} · bondchain</title>
<style>{files("bondchain.report").joinpath("style.css").read_text()}</style>
<header>
<p class="brand">bondchain</p>
<h1>{name}</h1>
<p>{result.qubit_count:,} qubits · {result.gate_count:,} two-site gates in {result.depth:,} layers</p>
</header>
<main>
{_headline(result) if result.observables else ""}
{"".join(f'<p class="warning">{escape(note)}</p>' for note in notes)}
{"".join(sections)}
</main>
</html>
"""


def command(result: Result) -> list[str]:
    """The words of a command that repeats the run. Many observables go to OBSERVABLES_FILE if they can."""
    caps = ",".join(str(rung.max_bond) for rung in result.ladder or [result])
    if repeats_climb := bool(result.tolerance) and (_is_later_stage(result) or _is_ended_climb(result)):
        caps = str(result.bond_limit or result.max_bond)
    circuit = _file_of(result)
    words = ["bondchain", "run", f"./{circuit}" if circuit.startswith("-") else circuit, "--max-bond", caps]
    if _needs_file(result):
        words += ["--observables", OBSERVABLES_FILE]
    else:
        words += [word for text in result.settings.request.observables for word in ("--observe", text)]
    words += [] if result.origin.point is None else ["--parameters", PARAMETERS_FILE]
    given = asdict(result.settings) | asdict(result.settings.request)
    if repeats_climb:
        given |= {"tolerance": result.tolerance, "trust": result.trust}
    if _is_later_stage(result):
        given |= _options_of_stage(result)
    else:
        given["start_state"] = result.origin.start_state or ("START_STATE" if result.start_digest else None)
    given["bra"] = result.origin.bra or ("BRA" if result.settings.request.bra_digest else None)
    given = {name: value for name, value in given.items() if value is not UNSET}
    given["noise_model"] = "NOISE_MODEL" if result.has_noise_model or result.origin.has_noise_model else None
    given["trajectory"] = given["trajectory"] or None
    for option in (each for each in JOB_OPTIONS if each.help and each not in SPEED):
        value = given.get(option.name, option.default)
        if value is True:
            words.append(option.flag)
        elif isinstance(value, tuple):
            words += [word for each in value for word in (option.flag, str(each))]
        elif value != option.default or option.default:  # A later release may have other defaults.
            words += [option.flag, str(value)]
    return words


def _is_later_stage(result: Result) -> bool:
    """In the result of an earlier release, only the series shows it."""
    gate_indices = result.plain_series.gate_indices if result.plain_series else ()
    return result.follows_gates is not None or max(gate_indices, default=0) > result.gate_count


def _is_ended_climb(result: Result) -> bool:
    """Only the caps repeat a climb that is under way, or one that was put beside other runs.

    An earlier release did not keep the limit. Its caps are the better guide, unless one alone gives no bars.
    """
    caps = [rung.max_bond for rung in result.ladder or [result]]
    is_own_ladder = caps == Climb(result.rungs).whole_caps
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


def _file_of(result: Result) -> str:
    """A run is named for its file, unless it got another name or its circuit was built in Python."""
    return result.origin.circuit if result.origin.circuit.lower().endswith(CIRCUIT_SUFFIXES) else ANY_CIRCUIT


def _needs_file(result: Result) -> bool:
    observables = result.settings.request.observables
    are_many = sum(len(f" --observe {text} ") for text in observables) > MOST_OBSERVE_CHARACTERS
    return are_many and can_be_listed(observables)


def _headline(result: Result) -> str:
    facts = tables.truncation_facts(result)
    facts |= {"wall time": _duration(result.timing.wall_s), "widest error bar": _widest_bar(result)}
    if result.error_estimates:
        of_tables = (table.max() for table in result.correlation_error_estimates.values())
        facts["largest error estimate"] = f"{max([*result.error_estimates.values(), *of_tables]):.1e}"
    if result.tolerance is not None:
        facts[f"tolerance of {result.tolerance:g}"] = tables.tolerance_outcome(result)
    return _facts(facts, "headline")


def _widest_bar(result: Result) -> str:
    """Of the final values, with those in tables."""
    if (layer := tables.first_layer_not_converged(result)) is not None:
        return f"not converged from layer {layer:,}"
    bars = list(result.error_bars.values())
    bars += [bar for table in result.plain_correlation_error_bars.values() for row in table for bar in row]
    if None in bars:
        return "not converged"
    return f"± {max(filter(None, bars), default=0):.1e}" if bars else "not estimated"


def _figure(plate: Plate) -> str:
    plate.save(picture := io.BytesIO(), "svg")
    source = "data:image/svg+xml;base64," + base64.b64encode(picture.getvalue()).decode()
    return _section(plate.title, plate.caption, f'<img alt="{plate.title}" src="{source}">')


def _values(result: Result) -> str:
    families, others = group_observables(result)
    along_the_chain = [name for family in families.values() for name in family.values()]
    body = _table(tables.value_table(result, others), "observables")
    body += _table(tables.value_table(result, along_the_chain), "observables")
    body += _table(tables.amplitude_table(result), "amplitudes")
    body += _table(tables.element_table(result), "matrix elements")
    for table in tables.distribution_tables(result):
        body += _table(table, "rows")
    return _section("Final values", " ".join(tables.notes(result)), body)


def _samples(result: Result) -> str:
    body = "".join(each.cut(COMMONEST_SAMPLES).html() for each in tables.sample_tables(result) if each.rows)
    return _section("Samples", f"The commonest of {len(result.plain_samples):,} shots.", body)


def _speed(result: Result) -> str:
    timing, counts = result.timing, result.counts
    facts = {
        "compiling": _duration(timing.compile_s),
        "gates, first to last": _duration(timing.gates_s),
        "last reading": _duration(timing.readout_s),
        "CPU time in gates": _duration(timing.kernel_cpu_s),
        "CPU time in readings": _duration(timing.reading_cpu_s),
        "critical path": _duration(timing.critical_path_s),
        **tables.gate_facts(result),
        "checkpoints": f"{counts.checkpoints:,}",
        "restarts": f"{counts.restarts:,}",
        "layouts": f"{counts.layout_epochs:,}",
    }
    return _section("How it ran", "", _facts(facts, "grid"))


def _shown_command(result: Result) -> str:
    words = map(shlex.quote, command(result))
    lines = " ".join(f"\\\n    {word}" if word.startswith("--") else word for word in words)
    return f"<pre>{escape(lines)}</pre>"


def _repeat(result: Result) -> str:
    if result.ladder and result.trajectory_count:  # A run of a dynamic circuit takes only one cap.
        body = "".join(map(_shown_command, result.ladder)) + "<p>The digests are the largest cap's.</p>"
    else:
        body = _shown_command(result)
    if _file_of(result) == ANY_CIRCUIT:
        body += f"<p>{ANY_CIRCUIT} is its file. qiskit.qpy.dump writes one for a circuit built in Python.</p>"
    if _is_later_stage(result) and not result.origin.after:
        body += f"<p>{ANY_EARLIER} is the run that it follows: its JSON file, or a name such as run:r12.</p>"
    if values := ",".join(map(repr, result.origin.parameters)):
        body += f"<details open><summary>{PARAMETERS_FILE}</summary><pre>{values}</pre></details>"
    elif (point := result.origin.point) is not None:
        body += f"<p>{PARAMETERS_FILE} has only point {point:,} of the sweep, counting from 0.</p>"
    if _needs_file(result):
        listed = escape("\n".join(result.settings.request.observables))
        body += f"<details><summary>{OBSERVABLES_FILE}</summary><pre>{listed}</pre></details>"
    digests = {
        "program digest": result.program_digest,
        "arithmetic": result.arithmetic,
        "state digest": result.state_digest or "not yet known",
    }
    digests |= {"digest of the start state": result.start_digest} if result.start_digest else {}
    caption = (
        "A run that shows the same program digest and arithmetic ends with the same state digest, on any "
        "number of nodes. The arithmetic depends on the versions of bondchain and NumPy, and on the "
        "processor or OPENBLAS_CORETYPE."
    )
    return _section("To repeat it", caption, body + _facts(digests | result.origin.versions, "digests"))


def _section(title: str, caption: str, body: str) -> str:
    """Nothing, if it has no body."""
    paragraph = f"<p>{escape(caption)}</p>" if caption else ""
    return f"<section><h2>{title}</h2>{paragraph}{body}</section>\n" if body else ""


def _facts(facts: dict[str, str], css_class: str) -> str:
    items = "".join(
        f"<div><dt>{escape(name)}</dt><dd>{escape(text)}</dd></div>" for name, text in facts.items()
    )
    return f'<dl class="{css_class}">{items}</dl>'


def _table(table: TextTable, what: str) -> str:
    if len(table.rows) > OPEN_ROWS:
        summary = f"<summary>{len(table.rows):,} {what}</summary>"
        return f"<details>{summary}{table.cut(MOST_ROWS).html()}</details>"
    return table.html() if table.rows else ""


def _duration(seconds: float) -> str:
    return f"{seconds:.3g} s" if seconds < 100 else str(timedelta(seconds=round(seconds)))
