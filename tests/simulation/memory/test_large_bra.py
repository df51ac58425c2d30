"""A bra takes memory where its own sites are large, whatever the shape of the state."""

import io

from bondchain.mps.site import write_sites
from bondchain.readout.bra import as_bra
from bondchain.readout.request import Request
from bondchain.reference.start import StateNote
from bondchain.reference.state import NO_LABEL, SiteFacts, StateSurvey, with_fresh_clocks
from bondchain.schemas.submission import Tuning
from tests.simulation.harness.workloads import Workload, brickwork
from tests.simulation.memory.test_full_nodes import STATE_BYTES, small_nodes

QUBITS, ENTANGLED_QUBITS, BOND = 64, 8, 16


def narrow_state_with_a_wide_bra():
    before = Workload(QUBITS, brickwork(QUBITS, 10), Request(), BOND)
    sites = list(map(with_fresh_clocks, before.final_sites))
    survey = StateSurvey.of(map(SiteFacts.of, sites), NO_LABEL)
    request = Request(observables=("Z3",), bra_digest=survey.digest)
    made = Workload(QUBITS, brickwork(ENTANGLED_QUBITS, 10), request, BOND, bra=list(map(as_bra, sites)))
    write_sites(file := io.BytesIO(), sites)
    made.bra_shards = [((), StateNote(survey).encoded()), (tuple(range(QUBITS)), file.getvalue())]
    return made, len(file.getvalue())


def test_a_run_that_has_run_out_of_memory_shares_out_its_bra():
    workload, bra_bytes = narrow_state_with_a_wide_bra()
    with small_nodes(0.22 * bra_bytes / STATE_BYTES, machine_count=6) as cluster:
        cluster.world.run_for(3)
        cluster.submit_workload(workload, Tuning())
        cluster.until(lambda: cluster.run and cluster.run.phase in ("done", "failed"), within_s=600)
        assert cluster.run.phase == "done" and cluster.run.attempt > 1
        cluster.finish()
