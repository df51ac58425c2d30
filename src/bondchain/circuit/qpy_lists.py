"""A QPY file with several circuits stands for the list of them."""

from pathlib import Path

from bondchain.circuit.compiler import read_file, refusals_named


def split_qpy(path: Path, name: str, folder: Path) -> list[str]:
    """Write each circuit to a file in the folder, and name those files. `name` is for messages."""
    from qiskit import qpy

    from bondchain.circuit.readers.qiskit import load_qpy_list

    with refusals_named(name):
        circuits = load_qpy_list(read_file(path))
    names = [f"{path.name[-200:]}[{number}]" for number in range(len(circuits))]
    for own_name, circuit in zip(names, circuits, strict=True):
        with (folder / own_name).open("wb") as file:
            qpy.dump(circuit, file)
    return names
