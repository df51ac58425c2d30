import os
import signal

import pytest

from bondchain.protocol.failures import Death, ProgramPlace
from bondchain.runtime.recorder import Recorder
from bondchain.system.supervisor import Predecessor

FINISHED, UNDER_WAY = (
    ProgramPlace("r1", "gates", 0, 1, 5, 5),
    ProgramPlace("r2", "reading", 7, 7, 2**31, 2**31),
)


@pytest.mark.filterwarnings("ignore:.*fork.*:DeprecationWarning")
def test_the_next_process_learns_what_a_killed_one_was_doing():
    predecessor = Predecessor()
    if (child := os.fork()) == 0:
        recorder = Recorder(predecessor, incarnation=17)
        slot = recorder.begin(FINISHED)
        recorder.begin(UNDER_WAY)
        recorder.end(slot)
        os.kill(os.getpid(), signal.SIGKILL)
    predecessor.exit_code = os.waitstatus_to_exitcode(os.waitpid(child, 0)[1])
    assert Recorder(predecessor, 18).last_death == Death(17, "SIGKILL", "killed", (UNDER_WAY,))
    assert Recorder(predecessor, 19).last_death.places == ()


@pytest.mark.parametrize(
    ("exit_code", "kind"), [(-signal.SIGSEGV, "crash"), (1, "crash"), (-signal.SIGTERM, "killed")]
)
def test_a_crash_is_told_from_a_kill(exit_code, kind):
    predecessor = Predecessor()
    Recorder(predecessor, 1).begin(UNDER_WAY)
    predecessor.exit_code = exit_code
    death = Recorder(predecessor, 2).last_death
    assert death.failure_of("r2").kind == kind and death.failure_of("r1") is None


def test_a_kill_is_evidence_only_if_the_kernels_count_has_risen_and_the_node_was_large(monkeypatch):
    def kind_of_death(count_at_start, count_at_last_note, count_after, is_large=True):
        counts = [count_at_start, count_at_last_note, count_after, count_after]
        monkeypatch.setattr("bondchain.runtime.recorder.oom_kill_count", iter(counts).__next__)
        predecessor = Predecessor()
        Recorder(predecessor, 1).note_memory(is_large)
        predecessor.exit_code = -signal.SIGKILL
        return Recorder(predecessor, 2).last_death.kind

    assert kind_of_death(3, 3, 4) == "oom kill"
    assert kind_of_death(3, 4, 4) == "killed"
    assert kind_of_death(3, 3, 4, is_large=False) == "killed"


def test_the_first_process_has_no_death_to_tell_of():
    assert Recorder(Predecessor(), 1).last_death is None
