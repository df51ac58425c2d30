"""P63, P90: machines speak only for themselves.

The guests' certificate is made as the guide says, and a guest's host has no other key. What one guest shows
must not be good for another's name. The control gives it a certificate in its own name.

Found in the project's own records.
"""

from bondchain.config.certificates import holder_of
from bondchain.config.keys import _credentials_in
from tests.open_bugs.clusters import Fixed
from tests.open_bugs.scenes import CONTROL, FOLDER, verdict

name = "job1-h1.guests" if CONTROL else "guests"
Fixed(FOLDER, []).must("keys", "--machine", name, "--guest")
holder = holder_of(_credentials_in(FOLDER / f"keys/machine-{name}.pem").certificate)
names = [each for each in ("job1-h1.guests", "job2-h2.guests") if holder.is_machine(each)]
verdict(len(names) > 1, f"the first guest's certificate is good for {names}")
