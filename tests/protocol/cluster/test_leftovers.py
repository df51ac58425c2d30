"""What tells one run's work from another's."""

import pytest
from msgspec.structs import replace

from bondchain.mps.gate import Truncation
from bondchain.protocol.cluster.leftovers import lineage_of
from bondchain.protocol.ledger import Inputs, Run, Spec

TRUNCATIONS = Truncation(9), Truncation(8, precision="single"), Truncation(8, rule="compensated")


@pytest.mark.parametrize(
    "other", [{"program": "other"}, {"request": "other"}, *({"truncation": each} for each in TRUNCATIONS)]
)
def test_two_jobs_that_an_old_release_gave_one_id_have_two_lineages(other):
    own = Inputs("program", "request", Truncation(8))
    specs = (Spec("ada", "key", "name", inputs, 2, 1) for inputs in (own, replace(own, **other)))
    assert len({lineage_of(Run(id="r6", spec=spec, submitted_at=0.0)) for spec in specs}) == 2
