"""Time one gate, whole and on several machines, with no cluster around it. Prints a Markdown table.

python -m benchmarks.lent_gate dense:4096 u1:4096 [--machines 2 4 8] [--threads 4] [--gbit 10] [--single]

The sites are those of benchmarks/gate.py. Each lender is a process with cores of its own, and the owner's
link is paced in each direction. There is no TLS. The bound is the gain if each round took only its costliest
step.
"""

import argparse
import io
import multiprocessing
import os
import socket
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from itertools import product

import numpy as np
from xxhash import xxh3_64_intdigest

from benchmarks.gate import random_gate
from bondchain.mps.gate import SitePair, Truncation, advance
from bondchain.mps.loans import Held, Parcel, Round, plan_gate, run_step, slicing
from bondchain.mps.loans.steps import LoanStage
from bondchain.mps.native import single_threaded
from bondchain.mps.program import Program
from bondchain.mps.writer import write_program

CHUNK_BYTES = 4 << 20
# The first product that slices share. They share all later ones too.
SLICES = {
    "none": [],
    "vectors": [LoanStage.WEIGHING],
    "gram": [LoanStage.SQUARING],
    "merge": [LoanStage.MERGING],
    "best": slicing.FIRST_STAGES,
}


class Pacer:
    """One direction of the owner's link. Parcels take turns on it."""

    def __init__(self, bytes_per_s: float) -> None:
        self.bytes_per_s, self.lock = bytes_per_s, threading.Lock()

    def paced(self, parcel: Parcel):
        with self.lock:
            due_s = time.perf_counter()
            for piece in parcel:
                for start in range(0, piece.size, CHUNK_BYTES):
                    chunk = piece[start : start + CHUNK_BYTES]
                    due_s += chunk.size / self.bytes_per_s
                    time.sleep(max(0, due_s - time.perf_counter()))
                    yield chunk


def send(link: socket.socket, part: int, parcel: Parcel, pacer: Pacer | None = None) -> None:
    link.sendall(np.array([part, sum(piece.size for piece in parcel)]))
    for chunk in pacer.paced(parcel) if pacer else parcel:
        link.sendall(chunk)


def receive(link: socket.socket, pacer: Pacer | None = None) -> tuple[int, Parcel]:
    part, size_bytes = np.frombuffer(link.recv(16, socket.MSG_WAITALL), int).tolist()
    parcel = (np.empty(size_bytes, np.uint8),)
    for chunk in pacer.paced(parcel) if pacer else parcel:
        link.recv_into(chunk, 0, socket.MSG_WAITALL)
    return part, parcel


def lend(link: socket.socket, cores: list[int]) -> None:
    os.sched_setaffinity(0, cores)
    held, sending = {}, threading.Lock()

    def answer(part: int, request: Parcel) -> None:
        parcel, held[part] = run_step(request, held.pop(part, None), len(cores))
        with sending:
            send(link, part, parcel)

    while True:
        threading.Thread(target=answer, args=receive(link)).start()


def start_lenders(count: int, threads: int) -> list[socket.socket]:
    cores, links = sorted(os.sched_getaffinity(0)), []
    assert len(cores) >= (count + 1) * threads, "there are too few cores for so many machines"
    for start in range(threads, (count + 1) * threads, threads):
        ours, theirs = socket.socketpair()
        for end in ours, theirs:
            end.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, CHUNK_BYTES)
        multiprocessing.Process(
            target=lend, args=(theirs, cores[start : start + threads]), daemon=True
        ).start()
        links.append(ours)
    os.sched_setaffinity(0, cores[:threads])
    return links


class Owner:
    """Each new part goes to the machine that has least to do. Machine 0 is the owner."""

    def __init__(self, links: list[socket.socket], bytes_per_s: float, threads: int) -> None:
        self.links, self.threads = links, threads
        self.outward, self.inward = Pacer(bytes_per_s), Pacer(bytes_per_s)
        self.loads_s, self.places = [0.0] * (1 + len(links)), {}
        self.held: dict[int, Held | None] = {}
        self.sent_bytes = self.received_bytes = 0

    def take_round(self, round_: Round, pool: ThreadPoolExecutor) -> None:
        def run_here(part: int) -> None:
            self.held[part] = round_.run_here(part, self.held.pop(part, None), self.threads)

        def accept(link: socket.socket, reading: threading.Lock) -> None:
            with reading:
                part, answer = receive(link, self.inward)
            self.received_bytes += answer[0].size
            round_.accept(part, answer)

        running, requests, locks = [], [], {link: threading.Lock() for link in self.links}
        for step in round_.steps:
            if not step.continues:
                self.places[step.part] = place = int(np.argmin(self.loads_s))
                self.loads_s[place] += step.cost_s + step.later_cost_s
            if place := self.places[step.part]:
                requests.append((self.links[place - 1], step))
                running.append(pool.submit(accept, requests[-1][0], locks[requests[-1][0]]))
            else:
                running.append(pool.submit(run_here, step.part))
        with ThreadPoolExecutor(1) as packer:
            parcels = packer.map(lambda each: round_.request(each[1].part, each[1].continues), requests)
            for (link, step), parcel in zip(requests, parcels, strict=True):
                send(link, step.part, parcel, self.outward)
                self.sent_bytes += sum(piece.size for piece in parcel)
        for each in running:
            each.result()


def digest_of(sites: SitePair) -> list[int]:
    return [xxh3_64_intdigest(array) for site in sites for array in (site.tensor.data, site.schmidt)]


def time_lent(gate: tuple, owner: Owner) -> tuple[float, list[int], list[str]]:
    """Its seconds, the digest of its sites, and the last cells of its row."""
    times_s, step_counts, longest_s = [time.perf_counter()], [], 0.0
    round_ = plan_gate(*gate, 1 + len(owner.links), owner.outward.bytes_per_s)
    with ThreadPoolExecutor(64) as pool:
        while isinstance(round_, Round):
            step_counts.append(len(round_.steps))
            longest_s += max(step.cost_s for step in round_.steps)
            owner.take_round(round_, pool)
            round_ = round_.proceed(owner.threads)
            times_s.append(time.perf_counter())
    bound = sum(step.cost_s + step.later_cost_s for step in plan_gate(*gate).steps) / longest_s
    rounds = ", ".join(f"{n} in {s:.2f}" for n, s in zip(step_counts, np.diff(times_s), strict=True))
    cells = [f"{bound:.2f}", f"{owner.sent_bytes >> 20}, {owner.received_bytes >> 20}", rounds]
    return times_s[-1] - times_s[0], digest_of(round_), cells


def rows_of(kind: str, bond: int, links: list[socket.socket], arguments: argparse.Namespace) -> Iterator[str]:
    """The whole gate goes last, so that no cost of warming up counts for lending."""
    left, right, matrix = random_gate(kind, (bond, bond, bond), arguments.single)
    write_program(file := io.BytesIO(), 2, *np.zeros((3, 1), int), matrix[None], 0, ())
    truncation = Truncation(bond, precision="auto" if arguments.single else "double")
    gate, lent = (Program(file), left, right, truncation, arguments.threads), {}
    for count, shared in product(arguments.machines, arguments.slices):
        slicing.FIRST_STAGES = SLICES[shared]
        lent[count, shared] = time_lent(gate, Owner(links[: count - 1], arguments.gbit * 1e9 / 8, gate[-1]))
    began_s = time.perf_counter()
    sites = advance(*gate)
    whole_s = time.perf_counter() - began_s
    for (count, shared), (lent_s, digest, cells) in lent.items():
        assert digest == digest_of(sites), "lending has changed the bits"
        figures = (f"{each:.2f}" for each in (whole_s, lent_s, whole_s / lent_s))
        yield f"| {' | '.join([f'{kind} {bond}', str(count), shared, *figures, *cells])} |"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("gates", nargs="+", help="each a kind and a bond")
    parser.add_argument("--machines", type=int, nargs="+", default=[2, 4])
    parser.add_argument("--threads", type=int, default=1)
    parser.add_argument("--gbit", type=float, default=10)
    parser.add_argument("--single", action="store_true", help="in single precision")
    parser.add_argument("--slices", nargs="+", choices=SLICES, default=["best"], help="what they share")
    arguments = parser.parse_args()
    links = start_lenders(max(arguments.machines) - 1, arguments.threads)
    list(rows_of("two_charges", 2048, links, arguments))  # This starts the threads of every machine.
    print("| Gate | Machines | Slices | Whole s | Lent s | Gain | Bound | MiB out, in | Rounds: steps, s |")
    print("|---" * 9 + "|")
    for gate in arguments.gates:
        kind, bond = gate.split(":")
        print(*rows_of(kind, int(bond), links, arguments), sep="\n", flush=True)


if __name__ == "__main__":
    with single_threaded():
        main()
