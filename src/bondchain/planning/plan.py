"""What `bondchain plan` says."""

from msgspec import Struct

from bondchain.results.tables import TextTable


class Plan(Struct, frozen=True, kw_only=True):
    """What a job will probably take. docs/planning.md says how far to trust it.

    Of a list or a sweep, the state, the bonds and the route are those of the dearest member that was tried.
    """

    seconds: float  # The time from the command to the result.
    peak_bytes: int  # The peak memory of all its processes together.
    state_bytes: int  # The size of the state at its largest.
    usable_cores: int  # More cores than these would hardly make it faster.
    disk_bytes: int  # The room that it needs on disk.
    least_bytes: int  # With less memory it fails. With less than the peak it is only slower.
    core_seconds: float  # The CPU time, summed over all cores.
    cores: int  # How many cores the plan is for.
    where: str  # Whose cores those are, in words.
    caps: tuple[int, ...]  # The bond caps that will be run,
    thresholds: tuple[float, ...] = ()  # and their thresholds, if they have any.
    largest_bond: int  # The largest bond dimension that is expected.
    # The first layer in which the cap cuts, counting from 1. None if it never does.
    cap_binds_at_layer: int | None
    cap_binds_at_point: int | None  # The first point of the series that the cap affects, counting from 0.
    gate_count: int  # The gates of the compiled program.
    depth: int  # The layers of the compiled program.
    symmetry: str  # What the circuit conserves, in words.
    route: str  # How the qubits are laid on the chain, in words.
    basis: str  # What was run to find all this.
    warnings: tuple[str, ...] = ()  # Sentences for the reader.

    def __repr__(self) -> str:
        return str(self._table())

    def _repr_html_(self) -> str:
        return self._table().html()

    def _table(self) -> TextTable:
        cores = f"{self.cores:,} core{'s' * (self.cores > 1)}"
        rows = {
            "time": f"about {spoken_time(self.seconds)} on {cores} ({self.where})",
            "peak memory": f"{spoken_size(self.peak_bytes)}; it can do with {spoken_size(self.least_bytes)}",
            "state": spoken_size(self.state_bytes),
            "disk": spoken_size(self.disk_bytes),
            "usable cores": f"{self.usable_cores:,}, for {spoken_time(self.core_seconds)} of core time",
            "caps": ", ".join(map(str, self.caps)) if len(self.caps) > 1 and not self.thresholds else "",
            "thresholds": ", ".join(f"{each:.2g}" for each in self.thresholds) if len(self.caps) > 1 else "",
            "bonds": self._describe_bonds(),
            "gates": f"{self.gate_count:,}",
            "symmetry": self.symmetry,
            "route": self.route,
            "found from": self.basis,
        }
        return TextTable([row for row in rows.items() if row[1]])

    def _describe_bonds(self) -> str:
        if self.cap_binds_at_layer is None and self.thresholds:
            return f"up to about {self.largest_bond:,}"
        if self.cap_binds_at_layer is None:
            return f"up to about {self.largest_bond:,}, so the cap of {self.caps[-1]:,} will not bind"
        point = (
            "" if self.cap_binds_at_point is None else f", or point {self.cap_binds_at_point:,} of the series"
        )
        layer = f"layer {self.cap_binds_at_layer:,} of {self.depth:,}"
        return f"the cap of {self.caps[-1]:,} binds from about {layer}{point}"


def spoken_time(seconds: float) -> str:
    return _in_units(seconds, {"s": 1, "min": 60, "hours": 3600, "days": 86400}, least=2)


def spoken_size(size_bytes: float) -> str:
    return _in_units(size_bytes, {"KiB": 2**10, "MiB": 2**20, "GiB": 2**30, "TiB": 2**40}, least=1)


def _in_units(amount: float, units: dict[str, int], least: int) -> str:
    """To two digits, in the largest unit of which there are `least`."""
    name = next((name for name in reversed(units) if amount >= least * units[name]), next(iter(units)))
    return f"{float(f'{amount / units[name]:.2g}'):,g} {name}"
