"""The file of measured figures, and the tables that are made from it.

    python -m benchmarks.figures      make them again, after an edit of figures.jsonl

In docs/performance.md, what lies between `<!-- figures GROUP MEASURE... -->` and `<!-- end -->` is written
here: a row for each case, and a column for each way of running it. With `by machines` the columns are the
sizes of the cluster instead. tests/test_benchmarks.py fails if the docs and the file disagree.
"""

import re
from collections.abc import Iterable
from pathlib import Path

import msgspec

from benchmarks.cases import CASES, matching

PUBLISHED = Path(__file__).with_name("figures.jsonl")
DOCUMENT = Path(__file__).parents[1] / "docs" / "performance.md"
TABLE = re.compile(r"(<!-- figures (\S+) (.+?)( by machines)? -->\n).*?(<!-- end -->)", re.DOTALL)
MEASURES = {  # Those that tables may show. The file also has the rest of a result's `timing`.
    "wall_s": "seconds from the file to the answer",
    "gates_s": "seconds of gates",
    "bound_s": "the bound in seconds",
    "times_bound": "that time divided by the bound",
    "times_first": "the time of the gates divided by ours",
    "z_error": "the worst error of a ⟨Z⟩",
    "z_difference": "the largest difference from the first run's ⟨Z⟩",
}


class Series(msgspec.Struct, omit_defaults=True):
    """A line of the file: the runs of one case in one way."""

    case: str
    variant: str
    commit: str  # With a ~ before it if it was not noted: then the figure was written down just after it.
    host: str
    machines: int | None = None
    is_older: bool = False  # It is there to be compared with.
    seeds: list[int] = msgspec.field(default_factory=list)
    measures: dict[str, list[float]] = msgspec.field(default_factory=dict)  # A value for each run.
    note: str = ""

    def add(self, seed: int, measures: dict[str, float]) -> None:
        self.seeds.append(seed)
        for name, value in measures.items():
            self.measures.setdefault(name, []).append(float(f"{value:.3g}"))

    @property
    def label(self) -> str:
        return f"{self.commit if self.is_older else ''} {self.variant}".strip() or "default"


def read(path: Path = PUBLISHED) -> list[Series]:
    return msgspec.json.Decoder(Series).decode_lines(path.read_bytes()) if path.exists() else []


def write(path: Path, all_series: list[Series]) -> None:
    path.parent.mkdir(exist_ok=True)
    path.write_bytes(msgspec.json.Encoder().encode_lines(all_series))


def publish(new: list[Series]) -> None:
    """Older runs of a case go too, since only runs that took turns on one host can be compared."""
    replaced = {(series.case, series.machines) for series in new}
    write(PUBLISHED, [old for old in read() if (old.case, old.machines) not in replaced] + new)
    DOCUMENT.write_text(with_tables(DOCUMENT.read_text()))


def with_tables(text: str) -> str:
    def filled(match: re.Match[str]) -> str:
        opening, group, measures, by_machines, closing = match.groups()
        return opening + table(_published(group), measures.split(), bool(by_machines)) + closing

    return TABLE.sub(filled, text)


def table(all_series: list[Series], measures: list[str], by_machines: bool) -> str:
    """In Markdown, with a caption. A cell has one measure of each run."""
    rows: dict[str, dict[str, str]] = {}  # The cells, by row and column.
    for series in all_series:
        for measure in filter(series.measures.get, measures):
            row, column = str(CASES[series.case]), f"`{series.label}`"
            if measure != measures[0]:  # The caption names the first.
                column += f": {MEASURES[measure]}"
            if by_machines:
                row, column = f"{row}, {column}", str(series.machines)
            rows.setdefault(row, {})[column] = ", ".join(f"{x:g}" for x in series.measures[measure])
    columns = list(dict.fromkeys(column for cells in rows.values() for column in cells))
    if by_machines:
        columns.sort(key=int)
    corner = "Machines" if by_machines else "Circuit, qubits × layers"
    lines = [[corner, *columns], ["---"] * (len(columns) + 1)]
    lines += [[row, *(cells.get(column, "") for column in columns)] for row, cells in rows.items()]
    return "".join(f"| {' | '.join(line)} |\n" for line in lines) + f"\n{_caption(all_series, measures)}\n"


def _caption(all_series: list[Series], measures: list[str]) -> str:
    def each_once(texts: Iterable[str], between: str) -> str:
        return between.join(dict.fromkeys(filter(None, texts)))

    shown = MEASURES[measures[0]]
    commits = each_once((series.commit for series in all_series if not series.is_older), " and ")
    hosts = each_once((series.host for series in all_series), "; ")
    notes = each_once((series.note for series in all_series), " ")
    return f"{shown[0].upper()}{shown[1:]}. Measured at {commits}, on {hosts}. {notes}".strip()


def _published(group: str) -> list[Series]:
    all_series = read()
    return [series for name in matching(group) for series in all_series if series.case == name]


if __name__ == "__main__":
    publish([])
