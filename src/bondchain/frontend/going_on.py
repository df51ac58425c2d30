"""Giving a finished run more steps: finding it and its state, and what the next run takes over from it.

Whether that run may follow it is decided in results/following.py.
"""

import os
from contextlib import suppress
from pathlib import Path
from typing import Any

import numpy as np
from msgspec import UNSET
from msgspec.structs import asdict, replace

from bondchain.client.connection import NotThere
from bondchain.errors import BadInput
from bondchain.frontend.state import Connect, KeptState, State, names_a_run, state_named
from bondchain.readout.request import Request
from bondchain.results.following import OF_ONE_RUN, End
from bondchain.results.result import Result, load

READING_ROUNDING = 1e-5  # A state that is read again agrees with its result so far, even in single precision.


def earlier_run(after: Any, start_state: Any, connect: Connect) -> tuple[Result, State]:
    """Its result and its final state. That need only be given if the result does not know where it is."""
    if names_a_run(after):
        state = state_named(after, connect)
        assert isinstance(state, KeptState)
        after = state.result.with_state(state)
    elif isinstance(after, str | os.PathLike):
        after = load(Path(after))
    if not isinstance(after, Result) or after.members:
        raise BadInput(
            "only the result of one circuit can be given more steps.",
            "give a result, its JSON file, or a name such as run:r12. For a state alone, use start_state.",
        )
    End.of(after)  # This refuses a partial result.
    if names_a_run(start_state):  # The name only says where to look.
        return after, KeptState(os.fspath(start_state), connect, after)
    state = state_named(after if start_state is None else start_state, connect)
    if start_state is not None and not _may_be_final_state(state, after):
        raise BadInput("the start state is not the one that the earlier run ended in.", "leave out either.")
    return after, state


def _may_be_final_state(state: State, result: Result) -> bool:
    """A state that does not name its run, as none did before release 0.3, must read as the series ends."""
    if state.label.made_by:
        return state.label.is_of(result)
    if not result.plain_series:  # Nothing is joined, so the result only lends its options.
        return True
    if result.has_state or result.origin.final_state:  # The state of such a result would name its run.
        return False
    if state.bond_dimensions != result.plain_bond_dimensions or state.label.parent != result.start_digest:
        return False
    asked = result.settings.request
    again = state.read(asked.observables or None, exact_readout=asked.exact_readout)
    found, wanted = ([*each.values, each.truncation_error] for each in (again, result))
    return np.allclose(found, wanted, rtol=READING_ROUNDING, atol=READING_ROUNDING + result.readout_mismatch)


def taken_over(earlier: Result, max_bond: Any, given: dict[str, Any]) -> tuple[Any, dict[str, Any]]:
    """The caps and the options, with those of the earlier run for any that are not given."""
    settings = earlier.settings
    own = {name: getattr(settings, name) for name in ("cutoff", "precision", "update", "truncation")}
    own |= {
        name: each
        for name, each in asdict(settings.request).items()
        if name not in (*OF_ONE_RUN, "bra_digest") and each is not UNSET
    }
    caps: Any = [earlier.max_bond]
    if not {"tolerance", "error_bars"} & given.keys():
        if earlier.tolerance is not None:
            own["tolerance"] = earlier.tolerance
        elif earlier.ladder:
            caps, own["error_bars"] = [rung.max_bond for rung in earlier.ladder], True
    if "tolerance" in own | given:
        caps, own["trust"] = earlier.bond_limit, earlier.trust
    return caps if max_bond is None else max_bond, own | given


def check_goes_on(earlier: Result, request: Request, has_noise_model: bool, bra: State | None) -> None:
    """As far as that shows before the circuit is compiled."""
    if (earlier.has_noise_model or earlier.origin.has_noise_model) and not has_noise_model:
        raise BadInput(
            "the earlier run had a noise model, which its result does not hold.",
            "give it again. To go on without noise, use start_state.",
        )
    # A submission may be repeated after the bra's run is deleted. The cluster refuses a new one.
    with suppress(NotThere):
        if bra and earlier.plain_series:
            request = replace(request, bra_digest=bra.survey.digest)
        End.of(earlier).check_may_be_followed(earlier.plain_series, request, earlier.qubit_count)
