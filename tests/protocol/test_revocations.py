"""Two stores that have gone their own ways agree once each has heard the other's facts."""

import copy
from itertools import combinations_with_replacement

import pytest

from bondchain.protocol.leader.commands import Declare, Put, Recall, Revoke, carry_out
from bondchain.protocol.ledger import Cluster, Ledger
from bondchain.protocol.revocations import awaited_machines, known_facts
from bondchain.schemas.refusals import Refused

REVOKE, SERVE = Declare("m", "revoked"), Declare("m", "serving")


def after(ledger, *commands, first_s=0):
    ledger = copy.deepcopy(ledger)
    for wall_s, command in enumerate(commands, first_s):
        ledger.apply(carry_out(command, ledger, wall_s, lambda _: False)[0])
    return ledger


def hearing(ledger, other):
    return after(ledger, Recall(tuple(known_facts(other))))


@pytest.mark.parametrize("start", [Cluster(), Cluster(machines={"m": "revoked"})], ids=["new", "of 0.2"])
@pytest.mark.parametrize(
    ("before", "in_newer", "in_backup", "is_revoked"),
    [
        ([SERVE], [REVOKE], [], True),
        ([], [SERVE], [], False),
        ([REVOKE], [SERVE], [], False),
        ([REVOKE], [SERVE, REVOKE], [], True),
        ([REVOKE], [SERVE], [REVOKE], True),
        ([], [REVOKE], [SERVE], True),
        ([], [REVOKE, SERVE], [REVOKE], True),
        ([], [REVOKE, SERVE], [REVOKE, SERVE], False),
    ],
)
def test_a_machine_is_let_in_only_by_whoever_knew_of_all_its_revocations(
    start, before, in_newer, in_backup, is_revoked
):
    common = after(Ledger(start), *before)
    newer, backup = after(common, *in_newer, first_s=10), after(common, *in_backup, first_s=20)
    for merged in hearing(newer, backup), hearing(backup, newer):
        assert (merged.cluster.revoked == ("m",)) == is_revoked
        assert not hearing(hearing(after(merged, SERVE), newer), backup).cluster.revoked


def test_a_recalled_token_is_gone_for_good_and_its_user_can_have_another():
    backup = after(Ledger(), Put("token/a", b"ada"), Put("token/b", b"bob"))
    merged = hearing(backup, after(backup, Revoke(("token/a",))))
    assert "token/a" not in merged.notes and "token/b" in merged.notes
    assert merged.cluster.revocation_count > backup.cluster.revocation_count
    assert "token/c" in after(merged, Put("token/c", b"ada")).notes
    with pytest.raises(Refused):
        after(merged, Put("token/a", b"ada"))


@pytest.mark.parametrize("count", range(1, 6))
def test_tokens_wait_until_most_machines_show_a_disk_that_could_remember(count):
    """Each machine is in each of its states in turn. Only a new disk of a known machine breaks a tie."""
    states = {  # Whether the ledger has a mark for the machine, what it shows, and whether that is heard.
        "off": (True, [], False),
        "its disk": (True, ["identity/machine-{}/old", "identity/formatted/a"], True),
        "its disk of an earlier release": (True, ["identity/machine-{}/old"], True),
        "a mount point": (True, ["identity/machine-{}/new"], False),
        "a new disk": (True, ["identity/machine-{}/new", "identity/formatted/a"], False),
        "a newer machine's disk": (False, ["identity/formatted/a"], True),
        "a newer machine's mount point": (False, ["identity/machine-{}/new"], False),
    }
    for chosen in combinations_with_replacement(states, count):
        machines = {f"m{number}": states[state] for number, state in enumerate(chosen)}
        known = {name: f"identity/machine-{name}/old" for name, each in machines.items() if each[0]}
        shown = {name: frozenset(mark.format(name) for mark in each[1]) for name, each in machines.items()}
        unheard = {name for name, each in machines.items() if not each[2]}
        is_over = len(unheard) < count / 2 or (len(unheard) == count / 2 and "a new disk" in chosen)
        assert awaited_machines(shown, known) == (set() if is_over else unheard), chosen
