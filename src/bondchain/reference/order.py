"""Which qubit each site holds in the middle of a program, while swaps take qubits to their distant partners.

A swap is fused with the gates beside it, so no matrix can tell it from a gate of the user's. Only the
compiler's note of the gates that *exchange* their two qubits does.
"""

from bondchain.mps.program import Program


def order_at(program: Program, layer: int) -> tuple[int, ...] | None:
    """After all gates below this layer, as `Header.qubit_order`. None if the program does not show it.

    If the compiler has done the circuit's own swaps by renaming qubits, they count as not yet applied.
    """
    header = program.header
    if layer == program.depth or layer in header.barrier_layers:
        return header.order_read_at(layer)
    if not (header.swap_count and layer):
        return header.start_order
    if (exchanges := program.exchanges()) is None:
        return None
    order = list(header.start_order or range(program.site_count))
    for (own_layer, bond, _), is_exchange in zip(program.stored_gates(), exchanges.tolist(), strict=True):
        if own_layer >= layer:
            break
        if is_exchange:
            order[bond], order[bond + 1] = order[bond + 1], order[bond]
    return () if order == sorted(order) else tuple(order)
