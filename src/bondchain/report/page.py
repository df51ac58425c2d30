"""One HTML page that needs no network, no script and no other file."""

import base64
import io
import shlex
from collections import Counter
from collections.abc import Iterable, Sequence
from datetime import timedelta
from html import escape
from importlib.resources import files

from bondchain.api.record import Record
from bondchain.api.tables import (
    bar_text,
    first_layer_not_converged,
    ladder_note,
    not_converged,
    tolerance_verdict,
)
from bondchain.mps.fidelity import format_fidelity
from bondchain.report.figures import Plate, families

OPEN_ROWS = 16  # A longer table is folded away.
MOST_ROWS = 5000
OBSERVABLES_FILE = "observables.txt"


def page(record: Record, plates: Sequence[Plate]) -> str:
    name = escape(record.origin.circuit or "A circuit")
    notes = list(record.warnings)
    if not record.state_digest:
        read = (
            f"Its numbers are as of gate {record.gate_index:,}."
            if record.observables
            else "Nothing is read yet."
        )
        notes.insert(0, f"The run is not finished. {read}")
    sections = [*map(_figure, plates), _values(record), _samples(record), _speed(record), _repeat(record)]
    return f"""<!doctype html>
<html lang="en">
<meta charset="utf-8">
<meta name="viewport" content="width=device-width, initial-scale=1">
<title>{name} · bondchain</title>
<style>{files("bondchain.report").joinpath("style.css").read_text()}</style>
<header>
<p class="brand">bondchain</p>
<h1>{name}</h1>
<p>{record.qubit_count:,} qubits · {record.gate_count:,} two-site gates in {record.depth:,} layers</p>
</header>
<main>
{_headline(record) if record.observables else ""}
{"".join(f'<p class="warning">{escape(note)}</p>' for note in notes)}
{"".join(sections)}
</main>
</html>
"""


def command(record: Record) -> list[str]:
    """The words of a command that repeats the run. Many observables are left to OBSERVABLES_FILE."""
    request, origin = record.settings.request, record.origin
    caps = ",".join(str(rung.settings.max_bond) for rung in record.ladder or [record])
    options: dict[str, Iterable[object]] = {
        "max-bond": [caps],
        "cutoff": [record.settings.cutoff],
        "precision": [record.settings.precision],
        "update": [record.settings.update],
        **({"observables": [OBSERVABLES_FILE]} if _needs_file(record) else {"observe": request.observables}),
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


def _needs_file(record: Record) -> bool:
    return sum(len(text) + 12 for text in record.settings.request.observables) > 300


def _headline(record: Record) -> str:
    facts = {
        "largest bond": f"{max(record.bond_dimensions, default=1):,} of {record.settings.max_bond:,}",
        "truncation error": f"{record.truncation_error:.2e}",
        "fidelity estimate": f"{record.fidelity_estimate:.6g}",
        "pessimistic fidelity": format_fidelity(record.log_fidelity_pessimistic),
        "wall time": _duration(record.timing.wall_s),
    }
    facts["widest error bar"] = _widest_bar(record)
    if record.tolerance is not None:
        facts[f"tolerance of {record.tolerance:g}"] = tolerance_verdict(record)
    cards = "".join(f"<div><dt>{name}</dt><dd>{value}</dd></div>" for name, value in facts.items())
    return f'<dl class="headline">{cards}</dl>'


def _widest_bar(record: Record) -> str:
    """Of the final values, with those in tables."""
    if (layer := first_layer_not_converged(record)) is not None:
        return f"not converged from layer {layer:,}"
    bars = list(record.error_bars.values())
    bars += [bar for table in record.correlation_error_bars.values() for row in table for bar in row]
    if None in bars:
        return "not converged"
    return f"± {max(filter(None, bars), default=0):.1e}" if bars else "not estimated"


def _figure(plate: Plate) -> str:
    plate.save(picture := io.BytesIO(), "svg")
    source = "data:image/svg+xml;base64," + base64.b64encode(picture.getvalue()).decode()
    return _section(plate.title, plate.caption, f'<img alt="{plate.title}" src="{source}">')


def _values(record: Record) -> str:
    rungs, has_bars = record.ladder or [record], bool(record.error_bars)
    head = ["observable", *(f"cap {rung.settings.max_bond}" for rung in rungs), *["error bar"] * has_bars]

    def table(keys: list[str]) -> str:
        rows = [
            [
                key,
                *(f"{rung.observables[key]:.10f}" for rung in rungs),
                *[bar_text(record, key)] * has_bars,
            ]
            for key in keys
        ]
        return _table(head, rows, "observables")

    shapes, others = families(record)
    body = table(others) + table([key for members in shapes.values() for key in members.values()])
    amplitudes = [
        [bits, f"{complex(value):.8g}", "−∞" if value.log_magnitude is None else f"{value.log_magnitude:.8g}"]
        for bits, value in record.amplitudes.items()
    ]
    body += _table(["bit string, qubit 0 first", "amplitude", "ln |amplitude|"], amplitudes, "amplitudes")
    notes = [ladder_note(record)] if record.ladder else []
    notes += [f"Not converged: {each}." for each in not_converged(record)]
    return _section("Final values", " ".join(notes), body)


def _samples(record: Record) -> str:
    def table(counts: Counter[str], heading: str, name: str) -> str:
        rows = [[bits, f"{count:,}"] for bits, count in counts.most_common(OPEN_ROWS // 2)]
        return _table([heading, "count"], rows, name)

    counts = Counter(record.samples)
    body = table(Counter(record.outcomes), "classical bits, bit 0 last as in Qiskit", "outcomes")
    caption = f"The commonest of {len(counts):,} different strings in {len(record.samples):,} shots."
    return _section("Samples", caption, body + table(counts, "bit string, qubit 0 first", "samples"))


def _speed(record: Record) -> str:
    timing, counts = record.timing, record.counts
    facts = {
        "compiling": _duration(timing.compile_s),
        "gates, first to last": _duration(timing.gates_s),
        "last reading": _duration(timing.readout_s),
        "worst mismatch at a seam": f"{record.readout_mismatch:.1e}",
        "CPU time in gates": _duration(timing.kernel_cpu_s),
        "CPU time in readings": _duration(timing.reading_cpu_s),
        "critical path": _duration(timing.critical_path_s),
        "symmetry": record.symmetry.describe(),
        "gates by blocks": f"{record.counts.block_gates:,}",
        "gates in single precision": f"{record.counts.single_precision_gates:,}",
        "warm gates": f"{record.counts.warm_gates:,}",
        "swaps for routing": f"{record.swap_count:,}",
        "checkpoints": f"{counts.checkpoints:,}",
        "restarts": f"{counts.restarts:,}",
        "layouts": f"{counts.layout_epochs:,}",
    }
    return _section("How it ran", "", _facts(facts, "grid"))


def _repeat(record: Record) -> str:
    lines = " ".join(
        f"\\\n    {word}" if word.startswith("--") else shlex.quote(word) for word in command(record)
    )
    body = f"<pre>{escape(lines)}</pre>"
    if "." not in record.origin.circuit:
        body += "<p>If the circuit was built in Python, first write it to that file with qiskit.qpy.dump.</p>"
    if _needs_file(record):
        listed = escape("\n".join(record.settings.request.observables))
        body += f"<details><summary>{OBSERVABLES_FILE}</summary><pre>{listed}</pre></details>"
    digests = {
        "program digest": record.program_digest,
        "arithmetic": record.arithmetic,
        "state digest": record.state_digest or "not yet known",
    }
    caption = (
        "A run that shows the same program digest and arithmetic ends with the same state digest, on any "
        "number of nodes. The arithmetic depends on the versions of bondchain, NumPy and SciPy, and on the "
        "processor or OPENBLAS_CORETYPE."
    )
    return _section("To repeat it", caption, body + _facts(digests | record.origin.versions, "digests"))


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
