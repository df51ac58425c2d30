"""Requests and answers that are damaged, stray or wrong, and steps that are stopped or lack memory."""

from concurrent.futures import ThreadPoolExecutor

import numpy as np
import psutil
import pytest
from msgspec.structs import replace

from bondchain.mps.gate import Truncation, advance
from bondchain.mps.loans import BadParcel, plan_gate, run_step
from bondchain.mps.loans.parcels import pack, unpack
from bondchain.mps.loans.steps import StepOrder, StepReport, Tally
from bondchain.mps.native import watching
from bondchain.mps.watch import Stopped, Watch
from bondchain.system.claims import granting
from tests.mps.loans.lent import as_program, finish, lend, over_the_wire
from tests.mps.pairs import bits, knob_set_to, random_gate
from tests.mps.symmetries import charged_gate
from tests.peaks import UNCOUNTED_BYTES, measuring, peak_of

LARGE = (9, 80, 290, 470, 520, 380, 170, 30)


class Paused:
    """A gate whose first rounds are over. `answer` is for the first step of the next, not yet accepted."""

    def __init__(self, round_count, gate=None, precision="double", **settings):
        gate = gate or charged_gate((9, 40, 61, 50, 20))
        arguments = *as_program(gate), Truncation(len(gate[1].schmidt), precision=precision, **settings)
        self.expected, self.round, self.held = bits(advance(*arguments)), plan_gate(*arguments, 1, 3), {}
        for _ in range(round_count):
            for step in self.round.steps:
                answer, self.held[step.part] = lend(self.round, step, self.held.get(step.part))
                self.round.accept(step.part, answer)
            self.round = self.round.proceed(1)
        self.part = self.round.steps[0].part
        self.answer, self.held[self.part] = lend(self.round, self.round.steps[0], self.held.get(self.part))

    def miscomputed(self, array, change, kind=float):
        """The answer of a lender whose memory is faulty: its checksum is right."""
        report, arrays = unpack(over_the_wire(self.answer), StepReport)
        change(arrays[array].view(kind))
        return pack(report, [[each] for each in arrays])

    def assert_refused_and_mended(self, *answers):
        for answer in answers:
            with pytest.raises(BadParcel):
                self.round.accept(self.part, answer)
        assert self.part in self.round.missing
        self.held[self.part] = self.round.run_here(self.part, None, 1)
        assert bits(finish(self.round, held=self.held)[0]) == self.expected


def damaged(parcel):
    (whole,) = over_the_wire(parcel)
    yield from [(), (whole[:0],), (whole[:9],), (whole[:-1],), (whole[:-16],), (whole, whole[:16])]
    for at in [*range(40), *range(40, whole.size, whole.size // 50), whole.size - 1]:
        yield whole[:at], whole[at : at + 1] ^ 1 << at % 8, whole[at + 1 :]


@pytest.mark.parametrize("round_count", [0, 1])
def test_any_damage_on_the_way_is_noticed(round_count):
    gate = Paused(round_count)
    for request in damaged(gate.round.request(gate.part, False)):
        with pytest.raises(BadParcel):
            run_step(request, None, 1)
    gate.assert_refused_and_mended(*damaged(gate.answer))


def test_a_parcel_may_arrive_in_any_pieces_and_at_any_address():
    gate = Paused(1)
    (whole,) = over_the_wire(gate.round.request(gate.part, False))
    answer, _ = run_step((np.concatenate([whole[:3], whole])[3:],), None, 1)
    gate.round.accept(gate.part, tuple(np.array_split(*over_the_wire(answer), 7)))
    assert bits(finish(gate.round, held=gate.held)[0]) == gate.expected


def test_the_answer_of_another_part_round_or_gate_is_refused():
    gate = Paused(1)
    of_other_part, _ = lend(gate.round, gate.round.steps[1], None)
    of_other_gate = Paused(1, charged_gate((9, 40, 61, 50, 20), decay=0.9900001)).answer
    gate.assert_refused_and_mended(of_other_part, Paused(0).answer, of_other_gate)


def test_a_part_is_continued_only_from_what_was_held_of_it_and_only_once():
    gate = Paused(1)
    own, other = (step.part for step in gate.round.steps[1:3])
    request = gate.round.request(own, is_held=True)
    assert run_step(request, gate.held[own], 1)[1] is None
    for held in None, gate.held[other], gate.held[own]:
        with pytest.raises(BadParcel):
            run_step(request, held, 1)


@pytest.mark.parametrize(("precision", "kind", "error"), [("double", float, 1e-4), ("auto", np.float32, 10)])
@pytest.mark.parametrize("side", [0, 1], ids=["left", "right"])
def test_one_wrong_entry_of_a_new_site_is_refused(side, precision, kind, error):
    gate = Paused(1, precision=precision)
    changes = [lambda x, at=at, by=by: np.add.at(x, at, by) for at in (0, 777, -1) for by in (error, np.nan)]
    gate.assert_refused_and_mended(*(gate.miscomputed(side, change, kind) for change in changes))


@pytest.mark.parametrize("side", [0, 1], ids=["left", "right"])
def test_slightly_wrong_entries_put_the_gate_in_doubt(side):
    gate = Paused(1, precision="auto")
    gate.round.accept(gate.part, gate.miscomputed(side, lambda x: np.multiply(x, 1.0001, x), np.float32))
    assert finish(gate.round, held=gate.held)[0] is None


def test_weights_that_cannot_be_are_refused():
    gate = Paused(0)
    wrongs = (0, -1), (0, 0), (0, 0.5), (0, 1e9), (1, 2), (2, 0), (2, np.inf), (3, 1e9), (4, 0), (9, np.nan)
    gate.assert_refused_and_mended(*(gate.miscomputed(0, lambda x, w=wrong: x.put(*w)) for wrong in wrongs))


def test_a_wrong_image_of_the_probe_is_refused():
    gate = Paused(0)
    changes = [lambda x, at=at, by=by: np.add.at(x, at, by) for at in (1, 777, -2) for by in (1, np.nan)]
    gate.assert_refused_and_mended(*(gate.miscomputed(1, change) for change in changes))


@pytest.mark.parametrize("tally", [Tally.KEPT_WEIGHTS, Tally.LOST_WEIGHTS])
def test_so_is_a_wrong_tally(tally):
    left, right, matrix = charged_gate((9, 40, 61, 50, 20))
    gate = Paused(1, (left, right, matrix if tally == Tally.KEPT_WEIGHTS else np.eye(4)), rule="compensated")
    assert unpack(gate.round.request(gate.part, False), StepOrder)[0].tally == tally
    changes = [lambda x, at=at, by=by: np.add.at(x, at, by) for at in (0, -1) for by in (0.01, -0.01, np.nan)]
    gate.assert_refused_and_mended(*(gate.miscomputed(2, change) for change in changes))


@pytest.mark.parametrize("is_written_by_owner", [False, True])
def test_wrong_weights_that_add_up_never_reach_a_site(is_written_by_owner):
    gate = Paused(0)
    gate.round.accept(gate.part, gate.miscomputed(0, lambda x: np.add.at(x, [4, 5], [1, -1])))
    for part in gate.round.missing:
        gate.round.run_here(part, None, 1)
    writing = gate.round.proceed(1)
    if is_written_by_owner:
        writing.run_here(gate.part, None, 1)
    assert finish(writing, held=gate.held)[0] is None


@pytest.mark.parametrize("round_count", [0, 1], ids=["of the matrix", "of the Gram matrix"])
def test_nor_do_wrong_rows_that_slices_exchange(round_count):
    gate = Paused(round_count, random_gate(520, 260, 140))
    gate.round.accept(gate.part, gate.miscomputed(0, lambda x: np.add.at(x, 5, 1e-6)))
    assert finish(gate.round, held=gate.held) == (None, [3] * (3 - round_count))


@pytest.mark.parametrize("round_count", [0, 1])
def test_a_failure_that_only_the_lender_sees_does_not_change_the_route(round_count):
    gate = Paused(round_count, precision="auto")
    gate.round.accept(gate.part, pack(replace(unpack(gate.answer, StepReport)[0], has_failed=True), []))
    assert finish(gate.round, held=gate.held)[0] is None


def test_of_racing_and_late_answers_only_the_first_counts():
    gate = Paused(1)
    with ThreadPoolExecutor(4) as pool:
        racing = [pool.submit(gate.round.accept, gate.part, gate.answer) for _ in range(3)]
        for each in pool.submit(gate.round.run_here, gate.part, None, 1), *racing:
            each.result()
    sites, _ = finish(gate.round, held=gate.held)
    gate.round.accept(gate.part, gate.miscomputed(0, lambda x: np.add.at(x, 0, 1e-14)))
    assert bits(sites) == gate.expected


@pytest.mark.parametrize("threads", [1, 3])
def test_a_step_shows_its_progress_and_can_be_stopped(threads):
    gate = Paused(1, charged_gate(LARGE, decay=0.999))
    request = gate.round.request(gate.part, False)
    with watching(watch := Watch()):
        run_step(request, None, threads)
        assert 0.6 < watch.fraction < 1
        watch.stop()
        with pytest.raises(Stopped):
            run_step(request, None, threads)
        assert watch.fraction < 0.05
        with pytest.raises(Stopped):
            gate.round.accept(gate.part, gate.answer)
        other = gate.round.steps[1].part
        with pytest.raises(Stopped):
            gate.round.run_here(other, gate.held[other], threads)
    assert len(gate.round.missing) == len(gate.round.steps)
    gate.round.run_here(other, gate.held[other], threads)
    assert bits(finish(gate.round, held=gate.held)[0]) == gate.expected


def test_a_step_that_is_refused_its_memory_says_so():
    gate = Paused(0)
    with granting(0, lambda *_: 0), pytest.raises(MemoryError):
        run_step(gate.round.request(gate.part, False), None, 1)


@pytest.mark.parametrize("manner", [0, 1])
@measuring
def test_a_part_touches_no_more_than_it_declares_and_frees_that_when_it_is_dropped(manner):
    with knob_set_to("forced_manner", manner):
        gate = Paused(1, charged_gate(LARGE, decay=0.999))
        request, step = over_the_wire(gate.round.request(gate.part, False)), gate.round.steps[0]
        peak = peak_of(lambda: run_step(request, None, 1), step.memory_bytes)
        assert peak.claimed_bytes == step.memory_bytes
        assert step.memory_bytes / 2 < peak.touched_bytes <= step.memory_bytes + UNCOUNTED_BYTES

        first = Paused(0, charged_gate(LARGE, decay=0.999))
        request, sizes_bytes = over_the_wire(first.round.request(first.part, False)), []
        for _ in range(3):
            run_step(request, None, 1)
            sizes_bytes.append(psutil.Process().memory_info().vms)
        assert sizes_bytes[-1] < sizes_bytes[0] + UNCOUNTED_BYTES
