"""Two cases that seeds meet when the limits are tiny. The real limits put them nearly out of reach."""

import msgspec

from bondchain.launch.verify import check_history, stretches_of
from bondchain.protocol.drafts import Draft
from bondchain.protocol.messages import Report
from bondchain.runtime.store.store import read_history
from tests.simulation.harness.limits import constants_set_to
from tests.simulation.harness.scripted import scene


def test_more_than_a_page_of_unexpected_files_is_listed_without_all_the_others():
    with constants_set_to({"PAGE_FILES": 1}), scene(machine_count=1) as cluster:
        cluster.submit(depth=4)
        cluster.finish()
        [(machine, old), *_] = cluster.files("r1/input/")
        send, listed, content = cluster.network.send, set(), old.rpartition("/")[2]

        def recording(source, address, message):
            if isinstance(message, Report) and message.inventory:
                listed.update(message.inventory.added)
            send(source, address, message)

        cluster.network.send = recording
        new = {f"r{number}/input/{content}" for number in (8, 9)}
        for name in sorted(new):
            machine.volume.copy_in(name, cluster.written[content])
        cluster.world.run_for(10)
        assert listed == new


def test_a_commit_keeps_all_of_its_own_events():
    with scene(machine_count=1) as cluster:
        cluster.submit(depth=4)
        cluster.finish()
        draft = Draft(cluster.run, cluster.saved, 0.0)
    with constants_set_to({"HISTORY_LENGTH": 2}):
        for gate_index in range(3):
            draft.record("retired", gate_index=gate_index)
    kept = [msgspec.json.decode(line)["gate_index"] for line in draft.extra.values() if line]
    assert kept == [0, 1, 2]


def test_verify_finds_no_breach_on_either_side_of_the_gap_in_a_history():
    with constants_set_to({"HISTORY_LENGTH": 20}), scene() as cluster:
        cluster.submit(depth=1000, checkpoint_every_s=0.2)
        cluster.until(lambda: cluster.run and cluster.run.checkpoint_count > 10)
        cluster.crash(cluster.processes["n1"])
        restart = cluster.until(lambda: cluster.run.restart_count and cluster.run.event)
        cluster.until(lambda: cluster.run.forgotten > restart)
        cluster.crash(cluster.processes["n1"])
        cluster.until(lambda: cluster.run.restart_count == 2)
        keys = {key: value for key, value in sorted(cluster.store.keys.items()) if key.startswith("history/")}
    events = [msgspec.json.decode(line) for line in read_history(lambda _: keys, "r1").splitlines()]
    assert [each["event"] for each in events[:2]] == ["submitted", "layout"]
    assert events[4] == {"time": events[5]["time"], "event": "left_out", "count": cluster.run.forgotten}
    assert [list(check_history(each, 8)) for each in stretches_of(events)] == [[], []]
    assert list(check_history(events, 8)), "the first restart lies in the gap"
