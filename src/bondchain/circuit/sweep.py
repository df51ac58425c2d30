"""From a parametrised circuit and its values to the members of a list.

Where it can, a sweep travels as one shape (shape.py) and a row of angles for each point. It is compiled here
only once, at *typical* angles that are none of them special, to check it and to estimate its cost. A circuit
that has no shape, or whose points should be runs of their own, gets a program for each point instead.
"""

import io
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import TYPE_CHECKING

import numpy as np
from msgspec.structs import replace

from bondchain.circuit.compiler import program_of, read_file, refusals_named
from bondchain.circuit.options import CompileOptions
from bondchain.circuit.precompiled import copy_program
from bondchain.circuit.refusals import Refusal, check_qubit_count
from bondchain.circuit.shape import MAGIC, Shape, decode_shape
from bondchain.errors import BadInput
from bondchain.mps.gate import Truncation
from bondchain.mps.program import Program
from bondchain.mps.tensor import Array
from bondchain.readout.reading import Reader
from bondchain.readout.request import Request
from bondchain.reference.fingerprint import noise
from bondchain.results.fields import MOST_SWEPT
from bondchain.results.ladder import Ladder
from bondchain.results.members import ListedCircuit, are_all_small

if TYPE_CHECKING:
    from qiskit import QuantumCircuit


def compile_points(
    source: "QuantumCircuit | bytes",
    points: Sequence[ListedCircuit],
    options: CompileOptions,
    truncation: Truncation,
) -> Iterator[ListedCircuit]:
    """Each point's data is its values. As bytes, the source is a shape, or a file of QPY or OpenQASM 3."""
    with refusals_named(points[0].name):
        values = _values_of(points)
        if isinstance(source, bytes) and source.startswith(MAGIC):
            shape, angles = _accepted(source, values, options), values
        else:
            from bondchain.circuit.readers import sweep as reader

            circuit = reader.load(source) if isinstance(source, bytes) else source
            reader.check_count(circuit, values.shape[1])
            swept = swept_parameters([parameter.name for parameter in circuit.parameters], values)
            points = [point._replace(swept=own) for point, own in zip(points, swept, strict=True)]
            if (found := reader.read_sweep(circuit, values, options)) is None:
                for point, row in zip(points, values, strict=True):
                    with refusals_named(point.name):
                        program = program_of(reader.bound(circuit, row), options)
                    yield _with_program(point, program)
                return
            shape, angles = found
        typical = shape.program_at(6 * noise(shape.angle_count).real)
        copy_program(typical, io.BytesIO())  # This checks what the shape says of its measurements.

    asked = {(replace(point.request, seed=None), point.ladder): point for point in points}.values()
    stand_ins = [_with_program(point, typical) for point in asked]
    is_compact, encoded = (
        are_all_small(stand_ins, len(points), truncation, bool(options.start)),
        shape.encoded(),
    )
    for point, row in zip(points, angles, strict=True):
        if is_compact:
            yield point._replace(data=row.astype("<f8").tobytes(), shape=encoded, typical_program=typical)
        else:
            with refusals_named(point.name):
                program = shape.program_at(row)
            yield _with_program(point, program)


def swept_parameters(names: Sequence[str], values: Array) -> list[tuple[tuple[str, float], ...]]:
    """For each point, the names and values by which tables and figures show it.

    Those are all parameters if there are few, or else those that vary if they are few, or else none.
    """
    columns = np.flatnonzero((values != values[0]).any(axis=0) | (len(names) <= MOST_SWEPT))
    kept: list[int] = columns.tolist() if len(columns) <= MOST_SWEPT else []
    return [tuple((names[at], float(row[at])) for at in kept) for row in values]


def parameter_names(path: Path, name: str) -> list[str]:
    """Those of a file, in the order of a point's values. `name` is what messages call the file."""
    from bondchain.circuit.readers import sweep as reader

    with refusals_named(name):
        return [parameter.name for parameter in reader.load(read_file(path)).parameters]


def at_point(path: Path, name: str, values: Array) -> "QuantumCircuit":
    """The circuit in a file, with these values for its parameters."""
    from bondchain.circuit.readers import sweep as reader

    with refusals_named(name):
        return reader.bound(reader.load(read_file(path)), values)


def check_member(data: bytes, request: Request, ladder: Ladder | None) -> None:
    """Raises BadInput unless the program suits the rest."""
    program = Program(io.BytesIO(data))
    if program.header.times:
        raise BadInput("a Hamiltonian cannot be one of a list.", "submit it by itself.")
    Reader(program, replace(request, probes=True) if ladder else request)
    if ladder:
        ladder.check_size(request, program.header)


def _with_program(point: ListedCircuit, program: bytes) -> ListedCircuit:
    check_member(program, point.request, point.ladder)
    return point._replace(data=program, shape=b"")


def _values_of(points: Sequence[ListedCircuit]) -> Array:
    size_bytes = len(points[0].data)
    if size_bytes % 8 or any(len(point.data) != size_bytes for point in points):
        raise Refusal("the points differ in their numbers of values.", "give each one for every parameter.")
    values = np.frombuffer(b"".join(point.data for point in points), "<f8").reshape(len(points), -1)
    if len(wrong := np.flatnonzero(~np.isfinite(values).all(axis=1))):
        problem = f"point {wrong[0]:,} of the sweep, counting from 0, has a value that is not finite."
        raise Refusal(problem, "correct it.")
    return values


def _accepted(data: bytes, angles: Array, options: CompileOptions) -> Shape:
    """A client's shape, with our own options."""
    shape = decode_shape(data)
    check_qubit_count(max(shape.qubit_count, len(shape.wiring.measured_qubits)))
    if options.noise or shape.angle_count != angles.shape[1] or not shape.is_sound():
        raise Refusal("the shape of the sweep is unsound.", "send the circuit itself.")
    return replace(shape, options=options)
