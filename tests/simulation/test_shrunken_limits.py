"""Two cases that seeds meet when the limits are tiny. The real limits put them nearly out of reach."""

import msgspec
import pytest

from bondchain.protocol.drafts import Draft
from bondchain.protocol.messages import Report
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


@pytest.mark.xfail(strict=True, reason="journal/bugs/store/a-commit-can-drop-its-own-events.md")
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
