"""Give a file the definitions of the gates that it calls, and takes for granted."""

import re
from collections.abc import Iterable

_OPENING = re.compile(rb'(?:\s*(?:OPENQASM\s[^;]*|include\s*"[^"]*"\s*);)*')


def name_of(definition: bytes) -> bytes:
    return re.split(rb"[ (]", definition)[0]


def is_defined(name: bytes, text: bytes) -> bool:
    return any(re.search(rb"%b\s+%b\b" % (word, name), text) for word in (b"gate", b"opaque", b"def"))


def with_definitions(text: bytes, definitions: Iterable[bytes]) -> bytes:
    """Each definition is on one line, and lacks the word `gate`."""

    def is_needed(name: bytes) -> bool:
        # The name comes first, since a pattern that begins with plain letters is found many times as fast.
        call = rb"%b(?<!\w%b)(?:\s*\(|\s+[\w$])" % (name, name)
        return bool(re.search(call, text)) and not is_defined(name, text)

    added = b"".join(b" gate %b " % each for each in definitions if is_needed(name_of(each)))
    return _OPENING.sub(lambda opening: opening[0] + added, text, count=1) if added else text
