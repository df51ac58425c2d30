"""A saved state is checked, written and read by its blocks, with no second copy of a site."""

from functools import partial

import numpy as np
import pytest

from bondchain.errors import BadInput
from bondchain.mps.gate import Truncation
from bondchain.mps.site import read_sites, write_sites
from bondchain.protocol.files import checkpoint_folder
from bondchain.reference import state
from bondchain.reference.state import FormCheck, load_state, save_state
from bondchain.runtime.disk import Disk, FileSystem
from tests.mps.pairs import dense_site, noise
from tests.mps.symmetries import charged_gate, evolved, symmetric_brickwork
from tests.peaks import measuring, peak_of


def findings(sites):
    check = FormCheck("the state")
    for site in sites:
        check.add(site)
    ends = [array for end in check._open_bonds.values() for array in end]
    return np.concatenate([check._worst_of_rows, check._worst_of_bonds, check._most_denied, *ends])


@pytest.mark.parametrize("kind", ["U(1)", "Z2"])
def test_the_check_finds_the_same_a_few_rows_at_a_time(monkeypatch, kind):
    sites = evolved(kind, 12, symmetric_brickwork(kind, 12, 12), Truncation(20))[:9]
    whole = findings(sites)
    assert whole[0] > 1e-4 and whole[2] > 1e-4  # Truncation has bent the form.
    monkeypatch.setattr(state, "_PANEL_ENTRIES", 16)
    assert findings(sites) == pytest.approx(whole, abs=1e-12)


@measuring
def test_a_wide_state_is_checked_by_its_blocks(tmp_path):
    """Unpacked, each of these sites would take 29 GB."""
    sites = charged_gate((150,) * 200)[:2]
    assert peak_of(partial(findings, sites)).touched_bytes < 32 * 2**20
    save_state(tmp_path / "state", sites)
    with pytest.raises(BadInput, match="site 0 is not normalised"):
        load_state(tmp_path / "state")


@measuring
def test_a_shard_is_written_and_read_with_no_second_copy(tmp_path):
    site = dense_site(0, noise(np.random.default_rng(0), 2000, 2, 2000), np.ones(2000))
    disk, size_bytes = Disk(FileSystem(tmp_path)), site.tensor.nbytes
    written = peak_of(
        partial(disk.write, checkpoint_folder("r1", 1, "", 0), ".npz", partial(write_sites, sites=[site]))
    )
    assert written.touched_bytes < size_bytes / 3
    with disk.open(written.result) as file:
        loaded = peak_of(partial(read_sites, file))
    loaded.assert_close()
    assert loaded.touched_bytes < 1.1 * size_bytes
