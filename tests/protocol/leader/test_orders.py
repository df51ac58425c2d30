"""An order has room for only so many wants, and none may wait behind the others for ever."""

from bondchain.protocol.files import Transfer
from bondchain.protocol.leader.orders import TRANSFERS_PER_ORDER, transfers_to_send


def test_wants_that_are_never_met_starve_no_others() -> None:
    transfers = [
        Transfer(f"r{k}/input/{k:032x}-64.program", "there", None) for k in range(3 * TRANSFERS_PER_ORDER + 1)
    ]
    orders = [transfers_to_send(transfers, second) for second in range(6)]
    assert all(len(order) <= TRANSFERS_PER_ORDER and order[0] == transfers[0] for order in orders)
    assert all(any(transfer in order for order in orders) for transfer in transfers)
