"""What it costs to hand a site to a neighbour and back, on loopback, and to save it on two machines."""

import argparse
import multiprocessing
import statistics
import tempfile
import time
from functools import partial
from multiprocessing.connection import Connection
from pathlib import Path

import numpy as np
import zmq

from bondchain.mps.site import Site, read_sites, write_sites
from bondchain.mps.tensor import BlockTensor
from bondchain.protocol.files import Want
from bondchain.protocol.messages import Envelope, Packet, Traveller
from bondchain.runtime.disk import Disk, FileSystem
from bondchain.runtime.keys import CurveKeys
from bondchain.runtime.transfer import fetch_file, serve_files
from bondchain.runtime.wire import Inbox, Network, Outbox


def open_post(keys: CurveKeys, pipe: Connection) -> tuple[Inbox, Outbox, str]:
    network = Network(keys)
    inbox = Inbox(network, "127.0.0.1", "127.0.0.1", 0)
    pipe.send(inbox.address)
    return inbox, Outbox(network), pipe.recv()


def echo(keys: CurveKeys, pipe: Connection) -> None:
    inbox, outbox, peer = open_post(keys, pipe)
    while message := inbox.receive(60):
        outbox.send(peer, message)


def checkpoint_s(keys: CurveKeys, site: Site) -> float:
    """Write a shard, have a second folder fetch it over the network, and load that copy."""
    with tempfile.TemporaryDirectory() as scratch:
        network, first = Network(keys), FileSystem(Path(scratch) / "first")
        socket, address = network.listen(zmq.ROUTER, "127.0.0.1", "127.0.0.1", 0)
        serve_files(socket, first)
        second = Disk(FileSystem(Path(scratch) / "second"), partial(fetch_file, network))
        began_s = time.perf_counter()
        name = Disk(first).write("r1/checkpoint-1", ".npz", partial(write_sites, sites=[site]))
        second.obtain(Want(name, name, address))
        with second.open(name) as file:
            assert np.array_equal(read_sites(file)[0].tensor, site.tensor)
        return time.perf_counter() - began_s


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--bonds", type=int, nargs="+", default=[4, 64, 128, 256, 1024, 4096])
    bonds = parser.parse_args().bonds
    keys, (here, there) = CurveKeys(*zmq.curve_keypair()), multiprocessing.Pipe()
    multiprocessing.Process(target=echo, args=(keys, there), daemon=True).start()
    inbox, outbox, peer = open_post(keys, here)
    print("bond  MiB      round trip ms  CPU ms a side  saved twice and loaded, ms")
    for bond in bonds:
        site = Site(
            0,
            BlockTensor.from_dense(np.random.default_rng().normal(size=(bond, 2, 2 * bond)).view(complex)),
            np.ones(bond),
        )
        message = Envelope("r1", 1, 1, "n0", 1, "n1", 1, Packet(1, 1, Traveller(site), True, 0, (), 0))
        times, began_cpu_s = [], time.process_time()
        for _ in range(max(3, min(2000, 2**29 // site.tensor.nbytes))):
            began_s = time.perf_counter()
            outbox.send(peer, message)
            back = inbox.receive(60)
            times.append(time.perf_counter() - began_s)
        cpu_s = (time.process_time() - began_cpu_s) / len(times)
        assert np.array_equal(back.packet.parcel.site.tensor, site.tensor)
        mib, trip_ms = site.tensor.nbytes / 2**20, statistics.median(times) * 1e3
        saved_ms = checkpoint_s(keys, site) * 1e3
        print(f"{bond:<5} {mib:<8.3f} {trip_ms:<14.2f} {cpu_s * 1e3:<14.2f} {saved_ms:.0f}")


if __name__ == "__main__":
    main()
