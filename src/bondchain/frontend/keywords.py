"""Messages name an option by its flag, wherever they are made. A caller in Python is told its keyword."""

import re
from collections.abc import Iterator
from contextlib import contextmanager

import numpy as np

from bondchain.errors import BadInput, RunFailed
from bondchain.frontend.options import JOB_OPTIONS

_OF_RUN = "max_bond", "parameters", "save_state", "memory", "dir", "new_arithmetic", "keep_program"
_KEYWORDS = {"--" + name.replace("_", "-"): name for name in _OF_RUN} | {"--observe": "observables"}
_KEYWORDS |= {option.flag: option.name for option in JOB_OPTIONS}
_FLAG = "--[a-z]+(?:-[a-z]+)*"
# A command stays as it is, and so does the rest of its line, which may name more of that command's flags.
# A flag in brackets follows its keyword already.
_PARTS = re.compile(
    rf"""(?P<command>`(?:bondchain|resume)\b.*)
    | \ \({_FLAG}\) | \ or\ --key
    | (?<![\w/'"-])(?P<flag>{_FLAG})
      (?:\ (?:(?P<number>\d(?:[\d.e-]*\d)?|K\b)|(?P<word>estimate|compensated|density)))?""",
    re.VERBOSE,
)


def with_keywords(message: str) -> str:
    def rewritten(found: re.Match[str]) -> str:
        if not (keyword := _KEYWORDS.get(found["flag"])):
            return found["command"] or (found[0] if found["flag"] else "")
        value = found["number"] or (found["word"] and f'"{found["word"]}"')
        return f"`{keyword}={value}`" if value else f"`{keyword}`"

    return _PARTS.sub(rewritten, message)


@contextmanager
def keywords_in_errors() -> Iterator[None]:
    """Around each call from Python. It also shields our arithmetic from the caller's `numpy.seterr`."""
    try:
        with np.errstate(all="warn", under="ignore"):
            yield
    except (BadInput, RunFailed) as error:
        error.args = (with_keywords(str(error)),)
        raise
