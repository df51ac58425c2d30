"""How long given gates take on given nodes."""

import numpy as np
import pytest

from bondchain.launch.one_host import HostOptions
from bondchain.planning.hardware import USUAL_LINK, Hardware, gate_times
from bondchain.protocol.placement.outlook import Outlook


def times(hardware, bond=64, fill=1.0, site_count=101, layer_count=20):
    """Ten gates on each bond."""
    by_site = np.ones((2, site_count))
    outlook = Outlook(
        np.full((1, site_count - 1), 10.0), np.full((2, site_count + 1), float(bond)), fill * by_site, by_site
    )
    return gate_times(outlook, outlook.gate_costs_s, np.array([0, layer_count]), hardware)


def test_cores_help_brickwork_but_not_one_chain_of_small_gates():
    one, eight = Hardware(1, 1, np.inf), Hardware(1, 8, np.inf)
    assert times(one).seconds / times(eight).seconds == pytest.approx(8, rel=0.01)
    assert times(eight).work_s / times(eight).path_s == pytest.approx(50)
    assert times(one, layer_count=1000).seconds / times(eight, layer_count=1000).seconds < 1.1


def test_groups_shorten_a_few_large_gates_unless_they_are_forbidden():
    cluster = Hardware(96, 8, np.inf, USUAL_LINK)
    lent, alone = (times(cluster._replace(lends=lends), 32768, 0.05, 21) for lends in (True, False))
    assert 3 < alone.seconds / lent.seconds < 96 / 10


def test_more_cores_than_a_machine_has_are_taken_for_several():
    hardware = Hardware.of_host(HostOptions(threads=8), 76800)
    assert (hardware.node_count, hardware.cores, hardware.memory_bytes) == (9600, 76800, np.inf)
