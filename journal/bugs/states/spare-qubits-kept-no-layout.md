# Spare qubits kept no layout through a plain stage

**How it showed.** A stage was transpiled onto three of five qubits, and a plain one flipped the fourth. A third, with the last two exchanged, gave 10001 for 01001.

**Who found it.** An independent test of fixes, by a model.

**Cause.** The layout of three qubits was passed on, and only those three were compared.

**Fix.** A plain stage with gates gives all qubits their places. A narrower transpiled stage [keeps those of the others](../series/a-narrower-stage-forgot-the-other-qubits.md).

**Test.** `test_a_plain_stage_gives_the_spare_qubits_their_places`.

**Cost.** A narrower circuit with another layout is then refused.
