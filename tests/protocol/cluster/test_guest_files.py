"""An honest guest stays within its allowance. The simulator has the guests that lie."""

import io

from msgspec.structs import replace

from bondchain.circuit.refusals import MAX_QUBITS
from bondchain.mps.gate import Truncation
from bondchain.mps.site import write_sites, zero_site
from bondchain.protocol.cluster.guest_files import FileAllowance
from bondchain.protocol.cluster.roster import Roster
from bondchain.protocol.effects import Clock
from bondchain.protocol.layout import Layout, Range
from bondchain.protocol.ledger import AttemptPlan, Inputs, Participant, PendingCheckpoint
from bondchain.protocol.messages import CheckpointReport, Identity, Report, RunReport
from bondchain.protocol.timings import NO_TIMINGS
from bondchain.readout.request import Request
from bondchain.schemas.shards import Shard, content_name
from tests.mps.dynamic.chains import Chain


def test_a_shard_may_have_as_many_classical_bits_as_a_circuit():
    chain = Chain(2)
    chain.channels([0])
    chain.bit_count = MAX_QUBITS
    write_sites(
        file := io.BytesIO(), [replace(zero_site(at), bits=tuple(range(MAX_QUBITS))) for at in (0, 1)]
    )
    shard = Shard(f"r1/checkpoint-1/{content_name(file, '.npz')}", (0, 1))

    roster = Roster(Clock(), grace_s=10.0, copy_count=2)
    guest = Identity("n0", 1, "m0", "", "", 1, 2**30, "usual", guest=True)
    roster.hear(Report(guest, 1, (0, 0), (), None, NO_TIMINGS, 0.0, False, 0, ""))
    layout, participants = Layout((Range("n0", 0, 2),)), {"n0": Participant(1, "", 1, guest=True)}
    plan = AttemptPlan(1, 1, 0, 0, -1, 1, layout, participants, (PendingCheckpoint(1, 1),))
    report = RunReport("r1", 1, 1, None, None, checkpoints=(CheckpointReport(1, (shard,)),))
    allowance = FileAllowance(Inputs("", "", Truncation(2)), (chain.program(), Request()), roster)
    allowance.check(plan, {"n0": report})
    assert "n0" in roster.nodes
