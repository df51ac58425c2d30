"""Data folders for the clusters that tests and benchmarks start on separate machines."""

from pathlib import Path

from bondchain.runtime.disk import Disk, FileSystem


def format_disk(folder: Path) -> None:
    """What `bondchain format` does, without the time of a command, and under an earlier release too."""
    if not any(folder.glob("identity/formatted/*")):
        folder.mkdir(0o700, parents=True, exist_ok=True)
        Disk(FileSystem(folder)).mark("identity/formatted", text=b"formatted")
