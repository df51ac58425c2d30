"""Whose upload is compiled next."""

import threading

from bondchain.service.compiling.slots import CompileSlots
from tests.etcd_cluster import eventually


class Uploads:
    """Each is named by its user's letter and a number, and compiles until it is told to leave."""

    def __init__(self, slots, names):
        self.inside, self.leave = [], {name: threading.Event() for name in names}
        for count, name in enumerate(names, 1):
            threading.Thread(target=self._compile, args=[slots, name], daemon=True).start()
            eventually(lambda count=count: len(self.inside) + len(slots._waiting) == count)

    def _compile(self, slots, name):
        with slots.take(name[0]):
            self.inside.append(name)
            self.leave[name].wait()

    def finish(self):
        for event in self.leave.values():
            event.set()
        eventually(lambda: set(self.inside) == self.leave.keys())


def test_a_newcomer_compiles_at_once_and_a_freed_turn_goes_to_whoever_has_least():
    uploads = Uploads(CompileSlots(2), ["a1", "a2", "a3", "b1", "c1", "d1"])
    assert uploads.inside == ["a1", "a2", "b1", "c1"]
    uploads.leave["a1"].set()
    assert eventually(lambda: uploads.inside[4:]) == ["d1"]
    uploads.finish()


def test_whoever_has_lately_compiled_waits_behind_a_later_user_who_has_not():
    slots = CompileSlots(1)
    with slots.take("h"):
        pass
    uploads = Uploads(slots, ["a1", "b1", "h1", "l1"])
    uploads.leave["a1"].set()
    assert eventually(lambda: uploads.inside[2:]) == ["l1"]
    uploads.finish()
