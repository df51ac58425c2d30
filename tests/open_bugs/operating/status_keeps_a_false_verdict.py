"""P29a, P33: an error that both caps share meets no tolerance, and a status agrees with its result.

Commit 7a6028b3 has met a tolerance of 1e-3 by the estimates, with 0 for -0.02. After the upgrade the result
says that it is missed. The status still says that it is met: results/policies.py `_held_against` corrects
only the result, and the status shows the stored climb. The control's job went by the bars, and is right.

Found by a model, in an independent test of the fixes to error bars.
"""

import math

from tests.open_bugs.clusters import OneHost
from tests.open_bugs.scenes import CONTROL, FOLDER, unpack, verdict

RUN = "r2" if CONTROL else "r1"
unpack("7a6028b3-tolerances", FOLDER)
with OneHost(FOLDER, "--machines", 2, "--nodes", 2) as cluster:
    result = cluster.result(RUN, "--wait")
    status = cluster.must("status", RUN, "--json")
error = abs(result["observables"]["X0 Y11"] + math.sin(0.02))
is_met = '"tolerance_met":true' in status.replace(" ", "")
verdicts = f"tolerance_met is {is_met} in the status and {result['tolerance_met']} in the result"
verdict(is_met and error > 1e-3, f"the value is off by {error:.0e}, and {verdicts}")
