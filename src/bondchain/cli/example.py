"""`bondchain example`."""

from pathlib import Path
from typing import Annotated

from typer import Argument, Option

from bondchain.cli.options import check_writable
from bondchain.frontend import examples


def example(
    name: Annotated[examples.Name, Argument(help="ising, lab or hotspot.")],
    out: Annotated[Path, Argument(help="The OpenQASM file to write.")],
    qubits: Annotated[int, Option(min=2, help="The length of the chain.")] = 200,
    layers: Annotated[int, Option(min=1, help="Layers of two-qubit gates.")] = 100,
    seed: Annotated[int, Option(help="For the random angles.")] = 0,
) -> None:
    """Write a circuit to try: a kicked Ising chain, scrambling brickwork, or one with moving hot spots."""
    check_writable(out)
    out.write_text("\n".join(examples.statements(name, qubits, layers, seed)) + "\n")
