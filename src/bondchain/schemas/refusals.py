"""Why the API says no, and with which status code."""

from bondchain.errors import BadInput


class Unauthorised(Exception):
    """The token is missing, wrong or revoked."""


class Forbidden(Exception):
    """The caller may not do this."""


class NotFound(Exception):
    """There is no such thing."""


class Refused(Exception):
    """The command makes no sense in the present state."""


class NotLeader(Exception):
    """Ask again, perhaps another coordinator. The command may or may not have taken effect."""


class TooLarge(Exception):
    """The body is larger than the limit."""


class Busy(Exception):
    """The caller has too much under way. Ask again."""


class DiskTrouble(Exception):
    """The coordinator could not write the submission. Ask again."""


CODES: dict[type[Exception], int] = {
    Unauthorised: 401,
    Forbidden: 403,
    NotFound: 404,
    Refused: 409,
    TooLarge: 413,
    BadInput: 422,
    Busy: 429,
    NotLeader: 503,
    DiskTrouble: 507,
}
