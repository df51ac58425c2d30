import pytest

from bondchain.launch.one_host import HostOptions


@pytest.mark.parametrize(
    ("host", "cores", "shape"),
    [
        (HostOptions(), 32, (1, 32)),
        (HostOptions(machines=2), 12, (2, 6)),
        (HostOptions(), 2, (1, 2)),
        (HostOptions(machines=3), 2, (3, 1)),
        (HostOptions(nodes=7), 32, (7, 1)),
        (HostOptions(threads=1), 32, (32, 1)),
        (HostOptions(nodes=2, threads=4), 2, (2, 4)),
    ],
)
def test_the_cores_are_filled_unless_a_shape_is_asked_for(host, cores, shape):
    assert host.shape(cores) == shape
