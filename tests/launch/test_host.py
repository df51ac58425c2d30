import pytest

from bondchain.launch.host import Host


@pytest.mark.parametrize(
    ("host", "cores", "shape"),
    [
        (Host(), 32, (1, 32)),
        (Host(machines=2), 12, (2, 6)),
        (Host(), 2, (1, 2)),
        (Host(machines=3), 2, (3, 1)),
        (Host(nodes=7), 32, (7, 1)),
        (Host(threads=1), 32, (32, 1)),
        (Host(nodes=2, threads=4), 2, (2, 4)),
    ],
)
def test_the_cores_are_filled_unless_a_shape_is_asked_for(host, cores, shape):
    assert host.shape(cores) == shape
