import pytest

from bondchain.errors import BadInput
from bondchain.schemas.answers import Change
from bondchain.service.http.routing import decode
from bondchain.service.submitting import _decode_submission

SUBMISSION = b'{"key": "k", "name": "n", "truncation": {"max_bond": 4}, "request": {"observables": ["Z0"]%b}}'


def test_a_key_that_is_given_twice_is_refused_at_any_depth():
    assert _decode_submission(SUBMISSION % b"").request.observables == ("Z0",)
    with pytest.raises(BadInput, match="'observables' is given twice"):
        _decode_submission(SUBMISSION % b', "observables": ["Z1"]')
    with pytest.raises(BadInput, match="'priority' is given twice"):
        decode(b'{"priority": 1, "pri\\u006frity": 2}', Change, "the body")
