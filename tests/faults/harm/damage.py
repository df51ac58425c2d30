"""Ways to harm a process, or the disk of a machine that is switched off."""

import os
import random
import shutil
from contextlib import suppress
from pathlib import Path


def empty(disk: Path) -> None:
    for folder in disk.iterdir():
        shutil.rmtree(folder)


def roll_back(disk: Path) -> None:
    """Swap the disk with the one that was put aside last time."""
    old = disk.with_suffix(".old").rename(disk.with_suffix(".older"))
    shutil.copytree(disk, disk.with_suffix(".old"))
    empty(disk)
    shutil.copytree(old, disk, dirs_exist_ok=True)
    shutil.rmtree(old)


def corrupt(disk: Path, seed: float) -> None:
    """Flip one bit in about half of the files."""
    draw = random.Random(seed)
    for path in (path for path in disk.rglob("*") if path.is_file() and draw.random() < 0.5):
        with path.open("r+b") as file:
            if used := len(file.read(2**22).rstrip(b"\0")):  # etcd's files end in spare room.
                offset = draw.randrange(used)
                byte = os.pread(file.fileno(), 1, offset)[0] ^ 1 << draw.randrange(8)
                os.pwrite(file.fileno(), bytes([byte]), offset)


def signal_if_alive(pid: int | None, number: int) -> None:
    """Among several faults at once, another may have ended the process already."""
    if pid is not None:
        with suppress(ProcessLookupError):
            os.kill(pid, number)
