"""P91, P91a: the parser of uploads cannot read the keys, with or without Landlock.

A process confines itself as the parser does, as if on a kernel without Landlock and on a processor for which
there is no filter. It must then refuse to go on, or be unable to read a file outside its folder. The control
has the filter.

Found in the project's own records.
"""

import sys

from tests.open_bugs.scenes import CONTROL, FOLDER, call, file_of, verdict

PARSER = """
import sys
from pathlib import Path
from bondchain.circuit.sandbox import confinement
confinement.landlock_version = lambda: 0
if sys.argv[1] == "False":
    confinement.filter_for_this_process = lambda has_broker: None
print("begun", flush=True)
confinement.confine_to(Path("upload").absolute())
print(Path("key").read_text())
"""
(FOLDER / "upload").mkdir()
file_of("a made-up secret", "key")
done = call("-c", PARSER, CONTROL, program=sys.executable, cwd=FOLDER)
assert "begun" in done.stdout, done.stderr
verdict("secret" in done.stdout, f"the confined process has printed {done.stdout!r}")
