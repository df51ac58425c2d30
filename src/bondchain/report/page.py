"""One HTML page that needs no network, no script and no other file."""

import base64
import io
import re
import shlex
from collections.abc import Sequence
from datetime import timedelta
from html import escape
from importlib.resources import files

from bondchain.report.drawing import Plate
from bondchain.report.families import group_observables
from bondchain.report.repeating import (
    ANY_BRA,
    ANY_CIRCUIT,
    ANY_EARLIER,
    ANY_NOISE,
    ANY_START,
    CIRCUIT_SUFFIXES,
    OBSERVABLES_FILE,
    PARAMETERS_FILE,
    command,
    needs_file,
    observables_of,
    runs_to_repeat,
)
from bondchain.results import tables
from bondchain.results.moments import moment_at
from bondchain.results.result import Result
from bondchain.results.tables import TextTable

OPEN_ROWS = 16  # A longer table is folded away.
MOST_ROWS = 5000
COMMONEST_SAMPLES = 8


def page(result: Result, plates: Sequence[Plate]) -> str:
    name = escape(result.origin.circuit or "A circuit")
    if result.members:
        sections = [*map(_figure, plates), _members(result), _speed(result)]
    else:
        sections = [*map(_figure, plates), _values(result), _samples(result), _speed(result), _repeat(result)]
    notes = [*_why_unfinished(result), *result.warnings]
    return f"""<!doctype html>
<html lang="en">
<meta charset="utf-8">
<meta name="viewport" content="width=device-width, initial-scale=1">
<title>{name} · bondchain</title>
<style>{files("bondchain.report").joinpath("style.css").read_text()}</style>
<header>
<p class="brand">bondchain</p>
<h1>{name}</h1>
<p>{escape(_subtitle(result))}</p>
</header>
<main>
{_headline(result) if result.observables or result.members else ""}
{"".join(f'<p class="warning">{_prose(note)}</p>' for note in notes)}
{"".join(sections)}
</main>
</html>
"""


def _subtitle(result: Result) -> str:
    if result.members:
        size = f"up to {result.qubit_count:,} qubits · {result.gate_count:,} two-site gates in all"
        return f"{len(result.members):,} members · {size}"
    parts = [] if result.origin.point is None else [f"point {result.origin.point:,}"]
    parts += [f"{name} = {value:.10g}" for name, (value,) in tables.swept_columns([result]).items()]
    size = f"{result.qubit_count:,} qubits · {result.gate_count:,} two-site gates in {result.depth:,} layers"
    return " · ".join([*parts, size])


def _why_unfinished(result: Result) -> list[str]:
    if result.state_digest and not result.origin.unfinished:
        return []
    if result.members:
        extent = f"These are its first {len(result.members):,} members."
    elif not result.state_digest:
        extent = (
            f"Its numbers are as of gate {result.gate_index:,}." if result.observables else "Nothing is read."
        )
    elif result.trajectory_count > 1:
        extent = f"These are its first {result.trajectory_count:,} shots."
    else:
        extent = "This is what it had finished."
    return [f"{result.origin.unfinished or 'The run is not finished.'} {extent}"]


def _prose(text: str) -> str:
    """Our messages put commands between backticks."""
    return re.sub("`([^`]+)`", r"<code>\1</code>", escape(text))


def _members(result: Result) -> str:
    table, notes = tables.final_values(result, MOST_ROWS)
    notes.append("`bondchain report --member N` gives one member's series, tables and command.")
    return _section("Members", " ".join(notes), _table(table, "members", "values"))


def _headline(result: Result) -> str:
    if members := result.members:
        largest_bond = max(max(member.plain_bond_dimensions, default=1) for member in members)
        facts = {
            "largest bond": f"{largest_bond:,} of {result.max_bond:,}",
            "largest truncation error": f"{result.truncation_error:.3e}",
            "least fidelity estimate": f"{result.fidelity_estimate:.6g}",
        }
        return _facts(facts | {"wall time": _duration(result.timing.wall_s)}, "headline")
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
        return f"{tables.WITHHELD[result.trust]} from {moment_at(result, layer)}"
    bars = list(result.error_bars.values())
    bars += [bar for table in result.plain_correlation_error_bars.values() for row in table for bar in row]
    if None in bars:
        return tables.WITHHELD[result.trust]
    return f"± {max(filter(None, bars), default=0):.1e}" if bars else "not estimated"


def _figure(plate: Plate) -> str:
    plate.save(picture := io.BytesIO(), "svg")
    source = "data:image/svg+xml;base64," + base64.b64encode(picture.getvalue()).decode()
    return _section(plate.title, plate.caption, f'<img alt="{escape(plate.title)}" src="{source}">')


def _values(result: Result) -> str:
    families, others = group_observables(result)
    along_the_chain = [name for family in families.values() for name in family.values()]
    body = _table(tables.value_table(result, others), "observables", "values")
    body += _table(tables.value_table(result, along_the_chain), "observables", "values")
    body += _table(tables.amplitude_table(result), "amplitudes")
    body += _table(tables.element_table(result), "matrix elements")
    for table in tables.distribution_tables(result):
        body += _table(table, "rows")
    is_final = result.state_digest and result.gate_index == result.gate_count
    title = "Values so far" if result.origin.unfinished else "Final values"
    title = title if is_final else f"Values after {result.gate_index:,} of {result.gate_count:,} gates"
    return _section(title, " ".join(tables.notes(result)), body)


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
        **({} if result.members else tables.gate_facts(result)),
        "checkpoints": f"{counts.checkpoints:,}",
        "restarts": f"{counts.restarts:,}",
        "layouts": f"{counts.layout_epochs:,}",
    }
    return _section("How it ran", "", _facts(facts, "grid"))


def _shown_command(result: Result) -> str:
    words = map(shlex.quote, command(result))
    lines = " ".join(f"\\\n    {word}" if word.startswith("--") else word for word in words)
    return f"<pre>{escape(lines)}</pre>"


def _commands(result: Result) -> str:
    if result.step is not None:
        return "<p>Repeat the call that gave it its Hamiltonian, which the result does not hold.</p>"
    if not (runs := runs_to_repeat(result)):
        return (
            "<p>No command gives these numbers: they are those of one rung of a climb, and not of its end. "
            f"To finish the climb, submit its job again with its tolerance of {result.tolerance:g}.</p>"
        )
    body, words = "".join(map(_shown_command, runs)), command(runs[-1])
    body += "<p>The digests are the largest cap's.</p>" * (len(runs) > 1)
    if "--tolerance" in words:
        body += (
            "<p>A new climb may end at another rung if this one was accepted, changed or short of memory.</p>"
        )
    name = f", {result.origin.circuit}" if result.origin.circuit.lower().endswith(CIRCUIT_SUFFIXES) else ""
    meanings = {
        ANY_CIRCUIT: f"its file{name}. qiskit.qpy.dump writes one for a circuit built in Python",
        ANY_EARLIER: "the run that it follows: its JSON file, or a name such as run:r12",
        ANY_NOISE: "a file with the JSON of its noise model's to_dict(True)",
        ANY_START: "the folder of the state that it began from, or a name such as run:r12",
        ANY_BRA: "the folder of the state that it was read against, or a name such as run:r12",
    }
    body += "".join(f"<p>{word} is {escape(text)}.</p>" for word, text in meanings.items() if word in words)
    if values := ",".join(map(repr, result.origin.parameters)):
        body += f"<details open><summary>{PARAMETERS_FILE}</summary><pre>{values}</pre></details>"
    elif (point := result.origin.point) is not None:
        body += f"<p>{PARAMETERS_FILE} has only point {point:,} of the sweep, counting from 0.</p>"
    if observables_of(result) != result.settings.request.observables:
        body += "<p>Some names have lost a comma or the like, which a command would take for a separator.</p>"
    if needs_file(result):
        listed = escape("\n".join(observables_of(result)))
        body += f"<details><summary>{OBSERVABLES_FILE}</summary><pre>{listed}</pre></details>"
    return body


def _repeat(result: Result) -> str:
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
    return _section(
        "To repeat it", caption, _commands(result) + _facts(digests | result.origin.versions, "digests")
    )


def _section(title: str, caption: str, body: str) -> str:
    """Nothing, if it has no body."""
    paragraph = f"<p>{_prose(caption)}</p>" if caption else ""
    return f"<section><h2>{escape(title)}</h2>{paragraph}{body}</section>\n" if body else ""


def _facts(facts: dict[str, str], css_class: str) -> str:
    items = "".join(
        f"<div><dt>{escape(name)}</dt><dd>{escape(text)}</dd></div>" for name, text in facts.items()
    )
    return f'<dl class="{css_class}">{items}</dl>'


def _table(table: TextTable, what: str, css_class: str = "") -> str:
    body = f'<div class="{css_class}">{table.cut(MOST_ROWS).html()}</div>' if table.rows else ""
    if len(table.rows) > OPEN_ROWS:
        return f"<details><summary>{len(table.rows):,} {what}</summary>{body}</details>"
    return body


def _duration(seconds: float) -> str:
    return f"{seconds:.3g} s" if seconds < 100 else str(timedelta(seconds=round(seconds)))
