"""An order has room for only so many wants, and none may wait behind the others for ever."""

from bondchain.protocol.files import Want
from bondchain.protocol.leader.orders import WANTS_PER_ORDER, wants_to_send


def test_wants_that_are_never_met_starve_no_others() -> None:
    wants = [Want(f"r{k}/input/{k:032x}-64.program", "there", None) for k in range(3 * WANTS_PER_ORDER + 1)]
    orders = [wants_to_send(wants, second) for second in range(6)]
    assert all(len(order) <= WANTS_PER_ORDER and order[0] == wants[0] for order in orders)
    assert all(any(want in order for order in orders) for want in wants)
