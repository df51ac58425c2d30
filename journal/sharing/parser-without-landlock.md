# A broker opens the parser's files where the kernel has no Landlock

## The problem
Only Landlock kept the parser of uploads from the keys, and without it nothing warned. Clusters often run kernels from before Linux 5.13, or with Landlock switched off.
It takes a flaw in a parser to use this, and none is known.

## Options
| Option | Verdict |
|---|---|
| Warn in `store status` | The keys stay readable |
| Import everything first, then refuse `open` | Each plain file would wait for Qiskit, half a second. And "everything" is not known: Qiskit imports lazily, and takes an `ImportError` for a missing option |
| Refuse `open`, and begin again with the module that was missed | The same, and the parser also reads and writes its own files by name |
| An import hook that asks the parent for the source | The dynamic loader and Qiskit's Rust open files by themselves |
| A user namespace and `chroot` | Sites that lack Landlock often forbid those too |
| Seccomp's notifications, in pure Python | Handing over a descriptor needs Linux 5.9, which gains four versions |
| Seccomp traps each `open`, and a signal handler asks a broker | Built. It needs Linux 3.5 and about 100 lines of C, and no caller notices it |

Only the last was built. The broker is a fork of the child from before it sees the upload. It allows the same paths as Landlock does.

## Everywhere, or only without Landlock?
One mechanism would be simpler, so bb88be31 used the broker on every kernel. These are times of `compile_file` in a confined child, in ms, from three runs of each in turn, on three cores of a busy host:

| | Landlock | Broker |
|---|---|---|
| A Bell pair, median of 40 | 19, 23, 20 | 30, 32, 29 |
| OpenQASM 3 with a loop, median of 20 | 60, 74, 82 | 98, 86, 76 |
| The same as a first upload, which imports Qiskit | 638, 712, 645 | 872, 846, 985 |

Half as much again for the smallest upload is too much to charge those who have Landlock, and each member worker would have a second process. So the broker runs only where Landlock is missing.
To keep that path from rotting, each deed in `tests/circuit/sandbox/test_confinement.py` is tried both ways, under a filter that hides Landlock, and so is a whole cluster.

## Two leaks that Landlock had too
- All of `sys.path` was readable. With `PYTHONPATH=.`, or an empty entry in it, that may be the folder that holds the cluster. Now such a folder is open only if packages are installed in it, and otherwise only its packages are.
- The child inherited `BONDCHAIN_TOKEN` from the shell that had started the cluster.

## What is left
The child can still ask whether a file exists, and for its size, as under Landlock. On a processor other than x86-64 and ARM64, or with no seccomp, only Landlock confines it. ARM64 has not been tried.
