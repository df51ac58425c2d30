"""A guest's name ends in that of its *group*, as job7-host.guests does, by which all of them are revoked."""


def name_and_groups(guest: str) -> list[str]:
    """A group's name may have dots too, so each ending counts."""
    parts = guest.split(".")
    return [".".join(parts[first:]) for first in range(len(parts))]
