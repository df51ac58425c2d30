"""A folder or a key finds its job again under other bytes, but never answers for an edited circuit."""

import numpy as np
import pytest

import bondchain
from bondchain.errors import BadInput
from bondchain.mps.site import Site
from bondchain.mps.tensor import BlockTensor
from bondchain.reference.state import save_state

START = 'OPENQASM 3; include "stdgates.inc"; qubit[3] q; bit[3] c; '
FIRST_STEP = "ry(0.3) q[0]; cx q[0], q[1]; ry(0.5) q[2]; cx q[1], q[2]; "
LAST_STEP = " cx q[0], q[1]; cx q[1], q[2]; barrier q;"
MEASURED = "x q; c[0] = measure q[0]; cx q[0], q[1]; "


def run(folder, text, **options):
    (folder / "circuit.qasm").write_text(START + text)
    return bondchain.run(folder / "circuit.qasm", 8, dir=folder / "run", nodes=1, progress=False, **options)


@pytest.mark.parametrize(
    ("first", "edited", "options"),
    [
        (
            f"{FIRST_STEP} barrier q; x q[2]; {LAST_STEP}",
            f"{FIRST_STEP} x q[2]; barrier q; {LAST_STEP}",
            {"at_barriers": True},
        ),
        (
            f"{MEASURED} if (c[0]) c[1] = measure q[2];",
            f"{MEASURED} if (c[0]) c[2] = measure q[2];",
            {"shots": 1, "seed": 1},
        ),
        (FIRST_STEP, f"{FIRST_STEP} gphase(0.5);", {}),
    ],
    ids=["a gate crosses a barrier", "a measurement writes another bit", "a saved state's phase"],
)
def test_an_edit_that_changes_the_result_but_not_the_final_state_is_refused(tmp_path, first, edited, options):
    result = run(tmp_path, first, **options)
    with pytest.raises(BadInput, match="own --dir"):
        run(tmp_path, edited, **options)
    assert run(tmp_path, first, **options).state_digest == result.state_digest


def test_a_start_state_that_is_turned_by_a_small_angle_is_another(tmp_path):
    def start_state(angle):
        tensor = BlockTensor.from_dense(np.reshape([np.cos(angle), np.sin(angle)], (1, 2, 1)))
        save_state(tmp_path / str(angle), [Site(index, tensor, np.ones(1)) for index in range(3)])
        return tmp_path / str(angle)

    run(tmp_path, FIRST_STEP, start_state=start_state(0.5))
    with pytest.raises(BadInput, match="own --dir"):
        run(tmp_path, FIRST_STEP, start_state=start_state(0.5 + 1e-7))
