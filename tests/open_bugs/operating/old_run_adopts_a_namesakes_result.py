"""P13, P71a: an unfinished job of an earlier release goes on, and ends with its own circuit's values.

Release 0.2 has given the id r2 to two jobs, as tests/release/make_namesakes.py tells. After the upgrade, the
second is resumed. It ends at once, with the values of the first. In the control, the first one's machines
stay off.

Found by a model, in an independent test of upgrades. The cause: `_without_lineage` in
protocol/leader/adoption.py takes it that only releases before 0.2 gave an id twice. So the run adopts
whatever lies in its folder, and nothing compares that work with its program.
"""

import json

from tests.open_bugs.clusters import Fixed
from tests.open_bugs.scenes import CONTROL, FOLDER, conclude, differs, no_scene, unpack

unpack("24e3b521-namesakes", FOLDER)
wanted = json.loads((FOLDER / "second.json").read_text())["observables"]
with Fixed(FOLDER, ["w0", "w1", "w2", "w3"]) as cluster:
    cluster.up("head1", "w2", "w3", *(() if CONTROL else ("w0", "w1")))
    cluster.must("resume", "r2", "--new-arithmetic")
    if isinstance(result := cluster.result("r2", "--wait"), str):
        no_scene(result)
found = [result["observables"][name] for name in wanted]
conclude([differs("its values are", found, list(wanted.values()), 1e-6)], "it has its own circuit's values")
