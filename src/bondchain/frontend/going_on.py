"""Giving a finished run more steps: what the next run takes over from it."""

import os
from contextlib import suppress
from pathlib import Path
from typing import Any

from msgspec import UNSET
from msgspec.structs import asdict

from bondchain.client.connection import NotThere
from bondchain.errors import BadInput
from bondchain.frontend.state import Connect, KeptState, State, names_a_run
from bondchain.readout.request import Request
from bondchain.results.result import Result, load

# These say where the earlier run began or what it drew, or are filled in for it.
_NOT_TAKEN_OVER = {"start_bits", "start_digest", "bra_digest", "seed", "trajectory", "probes"}
# These too may differ, since they change nothing that a series has.
_NOT_IN_A_SERIES = _NOT_TAKEN_OVER | {"shots", "every_layers", "at_barriers", "stop_below_fidelity"}
_NOT_IN_A_SERIES |= {"exact_readout", "keep_order"}


def earlier_run(after: Any, start_state: Any, connect: Connect) -> tuple[Result, State]:
    """Its result and its final state. That need only be given if the result does not know where it is."""
    if names_a_run(after):
        state = State.of(after, connect)
        assert isinstance(state, KeptState)
        after = state.result.with_state(state)
    elif isinstance(after, str | os.PathLike):
        after = load(Path(after))
    if not isinstance(after, Result) or after.members:
        raise BadInput(
            "only the result of one circuit can be given more steps.",
            "give a result, its JSON file, or a name such as run:r12. For a state alone, use start_state.",
        )
    state = State.of(after if start_state is None else start_state, connect)
    # A submission may be repeated after the earlier run is deleted. The cluster refuses a new one.
    with suppress(NotThere):
        if start_state is not None and state.label.made_by not in ("", after.state_digest):
            raise BadInput(
                "the start state is not the one that the earlier run ended in.", "leave out either."
            )
        if isinstance(state, KeptState) and state.result.rungs:
            state.client.check_is_not_extended(state.run, after)
    return after, state


def taken_over(earlier: Result, max_bond: Any, given: dict[str, Any]) -> tuple[Any, dict[str, Any]]:
    """The caps and the options, with those of the earlier run for any that are not given."""
    settings = earlier.settings
    own = {name: getattr(settings, name) for name in ("cutoff", "precision", "update", "truncation")}
    own |= {
        name: each
        for name, each in asdict(settings.request).items()
        if name not in _NOT_TAKEN_OVER and each is not UNSET
    }
    caps = [earlier.max_bond]
    if not {"tolerance", "error_bars"} & given.keys():
        if earlier.tolerance is not None:
            own["tolerance"] = earlier.tolerance
        elif earlier.ladder:
            caps, own["error_bars"] = [rung.max_bond for rung in earlier.ladder], True
    has_tolerance = "tolerance" in own | given  # A result does not record the limit that went with it.
    if has_tolerance:
        own["trust"] = earlier.trust
    return caps if max_bond is None and not has_tolerance else max_bond, own | given


def check_goes_on(earlier: Result, request: Request, has_noise_model: bool, bra: State | None) -> None:
    if earlier.plain_series and earlier.settings.request.bra_digest != (bra.survey.digest if bra else UNSET):
        raise BadInput(
            "the series cannot go on as one, since the two runs do not have the same bra.",
            "give the earlier run's bra again, as a result holds none. For a new series, use start_state.",
        )
    if (earlier.has_noise_model or earlier.origin.has_noise_model) and not has_noise_model:
        raise BadInput(
            "the earlier run had a noise model, which its result does not hold.",
            "give it again. To go on without noise, use start_state.",
        )
    before, now = asdict(earlier.settings.request), asdict(request)
    changed = [name for name in now if name not in _NOT_IN_A_SERIES and before[name] != now[name]]
    if earlier.plain_series and (changed or not request.wants_series):
        raise BadInput(
            f"the series cannot go on as one, since this run has other {(*changed, 'times of reading')[0]}.",
            "leave those out, and they are taken over. For a new series, use start_state.",
        )
