"""How a test says that it shows an open bug of the README's known issues."""

import pytest


class StillThere(AssertionError):
    """For a test whose helpers assert too, so that their failures do not pass for its bug."""


def open_bug(reason, raises=AssertionError, strict=True):
    """The test asks for what is right. Once it passes the suite fails, unless that can happen by chance."""
    return pytest.mark.xfail(reason=reason, raises=raises, strict=strict)


def given(condition, what):
    """A part of the scene. An `assert` would pass for the bug if it failed."""
    if not condition:
        pytest.fail(f"the scene needs that {what}")


def demand(condition, seen=""):
    if not condition:
        raise StillThere(seen)
