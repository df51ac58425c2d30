"""Faults that strike a lender in the middle of a loan. None of them may restart any run.

The trap "loans" keeps all sites on OWNERS, and has small gates lent to the other machines. Another trap stops
a lender at one of the PHASES, so that a fault from outside meets it just there.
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
    "before its offer": "hears LoanList",
    "as a first request comes": "hears LoanRequest round=0",
    "before a first answer": "has done a first step",
    "between two steps": "hears LoanRequest round=1",
    "before a last answer": "has done a last step",
}


def arm_lender(traps: Traps, phase: str, action: str) -> None:
    traps.arm("loan", action, where=f"^(?!{'|'.join(OWNERS)}).* {PHASES[phase]}")


class LenderFaults(Nemesis):
    def __init__(self, cluster: Cluster, network: Network, traps: Traps, seed: int) -> None:
        super().__init__(cluster, network, traps, seed)
        harms = {"kill": self._kill_lender, "pause": self._pause_lender, "cut off": self._cut_off_lender}
        self.faults = {
            f"{name} a lender {phase}": partial(harm, phase)
            for name, harm in harms.items()
            for phase in PHASES
        }
        for action in "crash", "raise", "garble":
            self.faults[f"a lent step: {action}"] = partial(self._spoil_a_step, action)
        self._deck = list(self.faults)

    def _catch(self, phase: str) -> tuple[str, int]:
        """The machine and the process of a lender that now stands still in this phase."""
        arm_lender(self._traps, phase, "stop")
        sprung = self._traps.wait("loan")
        self._victims.append(machine := sprung["where"].partition("-")[0])
        return machine, sprung["pid"]

    def _kill_lender(self, phase: str) -> Harm:
        machine, pid = self._catch(phase)
        if self._any([True, False]):
            yield from self._switch_off(machine)
        else:
            signal_if_alive(pid, signal.SIGKILL)
            yield

    def _pause_lender(self, phase: str) -> Harm:
        _, pid = self._catch(phase)
        yield
        signal_if_alive(pid, signal.SIGCONT)

    def _cut_off_lender(self, phase: str) -> Harm:
        """Both ways or one, from everybody or from the owners alone."""
        machine, pid = self._catch(phase)
        cut, others = self._any([self._cut, self._one_way]), self._any([OWNERS, self._others([machine])])
        with during(cut([machine], others)):
            signal_if_alive(pid, signal.SIGCONT)
            yield

    def _spoil_a_step(self, action: str) -> Harm:
        arm_lender(self._traps, self._any(["before a first answer", "before a last answer"]), action)
        self._traps.wait("loan")
        yield
