# A continued series left its spacing

**Found by.** An independent test of the clients and connectors, by a model.

**How it showed.** Two stages of 6 layers with `every_layers=4` gave points after 0, 4, 6, 10 and 12 layers.

**The cause.** The spacing begins anew in each circuit, and a result knew only its program's layers.

**The fix.** The compiler notes that a circuit ends between two points, and the same spacing is then refused. Carrying an offset into the next circuit was not tried. Results and programs of earlier releases lack the note, and are followed as before.

**The test.** `tests/results/test_past.py`.
