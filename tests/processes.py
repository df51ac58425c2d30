"""Looking at processes that may end at any moment, even between two questions about them."""

from contextlib import suppress
from pathlib import Path

import psutil


def has_ended(pid: int) -> bool:
    with suppress(psutil.NoSuchProcess):
        return psutil.Process(pid).status() == psutil.STATUS_ZOMBIE
    return True


def command_of(process: psutil.Process) -> list[str]:
    """Empty if it has ended, and for a moment as it starts."""
    with suppress(psutil.Error):
        return process.cmdline()
    return []


def stands_still(pid: int) -> bool:
    """After SIGSTOP, a process's other threads run on until the one that got the signal is given a core."""
    with suppress(OSError):
        threads = Path(f"/proc/{pid}/task").iterdir()
        return all((each / "stat").read_text().rpartition(") ")[2][0] in "TZ" for each in threads)
    return has_ended(pid)
