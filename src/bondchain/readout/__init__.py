"""Reading observables, entropies, amplitudes and samples from the state, in steps that any node can run.

A *reading* turns the sites at one layer into a *point*. docs/method.md has the equations.

    What is read
    request.py        what the researcher wants, and when
    run_together.py   notices several observables in one string
    ladders.py        products of ladder operators, such as S+ S- and c†c, as sums of Pauli strings
    point.py          the values of one reading
    numbering.py      from the user's qubits to the sites of the chain, and back
    idle_sites.py     the same for a program that leaves out sites with no gate
    ranges.py         the range of an observable, within which a local value is kept
    plan.py           whether a run is read locally, which values need walks, and how they make a point

    How it is computed
    short_strings.py  all that one site or two can tell: short Pauli strings, entropies, the errors so far
    local.py          the same from those sites alone, with no traversal. This is the default
    by_blocks.py      the same for spread sites, where their blocks are
    pauli_strings.py  longer Pauli strings, sums of strings, and correlation tables
    walks.py          what is carried along the chain from site to site; and amplitudes
    samples.py        samples, which share the work of their common beginnings
    branches.py       several environments that cross a site at once, for the next two
    densities.py      density matrices of a few qubits, and distributions of a charge
    energy.py         the energy of a cooling run, and its variance
    term_states.py    its Hamiltonian as a matrix product operator
    bra.py            the overlap and the matrix elements with a second state
    tiers.py          what amplitudes and overlaps carry, where its entries span more than a float can
    traversal.py      the two environments that all other readings need
    by_sectors.py     how they cross large sites on several nodes at once
    environment.py    an environment, and what follows from one or two of them

    How it is spread over threads and nodes, whatever is read
    steps.py          the plain data that goes from step to step
    reading.py        what each step does
    step_queue.py     which step can run next on one node
    view_pool.py      the sites of a local reading, until their neighbours have come
    in_passing.py     a local series in one process, which stops no gate
    memory.py         what is kept of each site meanwhile

To add a kind of reading:

1. Give it a field in `Request`, and one in `Point` (and in its `_VALUE_FIELDS`).
2. In request.py, refuse bad values in `parse_request`, and count its numbers in `_parse_arrays`.
3. Write a `RecordingWalk` for it, as `AmplitudeWalk` or `ChargeWalk` is written, and list that in plan.py.
   If it names qubits, translate them in numbering.py. Unless it is local, name it in `reads_locally`.

The reference and every cluster now compute it, in any layout. To let a researcher ask for it and see it:

4. Add a row of the same name to `READINGS` in frontend/options.py. That makes the flag and the keyword.
5. Give `Result` a field of the same name in results/fields.py, and `Series` too if it is read at every point.

It may import mps/ and system/.
"""
