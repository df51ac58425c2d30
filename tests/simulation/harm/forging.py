"""Changing the names of the files in a node's report."""

from msgspec.structs import replace


def forge_names(report, field, forge):
    """Rename each file of this kind, such as "shards" or "points", and return the new names."""

    def renamed(records):
        return tuple(replace(each, file=forge(each.file)) for each in records)

    if field == "shards":
        report.checkpoints = tuple(replace(each, shards=renamed(each.shards)) for each in report.checkpoints)
    else:
        setattr(report, field, renamed(getattr(report, field)))
    return [each.file for each in getattr(report, field)]
