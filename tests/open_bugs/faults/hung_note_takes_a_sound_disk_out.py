"""A machine that cannot keep its note still works, as a coordinator does whose `last-job` hangs.

The nodes restart while the disk with their notes hangs, as a shared home folder may. Pipes stand in for those
files. Their data folders are sound, but are never listed, and so no job is taken in. In the control the notes
cannot be read either, but fail at once.

Found by a model, in an independent test of the fixes to stores. The cause: `DurableFolderNote` in
runtime/folder_note.py reads and writes within the scan of the data folder, with no time limit.
"""

import os

from tests.open_bugs.circuit_files import brick_file
from tests.open_bugs.clusters import Fixed
from tests.open_bugs.scenes import CONTROL, FOLDER, said, verdict, within

(notes := FOLDER / "notes").mkdir()
os.environ["BONDCHAIN_NOTES"] = str(notes)
with Fixed(FOLDER, "a") as cluster:
    cluster.up()
    cluster.finish(circuit := brick_file(FOLDER / "circuit.qasm"), "--max-bond", 8)
    within(10, lambda: list(notes.glob("folder-a-*")))
    cluster.kill("a")
    for note in list(notes.glob("folder-a-*")):
        note.unlink()
        note.mkdir() if CONTROL else os.mkfifo(note)
    cluster.start("a")
    done = cluster.call("submit", circuit, "--max-bond", 4, timeout=45)
    verdict(done.returncode != 0, f"a submission gives: {done.stdout or said(done)}")
