# A continued series lost or repeated a point at each seam

**Fixed.** Found by an independent test of the clients and connectors, by a model. A stage that began with a `delay` had 3 points for 4. One with a leading barrier and a global phase had 9 for 7.

**Cause.** A point at layer 0 was taken for the earlier run's last. But a delay makes no layer, and a phase makes one.

**Fix.** Both readers note whether the circuit, as written, opens with a barrier. The result's `start_layer` follows from that. Moving the phase or adding a gate would have changed programs, and so the bits of runs under way. Old programs have no such note, and are joined as before.

**Test.** `tests/frontend/test_seams.py`.

**Cost.** A field in the header and one in the result. A first step that a transpiler has removed altogether is a leading barrier, and nothing can tell otherwise.
