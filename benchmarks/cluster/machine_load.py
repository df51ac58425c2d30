"""Note every second what a machine's cores, link and disk have done so far, until it is stopped.

    python -m benchmarks.cluster.machine_load FOLDER/NODE.load INTERFACE DATA_FOLDER

Start it beside each traced node, and name the file after that node. `where_time_goes.py` reads it.
"""

import argparse
import time
from pathlib import Path

import msgspec
import psutil

SUFFIX = ".load"


class Load(msgspec.Struct, array_like=True):
    at_s: float
    busy_core_s: float  # Of all processes, and of the operating system.
    stolen_core_s: float  # What the host of a virtual machine kept from it.
    sent_bytes: int
    received_bytes: int
    disk_busy_s: float  # Of the busiest disk.
    written_bytes: int
    used_memory_bytes: int
    free_disk_bytes: int


def load_now(interface: str, data_folder: str) -> Load:
    cpu, link = psutil.cpu_times(), psutil.net_io_counters(pernic=True)[interface]
    disk = max(psutil.disk_io_counters(perdisk=True).values(), key=lambda each: each.write_bytes)
    memory = psutil.virtual_memory()
    return Load(
        round(time.time(), 2),
        round(cpu.user + cpu.nice + cpu.system + cpu.irq + cpu.softirq, 2),
        cpu.steal,
        link.bytes_sent,
        link.bytes_recv,
        disk.busy_time / 1e3,
        disk.write_bytes,
        memory.total - memory.available,
        psutil.disk_usage(data_folder).free,
    )


def read_loads(path: Path) -> list[Load]:
    """A machine that was lost may have left half a line."""
    return msgspec.json.Decoder(Load).decode_lines(path.read_bytes().rpartition(b"\n")[0])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("file", type=Path)
    parser.add_argument("interface", help="the network interface that carries the cluster's traffic")
    parser.add_argument("data_folder")
    given = parser.parse_args()
    with given.file.open("ab", buffering=0) as file:
        while True:
            file.write(msgspec.json.encode(load_now(given.interface, given.data_folder)) + b"\n")
            time.sleep(1)


if __name__ == "__main__":
    main()
