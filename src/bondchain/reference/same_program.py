"""Whether two programs are equal: they apply the same gates, and read the same qubits into the same bits.

Whole headers are compared, so a new field counts until it is named here. Name it if it changes no number and
the programs of an earlier release lack it: their jobs would otherwise be refused under their own commands.
"""

from msgspec import UNSET
from msgspec.structs import asdict, replace

from bondchain.mps.program import Header
from bondchain.mps.wiring import has_moved

_HARMLESS_IN_HEADER = (
    # What the compiler has found out about the gates. It holds of either program if those are equal.
    *("swap_count", "symmetry", "speeds", "turns", "repeated_turns", "pair_turns", "synthesis_error"),
    "step_distance",
    # What may be asked of the circuit, and how its points are called. The request has what was asked.
    *("every_layers", "every_barriers", "keeps_barriers", "is_compiled", "is_order_forced"),
    *("has_noise_model", "unused_noise", "notes_layout"),
    # What is known of its states, which are compared themselves.
    *("start_lacks_phase", "bra_lacks_phase", "start_compiler_error"),
    *("start_may_be_laid_out", "start_had_warm_gates"),
)
# These only decide what may be asked of the circuit.
_HARMLESS_IN_WIRING = (
    *("needs_zero_start", "hides_measurements", "has_global_phase", "bits_read_first", "ends_between_points"),
    *("named_registers", "initial_layout", "opens_with_barrier", "is_only_a_kick", "moved_spares"),
    "hides_a_count",
)


def is_same_program(one: Header, other: Header) -> bool:
    return _essence(one) == _essence(other)


def _essence(header: Header) -> object:
    layout = header.wiring.final_layout if has_moved(header.wiring.final_layout) else ()
    wiring = replace(header.wiring, final_layout=layout, **dict.fromkeys(_HARMLESS_IN_WIRING, UNSET))
    longer = header.longer and _essence(header.longer)
    return asdict(header) | dict.fromkeys(_HARMLESS_IN_HEADER) | {"wiring": wiring, "longer": longer}
