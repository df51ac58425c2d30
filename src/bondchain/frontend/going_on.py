"""Giving a finished run more steps: finding it and its state, and what the next run takes over from it.

Whether that run may follow it is decided in results/following.py and results/past.py.
"""

import os
import warnings
from contextlib import suppress
from pathlib import Path
from typing import Any

import numpy as np
from msgspec import UNSET
from msgspec.structs import asdict, replace

from bondchain.client.connection import NotThere
from bondchain.errors import BadInput, Unreachable
from bondchain.frontend.overlap import overlap
from bondchain.frontend.state import Connect, KeptState, State, names_a_run, state_named
from bondchain.readout.request import Request
from bondchain.results.following import OF_ONE_RUN, End
from bondchain.results.past import Past, is_from_before_ends
from bondchain.results.result import Result, load

READING_ROUNDING = 1e-5  # A state that is read again agrees with its result so far, even in single precision.
NEGLIGIBLE_LOSS = 1e-12
LOSSES_NOT_CARRIED = (
    "Its state was truncated, and has come back without the record of that. So the truncation errors, "
    "fidelities and error bars of later points leave those losses out."
)


def earlier_run(after: Any, start_state: Any, connect: Connect) -> tuple[Result, State, Past]:
    """The state need only be given if the result does not know where it is."""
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
    past = Past.of(after)  # This refuses a partial result.
    if names_a_run(start_state):  # The name only says where to look.
        return after, KeptState(os.fspath(start_state), connect, after), past
    state = state_named(after if start_state is None else start_state, connect)
    if start_state is None:
        return after, state, past
    if state.label.made_by:
        _check_is_final_state(state.label.is_of(after))
    elif after.plain_series:  # Otherwise nothing is joined, and the result only lends its options.
        past = _past_of_nameless(state, after, connect)
    return after, state, past


def _check_is_final_state(is_so: bool) -> None:
    if not is_so:
        raise BadInput("the start state is not the one that the earlier run ended in.", "leave out either.")


def _past_of_nameless(state: State, result: Result, connect: Connect) -> Past:
    """For a state that does not name its run: an imported one, or one from before release 0.3."""
    _check_is_final_state(state.qubit_count == result.qubit_count)
    asked, is_in_doubt = result.settings.request, False
    try:
        own = state_named(result, connect)
        own = State(own.sites, own.label)
    except (BadInput, Unreachable):
        _check_reads_alike(state, result)
        is_imported = not any(site.earlier_gates for site in state.sites)
        # Before release 0.3 no state named its run, so readings are all that its results can ask for.
        is_in_doubt = is_imported and bool(result.origin.versions) and not is_from_before_ends(result)
    else:
        with warnings.catch_warnings(action="ignore"):  # Of a trajectory's phase.
            found = overlap(own, state)
        shows_phase = (asked.amplitudes or asked.bra_digest) and not own.lacks_phase
        _check_is_final_state(abs((found if shows_phase else abs(found)) - 1) < READING_ROUNDING)
    if sum(site.discarded for site in state.sites) < result.truncation_error / 2 - NEGLIGIBLE_LOSS:
        result = replace(result, warnings=[*result.warnings, LOSSES_NOT_CARRIED])
    return replace(Past.of(result), is_state_in_doubt=is_in_doubt)


def _check_reads_alike(state: State, result: Result) -> None:
    """Raises BadInput unless the state reads as the series ends."""
    _check_is_final_state(state.bond_dimensions == result.plain_bond_dimensions)
    _check_is_final_state(state.label.parent == result.start_digest)
    asked = result.settings.request
    by_number = dict(enumerate(text.rpartition("=")[2] for text in asked.observables))
    again = state.read(by_number or None, exact_readout=result.reading != "local")
    found, wanted = ([*each.values, each.truncation_error] for each in (again, result))
    # An import brings a state to canonical form, and cuts of weight w can move its local values by 4 w then.
    slack = (
        READING_ROUNDING + result.readout_mismatch + 4 * result.truncation_error * (result.reading == "local")
    )
    _check_is_final_state(np.allclose(found, wanted, rtol=READING_ROUNDING, atol=slack))


def taken_over(earlier: Result, max_bond: Any, given: dict[str, Any]) -> tuple[Any, dict[str, Any]]:
    """The caps and the options, with those of the earlier run for any that are not given."""
    settings = earlier.settings
    own = {name: getattr(settings, name) for name in ("cutoff", "precision", "truncation")}
    own |= {
        name: each
        for name, each in asdict(settings.request).items()
        if name not in (*OF_ONE_RUN, "bra_digest") and each is not UNSET
    }
    caps: Any = [earlier.max_bond]
    if not {"tolerance", "error_bars"} & given.keys():
        if earlier.tolerance is not None and not given.get("threshold"):
            own["tolerance"] = earlier.tolerance
        elif earlier.ladder:
            caps, own["error_bars"] = [rung.max_bond for rung in earlier.ladder], True
    if "tolerance" in own | given:
        caps, own["trust"] = earlier.bond_limit, earlier.trust
    else:  # A tolerance chooses its own.
        own["threshold"] = settings.threshold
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
