"""One HTML page that needs no network, no script and no other file."""

import base64
import io
import shlex
from collections import Counter
from collections.abc import Iterable, Sequence
from datetime import timedelta
from html import escape
from importlib.resources import files

from bondchain.mps.fidelity import format_fidelity
from bondchain.mps.result import Result
from bondchain.mps.tables import (
    bar_text,
    first_layer_not_converged,
    ladder_note,
    not_converged,
    tolerance_verdict,
)
from bondchain.report.figures import Plate, families

OPEN_ROWS = 16  # A longer table is folded away.
MOST_ROWS = 5000
OBSERVABLES_FILE = "observables.txt"


def page(result: Result, plates: Sequence[Plate]) -> str:
    name = escape(result.origin.circuit or "A circuit")
    notes = list(result.warnings)
    if not result.state_digest:
        read = (
            f"Its numbers are as of gate {result.gate_index:,}."
            if result.observables
            else "Nothing is read yet."
        )
        notes.insert(0, f"The run is not finished. {read}")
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
    """The words of a command that repeats the run. Many observables are left to OBSERVABLES_FILE."""
    request, origin = result.settings.request, result.origin
    caps = ",".join(str(rung.settings.max_bond) for rung in result.ladder or [result])
    options: dict[str, Iterable[object]] = {
        "max-bond": [caps],
        "cutoff": [result.settings.cutoff],
        "precision": [result.settings.precision],
        "update": [result.settings.update],
        **({"observables": [OBSERVABLES_FILE]} if _needs_file(result) else {"observe": request.observables}),
        "correlations": request.correlations,
        "spectrum": request.spectra,
        "amplitude": request.amplitudes,
    }
    single = {
        "shots": request.shots,
        "seed": None if request.seed is None else str(request.seed),  # A seed of 0 must be given too.
        "every-layers": request.every_layers,
        "stop-below-fidelity": request.stop_below_fidelity,
        "start-bits": request.start_bits,
        "start-state": origin.start_state,
    }
    options |= {name: [value] for name, value in single.items() if value}
    words = ["bondchain", "run", origin.circuit or "CIRCUIT"]
    words += [
        word for name, values in options.items() for value in values for word in (f"--{name}", str(value))
    ]
    flags = {
        "--entropies": request.entropies,
        "--at-barriers": request.at_barriers,
        "--exact-readout": request.exact_readout,
    }
    return words + [flag for flag, is_given in flags.items() if is_given]


def _needs_file(result: Result) -> bool:
    return sum(len(text) + 12 for text in result.settings.request.observables) > 300


def _headline(result: Result) -> str:
    facts = {
        "largest bond": f"{max(result.plain_bond_dimensions, default=1):,} of {result.settings.max_bond:,}",
        "truncation error": f"{result.truncation_error:.2e}",
        "fidelity estimate": f"{result.fidelity_estimate:.6g}",
        "pessimistic fidelity": format_fidelity(result.log_fidelity_pessimistic),
        "wall time": _duration(result.timing.wall_s),
    }
    facts["widest error bar"] = _widest_bar(result)
    if result.tolerance is not None:
        facts[f"tolerance of {result.tolerance:g}"] = tolerance_verdict(result)
    cards = "".join(f"<div><dt>{name}</dt><dd>{value}</dd></div>" for name, value in facts.items())
    return f'<dl class="headline">{cards}</dl>'


def _widest_bar(result: Result) -> str:
    """Of the final values, with those in tables."""
    if (layer := first_layer_not_converged(result)) is not None:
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
    rungs, has_bars = result.ladder or [result], bool(result.error_bars)
    head = ["observable", *(f"cap {rung.settings.max_bond}" for rung in rungs), *["error bar"] * has_bars]

    def table(keys: list[str]) -> str:
        rows = [
            [
                key,
                *(f"{rung.observables[key]:.10f}" for rung in rungs),
                *[bar_text(result, key)] * has_bars,
            ]
            for key in keys
        ]
        return _table(head, rows, "observables")

    shapes, others = families(result)
    body = table(others) + table([key for members in shapes.values() for key in members.values()])
    amplitudes = [
        [bits, f"{complex(value):.8g}", "−∞" if value.log_magnitude is None else f"{value.log_magnitude:.8g}"]
        for bits, value in result.plain_amplitudes.items()
    ]
    body += _table(["bit string, qubit 0 first", "amplitude", "ln |amplitude|"], amplitudes, "amplitudes")
    notes = [ladder_note(result)] if result.ladder else []
    notes += [f"Not converged: {each}." for each in not_converged(result)]
    return _section("Final values", " ".join(notes), body)


def _samples(result: Result) -> str:
    def table(counts: Counter[str], heading: str, name: str) -> str:
        rows = [[bits, f"{count:,}"] for bits, count in counts.most_common(OPEN_ROWS // 2)]
        return _table([heading, "count"], rows, name)

    counts = Counter(result.plain_samples)
    body = table(Counter(result.outcomes), "classical bits, bit 0 last as in Qiskit", "outcomes")
    caption = f"The commonest of {len(counts):,} different strings in {len(result.plain_samples):,} shots."
    return _section("Samples", caption, body + table(counts, "bit string, qubit 0 first", "samples"))


def _speed(result: Result) -> str:
    timing, counts = result.timing, result.counts
    facts = {
        "compiling": _duration(timing.compile_s),
        "gates, first to last": _duration(timing.gates_s),
        "last reading": _duration(timing.readout_s),
        "worst mismatch at a seam": f"{result.readout_mismatch:.1e}",
        "CPU time in gates": _duration(timing.kernel_cpu_s),
        "CPU time in readings": _duration(timing.reading_cpu_s),
        "critical path": _duration(timing.critical_path_s),
        "symmetry": result.symmetry.describe(),
        "gates by blocks": f"{result.counts.block_gates:,}",
        "gates in single precision": f"{result.counts.single_precision_gates:,}",
        "warm gates": f"{result.counts.warm_gates:,}",
        "swaps for routing": f"{result.swap_count:,}",
        "checkpoints": f"{counts.checkpoints:,}",
        "restarts": f"{counts.restarts:,}",
        "layouts": f"{counts.layout_epochs:,}",
    }
    return _section("How it ran", "", _facts(facts, "grid"))


def _repeat(result: Result) -> str:
    lines = " ".join(
        f"\\\n    {word}" if word.startswith("--") else shlex.quote(word) for word in command(result)
    )
    body = f"<pre>{escape(lines)}</pre>"
    if "." not in result.origin.circuit:
        body += "<p>If the circuit was built in Python, first write it to that file with qiskit.qpy.dump.</p>"
    if _needs_file(result):
        listed = escape("\n".join(result.settings.request.observables))
        body += f"<details><summary>{OBSERVABLES_FILE}</summary><pre>{listed}</pre></details>"
    digests = {
        "program digest": result.program_digest,
        "arithmetic": result.arithmetic,
        "state digest": result.state_digest or "not yet known",
    }
    caption = (
        "A run that shows the same program digest and arithmetic ends with the same state digest, on any "
        "number of nodes. The arithmetic depends on the versions of bondchain, NumPy and SciPy, and on the "
        "processor or OPENBLAS_CORETYPE."
    )
    return _section("To repeat it", caption, body + _facts(digests | result.origin.versions, "digests"))


def _section(title: str, caption: str, body: str) -> str:
    caption = caption and f"<p>{escape(caption)}</p>"
    return body and f"<section><h2>{title}</h2>{caption}{body}</section>\n"


def _facts(facts: dict[str, str], kind: str) -> str:
    items = "".join(
        f"<div><dt>{escape(name)}</dt><dd>{escape(text)}</dd></div>" for name, text in facts.items()
    )
    return f'<dl class="{kind}">{items}</dl>'


def _table(head: list[str], rows: list[list[str]], what: str) -> str:
    def line(tag: str, cells: list[str]) -> str:
        return "<tr>" + "".join(f"<{tag}>{escape(cell)}</{tag}>" for cell in cells) + "</tr>"

    table = f"<table>{line('th', head)}{''.join(line('td', row) for row in rows[:MOST_ROWS])}</table>"
    if len(rows) <= OPEN_ROWS:
        return table if rows else ""
    summary = f"{len(rows):,} {what}" + f", of which the first {MOST_ROWS:,}" * (len(rows) > MOST_ROWS)
    return f"<details><summary>{summary}</summary>{table}</details>"


def _duration(seconds: float) -> str:
    return f"{seconds:.3g} s" if seconds < 100 else str(timedelta(seconds=round(seconds)))
