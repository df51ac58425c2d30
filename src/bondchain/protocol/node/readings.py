"""The readings of one attempt on one node: their steps as tasks, and their pieces as payloads.

A piece goes to the owner of its site. The step queue decides all the rest, as it does for the reference.
"""

import math
from bisect import bisect_right

from bondchain.mps.program import Program
from bondchain.protocol.effects import NodeContext
from bondchain.protocol.failures import ProgramPlace
from bondchain.protocol.layout import NEVER, Layout
from bondchain.protocol.ledger import AttemptPlan
from bondchain.protocol.messages import PieceMessage, TrackedSite
from bondchain.protocol.node.link import Links
from bondchain.protocol.tasks import RunReadingStep
from bondchain.readout import reading
from bondchain.readout.step_queue import StepQueue
from bondchain.readout.steps import Piece, Purpose, Step, StepDone

READINGS_SHARE = 0.25  # Of the threads. More would mostly queue for the interpreter.


class Readings:
    def __init__(
        self,
        node: NodeContext,
        links: Links,
        run: str,
        plan: AttemptPlan,
        program: Program,
        reader: reading.Reader,
    ) -> None:
        self._node, self._links, self._run, self._program, self._reader = node, links, run, program, reader
        self._layers = [layer for layer in reader.layers if layer > plan.read_after]  # Still to be read.
        self._suspect_layers = range(*plan.suspect_layers)
        self._layout, self.step_queue = plan.layout, StepQueue(reader, range(0))
        self._running_tasks = 0
        self.done_share = 0.0  # Of the last reading.

    @property
    def free_threads(self) -> int:
        """While gates are ready. If readings fall behind, the horizon stops the gates, and they get all."""
        return max(0, math.ceil(READINGS_SHARE * self._node.threads) - self._running_tasks)

    def next_stop(self, layer: int) -> int:
        """The next layer above this one that is read."""
        at = bisect_right(self._layers, layer)
        return self._layers[at] if at < len(self._layers) else NEVER

    def adopt(self, layout: Layout) -> None:
        self._layout = layout
        self.step_queue.adopt(layout.by_node.get(self._node.name, range(0)))
        self._send_off()

    def offer(self, tracked: TrackedSite, horizon: int) -> None:
        """Give the site's present value to each reading that it stands at, whichever node owns the site."""
        site = tracked.site
        while tracked.read_count < len(self._layers):
            layer = self._layers[tracked.read_count]
            if layer > tracked.layer or layer > horizon:
                break
            tracked.read_count += 1
            assert self._program.is_at(site, layer), f"site {site.index} is not at layer {layer}"
            self.step_queue.add(self._reader.begin(layer, site))
            self._send_off()

    def receive(self, piece: Piece) -> None:
        self.step_queue.add([piece])
        self._send_off()

    def next_task(self) -> RunReadingStep:
        layer = self.step_queue.next_layer
        # So that a failure names it.
        step = self.step_queue.take(one_site_only=layer in self._suspect_layers)
        self._send_off()
        self._running_tasks += 1
        reading, first_site = self._reader.readings[step.piece.purpose], step.piece.site
        last_site = step.sites[-1].site.index if step.sites else first_site
        lowest, highest = sorted([first_site, last_site])
        return RunReadingStep(
            self._reader,
            step,
            self._node.threads,
            run=self._run,
            place=ProgramPlace(self._run, "reading", lowest, highest, layer, layer),
            memory_bytes=reading.workspace_bytes(step),
            cost_s=reading.cost_s(step),
        )

    def finish(self, step: Step, done: StepDone) -> None:
        self._running_tasks -= 1
        self.step_queue.finish(step, done)
        self._send_off()
        if step.piece.purpose == Purpose.FINAL:
            self.done_share += self._reader.readings[Purpose.FINAL].progress(step, done)

    def _send_off(self) -> None:
        if leaving := self.step_queue.leaving:
            self.step_queue.leaving = []
            for piece in leaving:
                self._links.send(self._layout.owner(piece.site), PieceMessage(piece))
