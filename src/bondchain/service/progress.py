"""What a token is shown of its own run while the tokens wait: how far it has got, and nothing computed."""

from bondchain.schemas.status import Status

# A field that is added to the status is left out until it is named here.
_PROGRESS = (
    *("run", "id", "name", "owner", "priority", "site_count", "max_bond", "arithmetic"),
    *("state", "reason", "needs", "set_aside", "unreachable", "nodes", "processes"),
    *("phase", "phase_done", "time_left_s", "is_slowing", "gates_done", "gate_count"),
    *("saved_gate_index", "saved_on_machines", "unsaved_s", "point_count", "member_count", "members_done"),
    *("shot_count", "shots_done"),
    *("attempt", "checkpoint_count", "restart_count", "submitted_at", "started_at", "ended_at"),
)


def only_progress(status: Status, why: str) -> Status:
    """A largest bond of 0 says that neither it nor the truncation error is known.

    The status is stale, as the store may be an old copy. So a client asks again before it fetches any values.
    """
    shown = {name: getattr(status, name) for name in _PROGRESS}
    shown |= {"stale": True, "warnings": (why, *status.warnings)}
    return Status(**shown, largest_bond=0, truncation_error=0.0, bonds=(), cuts=())
