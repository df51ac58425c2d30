"""A *recipe* says how a gate's matrix is made at run time. It is all that a dynamic program adds.

Such a gate applies its stored matrix, and then the recipe's *actions* in turn. An action draws one of its
*outcomes*, applies that outcome's matrix, and may write the outcome into classical bits:

    a fixed matrix       Action((u,))
    Pauli noise          Action((i, x, y, z), chances=(0.97, 0.01, 0.01, 0.01))
    a measurement        Action((p0, p1), bits=(5,))          With no chances, the state gives them.
    a reset, or damping  Action((k0, k1))
    feed-forward         Action((x,), condition=Register((5,)))
    a readout error      Action(chances=(0.02, 0.98), bits=(5,), condition=Register((5,)))

The product is one 4x4 matrix, and the gate is then an ordinary one. Its random numbers are a hash of the
seed, the trajectory's number, the layer and the bond. So it is still a pure function of its two sites.

**Classical bits live on the sites.** A recipe sees those of both its sites, and any other bit as 0. It says
where a bit goes afterwards, so a bit reaches a distant gate by being handed from site to site. The circuit's
own bits have the lowest numbers, and a reading takes one as 1 if any site has it as 1.

**Drawing from the state needs staircases.** Two sites give the right probabilities only while the chain is
canonical around them, and a matrix that is not unitary spoils that everywhere. Two staircases restore it:

    sites   0   1   2   3   4   5        K draws from the state, and is also a step to the right.
            [ > ]
                [ K ]                    The steps > make the Schmidt values on their right true, given all
                    [ > ]                outcomes so far. They go from one end of the chain to the other.
                        [ K ]
                    [ < ]   [ > ]        The steps < make the tensors isometries again. They go from the bond
                [ < ]                    on the left of the last draw back to the start.
            [ < ]

A truncation spoils the isometries too, so one more staircase < goes first if there may have been any.
No other gate may come between the two staircases on a site, but a step may have any matrix and actions. Both
may end at a bond that is sure to be 1. The first begins before the first draw, because truncation leaves the
Schmidt values rough (journal/gate/trajectories.md).

**Most steps split only one site.** If a step's matrix leaves the site ahead alone, that site need only follow
the bond into its new basis. A *unit* takes its place in the gate: the identity on the bond, with a qubit in
|0>. The eigenproblem is then half as wide, and what the gate makes of the unit turns the site ahead:

    --[site]--[unit]--   =>   --[new site]--[turn]--        --[turn]--[ahead]--   =>   --[new ahead]--
"""

from enum import IntEnum
from typing import Annotated

from msgspec import Meta, Struct

from bondchain.mps.dynamic.expressions import Bit, Expression

MAX_ACTIONS = 32  # In one recipe.
MAX_OUTCOMES = 256  # Of one action.
NO_RECIPE = -1

Chance = Annotated[float, Meta(ge=0, le=1)]
MatrixNumber = Annotated[int, Meta(ge=0)]


class Action(Struct, frozen=True, omit_defaults=True, forbid_unknown_fields=True):
    # One for each outcome, or none if the qubits are left alone. With chances they are unitary. Without, they
    # are the Kraus operators of a channel, and an outcome's chance is the weight that it leaves of the state.
    matrices: Annotated[tuple[MatrixNumber, ...], Meta(max_length=MAX_OUTCOMES)] = ()
    chances: Annotated[tuple[Chance, ...], Meta(max_length=MAX_OUTCOMES)] = ()
    bits: tuple[Bit, ...] = ()  # They get the outcome's number, the least significant digit first.
    condition: Expression = 1  # If this is 0, the action does nothing, and its bits keep their values.

    @property
    def draws_from_state(self) -> bool:
        return len(self.matrices) > 1 and not self.chances


class Staircase(IntEnum):
    """Marks a step of a staircase. It is computed in full, even if its matrix is the identity."""

    NONE = 0
    RIGHTWARD = 1
    LEFTWARD = 2


class Recipe(Struct, frozen=True, omit_defaults=True, forbid_unknown_fields=True):
    actions: Annotated[tuple[Action, ...], Meta(max_length=MAX_ACTIONS)] = ()
    # After the actions, each bit that one of them names in `bits`, or that is listed below, is taken from
    # both sites. It is then given to the left site, the right, both or neither. Others stay where they are.
    to_left: tuple[Bit, ...] = ()
    to_right: tuple[Bit, ...] = ()
    dropped: tuple[Bit, ...] = ()
    staircase: Staircase = Staircase.NONE

    @property
    def needs_bits(self) -> bool:
        """If not, the matrix is often known before the sites are, and the gate runs in the native loop."""
        return bool(self.to_left or self.to_right or self.dropped) or any(
            action.bits or action.condition != 1 for action in self.actions
        )
