"""What an operator may do to machines, and the machines that they may let in."""

import time
from concurrent.futures import ThreadPoolExecutor

from tests.audit.cluster import COORDINATORS, GRACE_S, wait_for
from tests.audit.faults import ABSENT, DISK, GENTLE, SINGLE, fault
from tests.audit.faults.nemesis import Nemesis

# Each is added to the guest's protocol/node/node.py, and changes the `report` that the node is about to send.
LIAR = """
from msgspec.structs import replace as _with
_honest = Node._report
Node._report = lambda self: [_with(send, message=_lie(send.message)) for send in _honest(self)]
def _lie(report):
    return {}
"""
LIES = {
    "its threads": "_with(report, identity=_with(report.identity, threads=-7))",
    "its memory": "_with(report, identity=_with(report.identity, memory_bytes=2**63))",
    "its name": "_with(report, identity=_with(report.identity, machine='c0', guest=False))",
    "being a guest": "_with(report, identity=_with(report.identity, guest=False))",
    "its time": "_with(report, busy_s=float('nan'), disk_errors=2**62)",
    "its files": (
        "_with(report, runs=tuple(_with(run, points=tuple(_with(point, file='../../c0/bait')"
        " for point in run.points)) for run in report.runs))"
    ),
}


@fault("reboot a machine", SINGLE, GENTLE)
def reboot(nemesis: Nemesis) -> None:
    nemesis.cluster.shut_down(victim := nemesis.pick("worker"))
    nemesis.last()
    nemesis.cluster.start(victim)


@fault("stop everything in order", GENTLE)
def stop_all(nemesis: Nemesis) -> None:
    with ThreadPoolExecutor() as pool:
        for machines in nemesis.take(*nemesis.cluster.workers), nemesis.take(*COORDINATORS):
            list(pool.map(nemesis.cluster.shut_down, machines))
    nemesis.cluster.start(*nemesis.rng.sample(nemesis.everybody(), len(nemesis.everybody())))


@fault("a machine comes back after it was gone", SINGLE, DISK, state="gone")
@fault("a machine comes back after it was revoked", SINGLE, DISK, state="revoked")
def give_up_and_serve(nemesis: Nemesis, state: str) -> None:
    with nemesis.frozen(nemesis.cluster.processes(victim := nemesis.pick("worker"))):
        wait_for(lambda: nemesis.declare(victim, state), 30, 1)
        nemesis.last()
    nemesis.last()
    nemesis.declare(victim, "serving")


@fault("drain and wipe two machines", GENTLE)
def drain(nemesis: Nemesis) -> None:
    """Drained disks are not needed, so this is no loss of a disk, though two go at once."""
    victims, operator = [nemesis.pick("worker"), nemesis.pick("worker")], nemesis.load.operator()

    def are_drained() -> bool:
        machines = operator.insist("machines", "GET", "/machines")["body"]
        late = [each for each in machines if each["name"] in victims and not each["drained"]]
        for each in late:
            nemesis.give_up_what_was_destroyed(each)
        return not late

    for victim in victims:
        nemesis.drain(victim)
    if wait_for(are_drained, 120):
        for victim in victims:
            if not (nemesis.cluster.files(victim) / "DRAINED").exists():
                nemesis.record.add(
                    "trouble", what=f"{victim} is called drained, but its disk does not say so"
                )
        with nemesis.off(*victims):
            for victim in victims:
                nemesis.cluster.wipe(victim)
        time.sleep(GRACE_S)  # Or a new run could be given to a node that the leader has yet to miss.
    else:
        nemesis.record.add("trouble", what=f"{victims} were not drained in 120 s")
    for victim in victims:
        nemesis.declare(victim, "serving")


@fault("replace a dead machine", SINGLE, ABSENT, DISK, state="gone")
@fault("revoke and replace a machine", SINGLE, DISK, state="revoked")
def replace_machine(nemesis: Nemesis, state: str) -> None:
    nemesis.cluster.add_machine(new := f"s{next(nemesis.load.numbers)}", threads=2)
    old = nemesis.pick("worker")
    if state == "gone":
        nemesis.cluster.kill(old)
    if not wait_for(lambda: nemesis.declare(old, state), 30, 1):
        nemesis.record.add("trouble", what=f"{old} could not be declared {state}")
    nemesis.last(True)
    nemesis.cluster.kill(old)
    nemesis.cluster.wipe(old)
    nemesis.cluster.workers[nemesis.cluster.workers.index(old)] = new
    nemesis.cluster.start(new)


@fault("a machine wakes beside its replacement", DISK)
def wake_beside_twin(nemesis: Nemesis) -> None:
    """It was taken for dead, and replaced under its old name. Later the replacement is switched off."""
    twin = nemesis.cluster.add_twin(old := nemesis.pick("worker"))
    with nemesis.frozen(nemesis.cluster.processes(old)):
        nemesis.last(True)
        nemesis.cluster.start(twin)
        nemesis.last(True)
    nemesis.record.add("twins", machine=old)
    time.sleep(40)
    nemesis.cluster.kill(twin)
    nemesis.cluster.wipe(twin)


@fault("two names on one host")
def second_name(nemesis: Nemesis) -> None:
    """The second name is in another rack, if there are racks, and has the emptiest disk of all."""
    cluster, name = nemesis.cluster, f"t{next(nemesis.load.numbers)}"
    cluster.add_second_name(first := nemesis.pick("worker"), name)
    nemesis.record.add("one host", names=[first, name])
    cluster.start(*nemesis.take(name))
    time.sleep(8 * GRACE_S)
    nemesis.drain(name)
    if not wait_for((cluster.files(name) / "DRAINED").exists, 120):
        nemesis.trouble(f"{name} was not drained in 120 s")
    cluster.kill(first, name)
    cluster.wipe(name)
    cluster.start(first)
    nemesis.declare(name, "gone")


@fault("a lone machine of another release")
def other_arithmetic(nemesis: Nemesis) -> None:
    """It stays until the runs that it has begun are over, since no other machine would take them."""
    if "odd" not in nemesis.cluster.hosts:
        nemesis.cluster.add_machine("odd", threads=2)
        nemesis.cluster.alter_code("odd", "mps/gate.py", "ANOTHER_RELEASE = True")  # So another fingerprint.
    operator = nemesis.load.operator()
    nemesis.cluster.start("odd")
    nemesis.cluster.format_wiped_disks()  # It is drained below, and was wiped if it has been here before.
    time.sleep(2 * GRACE_S)
    wait_for(lambda: nemesis.machine("odd"), 60, 1)  # A name that the cluster has never heard is refused.
    nemesis.declare("odd", "serving")
    with nemesis.off(*nemesis.take(*nemesis.cluster.workers)):
        time.sleep(2.5 * GRACE_S)
        run = nemesis.visitor.plan(job := nemesis.load.catalogue["tiny"], {})(intent="new")
        time.sleep(GRACE_S)
    nemesis.visitor.see_through(run, job)

    def is_idle() -> bool:
        (odd,) = (
            each for each in operator.insist("machines", "GET", "/machines")["body"] if each["name"] == "odd"
        )
        return (
            odd["drained"] if odd["state"] == "draining" else not any(node["runs"] for node in odd["nodes"])
        )

    wait_for(is_idle, 90, 1)
    nemesis.declare("odd", "draining")
    wait_for(is_idle, 60)
    nemesis.cluster.kill("odd")
    nemesis.cluster.wipe("odd")


@fault("revoke two machines, and undo that", DISK)
def revoke_and_undo(nemesis: Nemesis) -> None:
    """Their disks are sound, so the files that only they hold must come back."""
    victims = [nemesis.pick("worker"), nemesis.pick("worker")]
    for victim in victims:
        nemesis.declare(victim, "revoked")
    time.sleep(5 * GRACE_S)
    for victim in victims:
        nemesis.declare(victim, "serving")


def lying_guest(nemesis: Nemesis, lie: str) -> None:
    """It is revoked while it runs, and leaves with its disk. The bait is a file outside every data folder."""
    cluster, guest = nemesis.cluster, f"g{next(nemesis.load.numbers)}"
    cluster.add_machine(guest, threads=2, is_guest=True)
    cluster.alter_code(guest, "protocol/node/node.py", LIAR.format(lie))
    (bait := cluster.disk("c0") / "bait").write_text("bait")
    cluster.start(*nemesis.take(guest))
    time.sleep(5 * GRACE_S)
    nemesis.declare(guest, "revoked")
    time.sleep(GRACE_S)
    cluster.kill(guest)
    cluster.wipe(guest)
    nemesis.record.add("bait", is_untouched=bait.exists() and bait.read_text() == "bait")


for subject, lie in LIES.items():
    fault(f"a guest lies about {subject}", lie=lie)(lying_guest)
