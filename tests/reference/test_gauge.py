"""A state keeps its values however badly the states of its bonds are scaled."""

import numpy as np
import pytest

from bondchain import State


def kink(amplitudes, ones):
    """All strings with so many ones, where a one has its qubit's amplitude. A bond counts the ones so far."""
    tensors = [np.stack([np.eye(ones + 1), each * np.eye(ones + 1, k=1)], axis=1) for each in amplitudes]
    return [tensors[0][:1], *tensors[1:-1], tensors[-1][:, :, -1:]]


def log_weight(amplitudes, ones):
    logs = np.array([0.0] + [-np.inf] * ones)
    for each in amplitudes:
        logs[1:] = np.logaddexp(logs[1:], logs[:-1] + 2 * np.log(each))
    return logs[-1]


def z_of(tensors):
    return State.from_arrays(tensors).read(progress=False).values


@pytest.mark.parametrize("shift", [-900, -100, 0, 800])
@pytest.mark.parametrize("direction", [1, -1])
def test_a_kink_is_in_its_place_whatever_factor_all_its_ones_have(shift, direction):
    amplitudes = 2.0 ** (np.arange(100) + shift)[::direction]
    others = [log_weight(np.delete(amplitudes, at), 49) for at in range(100)]
    expected = 1 - 2 * np.exp(others + 2 * np.log(amplitudes) - log_weight(amplitudes, 50))
    assert z_of(kink(amplitudes, 50)) == pytest.approx(expected, abs=1e-8)


@pytest.mark.parametrize(("count", "digits"), [(12, 150), (1500, 100)])
def test_any_scale_of_each_state_of_each_bond(count, digits):
    random, bonds = np.random.default_rng(count), [1, *[4] * (count - 1), 1]
    tensors = [random.normal(size=(bonds[at], 2, bonds[at + 1], 2)) @ [1, 1j] for at in range(count)]
    scales = [10 ** random.uniform(-digits, digits, size) for size in bonds]
    scaled = [each / scales[at][:, None, None] * scales[at + 1] for at, each in enumerate(tensors)]
    assert z_of(scaled) == pytest.approx(z_of(tensors), abs=1e-9)


def test_a_branch_that_is_light_on_the_right_and_heavy_on_the_left():
    tensors = [np.einsum("ab,as->asb", np.diag([1, each]), np.eye(2)) for each in [8] * 750 + [1 / 8] * 750]
    tensors[0], tensors[-1] = tensors[0].sum(0, keepdims=True), tensors[-1].sum(2, keepdims=True)
    assert z_of(tensors) == pytest.approx(np.zeros(1500), abs=1e-9)
