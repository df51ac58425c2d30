import subprocess
import sys
from pathlib import Path
from threading import Thread
from types import SimpleNamespace

import pytest

from bondchain.errors import BadInput, OutOfMemory
from bondchain.system import memory
from bondchain.system.memory import RESERVE_BYTES, Budget, ensure_room, room_bytes, total_bytes

MIB = 2**20


def test_no_machine_has_room_for_everything():
    ensure_room(MIB)
    with pytest.raises(BadInput, match="lower the bond cap"):
        ensure_room(2**60)


@pytest.mark.parametrize(
    "files",
    [
        {
            "proc/self/cgroup": "0::/job/step\n",
            "sys/fs/cgroup/job/step/memory.max": "max\n",
            "sys/fs/cgroup/job/memory.max": f"{500 * MIB}\n",
            "sys/fs/cgroup/job/memory.current": f"{400 * MIB}\n",
            "sys/fs/cgroup/job/memory.stat": f"anon 1\ninactive_file {100 * MIB}\nactive_file {200 * MIB}\n",
        },
        {
            "proc/self/cgroup": "5:cpu:/other\n4:memory:/hidden/by/the/container\n",
            "sys/fs/cgroup/memory/memory.limit_in_bytes": f"{500 * MIB}\n",
            "sys/fs/cgroup/memory/memory.usage_in_bytes": f"{400 * MIB}\n",
            "sys/fs/cgroup/memory/memory.stat": f"total_active_file {300 * MIB}\n",
        },
        *(
            {
                "proc/self/cgroup": "0::/job\n",
                "sys/fs/cgroup/job/memory.max": f"{most}\n",
                "sys/fs/cgroup/job/memory.high": f"{high}\n",
                "sys/fs/cgroup/job/memory.current": f"{100 * MIB}\n",
            }
            for most, high in [("max", 500 * MIB), (900 * MIB, 500 * MIB), (500 * MIB, 900 * MIB)]
        ),
    ],
    ids=["v2", "v1", "only memory.high", "a lower memory.high", "a higher memory.high"],
)
def test_a_control_groups_limit_counts(tmp_path, files):
    for name, text in files.items():
        (tmp_path / name).parent.mkdir(parents=True, exist_ok=True)
        (tmp_path / name).write_text(text)
    assert room_bytes(tmp_path) == pytest.approx(380 * MIB - RESERVE_BYTES, abs=1)
    assert total_bytes(tmp_path) == 500 * MIB


SHORT_OF_MEMORY = """
import resource, psutil
from bondchain.errors import BadInput
from bondchain.mps.gate import Truncation
from bondchain.reference.loop import run_reference
from tests.mps.oracles import brickwork, program_of

shallow, deep = (program_of(600, brickwork(600, depth)) for depth in (4, 30))
run_reference(shallow, Truncation(4))
resource.setrlimit(resource.RLIMIT_AS, (psutil.Process().memory_info().vms + 240 * 2**20,) * 2)
print(max(run_reference(shallow, Truncation(10**6))[0].bond_dimensions))
try:
    run_reference(deep, Truncation(10**6))
except BadInput as refusal:
    print(refusal)
"""


def test_a_huge_cap_is_refused_only_when_the_bonds_outgrow_the_memory():
    command = [sys.executable, "-c", SHORT_OF_MEMORY]
    child = subprocess.run(command, cwd=Path(__file__).parents[2], capture_output=True, text=True)
    assert child.stdout.startswith("16\nthe bonds have outgrown the memory"), child.stderr


@pytest.fixture
def machine(monkeypatch):
    """A machine whose free memory the test sets. This process uses none of it."""
    state = SimpleNamespace(room=1000 * MIB)
    monkeypatch.setattr(memory, "room_bytes", lambda **_: state.room)
    monkeypatch.setattr(memory, "_resident_bytes", lambda: 0)
    monkeypatch.setattr(memory, "WAIT_FOR_ROOM_S", 0.0)
    return state


def test_a_task_is_not_refused_for_a_shortage_that_ends_at_the_last_moment(machine, monkeypatch):
    """That would look like a task that needs more than it declares, and count against its run."""
    rooms = [0, 0]
    monkeypatch.setattr(memory, "room_bytes", lambda **_: rooms.pop() if rooms else machine.room)
    budget = Budget(1024 * MIB)
    budget.reserve(600 * MIB)
    assert not budget.is_low_on_memory()


def test_a_task_that_goes_ahead_at_the_last_moment_does_not_mark_its_node_as_low(machine, monkeypatch):
    rooms = [0, 0]
    monkeypatch.setattr(memory, "room_bytes", lambda **_: rooms.pop() if rooms else 11 * MIB)
    budget = Budget(1024 * MIB)
    budget.reserve(10 * MIB)
    assert not rooms and not budget.is_low_on_memory()


def test_tasks_that_do_not_fit_together_go_one_after_the_other(machine):
    budget, events = Budget(1024 * MIB), []
    budget.reserve(600 * MIB)
    second = Thread(target=lambda: (budget.reserve(600 * MIB), events.append("second begins")))
    second.start()
    second.join(0.1)
    events.append("first ends")
    budget.release(600 * MIB)
    second.join()
    assert events == ["first ends", "second begins"]


def test_a_task_that_is_too_large_is_told_from_a_node_that_is_low_on_memory(machine):
    budget = Budget(1024 * MIB)
    with pytest.raises(OutOfMemory) as too_large:
        budget.reserve(2000 * MIB)
    assert not too_large.value.is_low_on_memory and not budget.is_low_on_memory()

    machine.room = 10 * MIB
    with pytest.raises(OutOfMemory) as low_on_memory:
        budget.reserve(100 * MIB)
    assert low_on_memory.value.is_low_on_memory and budget.is_low_on_memory()
    machine.room = 1000 * MIB
    assert not budget.is_low_on_memory()


@pytest.mark.parametrize(("used_mib", "is_half_used"), [(511, False), (512, True)])
def test_a_node_knows_whether_it_has_used_half_of_its_share(machine, monkeypatch, used_mib, is_half_used):
    budget = Budget(1024 * MIB)
    monkeypatch.setattr(memory, "_resident_bytes", lambda: used_mib * MIB)
    assert budget.is_half_used() == is_half_used


@pytest.mark.parametrize(
    ("cgroup", "file", "count"),
    [
        ("0::/job", "sys/fs/cgroup/job/memory.events", 2),
        ("4:memory:/job", "sys/fs/cgroup/memory/job/memory.oom_control", 2),
        ("0::/job", "sys/fs/cgroup/other/memory.events", 9),
    ],
)
def test_kills_for_memory_are_counted_in_the_own_control_group_or_else_the_machine(
    tmp_path, cgroup, file, count
):
    files = {
        "proc/self/cgroup": cgroup,
        "proc/vmstat": "oom_kill 9\n",
        file: "oom_kill_disable 0\noom_kill 2\n",
    }
    for name, text in files.items():
        (tmp_path / name).parent.mkdir(parents=True, exist_ok=True)
        (tmp_path / name).write_text(text)
    assert memory.oom_kill_count(tmp_path) == count


@pytest.mark.parametrize(
    ("used_mib", "sibling_mib", "is_squeezed"),
    [(2700, 0, True), (3600, 0, False), (2700, 2700, True), (2700, 4000, False)],
)
def test_running_out_below_the_nodes_share_is_not_the_runs_fault(
    machine, monkeypatch, used_mib, sibling_mib, is_squeezed
):
    """Unless it is another node that has borrowed the rest."""
    budget, machine.room = Budget(4096 * MIB), 10 * MIB
    monkeypatch.setattr(memory, "total_bytes", lambda: 8192 * MIB)
    monkeypatch.setattr(memory, "_resident_bytes", lambda: used_mib * MIB)
    monkeypatch.setattr(memory, "_largest_sibling_bytes", lambda: sibling_mib * MIB)
    assert budget.refusal(20 * MIB).is_squeezed == is_squeezed
    assert budget.is_half_used() != is_squeezed


@pytest.mark.parametrize(
    ("text", "size_bytes"),
    [("32G", 2**35), ("32g", 2**35), ("1.5 GiB", 1536 * MIB), ("700MB", 700 * MIB), ("2T", 2**41)],
)
def test_an_amount_of_memory_is_read_in_powers_of_two(text, size_bytes):
    assert memory.parse_size(text) == size_bytes


@pytest.mark.parametrize("text", ["", "32", "0G", "-1G", "G", "1e3M", "32 gigs", "nanG", "9" * 400 + "G"])
def test_what_is_no_amount_of_memory_is_refused(text):
    with pytest.raises(BadInput, match="not an amount of memory"):
        memory.parse_size(text)


@pytest.fixture
def limited_budget(monkeypatch):
    """That of a node with a limit of 1,000 MiB of its own, which holds 300 and has a child with 100."""
    monkeypatch.setattr(memory, "_resident_bytes", lambda: 300 * MIB)
    monkeypatch.setattr(memory, "WAIT_FOR_ROOM_S", 0.0)
    monkeypatch.setattr(memory, "_own_limit", memory._OwnLimit())
    memory.limit_own_memory(1000 * MIB, lambda: 100 * MIB)
    return Budget(1000 * MIB, lambda: 100 * MIB)


def test_a_nodes_own_limit_refuses_a_task_and_blames_no_other_program(limited_budget):
    assert room_bytes() == 600 * MIB - RESERVE_BYTES
    with pytest.raises(OutOfMemory) as refusal:
        limited_budget.reserve(600 * MIB)
    assert not (refusal.value.is_squeezed or refusal.value.is_low_on_memory)


def test_a_task_that_can_do_with_less_gets_what_there_is(limited_budget):
    assert limited_budget.reserve(900 * MIB, least_bytes=200 * MIB) == 600 * MIB - RESERVE_BYTES
    limited_budget.release(600 * MIB - RESERVE_BYTES)
    with pytest.raises(OutOfMemory, match="needs 550 MiB"):
        limited_budget.reserve(900 * MIB, least_bytes=550 * MIB)


def test_arriving_sites_get_memory_ahead_of_a_task_that_waits(monkeypatch):
    monkeypatch.setattr(memory, "room_bytes", lambda **_: 100 * MIB)
    budget = Budget(2**40)
    budget.reserve(90 * MIB)
    (gate := Thread(target=budget.reserve, args=[90 * MIB], daemon=True)).start()
    while not budget._next_in_line.locked():
        gate.join(0.01)
    budget.release(budget.reserve_first(10 * MIB))
    (site := Thread(target=budget.reserve_first, args=[20 * MIB], daemon=True)).start()
    while site.is_alive() and not budget._is_overtaken:
        site.join(0.01)
    budget.release(90 * MIB)
    site.join(60)
    assert gate.is_alive() and not site.is_alive()
    budget.release(20 * MIB)
    gate.join(60)
    assert not gate.is_alive()


def test_the_last_measurements_stand_while_no_file_can_be_opened():
    script = """
import os, resource, psutil
from bondchain.system.memory import Budget, FirstLimits, total_bytes
budget = Budget(2**30, lambda: psutil.Process(os.getppid()).memory_info().rss)
before = budget.limit_bytes(), budget.is_half_used(), total_bytes()
resource.setrlimit(resource.RLIMIT_NOFILE, (0, 0))
assert before == (budget.limit_bytes(), budget.is_half_used(), total_bytes())
FirstLimits().note("r1")
assert budget.reserve(2**20) == 2**20 and budget.refusal(2**40).needed_bytes == 2**40
"""
    subprocess.run([sys.executable, "-c", script], check=True)


@pytest.mark.parametrize(
    ("used_mib", "spare_mib", "free_mib", "are_wanted", "allowed_mib"),
    [
        (100, 0, 7000, True, 900),  # Half of the node's share.
        (100, 800, 7000, True, 900),
        (1200, 50, 6000, True, 0),
        (100, 200, 4100, True, 300),  # Half of the machine.
        (100, 200, 3000, True, 0),
        (100, 200, 7000, False, 0),
    ],
)
def test_spare_pages_are_kept_only_while_half_of_the_memory_is_free(
    monkeypatch, used_mib, spare_mib, free_mib, are_wanted, allowed_mib
):
    allowed = []
    monkeypatch.setattr(memory, "_resident_bytes", lambda: 0)
    budget = Budget(2000 * MIB, spares=memory.Spares(lambda: spare_mib * MIB, allowed.append))
    monkeypatch.setattr(memory, "_resident_bytes", lambda: (used_mib + spare_mib) * MIB)
    monkeypatch.setattr(memory, "_shared_room", lambda: free_mib * MIB)
    monkeypatch.setattr(memory, "total_bytes", lambda: 8000 * MIB)
    budget.allow_spares(are_wanted)
    assert allowed == [allowed_mib * MIB]
