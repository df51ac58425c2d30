"""What it costs to hand a site to a neighbour and back, on loopback, and to save it on two machines."""

import argparse
import multiprocessing
import statistics
import tempfile
import time
from collections.abc import Callable
from functools import partial
from multiprocessing.connection import Connection
from pathlib import Path
from queue import SimpleQueue

import numpy as np

from bondchain.mps.site import Site, read_sites, write_sites
from bondchain.mps.tensor import BlockTensor
from bondchain.protocol.files import Want
from bondchain.protocol.messages import Convoy, Envelope, Message, Packet, Traveller
from bondchain.runtime import certificates, peers, transfer
from bondchain.runtime.certificates import Holder
from bondchain.runtime.disk import Disk, FileSystem
from bondchain.runtime.stream import Listener, Trust

HOST = "127.0.0.1"


def open_post(
    trust: Trust, pipe: Connection, deliver: Callable[[Message], object]
) -> Callable[[Message], None]:
    """Listen, swap addresses with the other process, and return a function that sends to it."""
    listener, others = Listener(trust, HOST, HOST, 0), peers.Peers(trust)
    listener.start({peers.SERVICE: partial(peers.receive_messages, deliver)})
    pipe.send(listener.address)
    address = pipe.recv()
    return lambda message: others.post(address, message).flush()


def echo(trust: Trust, pipe: Connection) -> None:
    arrived: SimpleQueue[Message] = SimpleQueue()
    send = open_post(trust, pipe, arrived.put)
    while True:
        send(arrived.get())


def checkpoint_s(trust: Trust, site: Site) -> float:
    """Write a shard, have a second folder fetch it over the network, and load that copy."""
    with tempfile.TemporaryDirectory() as scratch:
        listener, first = Listener(trust, HOST, HOST, 0), FileSystem(Path(scratch) / "first")
        listener.start({transfer.SERVICE: transfer.file_service(first)})
        second = Disk(FileSystem(Path(scratch) / "second"), partial(transfer.fetch_file, trust))
        began_s = time.perf_counter()
        name = Disk(first).write("r1/checkpoint-1", ".npz", partial(write_sites, sites=[site]))
        second.obtain(Want(name, name, listener.address))
        with second.open(name) as file:
            assert np.array_equal(read_sites(file)[0].tensor, site.tensor)
        return time.perf_counter() - began_s


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--bonds", type=int, nargs="+", default=[4, 64, 128, 256, 1024, 4096])
    bonds = parser.parse_args().bonds
    trust, (here, there) = (
        Trust(certificates.issue(certificates.new_machine_authority(), Holder("m", "node"))),
        multiprocessing.Pipe(),
    )
    multiprocessing.get_context("fork").Process(target=echo, args=(trust, there), daemon=True).start()
    arrived: SimpleQueue[Message] = SimpleQueue()
    send = open_post(trust, here, arrived.put)
    print("bond  MiB      round trip ms  CPU ms a side  saved twice and loaded, ms")
    for bond in bonds:
        site = Site(
            0,
            BlockTensor.from_dense(np.random.default_rng().normal(size=(bond, 2, 2 * bond)).view(complex)),
            np.ones(bond),
        )
        message = Envelope(
            "r1", 1, 1, "m-0", 1, "m-1", 1, Packet(1, 1, Convoy([Traveller(site)]), True, 0, (), 0)
        )
        times, began_cpu_s = [], time.process_time()
        for _ in range(max(3, min(2000, 2**29 // site.tensor.nbytes))):
            began_s = time.perf_counter()
            send(message)
            back = arrived.get()
            times.append(time.perf_counter() - began_s)
        cpu_s = (time.process_time() - began_cpu_s) / len(times)
        assert np.array_equal(back.packet.parcel.travellers[0].site.tensor, site.tensor)
        mib, trip_ms = site.tensor.nbytes / 2**20, statistics.median(times) * 1e3
        saved_ms = checkpoint_s(trust, site) * 1e3
        print(f"{bond:<5} {mib:<8.3f} {trip_ms:<14.2f} {cpu_s * 1e3:<14.2f} {saved_ms:.0f}")


if __name__ == "__main__":
    main()
