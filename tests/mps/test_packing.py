import io

import numpy as np
import pytest

from bondchain.circuit.precompiled import copy_program
from bondchain.errors import Corrupt
from bondchain.mps import packing, writer
from bondchain.mps.program import MAGIC, PACKED_MAGIC, Program


@pytest.mark.parametrize("count", [1, 2, 50])
def test_every_bit_comes_back(count):
    rng = np.random.default_rng(count)
    columns = rng.choice([0.0, -0.0, 1.0, -1.0, 5e-324, np.inf, np.nan, 0.3], (count, 8))
    columns[:, :2] = 0.0, -0.0
    table = np.concatenate([columns, -columns, rng.normal(size=(count, 8)), columns], axis=1)
    codes, stored = packing.pack(table.view(complex).reshape(-1, 4, 4))
    assert len(stored) <= 8 * 14 * count
    assert packing.unpack(np.frombuffer(codes, np.uint8), stored, count).tobytes() == table.tobytes()


def phases_then_dense(count):
    rng, file = np.random.default_rng(0), io.BytesIO()
    matrices = np.exp(1j * rng.normal(size=(count, 1, 1)) * [1, -1, -1, 1]) * np.eye(4) + 0.0
    matrices[-5:] = np.linalg.qr(rng.normal(size=(5, 4, 8)).view(complex))[0]
    # The last bond uses matrices from all over the file.
    numbers = np.append(np.arange(count), rng.integers(count, size=300))
    bonds = np.append(np.arange(count) * 3 // count, [3] * 300)
    writer.write_program(file, 5, rng.permutation(len(bonds)), bonds, numbers, matrices)
    return file.getvalue()


@pytest.mark.parametrize("count", [4 * packing.GROUP_MATRICES, 4 * packing.GROUP_MATRICES + 5])
def test_a_packed_program_is_smaller_and_has_the_same_gates_and_digest(count, monkeypatch):
    plain = phases_then_dense(count)
    monkeypatch.setattr(writer, "MOST_PLAIN_MATRICES", count - 1)
    packed = phases_then_dense(count)
    assert plain.startswith(MAGIC) and packed.startswith(PACKED_MAGIC) and len(packed) < len(plain) / 2
    one, other = Program(io.BytesIO(plain)), Program(io.BytesIO(packed))
    assert one.header == other.header
    for gate, same in zip(one.gates(), other.gates(), strict=True):
        assert gate[:2] == same[:2] and gate[2].tobytes() == same[2].tobytes()
    for data in plain, packed:
        copy_program(data, copied := io.BytesIO())
        assert copied.getvalue() == data


def test_damage_to_a_packed_program_is_noticed(monkeypatch):
    plain = phases_then_dense(1500)
    monkeypatch.setattr(writer, "MOST_PLAIN_MATRICES", 0)
    packed, pack = phases_then_dense(1500), packing.pack
    damaged = [packed[:99] + bytes([packed[99] ^ 1]) + packed[100:]]
    damaged += [MAGIC + packed[len(MAGIC) :], PACKED_MAGIC + plain[len(MAGIC) :]]
    for codes in b"", b"\2" * 31, bytes(32), b"\xff" * 32:
        monkeypatch.setattr(packing, "pack", lambda group, codes=codes: (codes, pack(group)[1]))
        damaged.append(phases_then_dense(1500))
    for data in damaged:
        with pytest.raises(Corrupt):
            copy_program(data, io.BytesIO())
