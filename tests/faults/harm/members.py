"""Faults that strike a member of a group in the middle of a gate.

The trap "groups" keeps all sites on OWNERS, makes the other machines members, and has small gates spread.
Another trap stops a member at one of the PHASES, so that a fault from outside meets it just there.
"""

import signal
from functools import partial

from tests.faults.cluster import Cluster
from tests.faults.harm.damage import signal_if_alive
from tests.faults.harm.namespaces import Network
from tests.faults.harm.nemesis import Harm, Nemesis, during
from tests.faults.scene import Traps

OWNERS = ["m0", "m1"]
PHASES = {
    "as its parts come": "hears Compute",
    "as its blocks come": "hears Blocks",
    "as it is asked for blocks": "hears FetchBlocks",
    "before it reports its weights": "has made PartWeighed",
    "as it is told to write": "hears WriteParts",
    "before it reports its bundles": "has made PartWritten",
    "as it is told to gather": "hears Gather",
}
SAVING_PHASES = {
    "as it writes a first copy": "writes a first copy",
    "as it writes a second copy": "writes a second copy",
    "before it reports a second copy": "has written a second copy",
}


def arm_member(traps: Traps, phase: str, action: str) -> None:
    traps.arm("group", action, where=f"^(?!{'|'.join(OWNERS)}).* {(PHASES | SAVING_PHASES)[phase]}")


class MemberFaults(Nemesis):
    def __init__(self, cluster: Cluster, network: Network, traps: Traps, seed: int) -> None:
        super().__init__(cluster, network, traps, seed)
        harms = {"kill": self._kill_member, "pause": self._pause_member, "cut off": self._cut_off_member}
        self.faults = {
            f"{name} a member {phase}": partial(harm, phase)
            for name, harm in harms.items()
            for phase in PHASES
        }
        for action in "crash", "raise":
            self.faults[f"a member's step: {action}"] = partial(self._spoil_a_step, action)
        self._deck = list(self.faults)

    def _catch(self, phase: str) -> tuple[str, int]:
        """The machine and the process of a member that now stands still in this phase."""
        arm_member(self._traps, phase, "stop")
        sprung = self._traps.wait("group")
        self._victims.append(machine := sprung["where"].partition("-")[0])
        return machine, sprung["pid"]

    def _kill_member(self, phase: str) -> Harm:
        machine, pid = self._catch(phase)
        if self._any([True, False]):
            yield from self._switch_off(machine)
        else:
            signal_if_alive(pid, signal.SIGKILL)
            yield

    def _pause_member(self, phase: str) -> Harm:
        _, pid = self._catch(phase)
        yield
        signal_if_alive(pid, signal.SIGCONT)

    def _cut_off_member(self, phase: str) -> Harm:
        """Both ways or one, from everybody or from the owners alone."""
        machine, pid = self._catch(phase)
        cut, others = self._any([self._cut, self._one_way]), self._any([OWNERS, self._others([machine])])
        with during(cut([machine], others)):
            signal_if_alive(pid, signal.SIGCONT)
            yield

    def _spoil_a_step(self, action: str) -> Harm:
        arm_member(self._traps, self._any([phase for phase in PHASES if phase.startswith("before")]), action)
        self._victims.append(self._traps.wait("group")["where"].partition("-")[0])
        yield
