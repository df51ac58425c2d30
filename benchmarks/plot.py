"""Draw performance.png and machines.png in docs/images, from the figures in docs/performance.md."""

from pathlib import Path

import matplotlib.pyplot as plt

PEER_SECONDS = {  # At bond 64, 128 and 256.
    "bondchain": (0.43, 0.92, 2.87),
    "TeNPy": (3.66, 4.26, 8.98),
    "quimb": (2.81, 5.25, 12.0),
    "Aer": (4.53, 9.60, 25.7),
}
MACHINES = 6, 12, 24, 48, 96
LAYER_MS = {128: (33.3, 33.7, 35.1, 37.3, 37.7), 256: (213, 221, 236, 261, 294)}
GATES_S = {  # Of `disordered`, by the number of machines.
    "before tiles and swings": {3: 33.0, 8: 16.3, 24: 16.2, 96: 25.0},
    "now": {1: 32.6, 3: 12.7, 8: 5.6, 24: 4.0, 96: 4.2},
    "the bound": {1: 29.0, 3: 11.0, 8: 4.0, 24: 2.4, 96: 2.2},
}
IMAGES = Path(__file__).parents[1] / "docs" / "images"

figure, (peers, scaling) = plt.subplots(1, 2, figsize=(10, 3.4), layout="constrained")
for offset, (name, seconds) in enumerate(PEER_SECONDS.items()):
    ratios = [theirs / ours for theirs, ours in zip(seconds, PEER_SECONDS["bondchain"], strict=True)]
    peers.bar_label(peers.bar([k + 0.2 * offset for k in range(3)], ratios, 0.19, label=name), fmt="%.1f")
peers.set_xticks([0.3, 1.3, 2.3], ["bond 64", "bond 128", "bond 256"])
peers.set(title="One core", ylabel="time, relative to bondchain", ylim=(0, 13.5))
peers.legend(ncols=4, frameon=False, loc="upper center", columnspacing=1)
for bond, times in LAYER_MS.items():
    scaling.semilogx(MACHINES, [time / times[0] for time in times], "o-", label=f"bond {bond}")
scaling.set_xticks(MACHINES, map(str, MACHINES))
scaling.minorticks_off()
scaling.set(title="16 sites a machine", xlabel="machines", ylabel="time for a layer, relative", ylim=(0, 1.6))
scaling.legend(frameon=False, loc="lower right")
figure.savefig(IMAGES / "performance.png", dpi=110)

figure, axes = plt.subplots(figsize=(6.4, 3.4), layout="constrained")
for (name, seconds), style in zip(GATES_S.items(), ("C1o-", "C0o-", "k--"), strict=True):
    axes.loglog(seconds.keys(), seconds.values(), style, label=name)
axes.set_xticks(counts := list(GATES_S["now"]), map(str, counts))
axes.set_yticks(ticks := [2, 4, 8, 16, 32], map(str, ticks))
axes.minorticks_off()
axes.set(
    title="3 million gates on 1,500 qubits, cap 96", xlabel="machines of 8 cores", ylabel="seconds of gates"
)
axes.legend(frameon=False, loc="lower left")
figure.savefig(IMAGES / "machines.png", dpi=110)
