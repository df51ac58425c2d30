"""Which checkpoint stands for a job that has not finished."""

from bondchain.protocol.ledger import Job, Ledger
from bondchain.reference.checkpoint import Checkpoint
from bondchain.results.ladder import LONGER_STEP, fineness
from bondchain.schemas.refusals import Refused


def newest_checkpoint(ledger: Ledger, name: str) -> Checkpoint:
    """Of a ladder, that of the largest cap. Raises Refused."""
    job = ledger.job(name)
    if job.spec.outline:
        raise Refused(
            f"run {name} is a list of circuits or shots, so it has no one state.\n"
            "  To fix: fetch the members that have finished, with --partial."
        )
    members = job.runs if isinstance(job, Job) else {job.max_bond: job.id}
    members = {member: run for member, run in members.items() if member < LONGER_STEP}
    if not (saved := [member for member, run in members.items() if ledger.saved[run].manifests]):
        raise Refused(f"run {name} has no checkpoint{' yet' if job.ended_at is None else ' any more'}")
    run = ledger.runs[members[finest := max(saved, key=fineness)]]
    if isinstance(job, Job) and fineness(finest) < fineness(job.decision.main):  # A finished rung's state.
        raise Refused(f"run {name} has no checkpoint of its last rung yet")
    manifest, (program, request) = ledger.saved[run.id].manifests[0], job.program_and_request
    shards = tuple(shard.file for shard in manifest.shards)
    inputs = run.spec.inputs
    return Checkpoint(
        manifest.layer,
        manifest.gate_index,
        inputs.truncation,
        program,
        request,
        shards,
        bool(inputs.may_read_locally),
    )
