"""A way round a race in Python 3.11's own parser, which NumPy also uses, for the headers of its files."""

from collections.abc import Callable
from typing import TypeVar

T = TypeVar("T")


def despite_parser_race(parse: Callable[[], T]) -> T:
    """Call a function that uses the parser, and call it again if another thread disturbed it.

    The parser keeps its depth in one counter for all threads, and raises SystemError if another parse began
    meanwhile. A lock would not do, since libraries parse too: printing a traceback does.
    """
    while True:
        try:
            return parse()
        except SystemError as error:
            if "recursion depth mismatch" not in str(error):
                raise
