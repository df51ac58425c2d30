"""Researchers whose jobs start from the state that another run has kept, while its owner deletes that run.

An *heir* does what service/kept_states.py does. Its yardstick starts from the reference's final state.
"""

import io
from functools import cache
from random import Random

from msgspec.structs import replace

from bondchain.circuit.compiler import program_of
from bondchain.circuit.options import CompileOptions
from bondchain.mps.program import Program
from bondchain.protocol.leader.commands import Cancel, Delete, Submit
from bondchain.readout.request import Request
from bondchain.reference.start import NOTE_SUFFIX, StateNote
from bondchain.reference.state import SiteFacts, StateLabel, StateSurvey, in_start_bases, with_fresh_clocks
from bondchain.schemas.refusals import Refused
from bondchain.schemas.shards import Shard, content_of
from tests.fuzz.states import KINDS, prepared, steps
from tests.simulation.harness.people import CONFIRM_WITHIN_S, POLL_S, Researcher, ask, insist, prune
from tests.simulation.harness.workloads import ListWorkload, Workload
from tests.simulation.harness.world import require


@cache
def draw_family(number):
    """A workload, the note on its final state, and two runs and a list that start from that."""
    random = Random(f"family {number}")
    kind, count = KINDS[number % len(KINDS)], random.randint(4, 8)

    def workload(circuit, survey=None, sites=()):
        data = program_of(circuit, CompileOptions(keep_barriers=True, start=survey and survey.outline))
        program = Program(io.BytesIO(data))
        places, start = [gate[:2] for gate in program.stored_gates()], in_start_bases(sites, program.header)
        made = Workload(count, places, Request(at_barriers=True), 4, start=start or None, data=data)
        made.start_shards = []  # None is uploaded.
        return made

    first = workload(prepared(kind, steps(random, kind, count, 3, random.random() < 0.3)))
    sites = list(map(with_fresh_clocks, first.final_sites))
    survey = StateSurvey.of(map(SiteFacts.of, sites), StateLabel.of(first.result))
    sequels = [
        workload(steps(random, each, count, random.randint(1, 6)), survey, sites) for each in (kind, "dense")
    ]
    listed = ListWorkload(sequels * 2, large=random.sample(range(4), random.choice([0, 1, 4])))
    return first, StateNote(survey, first.result.final_axes), [*sequels, listed]


class _StateIsGone(Exception):
    pass


class Heir(Researcher):
    def __init__(self, cluster, workload, ancestor, note, tuning=None):
        super().__init__(cluster, workload, tuning=tuning)
        self._ancestor, self._note = ancestor, note

    def story(self, *arguments, **options):
        try:
            yield from super().story(*arguments, **options)
            self._world.tally["heirs with their answers"] += 1
        except _StateIsGone:
            self._world.tally["heirs that came too late"] += 1
            self.is_content = True

    def _try_to_submit(self, process, folder):
        ledger, source = process.core.term.ledger, self._ancestor.run
        own = (name := ledger.find(self._owner, self._key)) and ledger.job(name)
        if own and ledger.saved[name].copies.keys() >= set(own.input_names):
            shards = own.spec.inputs.start[1:]
        elif source in ledger.gone:
            yield from self._give_up(own)
        elif source in ledger.runs and ledger.job(source).phase == "done":
            kept = sorted(ledger.saved[source].manifests[0].shards, key=lambda shard: shard.sites)
            shards = [Shard(content_of(shard.file), shard.sites) for shard in kept]
        else:
            return None
        spec = self._on_disk(process, lambda disk: self._upload_with(shards, disk, folder))
        process.machine.has_refused_an_upload |= process.machine.volume.lasting == "full"
        run = spec and (yield from ask(process, Submit(spec, folder)))
        if isinstance(run, Refused) and "blank data folder" not in str(run):
            require(own and own.spec.inputs.start != spec.inputs.start, "only speed may degrade", run)
            yield from self._give_up(own)
        give_up_s = self._world.now_s + CONFIRM_WITHIN_S
        while process.leads and self._world.now_s < give_up_s and run in process.core.term.ledger.runs:
            if process.core.term.ledger.job(run).phase != "staging":
                return run
            yield POLL_S
        return None

    def _give_up(self, own):
        """If it has a job, that has lost an input. The observer makes sure that only faults can do that."""
        if own:
            require(own.event, "a kept state outlasts its run", f"{own.id} was left without it while staging")
            self._world.tally["heirs that lost every copy"] += 1
            yield from insist(self._cluster, Cancel(own.id))
        raise _StateIsGone

    def _upload_with(self, shards, disk, folder):
        spec = self._upload(disk, folder)
        note = Shard(
            content_of(disk.write(folder, NOTE_SUFFIX, lambda file: file.write(self._note.encoded()))), ()
        )
        inputs = replace(spec.inputs, start=(note, *shards))
        return replace(spec, inputs=inputs, kept_from={"start": self._ancestor.run})


class Ancestor(Researcher):
    """It keeps its state, and deletes its run and prunes while its heirs are submitted or run."""

    def __init__(self, cluster, number, tuning=None):
        first, note, sequels = draw_family(number)
        super().__init__(cluster, first, tuning=tuning, keep_state=True)
        self.heirs = [Heir(cluster, each, self, note, tuning) for each in sequels]
        self.has_deleted = False

    def bequeath(self, begin_s):
        yield from self.story(begin_s)
        for heir in self.heirs:
            self._world.spawn(heir.story(self._world.between(0.01, 2), deletes=self._world.chance(0.3)))
        yield self._world.between(0.1, 5)
        yield from self.delete()

    def delete(self):
        while isinstance((yield from insist(self._cluster, Delete(self.run))), Refused):
            self._world.tally["deletions that had to wait"] += 1
            yield POLL_S
        self._cluster.observer.deleted_by_owners.add(self.run)
        prune(self._cluster, strays=True)
        self.has_deleted = True

    @property
    def is_family_content(self):
        return self.has_deleted and all(heir.is_content for heir in self.heirs)
