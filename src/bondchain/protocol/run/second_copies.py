"""The leader's side of saving a spread site on two machines side by side. node/saving.py has the nodes' side.

The nodes choose the two writers, since only they know where the blocks are. The plan says which pairs may be
chosen, by the rules for any copies (cluster/racks.py). The leader orders no copy while a second is on its
way, but it counts only what the disks list, as for any file.
"""

from functools import partial
from itertools import islice

from msgspec.structs import replace

from bondchain.protocol.cluster.machines import FileCopy
from bondchain.protocol.cluster.racks import Ring
from bondchain.protocol.cluster.replication import PROMPT_COPY_S, Replicator
from bondchain.protocol.cluster.roster import Roster
from bondchain.protocol.cluster.saving_elsewhere import is_sick
from bondchain.protocol.files import size_of
from bondchain.protocol.layout import Layout
from bondchain.protocol.ledger import Participant
from bondchain.protocol.messages import CheckpointReport

BUSY_COPY_BYTES_PER_S = 25e6  # Of a copy that gives way to gates: see runtime/net/precedence.py.


def with_partners(joined: dict[str, Participant], layout: Layout, roster: Roster) -> dict[str, Participant]:
    """A node's partners are those of its group on which its second copies may lie, and one other node."""
    ring, machine_of = Ring(roster), {name: roster.machine_of(name) for name in layout.range_of}
    node_on = {machine: name for name, machine in machine_of.items()}

    def partners_of(name: str) -> tuple[str, ...]:
        if not layout.members or name not in machine_of:
            return ()
        is_fit = partial(ring.are_far_apart, machine_of[name])
        mates = [each for each in layout.range_of[name].group if is_fit(machine_of[each])]
        others = (each for each in ring.partners(machine_of[name], 0) if each in node_on and is_fit(each))
        return (*mates, *map(node_on.__getitem__, islice(others, 1)))

    return {name: replace(each, partners=partners_of(name)) for name, each in joined.items()}


class SecondCopies:
    """Those of one pending checkpoint."""

    def __init__(self) -> None:
        self._awaited_s: dict[str, float] = {}  # By file: since when.

    def follow(
        self, savings: dict[str, CheckpointReport], roster: Roster, replicator: Replicator
    ) -> set[str]:
        """Have those that are written listed. Returns the shards that should not be copied yet.

        A second writer is given as long as a copy might take. So waiting at most doubles the time.
        """
        unwritten, unlisted, now_s = set[int](), set[str](), roster.clock.now_s
        for name, saving in savings.items():
            machine, is_second = roster.machine_of(name), saving.seconds_due or saving.second_copies
            if is_second and roster.machines.counts(machine) and not is_sick(roster, machine):
                unwritten.update(saving.seconds_due)
                for file in saving.second_copies:
                    if not replicator.bring(file, machine, FileCopy(machine, file)):
                        unlisted.add(file)

        def is_in_time(file: str) -> bool:
            waited_s = now_s - self._awaited_s.setdefault(file, now_s)
            return waited_s < PROMPT_COPY_S + size_of(file) / BUSY_COPY_BYTES_PER_S

        shards = (shard for saving in savings.values() for shard in saving.shards)
        coming = (
            each.file for each in shards if each.file in unlisted or unwritten.intersection(each.sites[:1])
        )
        return set(filter(is_in_time, coming))
