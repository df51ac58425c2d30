from bondchain.mps.site import Array

def scan(text: bytes, start: int, most: int, /) -> tuple[dict[bytes, int], bytearray, bytearray, int]:
    """Split off at most `most` statements: their distinct shapes, a table, their numbers, and where to go on.

    A shape is a statement with blanks and comments made one space, each integer made the byte 1, and each
    real number the byte 2. The table is int64[:, 4]: shape, index of the first number, start and stop.
    """

def first_equal(records: Array, count: int, /) -> bytearray:
    """For each of `count` records of 8-byte words, the index of the first with the same bytes, as int32."""

def fuse(rows: Array, matrices: Array, qubit_count: int, /) -> tuple[bytearray, bytearray]:
    """The fused rows, and the new matrices that they use, which are numbered on from `matrices`."""

def earliest_layers(rows: Array, qubit_count: int, /) -> bytearray:
    """For each gate its lowest possible layer, and for each barrier the first layer after it, as int32."""

def layer_ends(rows: Array, qubit_count: int, /) -> bytearray:
    """int64: for each layer of the circuit as written, the index of the row after its last two-qubit gate."""
