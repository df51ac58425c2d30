"""What the operator has said about machines. The leader copies it from the ledger."""

from collections.abc import Collection

from msgspec import Struct

from bondchain.schemas.status import MachineState


class Declarations(Struct):
    states: dict[str, MachineState] = {}  # Draining, gone or revoked. A machine that serves is left out.
    written_off: Collection[str] = ()  # The copies that these machines lack are lost.
    taken_back: Collection[str] = ()  # These machines are to be waited for after all.
