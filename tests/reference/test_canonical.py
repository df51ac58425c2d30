import numpy as np
import pytest
from msgspec.structs import replace

from bondchain.errors import BadInput
from bondchain.mps.gate import Truncation
from bondchain.mps.site import SCALARS
from bondchain.mps.tensor import BlockTensor
from bondchain.reference.loop import run_reference
from bondchain.reference.state import load_state, save_state
from tests.mps.oracles import brickwork, program_of
from tests.mps.pairs import branching_state, canonical_sites, dense_site, noise

VECTOR = noise(np.random.default_rng(0), 64)
EXACT = canonical_sites(VECTOR / np.linalg.norm(VECTOR))


def reloaded(folder, sites):
    save_state(folder, sites)
    return load_state(folder)


@pytest.mark.parametrize("cutoff", [1e-14, 1e-8, 1e-4])
@pytest.mark.parametrize("cap", [1, 2, 8, 31, 32])
def test_what_a_run_saved_can_go_on_however_hard_it_truncated(tmp_path, cap, cutoff):
    _, sites = run_reference(program_of(10, brickwork(10, 12)), Truncation(cap, cutoff))
    assert len(reloaded(tmp_path, sites[::-1])) == 10


def test_a_state_written_by_hand_is_taken(tmp_path):
    assert len(reloaded(tmp_path, EXACT)) == 6


@pytest.mark.parametrize("angle", [0, 0.7])
def test_a_state_of_norm_zero_is_refused_whatever_truncation_it_declares(tmp_path, angle):
    program = program_of(6, [(0, 1, np.eye(4)), (0, 3, np.eye(4))])
    _, sites = run_reference(program, Truncation(1), start=branching_state(angle))
    with pytest.raises(BadInput, match=r"has norm 0: the tensors of sites 2 and 3 .*\n  To fix"):
        reloaded(tmp_path, sites)


def test_a_state_in_another_gauge_is_refused(tmp_path):
    """The same state, with every site normalised, but the Schmidt values now weigh the wrong vectors."""
    left = replace(EXACT[2], tensor=BlockTensor.from_dense(EXACT[2].tensor.dense()[:, :, ::-1]))
    right = replace(EXACT[3], tensor=BlockTensor.from_dense(EXACT[3].tensor.dense()[::-1]))
    with pytest.raises(BadInput, match=r"far from right-canonical form: at site 3 .*\n  To fix"):
        reloaded(tmp_path, [*EXACT[:2], left, right, *EXACT[4:]])


def test_a_bond_that_is_turned_further_than_warm_gates_leave_it_is_refused(tmp_path):
    schmidt = np.sqrt([0.7, 0.3])
    turn = np.array([[np.cos(0.25), np.sin(0.25)], [-np.sin(0.25), np.cos(0.25)]], complex)
    first = dense_site(0, (schmidt[:, None] * turn).reshape(1, 2, 2), np.ones(1))
    first = replace(first, clock=1, warm_gates=1.0)
    with pytest.raises(BadInput, match="far from right-canonical form: at site 1"):
        reloaded(tmp_path, [first, dense_site(1, turn.T.reshape(2, 2, 1), schmidt)])


def test_rows_that_are_not_orthogonal_are_refused(tmp_path):
    first = dense_site(0, np.eye(2, dtype=complex).reshape(1, 2, 2) / 2**0.5, np.ones(1))
    second = dense_site(1, np.array([[1, 0], [0.6, 0.8]], complex).reshape(2, 2, 1), np.full(2, 0.5**0.5))
    with pytest.raises(BadInput, match="far from right-canonical form: at site 1"):
        reloaded(tmp_path, [first, second])


@pytest.mark.parametrize(("share", "clock"), [(0.03, 0), (0.03, 5), (1e-4, 0), (1e-8, 0)])
def test_a_branch_that_the_schmidt_values_deny_is_refused(tmp_path, share, clock):
    """The tensors are exact. The first gate would drop the branch, and count no error."""
    first = dense_site(0, np.diag(np.sqrt([1 - share, share])).astype(complex)[None], np.ones(1))
    last = dense_site(1, np.eye(2, dtype=complex)[:, :, None], np.array([1.0, 0.0]))
    with pytest.raises(BadInput, match="far from right-canonical form: at site 1"):
        reloaded(tmp_path / "plain", [replace(first, clock=clock), last])
    with pytest.raises(BadInput, match="far from right-canonical form: at site 1"):
        reloaded(tmp_path / "warm", [replace(first, clock=5, warm_gates=1.0), last])


def test_an_older_builds_state_can_go_on_though_its_warm_gates_were_in_an_earlier_run(tmp_path):
    """That build counted only the warm gates of the run that saved the state."""
    schmidt = np.sqrt([0.7, 0.3])
    turn = np.array([[np.cos(0.02), np.sin(0.02)], [-np.sin(0.02), np.cos(0.02)]], complex)
    records = np.zeros(2, SCALARS.descr[: SCALARS.names.index("earlier_gates")])
    records["index"], records["clock"], records["cpu_s"] = [0, 1], 1, [0, 1e-4]
    tensors = {"tensor_0": (schmidt[:, None] * turn).reshape(1, 2, 2), "tensor_1": turn.T.reshape(2, 2, 1)}
    np.savez(tmp_path / "sites-000000.npz", sites=records, schmidt_0=np.ones(1), schmidt_1=schmidt, **tensors)
    _, sites = run_reference(program_of(2, []), Truncation(2), start=load_state(tmp_path))
    assert reloaded(tmp_path / "next", sites)


def test_an_older_builds_state_can_go_on_though_the_run_that_saved_it_had_no_gate(tmp_path):
    """Such a run saved the tensors that earlier warm gates had left, with no clock and no time."""
    schmidt = np.sqrt([0.7, 0.3])
    turn = np.array([[np.cos(0.02), np.sin(0.02)], [-np.sin(0.02), np.cos(0.02)]], complex)
    records = np.zeros(2, SCALARS.descr[: SCALARS.names.index("earlier_gates")])
    records["index"] = [0, 1]
    tensors = {"tensor_0": (schmidt[:, None] * turn).reshape(1, 2, 2), "tensor_1": turn.T.reshape(2, 2, 1)}
    np.savez(tmp_path / "state.npz", sites=records, schmidt_0=np.ones(1), schmidt_1=schmidt, **tensors)
    header = program_of(2, []).header
    assert load_state(tmp_path, header)
    with pytest.raises(BadInput, match="far from right-canonical form"):  # It may be hand-written after all.
        load_state(tmp_path, replace(header, dynamic_from=0))


@pytest.mark.parametrize(("share", "discarded"), [(1e-4, 0), (1e-9, 0), (1e-2, 1e-5)])
def test_a_saved_state_whose_schmidt_values_were_edited_to_deny_a_branch_is_refused(
    tmp_path, share, discarded
):
    kept, branch = np.sqrt([1 - share, share])
    gate = np.eye(4, dtype=complex)
    gate[np.ix_([0, 3], [0, 3])] = [[kept, -branch], [branch, kept]]
    _, (first, last) = run_reference(program_of(2, [(0, 0, gate)]), Truncation(2))
    assert np.allclose(last.schmidt, [kept, branch])
    with pytest.raises(BadInput, match="far from right-canonical form"):
        reloaded(tmp_path, [first, replace(last, schmidt=np.array([1.0, 0.0]), log_fidelity=-discarded)])


def test_no_branch_may_hide_in_a_long_row_behind_a_tiny_schmidt_value(tmp_path):
    kept, branch, tiny = np.sqrt([1 - 5e-7, 5e-7, 1e-16])
    first = dense_site(0, np.diag([1, tiny]).astype(complex)[None], np.ones(1))
    last = dense_site(1, np.diag([kept, branch / tiny]).astype(complex)[:, :, None], np.array([1, tiny]))
    with pytest.raises(BadInput, match="far from right-canonical form"):
        reloaded(tmp_path, [replace(first, clock=1), last])
