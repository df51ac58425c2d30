"""Whether two programs are equal: they apply the same gates, and read the same qubits into the same bits."""

from msgspec import UNSET
from msgspec.structs import replace

from bondchain.mps.program import Header
from bondchain.mps.wiring import has_moved

# These fields of a wiring change no number. They only decide what may be asked of the circuit.
_NOTES = (
    *("needs_zero_start", "hides_measurements", "has_global_phase", "bits_read_first", "ends_between_points"),
    *("named_registers", "initial_layout", "opens_with_barrier", "is_only_a_kick", "moved_spares"),
    "hides_a_count",
)


def is_same_program(one: Header, other: Header) -> bool:
    return _essence(one) == _essence(other)


def _essence(header: Header) -> object:
    """The digest covers the gates and the barriers, but not the classical bits."""
    layout = header.wiring.final_layout if has_moved(header.wiring.final_layout) else ()
    wiring = replace(header.wiring, final_layout=layout, **dict.fromkeys(_NOTES, UNSET))
    orders = header.start_order, header.qubit_order, header.other_order, header.other_order_layers
    return header.digest, header.qubit_count, orders, header.cone_letters, wiring, header.earlier_values
