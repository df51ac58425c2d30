"""The scrub gets round to every file, and a keeper stops when its epoch ends."""

from io import BytesIO
from types import SimpleNamespace

import pytest

from bondchain.errors import Corrupt
from bondchain.protocol.effects import Tick
from bondchain.protocol.files import FetchError, Transfer
from bondchain.protocol.messages import FileOrders, Identity, Orders
from bondchain.protocol.node.context import NodeContext
from bondchain.protocol.node.file_keeper import PAGE_FILES, REPEAT_LONG_S, SCRUB_EVERY_S, FileKeeper
from bondchain.protocol.node.node import Node
from bondchain.protocol.tasks import FetchFile, Task, TaskDone
from bondchain.runtime.tasks import perform

TICK_S = 0.2


class Shelf:
    """A disk on which every tenth file is damaged, and which notes what is read."""

    trash = SimpleNamespace(jobs=frozenset)

    def __init__(self, file_count: int, size_bytes: int) -> None:
        self.names = {f"r{k}/points/{k:032x}-{size_bytes}.point" for k in range(file_count)}
        self.read: set[str] = set()

    def scan(self, known: object) -> set[str]:
        return set(self.names)

    def free_bytes(self) -> int:
        return 2**40

    def is_nearly_full(self) -> bool:
        return False

    def drain_id(self) -> str:
        return ""

    def open(self, name: str) -> BytesIO:
        self.read.add(name)
        if name.partition("/")[0].endswith("0"):
            raise Corrupt(name)
        return BytesIO()


def keep(shelf: Shelf, term: int, for_s: float) -> None:
    node = NodeContext("n0", 1)
    clock, tasks = node.clock, node.effects
    keeper = FileKeeper(node, FileOrders((term, 1), 0))
    for tick in range(round(for_s / TICK_S)):
        clock.advance(Tick(tick * TICK_S))
        keeper.work()
        while tasks:
            task = tasks.pop()
            try:
                result = perform(task, shelf)
            except OSError as error:
                result = error
            keeper.finish(task, result)


def test_thousands_of_small_files_are_all_read_within_one_period() -> None:
    keep(shelf := Shelf(3000, 700), term=1, for_s=SCRUB_EVERY_S)
    assert shelf.read == shelf.names


def test_every_file_is_read_though_no_leader_lasts_for_a_whole_pass() -> None:
    shelf = Shelf(20, 20_000_000)
    for term in range(1, 60):
        keep(shelf, term, for_s=5)
    assert shelf.read == shelf.names


@pytest.mark.parametrize(
    "next_file_orders", [None, FileOrders((2, 1), 0)], ids=["dismissed", "appointed anew"]
)
def test_what_an_earlier_keeper_epoch_wanted_is_not_fetched_again(
    next_file_orders: FileOrders | None,
) -> None:
    node = Node(Identity("n0", 1, "m0", "n0", "", 1, 2**30, ""), ["c0"])
    fetches = list[Task]()

    def feed(event: Orders | Tick | TaskDone) -> None:
        for task in (effect for effect in node.handle(event) if isinstance(effect, Task)):
            if isinstance(task, FetchFile):
                fetches.append(task)
            else:
                feed(TaskDone(task, perform(task, Shelf(0, 0))))

    transfers = tuple(
        Transfer(f"r1/checkpoint-1/{k:032x}-64.npz", "there", "a dead machine") for k in range(8)
    )
    feed(Orders((1, 1), "n0", "c0", 0.1, (), FileOrders((1, 1), 0, transfers)))
    under_way, fetches = fetches, []
    feed(Orders((2, 1), "n0", "c1", 0.1, (), next_file_orders))
    for second, task in enumerate(under_way):
        feed(Tick(second))
        feed(TaskDone(task, FetchError("no answer")))
    assert under_way and not fetches


@pytest.mark.parametrize("timeout_s", [1.5, 2.0, 3.5, 5.5])
def test_a_source_that_timed_out_is_not_asked_again_before_another(timeout_s: float) -> None:
    """The leader offers another source each second, which could fall into step with the time-outs."""
    node = NodeContext("n0", 1)
    clock, tasks, asked = node.clock, node.effects, list[str | None]()
    keeper = FileKeeper(node, FileOrders((1, 1), 0))
    disk, hung = Shelf(0, 0), dict[int, Task]()
    disk.obtain = lambda transfer, _: asked.append(transfer.address)
    for tenth in range(100):
        clock.advance(Tick(tenth / 10))
        source = ("cut off", "sound")[tenth // 10 % 2]
        keeper.follow(FileOrders((1, 1), 0, (Transfer(f"r1/input/{0:032x}-64.program", "there", source),)))
        if tenth in hung:
            keeper.finish(hung[tenth], FetchError("timed out"))
        while tasks:
            result = perform(task := tasks.pop(), disk)
            if isinstance(task, FetchFile) and asked[-1] == "cut off":
                hung[tenth + round(10 * timeout_s)] = task
            else:
                keeper.finish(task, result)
    assert asked[:2] == ["cut off", "sound"]


def test_a_file_that_is_ordered_and_already_here_is_on_the_next_page() -> None:
    node, disk = NodeContext("n0", 1), Shelf(5 * PAGE_FILES, 700)
    keeper = FileKeeper(node, FileOrders((1, 1), 0))
    keeper.work()
    keeper.finish(scan := node.effects.pop(), perform(scan, disk))
    of_an_old_run = f"r1/points/{1:032x}-700.point"
    first_page = keeper.inventory()
    assert of_an_old_run not in first_page.added
    for now_s in 0.0, TICK_S:
        node.clock.advance(Tick(now_s))
    keeper.follow(FileOrders((1, 1), first_page.serial, (Transfer(of_an_old_run, of_an_old_run, None),)))
    assert of_an_old_run in keeper.inventory().added


def test_the_newest_jobs_are_listed_first_and_each_with_all_its_runs(monkeypatch) -> None:
    monkeypatch.setattr("bondchain.protocol.node.file_keeper.PAGE_FILES", 1)
    node, disk = NodeContext("n0", 1), Shelf(0, 700)
    disk.names = {f"{run}/points/{0:032x}-700.point" for run in ("r9", "r9_128", "r10", "r10_4")}
    keeper = FileKeeper(node, FileOrders((1, 1), 0))
    keeper.work()
    keeper.finish(scan := node.effects.pop(), perform(scan, disk))
    assert [name.partition("/")[0] for name in keeper.inventory().added] == ["r10", "r10_4"]


def test_a_long_inventory_is_not_repeated_in_every_report() -> None:
    node = NodeContext("n0", 1)
    keeper = FileKeeper(node, FileOrders((1, 1), 0))
    keeper.work()
    scan = node.effects.pop()
    keeper.finish(scan, perform(scan, Shelf(2 * PAGE_FILES, 700)))
    first_page = keeper.inventory()
    assert len(first_page.added) == PAGE_FILES and keeper.inventory() is None

    for step in range(round(REPEAT_LONG_S / TICK_S) + 2):  # It may have been lost.
        node.clock.advance(Tick(step * TICK_S))
    assert keeper.inventory() == first_page
    keeper.follow(FileOrders((1, 1), first_page.serial))
    assert set(keeper.inventory().added).isdisjoint(first_page.added)
    keeper.follow(FileOrders((2, 1), 0))  # A new leader does not wait.
    assert keeper.inventory().added


def test_guests_that_never_deliver_leave_room_for_other_copies() -> None:
    endless = [Transfer(f"r1/points/{k:064x}-9.1.point", "", "guest:1", is_from_guest=True) for k in range(9)]
    honest = Transfer(f"r2/points/{0:064x}-9.1.point", "", "m:1")
    node = NodeContext("n0", 1)
    keeper = FileKeeper(node, FileOrders((1, 1), 0, (*endless, honest)))
    keeper.work()
    keeper.finish(scan := node.effects.pop(), perform(scan, Shelf(0, 0)))
    started = [task.transfer for task in node.effects if isinstance(task, FetchFile)]
    assert started == [*endless[:2], honest]
