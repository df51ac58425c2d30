# Compile shapes, not statements

## The problem

Compiling is on the clock: a run on 96 machines takes 40 to 300 s, and nothing starts before the program exists.
The first compiler (commit 1b68de1) loaded the file with Qiskit and walked its gates in Python. It took 37 s and
1.9 GB for the `lab` circuit's 3 million gates, 22 s of that in `qiskit.qasm2.load`. A *190-gate* `lab` in
OpenQASM 3 took 5.2 s, as Qiskit's importer spends about 2 ms on each statement, definitions included. The study
before the design had found the faster `qasm3.load_experimental` to need 97 s and 9.8 GB.

All figures are single runs on a shared host with a load of 1 to 24 (60 for the reading of pages).

## Options

**Give Qiskit each distinct statement once.** This was the plan, and it was dropped before it was built. It helps
only while statements repeat, and a transpiler never writes the same angle twice. It also leaves OpenQASM 3's
definitions at 2 ms a line.

**Take the numbers out first.** What repeats in any generated file is the *shape* of a statement: `rz(#) q[#];`.
A scanner that knows no grammar splits the text into shape numbers and one array of literals. Python parses
each shape once, and NumPy applies it to whole columns. Expressions, definitions with parameters and both
languages then cost the same code. This is what we do (`circuit/readers/bulk.py`).

| Scanner, ns a statement | `lab` | Every angle different |
|---|---|---|
| `re.split`, `float` and a dict, with no handling of comments | 1,250 | 2,000 |
| C | 140 | 320 |

The first would be 3.8 s for `lab` and 30 s for 15 million distinct statements, so the scanner is C. So are the
loops in which each step needs the last: fusing, finding equal matrices, and assigning layers. They share one
small file and know nothing of gates. Qiskit's objects go through the same arrays, at 3 µs an instruction.

## The result (`benchmarks/compile.py`, seed 7)

1,500 qubits and 3 million two-qubit gates each. *Check* is taking the program as an untrusted upload.

| Circuit | File, MB | Compile, s | Peak, MB | Program, MB | Check, s |
|---|---|---|---|---|---|
| `lab`, `qiskit.qasm2.load` alone | 58 | 22.0 | 1,535 | | |
| `lab` | 58 | 1.9 | 240 | 3.0 | 1.2 |
| `lab` in OpenQASM 3 | 58 | 2.0 | 234 | 3.0 | 1.2 |
| `staircase` | 58 | 2.1 | 240 | 3.0 | 1.3 |
| `heisenberg` | 137 | 2.1 | 336 | 0.5 | 1.1 |
| `ising`, with 6 million one-qubit gates | 306 | 5.0 | 615 | 0.6 | 0.9 |
| `distinct`, 15 million statements | 627 | 21.7 | 2,393 | 772 | 6.6 |

Half of what is left for `lab` is writing the program. Its pages used to hold 128 steps. They now hold 1,024
where a bond has few different matrices, and are stored byte plane by byte plane: the file went from 8.6 MB to
3.0, which every node has to fetch, and reading every page from 2.6 s to 0.5.

## Qiskit stays the judge

A second parser is a second place to be wrong, so the bulk reader accepts only what is plain and explains
nothing. At any other statement it stops, and Qiskit is shown *the declarations and that one statement*. If it
objects, that is the message, with the right line: `lab` cut short is refused in 1.6 s. If not, the whole file
goes to Qiskit. Tests compare the two on generated and on damaged files. All 80 exports of random circuits that
we tried, in both languages, were plain.

Reading the importer in order to match it showed a fault in it (qiskit-qasm3-import 0.6): it binds a
definition's parameters in alphabetical order, so `gate g(z, a)` silently gets them swapped. We rename them in
the syntax tree before it sees them.

What is still slow: a file with a new definition for every gate, as Qiskit exports `unitary`, costs 1.3 ms a
gate (0.1 ms as a circuit object). And one unusual statement sends a whole file down the slow road.

## The same bytes on any CPU

A resumed run compares program digests, perhaps on another machine. With FMA and AVX2 hidden from the C library
and NumPy, 750 of a million sines changed, and so did NumPy's complex products. So the standard gates use a
Taylor series of our own (within 2.5e-16 of the C library) and real products, and the C code is built without
contraction. A test compiles with those features hidden and compares bytes. Not covered: `sin`, `exp` and `^`
written in a file, angles above a million, and matrices or decompositions that Qiskit computes for us.

Our first `u3` used the phase of φ + λ. At huge angles the sum rounds and the matrix is no longer unitary; it
now multiplies the two phases.

## Under limits

Qiskit's loaders were not written for hostile input. 200,000 nested brackets or minus signs held the OpenQASM 3
parser until we stopped it, after 60 and 30 s. What we know of is refused before Qiskit sees it: such
expressions, huge registers, and definitions that double at each level. For the rest, each file is compiled in
a child process with limits on time and address space.

Starting Python for each file costs 0.3 s, and Qiskit 0.4 s more. So children are forked from one helper. It
imports Qiskit only when a second file comes, as a single plain file never needs it: 277 ms for the first small
file, 418 for the second, then 13. Python's own fork server would not do, as there is one for each process, and
the nodes must not inherit Qiskit. A child asks for SIGIO on its socket, so the kernel ends it when its caller
gives up or dies, even inside native code that holds the GIL.

## Scanning beside reading

Once 24 machines ran 3 million gates in 5 s, compiling their 145 MB of OpenQASM was half of the job. No one step was most of it: the scanner
took 1.3 s of 5.6 under the profiler, numbering the shapes 0.6, applying them 1.2, the symmetry 0.6 and writing the program 1.1. The scanner
needs no interpreter, so a second thread now scans the next batch while the last is read. The program's bytes are the same. On an EPYC,
three times in turn with 23a2faa, it took 1.6 to 2.0 s against 2.3 to 2.6.

Sending that file to the leader over 1 Gbit/s took 3 to 4 s more. Its program has 1 MB, so `bondchain submit` now compiles a file of 32 MiB or more
itself, as Python's `bondchain.run` always has, and the leader only checks the program. We first tried gathering an upload's chunks into larger writes.
A test of uploads that stay open showed that their last bytes then counted against nobody's share of the disk, so that went again.
