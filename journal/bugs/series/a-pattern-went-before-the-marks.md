# `every_layers` put a pattern before the user's marks

**Fixed.** Found by an independent test of the clients and connectors, by a model. Steps of two equal halves had 7 points for 4, and steps that alternate between two pairs had 4 for 7, despite their barriers.

**Cause.** Layers were cut by the repeated pattern, and marks were only looked for between those.

**Fix.** `Layers.follow_marks` counts them again for a series. The ends of a dynamic circuit's steps are found before that, so no seeded shot changes.

**Test.** `tests/circuit/test_marked_layers.py`.

**Cost.** At first it [multiplied the layers of brickwork](barriers-multiplied-a-steps-layers.md).
